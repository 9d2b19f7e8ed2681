package io.kindb.replication.wal;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;

/** One event loop's access to the {@link WriteAheadLog}. Not thread-safe. */
public final class WalWriter {
  private record Waiter(long position, Runnable action) {}

  private static final int MAX_WAITER_COUNT = 100_000;
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  /** The frame that is being written may be as large again, and each exceeds this by a record. */
  private static final int BUDGET_BYTES_PER_BACKLOG_BYTE = 8;

  /**
   * While frames are paced, an acknowledgement waits for its frame anyway, so syncs are paced too.
   */
  private static final long MAX_PACED_SYNC_INTERVAL_NANOS = 4_000_000;

  private final WriteAheadLog wal;
  private final Storage storage;
  private final EventLoop loop;
  private final ByteWriter prefix = new ByteWriter();
  private final CRC32C checksum = new CRC32C();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long lastPosition = -1;
  private long durablePosition;
  private boolean isSyncScheduled;
  private boolean isRetryScheduled;

  public WalWriter(WriteAheadLog wal, Storage storage, EventLoop loop) {
    this.storage = storage;
    this.wal = wal;
    this.loop = loop;
    durablePosition = wal.getDurablePosition();
  }

  /** Returns the buffer for the first part of a record, which {@link #finishRecord} completes. */
  public ByteWriter beginRecord() {
    prefix.truncate(FrameFormat.RECORD_HEADER_BYTES);
    return prefix;
  }

  /** Appends the record, with {@code payload} as its last part, and returns its position. */
  public long finishRecord(byte[] payload) {
    int prefixLength = prefix.getSize() - FrameFormat.RECORD_HEADER_BYTES;
    checksum.reset();
    checksum.update(prefix.getBuffer(), FrameFormat.RECORD_HEADER_BYTES, prefixLength);
    checksum.update(payload);
    Bytes.setInt(prefix.getBuffer(), 0, prefixLength + payload.length);
    Bytes.setInt(prefix.getBuffer(), Integer.BYTES, (int) checksum.getValue());
    lastPosition = wal.appendRecord(this, prefix, payload);
    scheduleSync();
    return lastPosition;
  }

  /** Runs {@code action} in a later task, once all of this loop's records so far are durable. */
  public void runWhenDurable(Runnable action) {
    if (waiters.isEmpty() && lastPosition < durablePosition) {
      notifySynced();
    }
    waiters.add(new Waiter(lastPosition, action));
  }

  /** Returns whether so much waits for the disk that callers must stop adding to it. */
  public boolean isBacklogged() {
    return waiters.size() > MAX_WAITER_COUNT || wal.isBacklogged();
  }

  /** Returns a position below which all records are durable and can be read. */
  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the size of the pending frame above which the log is backlogged. */
  long getMaxBacklogBytes() {
    return Math.min(
        MAX_BACKLOG_BYTES,
        loop.getMemoryBudget().getCapacityBytes() / BUDGET_BYTES_PER_BACKLOG_BYTE);
  }

  /** Called on any thread after a sync that concerns this loop. */
  void notifySynced() {
    loop.execute(this::handleSynced);
  }

  private void scheduleSync() {
    if (!isSyncScheduled) {
      isSyncScheduled = true;
      loop.executeAtEndOfIteration(this::startSync);
    }
  }

  private void startSync() {
    isSyncScheduled = false;
    long minIntervalNanos =
        Math.min(loop.getMessenger().getQueueDelayNanos(), MAX_PACED_SYNC_INTERVAL_NANOS);
    long delayNanos = wal.claimSync(loop.getMonotonicNanos(), minIntervalNanos);
    if (delayNanos == 0) {
      loop.executeBlocking(this::syncPendingFrame).onValue(_ -> handleSynced());
    } else if (delayNanos != WriteAheadLog.NO_SYNC_NEEDED && !isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(Math.ceilDiv(delayNanos, 1_000_000), this::retrySync);
    }
  }

  private void retrySync() {
    isRetryScheduled = false;
    handleSynced();
  }

  /** A store that is behind acts as a slow disk: commits wait, and leaderships move away. */
  private Unit syncPendingFrame() {
    storage.awaitBacklogReduction();
    wal.syncPendingFrame(this);
    return Unit.VALUE;
  }

  private void handleSynced() {
    durablePosition = wal.getDurablePosition();
    if (lastPosition >= durablePosition) {
      scheduleSync();
    }
    while (!waiters.isEmpty() && waiters.getFirst().position < durablePosition) {
      waiters.removeFirst().action.run();
    }
  }
}
