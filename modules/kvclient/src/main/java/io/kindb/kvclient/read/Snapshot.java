package io.kindb.kvclient.read;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.StatementWaits;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TableScope;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp at which a statement or transaction reads, and what is known about it (I6).
 *
 * <p>A snapshot starts without a timestamp; the first read chooses one. It is <i>uncertain</i>
 * while a commit that was acknowledged before the statement began may have a later timestamp. A
 * read that meets such a commit restarts the statement. A snapshot is <i>global</i> if its
 * timestamp was taken after observing the clock of every partition.
 *
 * <p>An uncertain snapshot may hold a write without one that preceded it, so its {@link ReadSet} is
 * validated. After a restart of either kind, its timestamp is chosen under a barrier on the keys
 * that it has read.
 */
public final class Snapshot {
  /** A statement that no {@link RangeBarrier} can cover takes a global snapshot after these. */
  private static final int MAX_LARGE_RESTART_COUNT = 2;

  /** Each attempt may read a changing key that the barrier of the previous ones does not cover. */
  private static final int MAX_RESTART_COUNT = 8;

  /** A statement that loses its history after this long needs a pin. */
  private static final long MAX_UNPINNED_MILLIS = 10_000;

  /** An attempt with more reads of rows and pages pins all partitions. */
  private static final int MAX_LAZY_READ_COUNT = 256;

  /** A statement's later global timestamps pin all partitions, so that it finishes. */
  private static final int MAX_LAZY_TIMESTAMP_COUNT = 3;

  private final Gateway gateway;
  private final long startMillis;
  private final ReadSet readSet;
  private final Int2LongMap observedClocks = new Int2LongOpenHashMap(1);
  private final boolean repeatable;
  private long timestamp;
  private long settledTimestamp;
  private boolean closed;
  private boolean retainsCatalog;
  private boolean globalTimestampRequired;
  private int restartCount;
  private int globalTimestampCount;

  /** Whether an attempt has shown that the statement is too large or too slow for a lazy pin. */
  private boolean needsFullPin;

  /** The reads that the attempt may still make with a lazy {@link SnapshotPin}. */
  private int remainingLazyReadCount;

  private boolean isBarrierRequired;
  private int barrierCount;
  private @Nullable BarrierCoverage coverage;

  /** The tables that the statement may read, or null if those are not known. */
  private @Nullable List<TableSchema> readTables;

  /** The tables for which the global timestamp keeps I19, or null if it does for all. */
  private @Nullable TableScope globalScope;

  private boolean hasReadOtherTable;
  private @Nullable SnapshotPin pin;
  private @Nullable StatementWaits waits;
  private @Nullable Promise<?> pendingTimestamp;

  public Snapshot(Gateway gateway) {
    this(gateway, false);
  }

  /** A {@code repeatable} snapshot keeps its first certain timestamp even if that is unreadable. */
  public Snapshot(Gateway gateway, boolean repeatable) {
    this.gateway = gateway;
    this.repeatable = repeatable;
    startMillis = gateway.loop().getMonotonicMillis();
    readSet = new ReadSet(gateway);
  }

  /** Closes this snapshot, and returns a new one for the next attempt of its statement. */
  public Snapshot createReplacement() {
    close();
    var replacement = new Snapshot(gateway);
    replacement.globalTimestampCount = globalTimestampCount;
    replacement.readTables = readTables;
    replacement.needsFullPin = needsFullPin || (pin != null && isLongRunning());
    return replacement;
  }

  /** Declares that the statement reads only {@code tables}, so that no barrier delays others. */
  public void limitTables(List<TableSchema> tables) {
    readTables = repeatable || hasReadOtherTable ? null : tables;
  }

  /**
   * Must precede the reads of {@code table}. Returns false if they need another global timestamp.
   */
  public boolean admitTable(TableSchema table) {
    if (globalScope == null || globalScope.containsTable(table.getId())) {
      return true;
    }
    hasReadOtherTable = true;
    readTables = null;
    return false;
  }

  /** Returns the scope of the barrier that is about to choose the global timestamp. */
  @Nullable TableScope selectGlobalScope(Schema schema) {
    globalScope = null;
    if (readTables != null && gateway.clusterVersion().isActive(ClusterFeature.TABLE_SCOPES)) {
      var tableIds = new IntRBTreeSet();
      readTables.forEach(table -> tableIds.add(table.getId()));
      Schema previous = gateway.cluster().getSchemas().findSchema(schema.getVersion() - 1);
      globalScope =
          TableScope.forReader(
              tableIds, previous == null ? List.of(schema) : List.of(schema, previous));
    }
    return globalScope;
  }

  /** Declares whether the attempt can be repeated without an effect, and so needs no full pin. */
  void setPinLazy(boolean isLazy) {
    remainingLazyReadCount = isLazy ? MAX_LAZY_READ_COUNT : 0;
    updatePin();
  }

