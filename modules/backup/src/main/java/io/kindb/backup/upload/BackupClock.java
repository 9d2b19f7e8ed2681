package io.kindb.backup.upload;

import io.kindb.backup.archive.ClockStep;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Gives the ends of a backup's intervals their times, so that no single wall clock decides them
 * (L8). Owned by loop 0.
 */
final class BackupClock {
  private static final long MAX_OFFSET_MICROS = TimeUnit.MICROSECONDS.convert(Cut.MAX_CLOCK_OFFSET);

  /** Half of it bounds the error of a peer's reading. */
  private static final long PEER_TIMEOUT_MILLIS = Cut.MAX_CLOCK_OFFSET.toMillis();

  /** The wall clock may drift from the monotonic one by 0.1%. */
  private static final long MAX_DRIFT_MICROS_PER_MILLI = 1;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final long initialElapsedMillis;

  /** The timestamp and the monotonic time of the first cut that this clock has measured. */
  private long firstTimestamp = Long.MAX_VALUE;

  private long firstMonotonicMillis;

  /** The time between two coordinators is not measured, so {@code lastCut} is continued. */
  BackupClock(NodeRuntime runtime, EventLoop loop, Cut lastCut) {
    this.runtime = runtime;
    this.loop = loop;
    initialElapsedMillis = lastCut.elapsedMillis();
  }

  /** Yields the cut after {@code previous}, with the median time of this node and its peers. */
  Promise<Cut> drawCut(Cut previous, List<Integer> peerNodeIds) {
    Cut local = Cut.drawCut(runtime);
    long monotonicMillis = loop.getMonotonicMillis();
    if (firstTimestamp == Long.MAX_VALUE) {
      firstTimestamp = local.timestamp();
      firstMonotonicMillis = monotonicMillis;
    }
    long elapsedMillis = initialElapsedMillis + monotonicMillis - firstMonotonicMillis;
    long expectedMicros =
        previous.wallClockMicros()
            + TimeUnit.MILLISECONDS.toMicros(elapsedMillis - previous.elapsedMillis());
    return Parallel.map(peerNodeIds, nodeId -> readPeerClock(nodeId, monotonicMillis))
        .map(
            peerTimes -> {
              var times = new ArrayList<>(List.of(local.wallClockMicros()));
              peerTimes.forEach(time -> time.ifPresent(times::add));
              long medianMicros = selectMedian(times, expectedMicros);
              return Math.abs(medianMicros - local.wallClockMicros()) <= MAX_OFFSET_MICROS
                  ? new Cut(local.timestamp(), local.wallClockMicros(), elapsedMillis)
                  : new Cut(local.timestamp(), medianMicros, elapsedMillis);
            });
  }

  /**
   * Compares the wall clock's advance with the measured one. That is only a lower bound unless this
   * clock has drawn both cuts, since the cluster may have been down.
   */
  Optional<ClockStep> findStep(Cut before, Cut after) {
    long elapsedMillis = after.elapsedMillis() - before.elapsedMillis();
    long stepMicros =
        after.wallClockMicros()
            - before.wallClockMicros()
            - TimeUnit.MILLISECONDS.toMicros(elapsedMillis);
    long toleranceMicros = MAX_OFFSET_MICROS + elapsedMillis * MAX_DRIFT_MICROS_PER_MILLI;
    return after.timestamp() >= firstTimestamp
            && (stepMicros < -toleranceMicros
                || (stepMicros > toleranceMicros && before.timestamp() >= firstTimestamp))
        ? Optional.of(new ClockStep(before, after))
        : Optional.empty();
  }

  /** Yields the time that the peer's wall clock showed at {@code monotonicMillis}. */
  private Promise<Optional<Long>> readPeerClock(int nodeId, long monotonicMillis) {
    return loop.getMessenger()
        .call(BackupRequest.SERVICE, nodeId, 0, new BackupRequest.ReadClock(), PEER_TIMEOUT_MILLIS)
        .handle(
            response -> {
              long roundTripMillis = loop.getMonotonicMillis() - monotonicMillis;
              return Promise.of(
                  response instanceof BackupResponse.ClockReading(long wallClockMicros)
                          && roundTripMillis <= PEER_TIMEOUT_MILLIS
                      ? Optional.of(
                          wallClockMicros - TimeUnit.MILLISECONDS.toMicros(roundTripMillis) / 2)
                      : Optional.empty());
            },
            failure ->
                failure instanceof OperationalFailure
                    ? Promise.of(Optional.empty())
                    : Promise.failed(failure));
  }

  /** Of two middle values, returns the one that is nearer to {@code expectedMicros}. */
  private static long selectMedian(List<Long> times, long expectedMicros) {
    Collections.sort(times);
    long lower = times.get((times.size() - 1) / 2);
    long upper = times.get(times.size() / 2);
    return Math.abs(lower - expectedMicros) <= Math.abs(upper - expectedMicros) ? lower : upper;
  }
}
