package io.kindb.sql.ddl;

import io.kindb.catalog.IndexExpressions.KeyFunction;
import org.jspecify.annotations.Nullable;

/** The key of an index that {@link ChangedExpressions} affects, until the index is rebuilt. */
record OutdatedKey(KeyFunction delegate) implements KeyFunction {
  @Override
  public @Nullable Object @Nullable [] computeKeyValues(@Nullable Object[] rowValues) {
    return delegate.computeKeyValues(rowValues);
  }

  @Override
  public boolean isOutdated() {
    return true;
  }
}