  /** Must precede each read of {@code readCount} rows or pages. */
  void countReads(int readCount) {
    if (readCount < remainingLazyReadCount) {
      remainingLazyReadCount -= readCount;
    } else if (remainingLazyReadCount > 0) {
      requireFullPin();
    }
  }

  /** Rules out a lazy pin for this attempt, and for the later ones of its statement. */
  void requireFullPin() {
    needsFullPin = true;
    updatePin();
  }

  private boolean isLongRunning() {
    return gateway.loop().getMonotonicMillis() - startMillis >= MAX_UNPINNED_MILLIS;
  }

  private void updatePin() {
    if (pin != null) {
      pin.setLazy(
          !needsFullPin
              && remainingLazyReadCount > 0
              && globalTimestampCount <= MAX_LAZY_TIMESTAMP_COUNT);
    }
  }

  /** Sets the recipient of the time that barriers and pins take. */
  public void setWaits(StatementWaits waits) {
    this.waits = waits;
  }

  <T> Promise<T> measureWait(StatementWaits.Phase phase, Promise<T> wait) {
    return waits == null ? wait : waits.measureWait(phase, wait);
  }

  public boolean hasNoUncertaintyInterval() {
    return pin != null;
  }

  /**
   * Makes the snapshot, once it is certain, hold no write of a later catalog version than the one
   * that took it. That version can then read it for as long as it is pinned.
   */
  public void retainCatalog() {
    retainsCatalog = true;
  }

  public boolean retainsCatalog() {
    return retainsCatalog;
  }

  /**
   * Declares that further reads at the current timestamp only repeat validated ones, so that no
   * later commit is uncertain for them.
   */
  public void settleTimestamp() {
    settledTimestamp = timestamp;
  }

  /** Pins this global snapshot in every partition, and yields the id for {@link #adoptPin}. */
  public Promise<Long> sharePin() {
    long pinId = requireNonNull(pin).share();
    return pin.acquireAll().map(_ -> pinId);
  }

  /**
   * Makes this new snapshot read {@code shared}. Fails with 40001 if a partition's leader lacks
   * that pin.
   */
  public Promise<Unit> adoptPin(PinnedSnapshot shared) {
    timestamp = shared.timestamp();
    pin =
        new SnapshotPin(
            gateway,
            timestamp,
            gateway.getLatestSchema().getPartitionCount(),
            /* includesTombstones= */ false,
            shared.pinId());
    pin.addOwner(this);
    return sharePin().map(_ -> Unit.VALUE);
  }

  /** Requires this snapshot to be pinned, under {@code catalogVersion}. */
  public PinLocations getPinLocations(long catalogVersion) {
    return requireNonNull(pin).getLocations(catalogVersion);
  }

  /** Makes this new snapshot read a pin that another one renews and releases. It sends nothing. */
  public void borrowPin(PinLocations locations) {
    timestamp = locations.timestamp();
    pin = SnapshotPin.borrowPin(gateway, locations);
    pin.addOwner(this);
  }

  private boolean isSettled() {
    return timestamp != 0 && timestamp == settledTimestamp;
  }

  /** Releases the pins that a long read has taken. */
  public void close() {
    closed = true;
    readSet.close();
    releasePin();
  }

  public long getTimestamp() {
    return timestamp;
  }

  /** Returns whether the caller may choose the timestamp, with {@link #useLocalClock}. */
  boolean isTimestampOpen() {
    return !hasTimestamp()
        && !globalTimestampRequired
        && !isBarrierRequired()
        && getPendingTimestamp() == null;
  }

  boolean hasTimestamp() {
    return timestamp != 0;
  }

  /** Returns the pin of a global snapshot, or null if the snapshot is uncertain. */
  @Nullable SnapshotPin getPin() {
    return pin;
  }

  /** Returns null if the snapshot's reads need no validation. */
  @Nullable ReadSet findReadSet() {
    return pin != null || globalTimestampRequired || repeatable || isSettled() ? null : readSet;
  }

  /**
   * Returns whether the next read must first obtain a timestamp for {@link #useBarrierTimestamp}.
   */
  boolean isBarrierRequired() {
    return isBarrierRequired
        && timestamp == 0
        && !globalTimestampRequired
        && readSet.getRequestedRanges().fitsBarrier();
  }

  /** Has no effect on a timestamp that is chosen already, or if no barrier can cover the reads. */
  void requireBarrier() {
    RequestedRanges ranges = readSet.getRequestedRanges();
    isBarrierRequired =
        ranges.fitsBarrier()
            && !ranges.isEmpty()
            && gateway.clusterVersion().isActive(ClusterFeature.RANGE_BARRIERS);
  }

