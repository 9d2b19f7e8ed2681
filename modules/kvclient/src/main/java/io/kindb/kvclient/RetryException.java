package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.OperationalFailure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ends an attempt that changed nothing and may succeed if it is repeated. */
public final class RetryException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  /** Why the attempt ended, with the time after which retries stop. */
  public enum Reason {
    /** The snapshot has moved to a later timestamp. */
    READ_RESTART(30_000, "could not obtain a consistent snapshot"),
    /** A row that the attempt read has changed. */
    WRITE_CONFLICT(30_000, "could not serialize access due to concurrent update"),
    /**
     * A key by which the statement found a row, or found none, now belongs to another row or to
     * none.
     */
    KEY_CONFLICT(30_000, "could not serialize access due to concurrent update"),
    /** A condition of a constraint check failed, or its lock was refused. */
    CHECK_CONFLICT(30_000, "could not serialize access due to concurrent changes to related rows"),
    /** The participants aborted the commit because a vote was overdue. */
    VOTE_OVERDUE(30_000, "the commit timed out waiting for a partition"),
    /**
     * Another transaction holds a row lock that the attempt did not ask for, or did not wait for.
     */
    ROW_LOCKED(Integer.MAX_VALUE, "could not obtain a row lock"),
    /** A leader has failed, or a cascade or a dead-gateway timeout has broken the locks. */
    LOCKS_LOST(30_000, "the transaction has lost its row locks"),
    /** The attempt was chosen to end a cycle of waits. */
    DEADLOCK(Integer.MAX_VALUE, "deadlock detected"),
    /** The row at the key has a tombstone. */
    CASCADE_RUNNING(70_000, "timed out waiting for a cascading delete to finish"),
    /** The commit would store a dangling reference, and leave its row to its own cascade. */
    EXPANSION_REQUIRED(30_000, "the transaction's cascading deletes must run before its commit"),
    /** The delete would start a large cascade, and others must finish first (I11). */
    CASCADE_BACKLOG(70_000, "timed out waiting for other cascading deletes to finish"),
    STALE_CATALOG(5_000, "this node's catalog is older than the statement requires"),
    /** The first refusal by a fence under each version, which shows that the catalog advances. */
    CATALOG_SUPERSEDED(60_000, "the schema keeps changing before the statement can finish"),
    PARTITION_BEHIND(10_000, "a partition has not received the current catalog"),
    /** A schema change must advance first (I15, I16), and may itself wait for a cascade. */
    SCHEMA_CHANGING(70_000, "a schema change in progress blocks this statement"),
    OVERLOADED(10_000, "the cluster is overloaded");

    private final long timeoutMillis;
    private final String message;

    Reason(long timeoutMillis, String message) {
      this.timeoutMillis = timeoutMillis;
      this.message = message;
    }

    long getTimeoutMillis() {
      return timeoutMillis;
    }
  }

  private final Reason reason;
  private final byte @Nullable [] key;
  private final @Nullable RowLockMode lockMode;
  private final transient List<LockTarget> retainedTargets;

  public RetryException(Reason reason) {
    this(reason, null);
  }

  public RetryException(Reason reason, byte @Nullable [] key) {
    this(reason, key, null, List.of());
  }

  private RetryException(
      Reason reason,
      byte @Nullable [] key,
      @Nullable RowLockMode lockMode,
      List<LockTarget> retainedTargets) {
    super(reason.message, null, false, false);
    this.reason = reason;
    this.key = key;
    this.lockMode = lockMode;
    this.retainedTargets = retainedTargets;
  }

  /** Returns the retry of an attempt that another transaction's lock on {@code target} blocks. */
  public static RetryException forLock(LockTarget target) {
    return new RetryException(Reason.ROW_LOCKED, target.key(), target.mode(), List.of());
  }

  /**
   * As {@link #forLock}, but the next attempt begins with the locks on {@code targets}, or at least
   * with that on {@code busyTarget}, which is one of them.
   */
  public static RetryException forRetainedLocks(LockTarget busyTarget, List<LockTarget> targets) {
    return new RetryException(
        Reason.ROW_LOCKED,
        busyTarget.key(),
        busyTarget.mode(),
        targets.stream().map(target -> new LockTarget(target.key(), target.mode())).toList());
  }

  /**
   * Returns the retry for a refusal that no particular row read explains.
   *
   * @throws SqlException if no retry can succeed
   */
  public static RetryException forAbort(AbortReason abortReason, byte @Nullable [] key) {
    Reason reason =
        switch (abortReason) {
          case ROW_EXISTS, ROW_ABSENT, ROW_CHANGED, TOMBSTONE, ENTRIES_EXIST ->
              Reason.CHECK_CONFLICT;
          case LOCK_CONFLICT -> Reason.CHECK_CONFLICT;
          case ALREADY_ABORTED -> Reason.VOTE_OVERDUE;
          case CASCADE_BACKLOG, CASCADE_PERMIT_REQUIRED -> Reason.CASCADE_BACKLOG;
          case ROW_LOCKED -> Reason.ROW_LOCKED;
          case LOCKS_LOST -> Reason.LOCKS_LOST;
          case PARTITION_BEHIND -> Reason.PARTITION_BEHIND;
          case SENDER_BEHIND -> Reason.STALE_CATALOG;
          case OVERLOADED -> Reason.OVERLOADED;
          case DELETE_TOO_LARGE ->
              throw new SqlException(
                      SqlState.PROGRAM_LIMIT_EXCEEDED,
                      "transaction deletes or replaces too much data for the memory of one node")
                  .withField(
                      SqlException.Field.HINT,
                      "Split the work into smaller transactions, or delete the rows through their parent.");
          case INCOMPLETE_RELATION ->
              throw createIncompleteError("a table or index that the transaction needs");
          case INTERNAL_ERROR ->
              throw new SqlException(
                  SqlState.INTERNAL_ERROR,
                  "a partition failed to evaluate the transaction; its leader has logged the cause");
        };
    return new RetryException(reason, key);
  }

  /**
   * Returns the retry of a request that a partition's fence has refused (I13).
   *
   * @throws SqlException if no retry can succeed
   */
  public static RetryException forRefusal(PartitionResponse.FenceRefusal refusal) {
    return switch (refusal) {
      case PartitionResponse.SenderBehind _ -> new RetryException(Reason.STALE_CATALOG);
      case PartitionResponse.PartitionBehind _ -> new RetryException(Reason.PARTITION_BEHIND);
      case PartitionResponse.IncompleteRelation(String description) ->
          throw createIncompleteError(description);
    };
  }

  private static SqlException createIncompleteError(String description) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            description + " may be incomplete, because a partition has lost a schema change")
        .withField(
            SqlException.Field.HINT,
            "Restore it from a backup, or drop it and create it again; the log of the partition's leader names it. To read the remaining rows of such a table, give it a name that starts with \"incomplete_\".");
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the key of the row to wait for, if there is one. */
  public byte @Nullable [] getKey() {
    return key;
  }

  /** Returns the lock to wait for, if there is one. */
  public @Nullable LockTarget findLockTarget() {
    return key == null || lockMode == null ? null : new LockTarget(key, lockMode);
  }

  public boolean retainsLock() {
    return !retainedTargets.isEmpty();
  }

  /** Returns the {@code targets} of {@link #forRetainedLocks}, without their rows. */
  public List<LockTarget> getRetainedTargets() {
    return retainedTargets;
  }

  /** Returns the error for a client whose statement is not retried any more. */
  public SqlException toSqlException() {
    return new SqlException(
        reason == Reason.DEADLOCK ? SqlState.DEADLOCK_DETECTED : SqlState.SERIALIZATION_FAILURE,
        reason.message);
  }
}
