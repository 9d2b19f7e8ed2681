package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.DeletePageBuilder;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the rows of a subtree into the {@link DeleteLog}, before they are removed as key ranges.
 * The pages are void until the removal adds {@link #createCommitPage}, so an attempt that is
 * abandoned or loses its leader retains no row twice.
 */
final class SubtreeCopier {
  private static final int BYTES_PER_READ = 4 * DeletePage.MAX_BYTES;

  private final Leadership leadership;
  private final TransactionId deleteId;
  private final long commitPageId;

  SubtreeCopier(Leadership leadership, TransactionId deleteId) {
    this.leadership = leadership;
    this.deleteId = deleteId;
    commitPageId = leadership.nextTimestamp();
  }

  /** The ranges of {@code rowPrefixes} must be closed, and have no prepared write. */
  Promise<Unit> copyRows(List<byte[]> rowPrefixes) {
    return leadership
        .awaitProposals()
        .then(_ -> Parallel.forEach(rowPrefixes, /* windowSize= */ 1, this::copyRange));
  }

  DeleteLog.EncodedPage createCommitPage() {
    return DeleteLog.EncodedPage.encodePage(
        leadership.context.runtime().getClusterVersion(),
        deleteId,
        new DeletePage(commitPageId, 0, 0, List.of(), List.of(), List.of()));
  }

  private Promise<Unit> copyRange(byte[] prefix) {
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    byte[][] startKey = {prefix};
    return Promise.repeatWhile(
        () ->
            leadership
                .storage
                .awaitWriteCapacity()
                .then(
                    _ -> leadership.readSnapshot(storage -> readRows(storage, startKey[0], endKey)))
                .then(
                    rows -> {
                      if (rows.isEmpty()) {
                        return Promise.of(false);
                      }
                      startKey[0] = Bytes.computeSuccessor(rows.getLast().key());
                      return stagePages(rows).map(_ -> true);
                    }));
  }

  private static List<DeletePage.DeletedRow> readRows(
      StorageReader storage, byte[] startKey, byte[] endKey) {
    var rows = new ArrayList<DeletePage.DeletedRow>();
    int[] byteCount = {0};
    storage.scan(
        startKey,
        endKey,
        /* descending= */ false,
        (key, storedValue) -> {
          rows.add(new DeletePage.DeletedRow(key, storedValue));
          byteCount[0] += rows.getLast().computeSizeBytes();
          return byteCount[0] < BYTES_PER_READ;
        });
    return rows;
  }

  private Promise<Unit> stagePages(List<DeletePage.DeletedRow> rows) {
    var builder = new DeletePageBuilder();
    rows.forEach(row -> builder.addDeletedRow(row.key(), row.storedValue()));
    for (DeleteLog.EncodedPage page :
        builder.encodePages(leadership, deleteId, /* roleId= */ 0, commitPageId)) {
      leadership.propose(new Effect.StageDeletePage(page), () -> {});
    }
    return leadership.awaitProposals();
  }
}
