package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/** The rollout state of a column, index or CHECK constraint, in the order of adding it. */
public enum ElementState {
  /** Writers remove index entries and preserve column values, but add and check nothing. */
  @Tag(0)
  DELETE_ONLY,
  /** Writers maintain and enforce the element; statements cannot name it or read through it. */
  @Tag(1)
  WRITE_ONLY,
  @Tag(2)
  PUBLIC,
  /** Columns only: the id stays reserved, and writers store NULL. */
  @Tag(3)
  DROPPED,
  /**
   * Tables only: statements can read the table while its storage is being replaced, and a write
   * waits for a later version.
   */
  @Tag(4)
  READ_ONLY,
  /**
   * Tables only: a transaction block is committing rows that fit only its own definition of the
   * table, so reads wait for a later version too.
   */
  @Tag(5)
  @Since(2)
  LOCKED;

  public boolean isWritable() {
    return this == WRITE_ONLY || this == PUBLIC;
  }
}
