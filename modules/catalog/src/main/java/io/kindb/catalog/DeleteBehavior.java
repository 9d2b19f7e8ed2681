package io.kindb.catalog;

import io.kindb.runtime.Tag;

/** What a delete does when it reaches a parent row through one foreign key. */
public enum DeleteBehavior {
  /** The constraint is not enforced yet, or an older constraint on the same columns acts. */
  @Tag(0)
  IGNORE,
  /** The constraint is being validated: a delete that finds a reference waits. */
  @Tag(1)
  GUARD,
  @Tag(2)
  RESTRICT,
  /** Refuses the delete unless the same statement deletes the referencing row. */
  @Tag(3)
  NO_ACTION,
  /** SET NULL on a NOT NULL column. Refuses the delete with a not-null violation. */
  @Tag(4)
  NOT_NULL_VIOLATION,
  @Tag(5)
  CASCADE,
  @Tag(6)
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
