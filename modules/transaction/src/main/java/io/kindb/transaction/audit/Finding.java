package io.kindb.transaction.audit;

import io.kindb.runtime.Tag;

/**
 * One defect. Fields that do not apply are empty.
 *
 * @param key the primary key of the affected row, as {@code (columns)=(values)}
 */
public record Finding(
    Kind kind, String tableName, String constraintName, String key, String detail) {
  /** The kinds of defect. */
  public enum Kind {
    /** A reference to an absent row that no running cascade covers. */
    @Tag(0)
    ORPHAN,
    @Tag(1)
    MISSING_INDEX_ENTRY,
    @Tag(2)
    DUPLICATE_KEY,
    @Tag(3)
    REPLICA_DIVERGENCE,
    /** Not a defect: some replicas did not answer, so they may have diverged unnoticed. */
    @Tag(4)
    UNCHECKED_REPLICAS
  }
}
