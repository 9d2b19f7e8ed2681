package io.kindb.transaction.execution;

import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import java.util.EnumSet;
import java.util.Set;

/**
 * How one attempt at a statement works. After a failure, {@link #selectTransition} says what to
 * repeat and in which mode. Modes only become more careful, so a statement that keeps failing ends
 * up waiting in lock queues instead of being overtaken.
 *
 * @param conflictCount how many attempts at a block's statement or commit have met a conflict
 * @param supersededCount how often a new catalog version has ended the body after its first read
 */
record AttemptMode(Access access, Set<Flag> flags, int conflictCount, int supersededCount) {
  /** What the earlier attempts require of this one. */
  enum Flag {
    /** The constraint checks read what a commit condition could verify. */
    VERIFIES_CHECKS,
    /** The body reads a new snapshot, unless the statement is bound to the current one. */
    NEEDS_NEW_SNAPSHOT,
    /** The checks still hold the locks that earlier attempts have waited for. */
    HOLDS_AWAITED_LOCKS,
    /** A new catalog version has repeated a body that requests locks. */
    LOCKING_BODY_SUPERSEDED,
    /** One has repeated a body that reads. The commit of an insert plan passes no version. */
    READING_BODY_SUPERSEDED
  }

  /** How the attempt treats the rows that it writes. */
  enum Access {
    /** It takes no row locks, and updates or deletes by key without reading. */
    OPTIMISTIC,
    /** As {@link #LOCKING}, but a patch shares its lock with other patches and is sent as one. */
    SHARED_PATCH,
    /** It locks rows before it computes their new values, and locks new keys and their parents. */
    LOCKING
  }

  /** What the next attempt repeats. */
  enum Repetition {
    /** No attempt could succeed. */
    NONE,
    /**
     * The checks and the commit. The body's writes and locks are reused, and no sequence is drawn
     * from.
     */
    CHECKS,
    /** The body, at the timestamp to which its snapshot has moved. It keeps its locks. */
    READS,
    /** The body, without its locks, and under READ COMMITTED at a new snapshot. */
    BODY
  }

  /** How far the failed attempt's body got. */
  enum Progress {
    UNFINISHED,
    /** It has finished, with inserts that depend on no row. */
    PLAIN_INSERTS,
    FINISHED
  }

  /**
   * A failed attempt.
   *
   * @param retainsLock see {@link RetryException#forRetainedLocks}
   * @param canRunBody false if the body has had effects that cannot be repeated
   */
  record Failure(
      Reason reason,
      boolean retainsLock,
      CompletionMode kind,
      boolean repeatableRead,
      Progress progress,
      boolean canRunBody) {}

  /** With {@code verifiesLocks}, the block first checks that it can still commit. */
  record Transition(Repetition repetition, AttemptMode nextMode, boolean verifiesLocks) {}

  private static final AttemptMode FIRST_AUTOCOMMIT =
      new AttemptMode(Access.OPTIMISTIC, EnumSet.noneOf(Flag.class), 0, 0);
  private static final AttemptMode FIRST_IN_BLOCK =
      new AttemptMode(Access.LOCKING, EnumSet.noneOf(Flag.class), 0, 0);

  /** After this many, the body reads a global snapshot, which outlasts its catalog version. */
  private static final int MAX_SUPERSEDED_COUNT = 2;

  static AttemptMode selectFirstMode(CompletionMode kind) {
    return kind == CompletionMode.AUTOCOMMIT ? FIRST_AUTOCOMMIT : FIRST_IN_BLOCK;
  }

  boolean isLocking() {
    return access != Access.OPTIMISTIC;
  }

  boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  boolean allowsInsertPlan() {
    return !isLocking() && !hasFlag(Flag.VERIFIES_CHECKS) && !hasFlag(Flag.READING_BODY_SUPERSEDED);
  }

  boolean needsGlobalSnapshot() {
    return supersededCount >= MAX_SUPERSEDED_COUNT;
  }

  AttemptMode withoutFlag(Flag flag) {
    Set<Flag> nextFlags = EnumSet.copyOf(flags);
    nextFlags.remove(flag);
    return new AttemptMode(access, nextFlags, conflictCount, supersededCount);
  }

  private AttemptMode withFlagIf(boolean condition, Flag flag) {
    if (!condition) {
      return this;
    }
    Set<Flag> nextFlags = EnumSet.copyOf(flags);
    nextFlags.add(flag);
    return new AttemptMode(access, nextFlags, conflictCount, supersededCount);
  }

