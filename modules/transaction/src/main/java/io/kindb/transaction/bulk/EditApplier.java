package io.kindb.transaction.bulk;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.DiskSpaceCheck;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.ConstraintErrors;
import java.util.List;

/**
 * Repeats another database's row changes in a locked database. It maintains index entries and
 * enforces unique keys, except the deferrable ones, which a part of a transaction can violate. It
 * neither checks foreign keys nor runs their actions, because the edits include the rows that the
 * other database's actions have changed.
 */
public record EditApplier(Gateway gateway, ConstraintErrors errors, String token) {
  private static final long MAX_BATCH_BYTES = 8 << 20;

  /** A batch has several copies, and must leave most of the node's write buffers to its clients. */
  private static final int WRITE_BUFFER_DIVISOR = 16;

  /** The values, their commit, and twice as much for the old rows and the index entries. */
  private static final int RESERVED_BATCH_COUNT = 4;

  /** Returns the heap size up to which the values of one call, and its old rows, should grow. */
  public long getMaxBatchBytes() {
    return Math.min(
        MAX_BATCH_BYTES,
        gateway.loop().getMemoryBudget().getShareBytes(MemoryClass.WRITE_BUFFERS)
            / WRITE_BUFFER_DIVISOR);
  }

  /**
   * Commits {@code edits} atomically, as if in their order. Fails with 55000 if an old row is
   * missing, with 23505 if a key is taken, and with 54000 if the old rows and the index entries
   * exceed {@code maxStoredBytes}.
   */
  public Promise<Unit> applyEdits(List<RowEdit> edits, long maxStoredBytes) {
    EventLoop loop = gateway.loop();
    return loop.getMemoryBudget()
        .createReservation(MemoryClass.WRITE_BUFFERS)
        .runWithSize(
            loop,
            RESERVED_BATCH_COUNT * getMaxBatchBytes(),
            /* waitCheck= */ null,
            () -> commitEdits(edits, maxStoredBytes));
  }

  private Promise<Unit> commitEdits(List<RowEdit> edits, long maxStoredBytes) {
    var retries = new RetrySchedule(gateway);
    TransactionId age = gateway.committer().createTransactionId();
    return Promise.repeatWhile(
        () -> {
          Schema schema = gateway.getLatestSchema();
          edits.stream().map(RowEdit::table).distinct().forEach(table -> checkTable(schema, table));
          return sendAttempt(schema, edits, maxStoredBytes, age)
              .handle(
                  _ -> Promise.of(false),
                  failure ->
                      failure instanceof RetryException retry
                          ? retries.awaitRetry(retry, schema.getVersion()).map(_ -> true)
                          : Promise.failed(failure));
        });
  }

  private void checkTable(Schema schema, TableSchema table) {
    DatabaseLock.requireLock(schema.getCatalog(), table.getTable(), token);
    TableSchema current = schema.findTable(table.getId());
    if (current == null || !current.getTable().equals(table.getTable())) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING).toSqlException();
    }
  }

  /** The lock's holder is the only writer, so its reads need no snapshot. */
  private Promise<Unit> sendAttempt(
      Schema schema, List<RowEdit> edits, long maxStoredBytes, TransactionId age) {
    var rows = new EditedRows(errors, gateway.loop(), maxStoredBytes);
    var request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
    var reader = new KeyReader(gateway, schema, null, () -> {});
    return rows.readRows(reader, edits)
        .then(_ -> Slices.forEach(gateway.loop(), edits, rows::applyEdit))
        .then(_ -> rows.addWrites(request))
        .then(
            _ -> {
              DiskSpaceCheck.checkRequest(gateway.cluster(), request);
              return gateway.committer().commit(request, age);
            })
        .then(
            outcome ->
                switch (outcome) {
                  case CommitOutcome.Committed _ -> Promise.done();
                  case CommitOutcome.Aborted(AbortReason reason, Condition.NoEntries range)
                      when reason == AbortReason.ENTRIES_EXIST ->
                      rows.checkUniqueKey(
                              new RowReader(reader, new WriteBuffer(gateway)), range.key())
                          .then(_ -> Promise.failed(RetryException.forAbort(reason, null)));
                  case CommitOutcome.Aborted(AbortReason reason, Condition condition) ->
                      throw condition != null && reason == AbortReason.ROW_EXISTS
                          ? rows.createDuplicateError(condition.key())
                          : RetryException.forAbort(reason, null);
                  case CommitOutcome.Unknown _ ->
                      throw new SqlException(
                          SqlState.STATEMENT_COMPLETION_UNKNOWN,
                          "the outcome of %d edits is unknown because a partition did not answer"
                              .formatted(edits.size()));
                });
  }
}
