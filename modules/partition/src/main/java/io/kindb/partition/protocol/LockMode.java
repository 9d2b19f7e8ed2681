package io.kindb.partition.protocol;

/** The strength of a row lock. */
public enum LockMode {
  /** A reference to the row, or an ancestor check. */
  KEY_SHARE,
  /** An update that keeps the row's key stamp, or FOR UPDATE. */
  UPDATE,
  /** An insert, a delete, or an update that changes the key stamp. */
  EXCLUSIVE,
  /**
   * Like {@link #UPDATE}, but shared among patches, each of which builds on the one proposed
   * before.
   */
  PATCH;

  public boolean conflictsWith(LockMode other) {
    return this == EXCLUSIVE
        || other == EXCLUSIVE
        || (this == UPDATE && other != KEY_SHARE)
        || (other == UPDATE && this != KEY_SHARE);
  }
}
