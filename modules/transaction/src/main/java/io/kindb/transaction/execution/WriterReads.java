package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.constraint.PendingCascades;
import io.kindb.transaction.execution.TableClaims.Claimant;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one transaction reads while or after it writes a table with an unpublished
 * column. In PostgreSQL that write waits for the block that has added the column, and those reads
 * see the block's rows. Here they wait only if the block {@linkplain TableClaims writes such a
 * table}. A referential action counts as a write.
 *
 * <p>Under REPEATABLE READ every read counts, also one before the write. No wait adds the block's
 * rows to the snapshot, so such a transaction precedes the block instead. So does one that copies
 * whole rows without the unpublished column.
 */
final class WriterReads {
  private final TransactionState state;

  /** Those of the running statement, and of its nested statements. */
  private IntSet statementTableIds = new IntArraySet();

  /** Those of the statements that followed a write, and preceded every unpublished column. */
  private IntSet earlierTableIds = new IntArraySet();

  private final IntSet repeatableTableIds = new IntArraySet();

  /** That of the last check. An idle transaction can miss all versions of a block. */
  private @Nullable Schema checkedSchema;

  WriterReads(TransactionState state) {
    this.state = state;
  }

  void recordReads(StatementAttempt attempt) {
    attempt.getReads().getReadTables().forEach(table -> statementTableIds.add(table.getId()));
    attempt
        .getReads()
        .getTimestampTableIds()
        .forEach(id -> statementTableIds.add(TableClaims.getTimestampsId(id)));
    if (attempt.getReads().hasIncompleteCopy()) {
      statementTableIds.add(TableClaims.REPETITION_ID);
    }
    if (isRepeatableRead()) {
      repeatableTableIds.addAll(statementTableIds);
      statementTableIds.addAll(repeatableTableIds);
    }
  }

  /**
   * Follows the body of an outermost statement. Fails with a {@link RetryException} if it has to
   * wait for a block, and with SQLSTATE 40001 if an earlier statement should have.
   */
  Promise<Unit> checkStatement(StatementAttempt attempt) {
    recordReads(attempt);
    Schema previous = checkedSchema;
    if (previous != null
        && previous.getVersion() != attempt.schema.getVersion()
        && !earlierTableIds.isEmpty()) {
      return checkCommittedBlocks(previous, attempt.schema).then(_ -> checkOpenBlock(attempt));
    }
    return checkOpenBlock(attempt);
  }

  /** Fails if a block that has committed since {@code previous} has claimed an earlier read. */
  private Promise<Unit> checkCommittedBlocks(Schema previous, Schema schema) {
    var results = new ArrayList<Promise<Boolean>>(0);
    for (TableSchema written : listBufferedTables(schema, schema.getTables())) {
      TableSchema earlier = previous.findTable(written.getId());
      Table table = written.getTable();
      int columnCount = earlier == null ? Integer.MAX_VALUE : earlier.getTable().columns().size();
      if (columnCount < table.columns().size()) {
        for (int tableId : earlierTableIds) {
          results.add(state.getTableClaims().isHeldByCommittedBlock(table, columnCount, tableId));
        }
      }
    }
    return Promise.all(results)
        .then(held -> held.contains(true) ? Promise.failed(createError()) : Promise.done());
  }

  /** Returns those of {@code tables} that the buffered writes or their cascades may change. */
  private List<TableSchema> listBufferedTables(Schema schema, Collection<TableSchema> tables) {
    var cascades = new PendingCascades(schema, state.getBuffer());
    return tables.stream()
        .filter(
            table -> state.getBuffer().mayHaveChanges(table.getId()) || cascades.affectsRead(table))
        .toList();
  }

  private boolean isRepeatableRead() {
    return state.getRepeatableSnapshot() != null;
  }

  private static SqlException createError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "a migration alters a table that this transaction has written, and writes one that it has read");
  }

  private Promise<Unit> checkOpenBlock(StatementAttempt attempt) {
    checkedSchema = attempt.schema;
    List<TableSchema> tables = attempt.schema.listTablesWithUnpublishedColumns();
    if (tables.isEmpty()) {
      if (state.getBuffer().getSize() > 0 || attempt.hasWrites()) {
        earlierTableIds.addAll(statementTableIds);
      }
      statementTableIds.clear();
      return Promise.done();
    }
    IntSet tableIds = statementTableIds;
    statementTableIds = new IntArraySet();
    List<TableSchema> buffered = listBufferedTables(attempt.schema, tables);
    List<TableSchema> written =
        tables.stream()
            .filter(
                table ->
                    buffered.contains(table)
                        || (!tableIds.isEmpty() && attempt.writesTable(table))
                        || readsLockedTimestamps(table, tableIds))
            .toList();
    return claimTables(buffered, earlierTableIds)
        .then(
            isValid -> {
              if (!isValid) {
                throw createError();
              }
              earlierTableIds = new IntArraySet();
              return claimTables(written, tableIds);
            })
        .map(
            isValid -> {
              if (!isValid) {
                throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
              }
              return Unit.VALUE;
            });
  }

  /** The block's commit would change the timestamps of a row that this transaction has locked. */
  private boolean readsLockedTimestamps(TableSchema table, IntSet readTableIds) {
    return readTableIds.contains(TableClaims.getTimestampsId(table.getId()))
        && state.holdsLocks()
        && state.getLocks().excludesWriters(table.getId());
  }

  private Promise<Boolean> claimTables(List<TableSchema> writtenTables, IntSet readTableIds) {
    var results = new ArrayList<Promise<Boolean>>(0);
    for (TableSchema table : writtenTables) {
      for (int tableId : readTableIds) {
        if (tableId < 0
            ? tableId == TableClaims.getTimestampsId(table.getId())
            : tableId != table.getId()) {
          results.add(claimTable(table, tableId));
        }
      }
    }
    return Promise.all(results).map(granted -> !granted.contains(false));
  }

  /** A wait would fail a transaction under REPEATABLE READ, or one whose locks the block needs. */
  private Promise<Boolean> claimTable(TableSchema table, int otherTableId) {
    TableClaims claims = state.getTableClaims();
    return claims
        .tryClaimTable(table.getTable(), otherTableId, Claimant.CONCURRENT_WRITERS)
        .then(
            isGranted ->
                !isGranted
                        && (isRepeatableRead()
                            || (otherTableId < 0 && state.getBuffer().getSize() > 0))
                    ? claims.tryClaimTable(
                        table.getTable(), TableClaims.REPETITION_ID, Claimant.CONCURRENT_WRITERS)
                    : Promise.of(isGranted));
  }
}
