package io.kindb.transaction.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.execution.TableClaims.Claimant;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The tables that one transaction reads while or after it writes a table with an unpublished
 * column. In PostgreSQL that write waits for the block that has added the column, and those reads
 * see the block's rows. Here they wait only if the block {@linkplain TableClaims writes such a
 * table}.
 */
final class WriterReads {
  private final TransactionState state;

  /** Those of the running statement, and of its nested statements. */
  private IntSet statementTableIds = new IntArraySet();

  /** Those of the statements that followed a write, and preceded every unpublished column. */
  private IntSet earlierTableIds = new IntArraySet();

  WriterReads(TransactionState state) {
    this.state = state;
  }

  void recordReads(StatementAttempt attempt) {
    attempt.getReads().getReadTables().forEach(table -> statementTableIds.add(table.getId()));
    attempt
        .getReads()
        .getTimestampTableIds()
        .forEach(id -> statementTableIds.add(TableClaims.getTimestampsId(id)));
  }

  /**
   * Follows the body of an outermost statement. Fails with a {@link RetryException} if it has to
   * wait for a block, and with SQLSTATE 40001 if an earlier statement should have.
   */
  Promise<Unit> checkStatement(StatementAttempt attempt) {
    recordReads(attempt);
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
    List<TableSchema> buffered =
        tables.stream().filter(table -> state.getBuffer().mayHaveChanges(table.getId())).toList();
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
                throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "a migration alters a table that this transaction has written, and writes one that it has read");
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
    TableClaims claims = state.getTableClaims();
    var results = new ArrayList<Promise<Boolean>>(0);
    for (TableSchema table : writtenTables) {
      for (int tableId : readTableIds) {
        if (tableId < 0
            ? tableId == TableClaims.getTimestampsId(table.getId())
            : tableId != table.getId()) {
          results.add(claims.tryClaimTable(table.getTable(), tableId, Claimant.CONCURRENT_WRITERS));
        }
      }
    }
    return Promise.all(results).map(granted -> !granted.contains(false));
  }
}
