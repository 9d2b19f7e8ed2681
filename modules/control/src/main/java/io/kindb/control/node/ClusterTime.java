package io.kindb.control.node;

import io.kindb.control.image.ImageStore;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Confines a gateway's hybrid clock to the wall clocks of the metadata voters. A hybrid clock never
 * goes back, so one application's machine with a wrong date would otherwise move that of the whole
 * cluster for good. Runs on loop 0.
 */
final class ClusterTime {
  private static final Service<Request, Reading> SERVICE =
      new Service<>(122, RecordCodec.create(Request.class), RecordCodec.create(Reading.class));

  private static final long INTERVAL_MILLIS = 1_000;

  /** A longer round trip would allow too wide a range. */
  private static final long MAX_ROUND_TRIP_MILLIS = 1_000;

  @Since(7)
  record Request() {}

  @Since(7)
  record Reading(long wallClockMicros) {}

  /** The range of a voter's wall clock minus this node's monotonic clock. */
  private record Offsets(long minMicros, long maxMicros) {}

  private final EventLoop loop;
  private final ImageStore store;
  private volatile @Nullable Offsets offsets;

  /** Until the first reading, {@code clock} only counts on from the timestamps that it observes. */
  ClusterTime(EventLoop loop, HybridClock clock, ImageStore store) {
    this.loop = loop;
    this.store = store;
    clock.setWallClockCorrection(this::correctWallClock);
  }

  /** Answers the gateways, on a storage node. */
  static void serveReadings(NodeRuntime runtime) {
    runtime
        .getEventLoop(0)
        .getMessenger()
        .serve(SERVICE, (_, _) -> Promise.of(new Reading(runtime.getWallClockMicros())));
  }

  /** Repeats itself for as long as the node runs. */
  void readNodeClock() {
    loop.schedule(INTERVAL_MILLIS, this::readNodeClock);
    List<Integer> nodeIds = store.getTopology().listMetadataNodeIds();
    long startMicros = getMonotonicMicros();
    loop.getMessenger()
        .call(
            SERVICE,
            nodeIds.get(loop.getRandom().nextInt(nodeIds.size())),
            0,
            new Request(),
            MAX_ROUND_TRIP_MILLIS)
        .onComplete(
            (reading, _) -> {
              long endMicros = getMonotonicMicros();
              // After a pause of this process, the response can precede the timeout.
              if (reading != null && endMicros - startMicros <= 1_000 * MAX_ROUND_TRIP_MILLIS) {
                offsets =
                    new Offsets(
                        reading.wallClockMicros - endMicros, reading.wallClockMicros - startMicros);
              }
            });
  }

  /** A synchronized wall clock is within the range, and more exact than either of its ends. */
  private long correctWallClock(long wallClockMicros) {
    Offsets known = offsets;
    if (known == null) {
      return 0;
    }
    long nowMicros = getMonotonicMicros();
    return Math.clamp(wallClockMicros, nowMicros + known.minMicros, nowMicros + known.maxMicros);
  }

  private long getMonotonicMicros() {
    return loop.getMonotonicNanos() / 1_000;
  }
}
