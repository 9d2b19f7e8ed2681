package io.kindb.partition.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sums the pages of one delete in one partition, in any order, and omits the void ones. */
public final class PageSums {
  private final TransactionId deleteId;
  private final List<DeleteSummary> parts = new ArrayList<>(1);
  private final Map<Long, List<DeleteSummary>> stagedPartsByCommitPageId = new HashMap<>(0);
  private final List<Long> commitPageIds = new ArrayList<>(0);

  public PageSums(TransactionId deleteId) {
    this.deleteId = deleteId;
  }

  public TransactionId getDeleteId() {
    return deleteId;
  }

  public void addPage(DeletePage page) {
    DeleteSummary part = DeleteSummary.summarizePage(deleteId, page);
    if (page.commitPageId() != 0) {
      stagedPartsByCommitPageId
          .computeIfAbsent(page.commitPageId(), _ -> new ArrayList<>())
          .add(part);
    } else if (page.getChangeCount() == 0) {
      commitPageIds.add(page.pageId());
    } else {
      parts.add(part);
    }
  }

  public boolean isValid(long commitPageId) {
    return commitPageId == 0 || commitPageIds.contains(commitPageId);
  }

  /** Returns nothing if all pages are void. */
  public Optional<DeleteSummary> computeSummary() {
    var validParts = new ArrayList<>(parts);
    commitPageIds.forEach(
        id -> validParts.addAll(stagedPartsByCommitPageId.getOrDefault(id, List.of())));
    return validParts.isEmpty()
        ? Optional.empty()
        : Optional.of(DeleteSummary.mergeParts(validParts));
  }
}
