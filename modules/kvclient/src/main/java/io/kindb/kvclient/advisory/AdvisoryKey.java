package io.kindb.kvclient.advisory;

import io.kindb.runtime.Since;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's two key spaces: one 64-bit number, or a pair of 32-bit numbers in {@code value}.
 *
 * @param databaseId null for a key of all databases, as each one before cluster version 7 is
 */
public record AdvisoryKey(long value, boolean pair, @Since(7) @Nullable Integer databaseId) {
  public AdvisoryKey(long value, boolean pair) {
    this(value, pair, null);
  }

  boolean conflictsWith(AdvisoryKey other) {
    return value == other.value
        && pair == other.pair
        && (databaseId == null || other.databaseId == null || databaseId.equals(other.databaseId));
  }
}
