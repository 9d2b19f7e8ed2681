package io.kindb.catalog;

/** The rollout state of a column, index or CHECK constraint, in the order of adding it. */
public enum ElementState {
  /** Writers remove index entries and preserve column values, but add and check nothing. */
  DELETE_ONLY,
  /** Writers maintain and enforce the element; statements cannot name it or read through it. */
  WRITE_ONLY,
  PUBLIC,
  /** Columns only: the id stays reserved, and writers store NULL. */
  DROPPED,
  /**
   * Tables only: statements can read the table while its storage is being replaced, and a write
   * waits for a later version.
   */
  READ_ONLY;

  public boolean isWritable() {
    return this == WRITE_ONLY || this == PUBLIC;
  }
}
