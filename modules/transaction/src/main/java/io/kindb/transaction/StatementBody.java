package io.kindb.transaction;

import io.kindb.runtime.Promise;

/**
 * The work of one statement. It is run again with a new {@link RowAccess} after a read restart, a
 * catalog change or a known abort, so it must not keep state between runs, and it must pass on
 * every failure of {@code rows} unchanged.
 */
public interface StatementBody<T> {
  Promise<T> run(RowAccess rows);
}
