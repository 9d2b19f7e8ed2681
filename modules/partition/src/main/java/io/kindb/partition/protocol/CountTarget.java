package io.kindb.partition.protocol;

import io.kindb.runtime.Tag;

/** Something below a deleted row whose children have not been counted yet. */
public sealed interface CountTarget {
  /** Returns a key of the partition that counts this target. */
  byte[] key();

  /** All children of the row {@code key}. */
  @Tag(1)
  record Parent(byte[] key, boolean isRoot) implements CountTarget {}

  /** The entries from {@code key} on that share its first {@code prefixLength} bytes. */
  @Tag(2)
  record Range(byte[] key, int prefixLength, int foreignKeyId) implements CountTarget {}
}
