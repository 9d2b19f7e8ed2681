package io.kindb.sql.execution;

import io.kindb.runtime.Promise;

/** How many more rows the client of a portal has asked for. */
public interface RowDemand {
  /**
   * Yields a positive count. If the client has all rows that it asked for, the statement is
   * suspended until its next Execute.
   *
   * @param readsMore whether the statement may read rows after that
   */
  Promise<Long> awaitDemand(boolean readsMore);
}
