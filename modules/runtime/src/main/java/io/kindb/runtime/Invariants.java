package io.kindb.runtime;

import org.jspecify.annotations.Nullable;

/** Assertions that stay enabled in production. */
public final class Invariants {
  private Invariants() {}

  /** Throws an {@link AssertionError}, which stops the node, unless {@code condition} holds. */
  public static void checkInvariant(boolean condition, String format, @Nullable Object... values) {
    if (!condition) {
      throw new AssertionError(format.formatted(values));
    }
  }

  /**
   * As {@link #checkInvariant}, for state that only one statement or transaction uses. A violation
   * is a defect that fails the statement, and does not stop the node.
   */
  public static void checkLocalInvariant(
      boolean condition, String format, @Nullable Object... values) {
    if (!condition) {
      throw new IllegalStateException(format.formatted(values));
    }
  }
}
