package io.kindb.partition.protocol;

import io.kindb.runtime.Tag;

/**
 * The mode of a row lock, which a transaction holds until it ends. PostgreSQL's four strengths
 * conflict if their sum exceeds 4. A write has the strength of the corresponding locking read, and
 * also delays an insert of the same key, whose outcome depends on it.
 */
public enum RowLockMode {
  /** The ancestor check (I10). It conflicts only with {@link #DELETE}. */
  @Tag(1)
  ANCESTOR(0, false),
  /** FOR KEY SHARE, or a new reference to the row. */
  @Tag(2)
  KEY_SHARE(1, false),
  @Tag(3)
  SHARE(2, false),
  @Tag(4)
  FOR_NO_KEY_UPDATE(3, false),
  @Tag(5)
  FOR_UPDATE(4, false),
  /** Like {@link #UPDATE}, but shared among autocommit patches, which build on each other. */
  @Tag(6)
  PATCH(3, true),
  /** An update that changes no primary-key or UNIQUE column. */
  @Tag(7)
  UPDATE(3, true),
  @Tag(8)
  KEY_UPDATE(4, true),
  /** A delete, or any lock that keeps other writers out of the row's subtree. */
  @Tag(9)
  DELETE(4, true),
  /** A new primary key or UNIQUE value. It blocks only other inserts, since no row is visible. */
  @Tag(10)
  INSERT(0, true),
  /** Waits for the writer of a stored row that is a duplicate. It is never held. */
  @Tag(11)
  DUPLICATE_CHECK(0, false);

  private static final int MAX_COMPATIBLE_STRENGTH = 4;
  private static final RowLockMode[] MODES = values();

  private final int strength;
  private final boolean write;

  RowLockMode(int strength, boolean write) {
    this.strength = strength;
    this.write = write;
  }

  /**
   * Returns whether a request for this mode waits for another transaction that holds {@code held}.
   */
  public boolean isBlockedBy(RowLockMode held) {
    if (locksKey()) {
      return held.write && !(this == DUPLICATE_CHECK && held == INSERT);
    }
    if (this == ANCESTOR || held == ANCESTOR) {
      return this == DELETE || held == DELETE;
    }
    return strength + held.strength > MAX_COMPATIBLE_STRENGTH && !(this == PATCH && held == PATCH);
  }

  /** Returns whether a holder of this mode gains nothing by also acquiring {@code other}. */
  public boolean covers(RowLockMode other) {
    if (locksKey() || other.locksKey()) {
      return this == other;
    }
    for (RowLockMode request : MODES) {
      if (request.isBlockedBy(other) && !request.isBlockedBy(this)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the lock is on a key, whether or not a row has that key. */
  private boolean locksKey() {
    return this == INSERT || this == DUPLICATE_CHECK;
  }

  /** Returns whether a locking clause can ask for this mode. */
  public boolean isReadLock() {
    return strength > 0 && !write;
  }

  /** Returns the mode of the locking read with the strength of this write, or else this mode. */
  public RowLockMode getReadMode() {
    return switch (this) {
      case UPDATE -> FOR_NO_KEY_UPDATE;
      case KEY_UPDATE, DELETE -> FOR_UPDATE;
      default -> this;
    };
  }

  /** Returns the commit lock that stands in for this lock between a vote and its outcome. */
  public LockMode getCommitMode() {
    return switch (this) {
      case ANCESTOR, KEY_SHARE -> LockMode.KEY_SHARE;
      case PATCH -> LockMode.PATCH;
      case SHARE, FOR_NO_KEY_UPDATE, UPDATE, DUPLICATE_CHECK -> LockMode.UPDATE;
      case FOR_UPDATE, KEY_UPDATE, DELETE, INSERT -> LockMode.EXCLUSIVE;
    };
  }
}
