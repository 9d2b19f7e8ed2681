package io.kindb.control.plan;

/**
 * The phases that every schema change passes through, in order. Each element's state is a function
 * of the phase, and adjacent phases with equal catalogs become one version.
 */
enum Phase {
  /** New indexes and foreign keys are delete-only. A new child table is known to its parents. */
  ADD_DELETE_ONLY,
  /** New elements are write-only. Indexes are backfilled, rows validated and tables copied. */
  ADD_WRITE_ONLY,
  /**
   * A new foreign key that references a new index is write-only, now that the index is complete.
   */
  ADD_DEPENDENT_WRITE_ONLY,
  /** New foreign keys are guarded and validated. */
  ADD_GUARDED,
  /** Truncated and rewritten tables have their new storage. The change can no longer be undone. */
  SWITCH_STORAGE,
  /** New elements and changed attributes are public. Added and dropped foreign keys are strict. */
  PUBLISH,
  DROP_GUARDED,
  DROP_WRITE_ONLY,
  /** A key that references a dropped index is delete-only, while that index is still complete. */
  DROP_DEPENDENT_DELETE_ONLY,
  DROP_DELETE_ONLY,
  /** The target catalog. */
  COMPLETE;

  boolean isBefore(Phase other) {
    return compareTo(other) < 0;
  }

  boolean isReversible() {
    return isBefore(SWITCH_STORAGE);
  }
}
