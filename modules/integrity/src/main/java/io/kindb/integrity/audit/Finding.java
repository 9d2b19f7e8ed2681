package io.kindb.integrity.audit;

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
    ORPHAN,
    MISSING_INDEX_ENTRY,
    DUPLICATE_KEY,
    REPLICA_DIVERGENCE,
    /** Not a defect: some replicas did not answer, so they may have diverged unnoticed. */
    UNCHECKED_REPLICAS
  }
}
