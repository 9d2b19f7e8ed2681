package io.kindb.catalog;

/** What a delete does when it reaches a parent row through one foreign key. */
public enum DeleteBehavior {
  /** The constraint is not enforced yet, or an older constraint on the same columns acts. */
  IGNORE,
  /** The constraint is being validated: a delete that finds a reference waits. */
  GUARD,
  RESTRICT,
  /** Refuses the delete unless the same statement deletes the referencing row. */
  NO_ACTION,
  /** SET NULL on a NOT NULL column. Refuses the delete with a not-null violation. */
  NOT_NULL_VIOLATION,
  CASCADE,
  SET_NULL;

  /** Returns whether a reference prevents the delete from committing. */
  public boolean isBlocking() {
    return this != IGNORE && !changesChildren();
  }

  /** Returns whether the referencing rows are deleted or updated. */
  public boolean changesChildren() {
    return this == CASCADE || this == SET_NULL;
  }
}
