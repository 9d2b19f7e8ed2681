package io.kindb.transaction.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.KeyBatch;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.buffer.RowDelta;
import java.util.List;

/** Delays the acknowledgement of a committed delete until its cascades end or the wait expires. */
public final class CascadeWait {
  private static final int MAX_KEYS_PER_REQUEST = 4_096;
  private static final long MAX_REQUEST_WAIT_MILLIS = 500;

  /** Bounds the delay of a cancellation while a partition is unavailable. */
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;

  private final Gateway gateway;
  private final StatementSettings settings;
  private final long deadlineMillis;
  private boolean finished = true;

  public CascadeWait(Gateway gateway, StatementSettings settings) {
    this.gateway = gateway;
    this.settings = settings;
    deadlineMillis =
        settings.cascadeWaitMillis() < 0
            ? Long.MAX_VALUE
            : gateway.loop().getMonotonicMillis() + settings.cascadeWaitMillis();
  }

  /** The wait of a commit's response is not counted, so it must be small beside the setting. */
  static boolean canBeginWithCommit(StatementSettings settings, List<RowDelta> deltas) {
    return !deltas.isEmpty()
        && deltas.stream().anyMatch(CascadeWait::isRoot)
        && (settings.cascadeWaitMillis() < 0
            || settings.cascadeWaitMillis()
                >= 10 * PartitionRequest.Prepare.MAX_CASCADE_WAIT_MILLIS);
  }

  public static boolean isRoot(RowDelta delta) {
    return delta.change().kind().createsTombstone() && delta.table().hasCascadeSteps();
  }

  /** Never fails, since the delete has committed. Sends a notice if a cascade may be running. */
  public Promise<Unit> awaitCascades(List<byte[]> rootKeys) {
    return Parallel.forEach(
            KeyBatch.groupByPartition(rootKeys, MAX_KEYS_PER_REQUEST),
            batch -> Promise.repeatWhile(() -> awaitBatch(batch)))
        .map(
            unit -> {
              if (!finished) {
                settings.noticeListener().accept(createNotice());
              }
              return unit;
            });
  }

  /** Yields whether to ask again. */
  private Promise<Boolean> awaitBatch(KeyBatch batch) {
    long nowMillis = gateway.loop().getMonotonicMillis();
    long requestDeadlineMillis = Math.min(deadlineMillis, nowMillis + REQUEST_TIMEOUT_MILLIS);
    long remainingMillis = requestDeadlineMillis - nowMillis;
    if (remainingMillis <= 0 || settings.cancellation().isCancelled()) {
      finished = false;
      return Promise.of(false);
    }

    var request =
        new PartitionRequest.AwaitRows(
            batch.keys(), true, Math.min(remainingMillis, MAX_REQUEST_WAIT_MILLIS));
    return gateway
        .router()
        .send(batch.partitionId(), request, requestDeadlineMillis)
        .handle(
            response -> Promise.of(!(response instanceof PartitionResponse.Done)),
            _ -> Promise.of(true));
  }

  private static SqlException createNotice() {
    return new SqlException(
            SqlState.SUCCESSFUL_COMPLETION,
            "the delete has committed, and its cascade continues in the background")
        .withField(
            SqlException.Field.HINT,
            "Its descendants stay readable until it is gone from kindb.cascades. cascade_wait limits the wait.");
  }
}
