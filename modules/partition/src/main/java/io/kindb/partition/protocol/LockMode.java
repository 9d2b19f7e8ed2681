package io.kindb.partition.protocol;

import io.kindb.runtime.Tag;

/** The strength of a commit lock. */
public enum LockMode {
  /** A reference to the row, or an ancestor check. */
  @Tag(0)
  KEY_SHARE,
  /** An update that keeps the row's key stamp. */
  @Tag(1)
  UPDATE,
  /** An insert, a delete, or an update that changes the key stamp. */
  @Tag(2)
  EXCLUSIVE,
  /**
   * Like {@link #UPDATE}, but shared among patches, each of which builds on the one proposed
   * before.
   */
  @Tag(3)
  PATCH;

  public boolean conflictsWith(LockMode other) {
    return this == EXCLUSIVE
        || other == EXCLUSIVE
        || (this == UPDATE && other != KEY_SHARE)
        || (other == UPDATE && this != KEY_SHARE);
  }
}
