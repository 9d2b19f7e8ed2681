package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.bulk.EditApplier;
import io.kindb.transaction.bulk.RowEdit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Commits the source's changes in their order, in batches of whole transactions. Only a transaction
 * that exceeds a batch is divided.
 *
 * <p>Invariant: a batch also changes the key of the position row, from the position before it to
 * that after it. So no batch takes effect twice, even if an earlier outcome was unknown.
 */
final class EditQueue {
  private static final int MAX_BATCH_EDIT_COUNT = 10_000;

  private record Entry(RowEdit edit, ControlTables.Position position, long sizeBytes) {}

  private final TargetDatabase target;
  private final EditApplier applier;
  private final TableSchema positionTable;
  private final TableSchema lastCommitTable;
  private final List<Entry> entries = new ArrayList<>();
  private long sizeBytes;

  /**
   * The number of leading entries whose transactions are complete, and the position after those.
   */
  private int completeCount;

  private ControlTables.Position completePosition;
  private ControlTables.Position storedPosition;

  EditQueue(TargetDatabase target, String token, ControlTables.Position position) {
    this.target = target;
    applier = target.createApplier(token);
    positionTable = target.getTable(DatabaseLock.CONTROL_SCHEMA, ControlTables.POSITION_TABLE_NAME);
    lastCommitTable =
        target.getTable(DatabaseLock.CONTROL_SCHEMA, ControlTables.LAST_COMMIT_TABLE_NAME);
    storedPosition = position;
    completePosition = position;
  }

  ControlTables.Position getStoredPosition() {
    return storedPosition;
  }

  /** Returns the LSN below which every transaction has been added. */
  long getCompleteLsn() {
    return completePosition.lsn();
  }

  /** Returns the LSN below which every transaction is applied. It may not be stored yet. */
  long getAppliedLsn() {
    return hasCompleteTransactions() ? storedPosition.lsn() : completePosition.lsn();
  }

  boolean hasCompleteTransactions() {
    return completeCount > 0;
  }

  void addEdit(RowEdit edit, ControlTables.Position position)
      throws SQLException, InterruptedException {
    long editBytes =
        HeapSizes.estimateRowBytes(
            requireNonNull(edit.newValues() != null ? edit.newValues() : edit.oldValues()));
    entries.add(new Entry(edit, position, editBytes));
    sizeBytes += editBytes;
    if (entries.size() >= MAX_BATCH_EDIT_COUNT || sizeBytes >= applier.getMaxBatchBytes()) {
      if (completeCount == 0) {
        commitAllEdits();
      } else {
        commitCompleteTransactions();
      }
    }
  }

  /**
   * States that all transactions which committed below {@code lsn} have been added, and no other.
   */
  void completeTransactions(long lsn, ControlTables.SourceCommit lastCommit) {
    if (lsn > completePosition.lsn()) {
      completePosition = new ControlTables.Position(lsn, 0, lastCommit);
      completeCount = entries.size();
    }
  }

  void commitCompleteTransactions() throws SQLException, InterruptedException {
    if (!completePosition.equals(storedPosition)) {
      List<Entry> batch = entries.subList(0, completeCount);
      commitBatch(batch, completePosition);
      sizeBytes -= batch.stream().mapToLong(Entry::sizeBytes).sum();
      batch.clear();
      completeCount = 0;
    }
  }

  /** Also commits the edits of an incomplete transaction. */
  void commitAllEdits() throws SQLException, InterruptedException {
    if (completeCount < entries.size()) {
      completeCount = entries.size();
      completePosition = entries.getLast().position;
    }
    commitCompleteTransactions();
  }

  /** Divides {@code batch} if the rows that it replaces are too large for one commit. */
  private void commitBatch(List<Entry> batch, ControlTables.Position position)
      throws SQLException, InterruptedException {
    var edits = new ArrayList<RowEdit>(batch.size() + 2);
    edits.add(
        new RowEdit(
            positionTable,
            List.of(0, 1),
            new Object[] {storedPosition.lsn(), storedPosition.changeCount()},
            new Object[] {position.lsn(), position.changeCount()}));
    ControlTables.SourceCommit commit = position.lastCommit();
    Object[] commitValues = {
      1L, position.lsn(), position.changeCount(), commit.lsn(), commit.commitMicros()
    };
    edits.add(new RowEdit(lastCommitTable, List.of(0), commitValues, commitValues));
    batch.forEach(entry -> edits.add(entry.edit));
    try {
      target.applyEdits(
          applier, edits, batch.size() > 1 ? 2 * applier.getMaxBatchBytes() : Long.MAX_VALUE);
      storedPosition = position;
    } catch (SqlException exception) {
      if (ControlTables.POSITION_TABLE_NAME.equals(
          exception.getFields().get(SqlException.Field.TABLE))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "a batch with an unknown outcome has committed");
      }
      if (exception.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED || batch.size() <= 1) {
        throw exception;
      }
      List<Entry> firstHalf = batch.subList(0, findSplitIndex(batch));
      commitBatch(firstHalf, firstHalf.getLast().position);
      commitBatch(batch.subList(firstHalf.size(), batch.size()), position);
    }
  }

  /** Returns the start of a transaction that is nearest to the middle, or else the middle. */
  private static int findSplitIndex(List<Entry> batch) {
    int middle = batch.size() / 2;
    return IntStream.range(1, batch.size())
        .filter(index -> batch.get(index).position.lsn() != batch.get(index - 1).position.lsn())
        .boxed()
        .min(Comparator.comparingInt(index -> Math.abs(index - middle)))
        .orElse(middle);
  }
}