  /** Skips the attempts without a barrier, which the first scan's range would probably restart. */
  void expectContention() {
    if (isTimestampOpen()) {
      requireBarrier();
      globalTimestampRequired = readSet.getRequestedRanges().findFirstWideScanKey() != null;
    }
  }

  /** Each further barrier of the statement follows twice as many entries. */
  RangeBarrierRequest createBarrierRequest(FenceTag tag, int partitionCount) {
    return readSet.getRequestedRanges().createRequest(tag, partitionCount, 1 << ++barrierCount);
  }

  void useBarrierTimestamp(BarrierCoverage newCoverage) {
    timestamp = newCoverage.answer().timestamp();
    coverage = newCoverage;
  }

  /** Returns null unless a {@link RangeBarrier} has chosen the timestamp. */
  @Nullable BarrierCoverage findCoverage() {
    return coverage;
  }

  /** Returns a snapshot at the same timestamp, for which no later commit is uncertain. */
  Snapshot createSettledCopy() {
    var copy = new Snapshot(gateway);
    copy.timestamp = timestamp;
    copy.settleTimestamp();
    return copy;
  }

  boolean isGlobalTimestampRequired() {
    return globalTimestampRequired;
  }

  /** Returns the request in progress that will choose the timestamp, which other reads await. */
  @Nullable Promise<?> getPendingTimestamp() {
    return pendingTimestamp == null || pendingTimestamp.isDone() ? null : pendingTimestamp;
  }

  void setPendingTimestamp(Promise<?> request) {
    pendingTimestamp = request;
  }

  ReadTime.Snapshot getReadTime(int partitionId) {
    long observedClock =
        pin != null || isSettled()
            ? ReadTime.Snapshot.NO_UNCERTAINTY
            : observedClocks.getOrDefault(partitionId, 0L);
    return new ReadTime.Snapshot(timestamp, observedClock);
  }

  /** Returns the read time for any partition, whether or not its clock has been observed. */
  ReadTime.Snapshot getUnobservedReadTime() {
    return new ReadTime.Snapshot(timestamp, 0);
  }

  void useLocalClock() {
    timestamp = gateway.clock().nextTimestamp();
  }

  /** {@code barrierTimestamp} is the highest of the clocks that all partitions have reported. */
  void useGlobalTimestamp(long barrierTimestamp, int partitionCount, boolean pinsTombstones) {
    timestamp = barrierTimestamp;
    pin =
        new SnapshotPin(
            gateway,
            timestamp,
            partitionCount,
            pinsTombstones,
            gateway.loop().getRandom().nextLong());
    pin.addOwner(this);
    globalTimestampCount++;
    updatePin();
    if (closed) {
      releasePin();
    }
  }

  void recordResponse(int partitionId, long readTimestamp, long observedClock) {
    if (timestamp == 0 && !globalTimestampRequired && !isBarrierRequired()) {
      timestamp = readTimestamp;
      if (observedClock < readTimestamp) {
        readSet.recordStaleClock(partitionId);
      }
    }
    observedClocks.putIfAbsent(partitionId, observedClock);
  }

  int getRestartCount() {
    return restartCount;
  }

  /**
   * Discards the timestamp and the observed clocks, after an uncertain read or a failed validation.
   */
  void restartAfterConflict() {
    checkLocalInvariant(
        pin == null, "the global snapshot at timestamp=%d was restarted", timestamp);
    timestamp = 0;
    observedClocks.clear();
    coverage = null;
    readSet.recordRestart();
    requireBarrier();
    if (++restartCount >= (isBarrierRequired ? MAX_RESTART_COUNT : MAX_LARGE_RESTART_COUNT)) {
      byte[] startKey = readSet.getRequestedRanges().findFirstWideScanKey();
      if (startKey != null) {
        gateway
            .contendedRanges()
            .recordBarrier(startKey, /* barrierTimestamp= */ 0, /* isContended= */ true);
      }
      restartWithGlobalTimestamp();
    }
  }

  /**
   * Discards a timestamp that a partition cannot read, usually because its leader has changed. A
   * small statement takes a later one, since the barrier of a global one delays every commit.
   */
  void restartAfterHistoryLoss() {
    needsFullPin |= isLongRunning();
    if (findReadSet() == null || readSet.isLarge() || isLongRunning()) {
      restartWithGlobalTimestamp();
    } else {
      restartAfterConflict();
      // A new leader alone is no sign of contention.
      isBarrierRequired &= restartCount > 1;
    }
  }

  /** Discards the timestamp. The next read obtains a global one. */
  void restartWithGlobalTimestamp() {
    if (!repeatable) {
      releasePin();
      pin = null;
      globalScope = null;
      timestamp = 0;
      coverage = null;
      globalTimestampRequired = true;
    }
  }

  private void releasePin() {
    if (pin != null) {
      pin.release(this);
    }
  }
}
