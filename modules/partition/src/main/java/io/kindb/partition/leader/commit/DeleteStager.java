package io.kindb.partition.leader.commit;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.DeletePageBuilder;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.DeleteLog;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows that a large prepare deletes into the {@link DeleteLog} before its vote, a batch
 * at a time, so that its own log entry has only their keys. The pages are void unless the
 * transaction commits with {@link #createCommitPage}.
 *
 * <p>Invariant: the attempt holds its commit locks from the read of the rows until its outcome.
 */
final class DeleteStager {
  /** A prepare that has read less logs the rows in its own entry. */
  static final long MIN_ROW_BYTES = 2 << 20;

  private static final long BATCH_BYTES = 1 << 20;

  private final Leadership leadership;
  private final TransactionId deleteId;
  private final int roleId;
  private final long commitPageId;
  private final List<byte[]> rootKeys;
  private final List<byte[]> descendantKeys;
  private int stagedCount;

  private DeleteStager(
      Leadership leadership, TransactionId deleteId, DeleteIntent intent, List<byte[]> rootKeys) {
    this.leadership = leadership;
    this.deleteId = deleteId;
    this.rootKeys = rootKeys;
    roleId = intent.roleId();
    descendantKeys = intent.descendantKeys();
    commitPageId = leadership.nextTimestamp();
  }

  /** Returns null unless {@code request}, whose rows {@code pending} has read, needs a stager. */
  static @Nullable DeleteStager createIfLarge(
      Leadership leadership, PartitionRequest.Prepare request, PendingMutation pending) {
    DeleteIntent intent = request.deleteIntent();
    if (pending.getRowBytes() < MIN_ROW_BYTES
        || intent == null
        || intent.cascadeId() != null
        || !leadership.needsDeletePages()) {
      return null;
    }
    var rootKeys = new ArrayList<>(intent.rootKeys());
    for (Write write : request.writes()) {
      if (write instanceof Write.DeleteRow(byte[] key)) {
        rootKeys.add(key);
      }
    }
    return rootKeys.size() + intent.descendantKeys().size() > 1
        ? new DeleteStager(leadership, request.id(), intent, rootKeys)
        : null;
  }

  boolean isDone() {
    return stagedCount == rootKeys.size() + descendantKeys.size();
  }

  /** Completes when the next batch of pages is applied, and storage can take another. */
  Promise<Unit> stageBatch(Schema schema, PendingMutation pending) {
    var pages = new DeletePageBuilder();
    for (long byteCount = 0; byteCount < BATCH_BYTES && !isDone(); stagedCount++) {
      boolean isRoot = stagedCount < rootKeys.size();
      byte[] key =
          isRoot ? rootKeys.get(stagedCount) : descendantKeys.get(stagedCount - rootKeys.size());
      byte[] storedValue = DeleteEvaluator.getOldValue(pending, key);
      pages.addDeletedRow(key, storedValue);
      if (isRoot) {
        TableSchema table = schema.getTable(Keys.getRelationId(key));
        pages.addRoot(table, table.getRowCodec().decodeRow(key, storedValue));
      }
      byteCount += key.length + storedValue.length;
    }
    return pages
        .stagePages(leadership, deleteId, roleId, commitPageId)
        .then(_ -> leadership.storage.awaitWriteCapacity());
  }

  DeleteLog.EncodedPage createCommitPage() {
    return DeletePageBuilder.createCommitPage(leadership, deleteId, commitPageId);
  }
}
