package io.kindb.catalog;

import org.jspecify.annotations.Nullable;

/** The key of a partial or expression index. It is compiled on first use. Thread-safe. */
final class ComputedKey {
  private final IndexExpressions expressions;
  private final IndexExpressions.Compiler compiler;
  private volatile IndexExpressions.@Nullable KeyFunction function;

  ComputedKey(IndexExpressions expressions, IndexExpressions.Compiler compiler) {
    this.expressions = expressions;
    this.compiler = compiler;
  }

  /** As {@link IndexExpressions.KeyFunction#computeKeyValues}. */
  @Nullable Object @Nullable [] computeValues(@Nullable Object[] rowValues) {
    return getFunction().computeKeyValues(rowValues);
  }

  boolean hasNullsNotDistinct() {
    return expressions.nullsNotDistinct();
  }

  boolean isStale() {
    return getFunction().equals(IndexExpressions.KeyFunction.STALE);
  }

  IndexExpressions.KeyFunction getFunction() {
    IndexExpressions.KeyFunction current = function;
    if (current == null) {
      current = compiler.compileKey(expressions);
      function = current;
    }
    return current;
  }

  /**
   * Returns null also if an expression fails. Writers and the backfill refuse such a row, so it
   * never has an entry; but a cascade may delete it while the index is being built (I9).
   */
  @Nullable Object @Nullable [] findValues(@Nullable Object[] rowValues) {
    try {
      return computeValues(rowValues);
    } catch (SqlException _) {
      return null;
    }
  }
}
