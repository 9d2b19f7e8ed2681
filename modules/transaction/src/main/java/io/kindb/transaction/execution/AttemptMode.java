package io.kindb.transaction.execution;

import io.kindb.kvclient.RetryException.Reason;

/**
 * How one attempt at a statement works. After a failure, {@link #selectTransition} says what to
 * repeat and in which mode. Modes only become more careful, so a statement that keeps failing ends
 * up waiting in lock queues instead of being overtaken.
 *
 * @param verifies whether the constraint checks read what a commit condition could verify
 */
record AttemptMode(Access access, boolean verifies) {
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
   * @param canRunBody false if the body has had effects that cannot be repeated
   */
  record Failure(
      Reason reason,
      CompletionMode kind,
      boolean repeatableRead,
      Progress progress,
      boolean canRunBody) {}

  record Transition(Repetition repetition, AttemptMode nextMode) {}

  private static final AttemptMode FIRST_AUTOCOMMIT = new AttemptMode(Access.OPTIMISTIC, false);
  private static final AttemptMode FIRST_IN_BLOCK = new AttemptMode(Access.LOCKING, false);

  static AttemptMode selectFirstMode(CompletionMode kind) {
    return kind == CompletionMode.AUTOCOMMIT ? FIRST_AUTOCOMMIT : FIRST_IN_BLOCK;
  }

  boolean isLocking() {
    return access != Access.OPTIMISTIC;
  }

  Transition selectTransition(Failure failure) {
    return new Transition(selectRepetition(failure), selectNextMode(failure.reason));
  }

  private AttemptMode selectNextMode(Reason reason) {
    return switch (reason) {
      case WRITE_CONFLICT, KEY_CONFLICT -> new AttemptMode(Access.LOCKING, verifies);
      case ROW_LOCKED -> new AttemptMode(isLocking() ? access : Access.SHARED_PATCH, true);
      case CHECK_CONFLICT -> new AttemptMode(access, true);
      default -> this;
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