  /** Returns the mode of a body that runs again because the catalog has a new version. */
  AttemptMode withNewCatalog(boolean hadRead, boolean hadFinished, boolean hadLockRequest) {
    int nextCount = supersededCount + (hadRead && !hadFinished ? 1 : 0);
    return new AttemptMode(access, flags, conflictCount, nextCount)
        .withFlagIf(true, Flag.NEEDS_NEW_SNAPSHOT)
        .withFlagIf(hadRead, Flag.READING_BODY_SUPERSEDED)
        .withFlagIf(hadLockRequest, Flag.LOCKING_BODY_SUPERSEDED);
  }

  /**
   * A conflict that repeats may come from an earlier statement's lock, which is lost or holds up
   * the awaited cascade. No retry changes that. Its check asks every partition with a lock, so it
   * runs when the count of conflicts has doubled.
   */
  Transition selectTransition(Failure failure) {
    Repetition repetition = selectRepetition(failure);
    boolean isConflict = isBlockConflict(failure);
    int nextCount = conflictCount + (isConflict ? 1 : 0);
    AttemptMode nextMode =
        new AttemptMode(selectNextAccess(failure.reason), flags, nextCount, supersededCount)
            .withoutFlag(Flag.HOLDS_AWAITED_LOCKS)
            .withFlagIf(
                failure.retainsLock && repetition == Repetition.CHECKS, Flag.HOLDS_AWAITED_LOCKS)
            .withFlagIf(repetition == Repetition.BODY, Flag.NEEDS_NEW_SNAPSHOT)
            .withFlagIf(
                failure.reason == Reason.ROW_LOCKED || failure.reason == Reason.CHECK_CONFLICT,
                Flag.VERIFIES_CHECKS);
    return new Transition(
        repetition, nextMode, isConflict && nextCount > 1 && Integer.bitCount(nextCount) == 1);
  }

  private static boolean isBlockConflict(Failure failure) {
    return switch (failure.reason) {
      case CASCADE_RUNNING, WRITE_CONFLICT, KEY_CONFLICT, CHECK_CONFLICT ->
          failure.kind != CompletionMode.AUTOCOMMIT;
      default -> false;
    };
  }

  private Access selectNextAccess(Reason reason) {
    return switch (reason) {
      case WRITE_CONFLICT, KEY_CONFLICT -> Access.LOCKING;
      case ROW_LOCKED -> isLocking() ? access : Access.SHARED_PATCH;
      default -> access;
    };
  }

  private Repetition selectRepetition(Failure failure) {
    boolean autocommit = failure.kind == CompletionMode.AUTOCOMMIT;
    boolean hasBody = autocommit || failure.kind == CompletionMode.IN_BLOCK;
    boolean mayReadAgain = failure.canRunBody && !failure.repeatableRead;
    return switch (failure.reason) {
      case READ_RESTART -> mayReadAgain ? Repetition.READS : Repetition.NONE;
      case WRITE_CONFLICT -> (mayReadAgain && hasBody) ? Repetition.BODY : Repetition.NONE;
      // ON CONFLICT looks at the newest keys under REPEATABLE READ too.
      case KEY_CONFLICT -> (failure.canRunBody && hasBody) ? Repetition.BODY : Repetition.NONE;
      // The client of a block relies on the locks that its earlier statements took.
      case LOCKS_LOST, DEADLOCK -> autocommit ? preferBody(failure) : Repetition.NONE;
      case ROW_LOCKED -> isLocking() ? preferChecks(failure) : preferBody(failure);
      // The cascade or the schema change may need the body's locks.
      case CASCADE_RUNNING, SCHEMA_CHANGING -> preferBody(failure);
      // The body of a COMMIT expands the cascades.
      case EXPANSION_REQUIRED ->
          failure.kind == CompletionMode.COMMIT ? Repetition.BODY : preferChecks(failure);
      case CHECK_CONFLICT,
          VOTE_OVERDUE,
          STALE_CATALOG,
          CATALOG_SUPERSEDED,
          PARTITION_BEHIND,
          CASCADE_BACKLOG,
          OVERLOADED ->
          preferChecks(failure);
    };
  }

  /** For a failure after which the rows that the body read are likely to change. */
  private static Repetition preferBody(Failure failure) {
    return failure.canRunBody && failure.progress == Progress.FINISHED
        ? Repetition.BODY
        : preferChecks(failure);
  }

  private static Repetition preferChecks(Failure failure) {
    if (failure.progress != Progress.UNFINISHED) {
      return Repetition.CHECKS;
    }
    return failure.canRunBody ? Repetition.BODY : Repetition.NONE;
  }
}
