package io.kindb.control;

import io.kindb.runtime.Since;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide settings, which an operator can change at any time.
 *
 * @param replicaCount the replicas of each partition, once the cluster has that many nodes
 * @param movesPerMinute the limit on replica moves that are started; 0 suspends them
 * @param deadNodeTimeoutSeconds the silence after which a node's replicas are re-created elsewhere
 * @param cascadeWaitMillis the {@code cascade_wait} of new sessions, or null for no limit
 * @param slowStatementMillis the {@code log_min_duration_statement} of new sessions, or null for 1
 *     s
 * @param undoRetentionSeconds how long a delete can be undone, or null for an hour
 * @param hasReadLeases whether a recent echo confirms a query, which then depends on clock rates
 */
public record ClusterSettings(
    int replicaCount,
    int movesPerMinute,
    int deadNodeTimeoutSeconds,
    @Since(2) @Nullable Integer cascadeWaitMillis,
    @Since(3) @Nullable Integer slowStatementMillis,
    @Since(5) @Nullable Integer undoRetentionSeconds,
    @Since(7) boolean hasReadLeases) {
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(3, 1200, 300, null, null, null, /* hasReadLeases= */ false);

  public static final int MAX_REPLICA_COUNT = 7;
  public static final int MAX_CASCADE_WAIT_MILLIS = 60_000;
  public static final int UNLIMITED_CASCADE_WAIT = -1;
  public static final int MAX_UNDO_RETENTION_SECONDS = 7 * 24 * 3_600;

  private static final int DEFAULT_UNDO_RETENTION_SECONDS = 3_600;
  private static final int DEFAULT_SLOW_STATEMENT_MILLIS = 1_000;
  private static final int MIN_DEAD_NODE_TIMEOUT_SECONDS = 5;

  /** Stores no limit as null, which a node of format version 3 accepts too. */
  public ClusterSettings {
    cascadeWaitMillis =
        Objects.equals(cascadeWaitMillis, UNLIMITED_CASCADE_WAIT) ? null : cascadeWaitMillis;
  }

  /** Returns a message if a setting is out of range. */
  public Optional<String> findProblem() {
    if (replicaCount < 1 || replicaCount > MAX_REPLICA_COUNT) {
      return Optional.of(
          "the replica count is %d, but must be from 1 to %d"
              .formatted(replicaCount, MAX_REPLICA_COUNT));
    }
    if (movesPerMinute < 0) {
      return Optional.of("the move rate is %d, but must not be negative".formatted(movesPerMinute));
    }
    if (deadNodeTimeoutSeconds < MIN_DEAD_NODE_TIMEOUT_SECONDS) {
      return Optional.of(
          "the dead-node timeout is %d s, but must be at least %d s"
              .formatted(deadNodeTimeoutSeconds, MIN_DEAD_NODE_TIMEOUT_SECONDS));
    }
    if (getCascadeWaitMillis() < UNLIMITED_CASCADE_WAIT
        || getCascadeWaitMillis() > MAX_CASCADE_WAIT_MILLIS) {
      return Optional.of(
          "the cascade wait is %d ms, but must be -1 or from 0 to %d ms"
              .formatted(getCascadeWaitMillis(), MAX_CASCADE_WAIT_MILLIS));
    }
    if (getSlowStatementMillis() < -1) {
      return Optional.of(
          "the slow-statement threshold is %d ms, but must be at least -1"
              .formatted(getSlowStatementMillis()));
    }
    if (getUndoRetentionSeconds() < 0 || getUndoRetentionSeconds() > MAX_UNDO_RETENTION_SECONDS) {
      return Optional.of(
          "the undo retention is %d s, but must be from 0 to %d s"
              .formatted(getUndoRetentionSeconds(), MAX_UNDO_RETENTION_SECONDS));
    }
    return Optional.empty();
  }

  public int getCascadeWaitMillis() {
    return Objects.requireNonNullElse(cascadeWaitMillis, UNLIMITED_CASCADE_WAIT);
  }

  public int getSlowStatementMillis() {
    return Objects.requireNonNullElse(slowStatementMillis, DEFAULT_SLOW_STATEMENT_MILLIS);
  }

  public int getUndoRetentionSeconds() {
    return Objects.requireNonNullElse(undoRetentionSeconds, DEFAULT_UNDO_RETENTION_SECONDS);
  }

  public ClusterSettings withReplicaCount(int count) {
    return new ClusterSettings(
        count,
        movesPerMinute,
        deadNodeTimeoutSeconds,
        cascadeWaitMillis,
        slowStatementMillis,
        undoRetentionSeconds,
        hasReadLeases);
  }
}
