package io.kindb.sql.ddl;

import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexExpressions.KeyFunction;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The key of an index that {@link ChangedExpressions} affects, until the index is rebuilt. */
record OutdatedKey(KeyFunction delegate) implements KeyFunction {
  /** If {@code expressions} no longer bind to their stored types, the result fails for each row. */
  static OutdatedKey compileKey(IndexExpressions expressions) {
    try {
      BoundIndex bound = BoundIndex.bind(BoundIndex.FUNCTIONS, expressions, 0);
      for (int index = 0; index < bound.keys().size(); index++) {
        checkStoredType(expressions.keys().get(index), bound.keys().get(index).type());
      }
      return new OutdatedKey(bound);
    } catch (SqlException failure) {
      return new OutdatedKey(
          _ -> {
            throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the index on %s must be rebuilt for this release: %s"
                    .formatted(expressions.listComputedTexts(), failure.getMessage()));
          });
    }
  }

  private static void checkStoredType(IndexExpressions.Key key, SqlType type) {
    if (type.findDataType() != key.type().dataType()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "a key has type %s instead of %s"
              .formatted(type.getSqlName(), SqlType.of(key.type()).getSqlName()));
    }
  }

  @Override
  public @Nullable Object @Nullable [] computeKeyValues(@Nullable Object[] rowValues) {
    return delegate.computeKeyValues(rowValues);
  }

  @Override
  public boolean isOutdated() {
    return true;
  }
}
