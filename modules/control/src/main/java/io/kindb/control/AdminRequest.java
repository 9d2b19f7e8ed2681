package io.kindb.control;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operator's request, which any node accepts. Every request may be repeated after a timeout. */
public sealed interface AdminRequest {
  /** The service to call by address. Any request may yield {@code Refused} or {@code Retry}. */
  Service<AdminRequest, AdminResponse> SERVICE =
      new Service<>(
          40, RecordCodec.create(AdminRequest.class), RecordCodec.create(AdminResponse.class));

  /** A timeout that covers the node's own attempts to answer. */
  long TIMEOUT_MILLIS = 30_000;

  int DEFAULT_PARTITION_COUNT = 256;
  int MAX_PARTITION_COUNT = 16_384;

  /**
   * Forms a cluster from the receiver and the started nodes that it is connected to through join
   * lists. Yields {@code Initialized}, or {@code AlreadyInitialized}.
   *
   * @param minimumNodeCount the request yields {@code Retry} until this many nodes are found
   */
  @Tag(1)
  record Initialize(int partitionCount, int replicaCount, int minimumNodeCount)
      implements AdminRequest {}

  /** Yields {@code Decommissioning} while replicas move off the node, and then {@code Done}. */
  @Tag(2)
  record Decommission(int nodeId) implements AdminRequest {}

  /** Starts the decommission of all of {@code nodeIds} and yields {@code Done}, or of none. */
  @Tag(5)
  @Since(4)
  record StartDecommission(List<Integer> nodeIds) implements AdminRequest {}

  /**
   * Lets the groups without a leader recover without the stores of {@code lostNodeIds}. It needs no
   * metadata leader. Yields {@code Done}.
   *
   * @param isForwarded whether another node has already sent this request to every member
   */
  @Tag(6)
  @Since(5)
  record Recover(List<Integer> lostNodeIds, boolean isForwarded) implements AdminRequest {}

  /** Yields {@code Status}. */
  @Tag(3)
  record GetStatus() implements AdminRequest {}

  /** Asks which tables and indexes make one partition much larger than the others. */
  @Tag(20)
  @Since(7)
  record ListExcesses() implements AdminRequest {}

  /** Changes the {@link ClusterSettings} that are not null. Yields {@code Done}. */
  @Tag(4)
  record Configure(
      @Nullable Integer replicaCount,
      @Nullable Integer movesPerMinute,
      @Nullable Integer deadNodeTimeoutSeconds,
      @Nullable Integer cascadeWaitMillis,
      @Nullable Integer slowStatementMillis,
      @Since(5) @Nullable Integer undoRetentionSeconds,
      @Since(7) @Nullable Boolean hasReadLeases)
      implements AdminRequest {
    public static Configure setUndoRetention(int seconds) {
      return new Configure(null, null, null, null, null, seconds, null);
    }

    public static Configure setReadLeases(boolean hasReadLeases) {
      return new Configure(null, null, null, null, null, null, hasReadLeases);
    }

    /** Leaves the undo retention and the read leases unchanged. */
    public Configure(
        @Nullable Integer replicaCount,
        @Nullable Integer movesPerMinute,
        @Nullable Integer deadNodeTimeoutSeconds,
        @Nullable Integer cascadeWaitMillis,
        @Nullable Integer slowStatementMillis) {
      this(
          replicaCount,
          movesPerMinute,
          deadNodeTimeoutSeconds,
          cascadeWaitMillis,
          slowStatementMillis,
          null,
          null);
    }

    public ClusterSettings applyTo(ClusterSettings settings) {
      return new ClusterSettings(
          Objects.requireNonNullElse(replicaCount, settings.replicaCount()),
          Objects.requireNonNullElse(movesPerMinute, settings.movesPerMinute()),
          Objects.requireNonNullElse(deadNodeTimeoutSeconds, settings.deadNodeTimeoutSeconds()),
          cascadeWaitMillis != null ? cascadeWaitMillis : settings.cascadeWaitMillis(),
          slowStatementMillis != null ? slowStatementMillis : settings.slowStatementMillis(),
          undoRetentionSeconds != null ? undoRetentionSeconds : settings.undoRetentionSeconds(),
          Objects.requireNonNullElse(hasReadLeases, settings.hasReadLeases()));
    }
  }
}
