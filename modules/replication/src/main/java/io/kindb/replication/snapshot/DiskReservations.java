package io.kindb.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.replication.DiskUsage;
import io.kindb.storage.StorageSize;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the snapshots and committed entries that a node receives, against its last measurement and
 * the bytes that it has admitted since. A snapshot reserves its staged file and its installed copy.
 * Time is counted in measurements. Thread-safe. See journal/design/disk-reservations.md.
 *
 * <p>An offer's size includes the deleted keys that its sender has not compacted. So one snapshot
 * at a time that seems too large is received as a <i>trial</i>, which reserves chunk by chunk.
 */
public final class DiskReservations {
  /**
   * @param estimatedBytes as in the offer
   * @param replacedBytes the size of the local replica that the snapshot replaces
   */
  record Request(int groupId, DiskPriority priority, long estimatedBytes, long replacedBytes) {
    /** A staged file of pairs is uncompressed, and may be far larger than the replica. */
    long computeInstalledBytes(long stagedBytes) {
      return estimatedBytes == 0 ? stagedBytes : Math.min(stagedBytes, estimatedBytes);
    }
  }

  private record Refusal(Request request, long stagedBytes, long expiryTick) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskReservations.class);
  private static final int REFUSAL_TICKS = 600;
  private static final int MIN_TRIAL_PAUSE_TICKS = 20;
  private static final int TRIAL_PAUSE_RATIO = 9;

  private final Map<Long, Reservation> reservationsByFileId = new LinkedHashMap<>();
  private final SortedMap<Integer, Refusal> refusalsByGroupId = new TreeMap<>();
  private DiskMeasurement measurement;
  private DiskUsage usage;
  private DiskState state;
  private long reclaimableWalBytes;
  private boolean isWalSpaceNeeded;
  private long tick;
  private @Nullable Reservation trial;
  private long nextTrialTick;

  /** The bytes of the admitted entries that the last measurement may lack. */
  private long entryBytes;

  private long entryBytesAtBegin;

  /**
   * The size of the store without the bytes that were admitted while the disk was full. What the
   * store has above it is the overdraft. That may be negative, since a replaced replica can be
   * freed before its successor is installed.
   */
  private long baselineBytes;

  /** The log may hold bytes that an earlier process has admitted, so all growth is overdraft. */
  private boolean isBaselineInherited;

  public DiskReservations(DiskMeasurement measurement) {
    this(measurement, /* savedBaselineBytes= */ null);
  }

  /** {@code savedBaselineBytes} is the last {@link #findBaselineBytes} of the previous process. */
  public DiskReservations(DiskMeasurement measurement, @Nullable Long savedBaselineBytes) {
    this.measurement = measurement;
    usage = measurement.computeUsage(/* reclaimableBytes= */ 0);
    state = usage.computeState(savedBaselineBytes == null ? DiskState.SUFFICIENT : DiskState.FULL);
    baselineBytes = usage.dataBytes();
    if (savedBaselineBytes != null && state == DiskState.FULL) {
      baselineBytes = savedBaselineBytes;
      isBaselineInherited = true;
    }
  }

  /** Returns the size from which the overdraft is counted, or null unless the disk is full. */
  public synchronized @Nullable Long findBaselineBytes() {
    return state == DiskState.FULL ? baselineBytes : null;
  }

  public synchronized DiskReport getReport() {
    return new DiskReport(
        state,
        usage,
        refusalsByGroupId.values().stream()
            .map(
                refusal ->
                    new DiskReport.DeclinedReplica(
                        refusal.request.groupId,
                        refusal.request.computeInstalledBytes(refusal.stagedBytes)))
            .toList());
  }

  /** Notes the writes that the measurement that starts now is sure to include. */
  public synchronized void beginMeasurement() {
    entryBytesAtBegin = entryBytes;
    for (Reservation reservation : reservationsByFileId.values()) {
      reservation.stagedBytesAtBegin = reservation.stagedBytes;
      reservation.wasInstalledAtBegin = reservation.isInstalled;
    }
  }

  /** The staged files and {@code walBytes} of retained WAL count as free in the report. */
  public synchronized void finishMeasurement(DiskMeasurement newMeasurement, long walBytes) {
    tick++;
    entryBytes -= entryBytesAtBegin;
    long admittedBytes = entryBytesAtBegin;
    long stagedBytes = 0;
    for (Reservation reservation : reservationsByFileId.values()) {
      reservation.measuredBytes = reservation.isDeleted ? 0 : reservation.stagedBytesAtBegin;
      admittedBytes += reservation.wasInstalledAtBegin ? reservation.getUnmeasuredDataBytes() : 0;
      reservation.isInstallationMeasured = reservation.wasInstalledAtBegin;
      stagedBytes += reservation.measuredBytes;
    }
    reservationsByFileId.values().removeIf(held -> held.isDeleted && held.isInstallationMeasured);
    long growthBytes = newMeasurement.storageSize().dataBytes() - usage.dataBytes();
    if (state != DiskState.FULL) {
      baselineBytes = newMeasurement.storageSize().dataBytes();
      isBaselineInherited = false;
    } else if (!isBaselineInherited) {
      baselineBytes += Math.max(0, growthBytes - admittedBytes);
    }
    measurement = newMeasurement;
    reclaimableWalBytes = walBytes;
    isWalSpaceNeeded &= walBytes > 0;
    usage = newMeasurement.computeUsage(walBytes + stagedBytes);
    state = usage.computeState(state);
    refusalsByGroupId
        .values()
        .removeIf(
            refusal ->
                tick >= refusal.expiryTick || fitsAlone(refusal.request, refusal.stagedBytes));
  }

  /** Returns the free space of the file system after all admitted writes. */
  public synchronized long computeUnreservedBytes() {
    long byteCount = measurement.freeBytes() - entryBytes;
    for (Reservation reservation : reservationsByFileId.values()) {
      byteCount -= reservation.getUnmeasuredFileBytes() + reservation.getUnmeasuredDataBytes();
    }
    return byteCount;
  }

  /** Returns whether a request has failed only for the space that the retained WAL takes. */
  public synchronized boolean isWalSpaceNeeded() {
    return isWalSpaceNeeded;
  }

  /** Entries are written to the WAL first, and must leave the space for the flush of storage. */
  public synchronized boolean tryReserveEntries(long byteCount, DiskPriority priority) {
    entryBytes += byteCount;
    StorageSize size = measurement.storageSize();
    long flushBytes = Math.max(0, size.dataBytes() - size.fileBytes()) + entryBytes;
    if (hasSpace(priority, /* replacedBytes= */ 0, usage.baseReserveBytes() / 8 + flushBytes)) {
      return true;
    }
    entryBytes -= byteCount;
    return false;
  }

  /** Has no effect for the file of an earlier process. */
  public synchronized void recordInstallation(long fileId) {
    Reservation reservation = reservationsByFileId.get(fileId);
    if (reservation != null) {
      reservation.isInstalled = true;
      reservation.reservedBytes = reservation.stagedBytes;
      refusalsByGroupId.remove(reservation.request.groupId);
      endTrial(reservation);
    }
  }

  /** Records that a staged file is gone. Has no effect for the file of an earlier process. */
  public synchronized void recordDeletion(long fileId) {
    Reservation reservation = reservationsByFileId.get(fileId);
    if (reservation != null) {
      reservation.isDeleted = true;
      endTrial(reservation);
      if (!reservation.isInstalled) {
        reservationsByFileId.remove(fileId);
      }
    }
  }

  synchronized boolean tryReserveSnapshot(long fileId, Request request) {
    boolean isTrial = !fitsAlone(request, request.estimatedBytes);
    if (isTrial && (tick < nextTrialTick || !fitsAlone(request, /* stagedBytes= */ 0))) {
      recordRefusal(request, request.estimatedBytes);
      return false;
    }
    if (isTrial && trial != null) {
      return false;
    }
    var reservation = new Reservation(request, isTrial ? 0 : request.estimatedBytes, tick);
    reservationsByFileId.put(fileId, reservation);
    if (!hasSpaceForSnapshot(request)) {
      reservationsByFileId.remove(fileId);
      return false;
    }
    trial = isTrial ? reservation : trial;
    return true;
  }

  /** Returns false if the next chunk does not fit. The caller must then delete the file. */
  synchronized boolean tryStageBytes(long fileId, long byteCount) {
    Reservation reservation = requireNonNull(reservationsByFileId.get(fileId));
    Request request = reservation.request;
    long stagedBytes = reservation.stagedBytes + byteCount;
    reservation.reservedBytes = Math.max(reservation.reservedBytes, stagedBytes);
    if (hasSpaceForSnapshot(request)) {
      reservation.stagedBytes = stagedBytes;
      return true;
    }
    reservation.reservedBytes = reservation.stagedBytes;
    if (!fitsAlone(request, stagedBytes)) {
      recordRefusal(request, Math.max(stagedBytes, request.estimatedBytes));
      nextTrialTick =
          tick
              + Math.max(MIN_TRIAL_PAUSE_TICKS, TRIAL_PAUSE_RATIO * (tick - reservation.startTick));
    }
    return false;
  }

  private boolean hasSpaceForSnapshot(Request request) {
    long minFreeBytes = request.priority.computeMinFreeBytes(usage.baseReserveBytes());
    return hasSpace(request.priority, request.replacedBytes, minFreeBytes);
  }

  /** Returns whether everything that is reserved fits, once {@code replacedBytes} are compacted. */
  private boolean hasSpace(DiskPriority priority, long replacedBytes, long minFreeBytes) {
    long growthBytes = entryBytes - replacedBytes;
    for (Reservation reservation : reservationsByFileId.values()) {
      growthBytes += reservation.getUnmeasuredDataBytes();
    }
    if (!priority.allowsGrowth(usage, state, computeOverdraftBytes(), growthBytes)) {
      return false;
    }
    long missingBytes = minFreeBytes - computeUnreservedBytes();
    isWalSpaceNeeded |= missingBytes > 0 && reclaimableWalBytes > 0;
    return missingBytes <= 0;
  }

  /** Returns whether a snapshot would fit without other reservations and reclaimable files. */
  private boolean fitsAlone(Request request, long stagedBytes) {
    long installedBytes = request.computeInstalledBytes(stagedBytes);
    return request.priority.allowsGrowth(
            usage, state, computeOverdraftBytes(), installedBytes - request.replacedBytes)
        && usage.freeBytes() - stagedBytes - installedBytes
            >= request.priority.computeMinFreeBytes(usage.baseReserveBytes());
  }

  private long computeOverdraftBytes() {
    return usage.dataBytes() - baselineBytes;
  }

  private void recordRefusal(Request request, long stagedBytes) {
    var refusal = new Refusal(request, stagedBytes, tick + REFUSAL_TICKS);
    if (refusalsByGroupId.put(request.groupId, refusal) == null) {
      LOGGER.warn(
          "declined a snapshot of groupId={}, which does not fit on the disk: sizeBytes={} freeBytes={} dataBytes={}",
          request.groupId,
          stagedBytes,
          usage.freeBytes(),
          usage.dataBytes());
    }
  }

  private void endTrial(Reservation reservation) {
    trial = reservation.equals(trial) ? null : trial;
  }

  private static final class Reservation {
    final Request request;
    final long startTick;

    /** The size that the staged file may reach. */
    long reservedBytes;

    long stagedBytes;
    long stagedBytesAtBegin;

    /** The part of the staged file that the last measurement includes. */
    long measuredBytes;

    boolean isInstalled;
    boolean wasInstalledAtBegin;
    boolean isInstallationMeasured;
    boolean isDeleted;

    Reservation(Request request, long reservedBytes, long startTick) {
      this.request = request;
      this.reservedBytes = reservedBytes;
      this.startTick = startTick;
    }

    long getUnmeasuredFileBytes() {
      return isDeleted ? 0 : reservedBytes - measuredBytes;
    }

    long getUnmeasuredDataBytes() {
      return isInstallationMeasured ? 0 : request.computeInstalledBytes(reservedBytes);
    }
  }
}
