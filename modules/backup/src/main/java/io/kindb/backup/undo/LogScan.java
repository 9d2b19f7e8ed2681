package io.kindb.backup.undo;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogChunk;
import io.kindb.backup.archive.LogInterval;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the archived intervals of one gapless log to a {@link DeleteTracker}, on a worker thread.
 */
final class LogScan {
  /** Far above the time for which a gateway sends a prepare, or a partition accepts it. */
  private static final long MAX_VOTE_DELAY =
      TimeUnit.MINUTES.toMicros(5) << HybridClock.LOGICAL_BITS;

  private final EventLoop loop;
  private final ClusterVersion version;
  private final Archive archive;
  private final ArchiveIndex.Base base;
  private final long minTimestamp;
  private final long maxTimestamp;
  private final DeleteTracker tracker;
  private final Runnable cancellationCheck;
  private @Nullable ArrayDeque<LogInterval> intervals;

  /** Follows the deletes of {@code [minTimestamp, maxTimestamp]} in the log after {@code base}. */
  LogScan(
      Gateway gateway,
      Archive archive,
      ArchiveIndex.Base base,
      long minTimestamp,
      long maxTimestamp,
      DeleteTracker.PageListener listener,
      Runnable cancellationCheck) {
    loop = gateway.loop();
    version = gateway.clusterVersion();
    this.archive = archive;
    this.base = base;
    this.minTimestamp = Math.max(minTimestamp, base.logStartTimestamp() + 1);
    this.maxTimestamp = maxTimestamp;
    this.cancellationCheck = cancellationCheck;
    tracker = new DeleteTracker(this.minTimestamp, maxTimestamp, listener);
  }

  /** Returns whether the scan has stopped at the end of the log, where a delete may continue. */
  boolean isTruncated() {
    return intervals != null && intervals.isEmpty();
  }

  /** Yields the deletes that end in the next interval, or nothing if no later one can have any. */
  Promise<Optional<List<TransactionId>>> readInterval() {
    return runBlocking(this::findNextObjects)
        .then(
            objects ->
                objects.isEmpty()
                    ? Promise.of(Optional.empty())
                    : Parallel.forEach(
                            objects.get(),
                            /* windowSize= */ 1,
                            object -> runBlocking(() -> readObject(object)))
                        .map(_ -> Optional.of(tracker.takeEndedIds())));
  }

  private Optional<List<DataObject>> findNextObjects() {
    if (intervals == null) {
      intervals = new ArrayDeque<>(archive.listIntervals(base, Long.MAX_VALUE));
      intervals.removeIf(interval -> interval.endTimestamp() < minTimestamp);
    }
    return intervals.isEmpty()
            || (intervals.getFirst().startTimestamp() - MAX_VOTE_DELAY > maxTimestamp
                && !tracker.hasOpenDeletes())
        ? Optional.empty()
        : Optional.of(archive.readLogManifest(intervals.remove()).objects());
  }

  private Unit readObject(DataObject object) {
    for (LogChunk.Section section : archive.readLogChunk(object).sections()) {
      Consumer<Effect> consumer = effect -> tracker.acceptEffect(section.partitionId(), effect);
      section
          .entries()
          .forEach(entry -> PartitionFormat.decodeEffects(version, entry.command(), consumer));
    }
    return Unit.VALUE;
  }

  private <T> Promise<T> runBlocking(Supplier<T> work) {
    cancellationCheck.run();
    return loop.executeBlocking(work);
  }
}
