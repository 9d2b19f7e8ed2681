package io.kindb.backup.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows deletes through the entries of all partitions, and reports their committed pages.
 *
 * <p>A cut that has the commit of one participant has the votes of all (L3), and the tombstone of a
 * root outlasts every step below it. So a delete has ended at a cut with its commit, without an
 * undecided vote and without a root.
 */
final class DeleteTracker {
  /** Receives the pages of one partition in log order. */
  interface PageListener {
    /** A staged page is void unless its partition later has the page that it names. */
    void acceptPage(int partitionId, DeleteLog.EncodedPage page);
  }

  private record Vote(int partitionId, TransactionId id) {}

  private static final class OpenDelete {
    int voteCount;
    int rootCount;
    boolean isCommitted;
  }

  private final long minTimestamp;
  private final long maxTimestamp;
  private final PageListener listener;
  private final SortedMap<TransactionId, OpenDelete> deletesById = new TreeMap<>();
  private final Map<Vote, Mutation> mutationsByVote = new HashMap<>();
  private final Map<byte[], OpenDelete> deletesByRootKey = KeyMap.createLookupMap();

  /** It must get every entry after {@code minTimestamp}, and follows the ids up to the maximum. */
  DeleteTracker(long minTimestamp, long maxTimestamp, PageListener listener) {
    this.minTimestamp = minTimestamp;
    this.maxTimestamp = maxTimestamp;
    this.listener = listener;
  }

  boolean hasOpenDeletes() {
    return !deletesById.isEmpty();
  }

  void acceptEffect(int partitionId, Effect effect) {
    switch (effect) {
      case Effect.Commit commit -> acceptCommit(partitionId, commit.id(), commit.mutation());
      case Effect.Mutate mutate ->
          mutate.mutation().deletePages().forEach(page -> acceptPage(partitionId, page));
      case Effect.StageDeletePage(DeleteLog.EncodedPage page) -> acceptPage(partitionId, page);
      case Effect.Prepare prepare -> {
        Mutation mutation = prepare.content().readMutation();
        OpenDelete delete = findDelete(mutation);
        if (delete != null) {
          delete.voteCount++;
          mutationsByVote.put(new Vote(partitionId, prepare.id()), mutation);
        }
      }
      case Effect.Resolve(TransactionId id, long commitTimestamp) -> {
        Mutation mutation = mutationsByVote.remove(new Vote(partitionId, id));
        if (mutation != null) {
          requireNonNull(findDelete(mutation)).voteCount--;
          if (commitTimestamp != PartitionRequest.Resolve.ABORT) {
            acceptCommit(partitionId, id, mutation);
          }
        }
      }
      case Effect.Cleanup cleanup -> {
        for (byte[] rowKey : cleanup.tombstoneKeys()) {
          OpenDelete delete = deletesByRootKey.remove(rowKey);
          if (delete != null) {
            delete.rootCount--;
          }
        }
      }
      default -> {}
    }
  }

  /** Must be called at a cut. Returns the deletes that have ended, and forgets the aborted ones. */
  List<TransactionId> takeEndedIds() {
    var endedIds = new ArrayList<TransactionId>();
    deletesById
        .entrySet()
        .removeIf(
            entry -> {
              OpenDelete delete = entry.getValue();
              boolean hasEnded = delete.voteCount == 0 && delete.rootCount == 0;
              if (hasEnded && delete.isCommitted) {
                endedIds.add(entry.getKey());
              }
              return hasEnded;
            });
    return endedIds;
  }

  private void acceptCommit(int partitionId, TransactionId id, Mutation mutation) {
    OpenDelete delete = findDelete(mutation);
    if (delete == null) {
      return;
    }
    delete.isCommitted |= mutation.deletePages().getFirst().deleteId().equals(id);
    for (Tombstone tombstone : mutation.tombstones()) {
      if (tombstone.depth() == 0) {
        delete.rootCount++;
        deletesByRootKey.put(tombstone.rowKey(), delete);
      }
    }
    mutation.deletePages().forEach(page -> acceptPage(partitionId, page));
  }

  private void acceptPage(int partitionId, DeleteLog.EncodedPage page) {
    if (isFollowed(page.deleteId())) {
      listener.acceptPage(partitionId, page);
    }
  }

  /** All pages of a mutation belong to one delete. */
  private @Nullable OpenDelete findDelete(Mutation mutation) {
    List<DeleteLog.EncodedPage> pages = mutation.deletePages();
    return pages.isEmpty() || !isFollowed(pages.getFirst().deleteId())
        ? null
        : deletesById.computeIfAbsent(pages.getFirst().deleteId(), _ -> new OpenDelete());
  }

  private boolean isFollowed(TransactionId id) {
    return minTimestamp <= id.timestamp() && id.timestamp() <= maxTimestamp;
  }
}
