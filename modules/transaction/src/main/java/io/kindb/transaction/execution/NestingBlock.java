package io.kindb.transaction.execution;

import io.kindb.runtime.Promise;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;

/** A transaction block, as the statements of its functions and triggers use it. */
public interface NestingBlock {
  /** Runs {@code body} without waiting for admission, which the enclosing statement has. */
  <T> Promise<T> executeNested(StatementSettings settings, StatementBody<T> body);
}
