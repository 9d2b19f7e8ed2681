package io.kindb.partition.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The state of one row key.
 *
 * @param value the stored value, or null if there is no row
 * @param tombstone whether there is no row and the key now has a tombstone
 */
public record StoredRow(byte @Nullable [] value, boolean tombstone) {
  public int getSizeBytes() {
    return value == null ? 0 : value.length;
  }
}
