package io.kindb.transaction;

import io.kindb.catalog.Schema;
import io.kindb.runtime.Promise;

/**
 * The work of one statement. It is run again with a new {@link RowAccess} after a read restart, a
 * catalog change or a known abort, so it must not keep state between runs, and it must pass on
 * every failure of {@code rows} unchanged.
 */
public interface StatementBody<T> {
  Promise<T> run(RowAccess rows);

  /** Called before the statement starts, but only in a block that has changed the schema. */
  default TableAccess describeAccess(Schema schema) {
    return TableAccess.NONE;
  }

  /** Replaces {@link #run} for an UPDATE that may write its rows through {@code backfill}. */
  default Promise<T> runBackfill(RowAccess rows, ColumnBackfill backfill) {
    return run(rows);
  }
}
