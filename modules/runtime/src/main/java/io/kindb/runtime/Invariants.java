package io.kindb.runtime;

import org.jspecify.annotations.Nullable;

/** Assertions that stay enabled in production. A violation stops the node. */
public final class Invariants {
  private Invariants() {}

  /** Throws an {@link AssertionError} with the formatted message unless {@code condition} holds. */
  public static void checkInvariant(boolean condition, String format, @Nullable Object... values) {
    if (!condition) {
      throw new AssertionError(format.formatted(values));
    }
  }
}
