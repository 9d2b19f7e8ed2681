package io.kindb.simulator.runtime;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.NodeAddress;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A machine: an address, a wall clock and a disk, which outlive the processes that run on it.
 *
 * <p>Faults are injected from outside the node's own loops: between runs, or in a task of {@link
 * Simulation#schedule}.
 */
public final class SimulatedNode {
  /** A copy of everything that a node has stored. */
  public static final class DiskImage {
    private final SimulatedDisk disk;
    private final ImmutableTree storageContent;
    private final Map<String, byte[]> volatileFiles;

    private DiskImage(
        SimulatedDisk disk, ImmutableTree storageContent, Map<String, byte[]> volatileFiles) {
      this.disk = disk;
      this.storageContent = storageContent;
      this.volatileFiles = new TreeMap<>(volatileFiles);
    }
  }

  public static final long DEFAULT_DISK_CAPACITY_BYTES = 1L << 40;

  private static final long START_EPOCH_MICROS = 1_800_000_000_000_000L;

  /** Such a cache evicts after a few dozen rows. The largest has 256 kB. */
  private static final long MIN_SESSION_TIER_BYTES = 2 << 10;

  private final Simulation simulation;
  private final int index;
  private NodeAddress address;
  private final SplittableRandom random;
  private final long sessionTierBytes;
  private final Map<String, byte[]> volatileFiles = new TreeMap<>();
  private int loopCount;
  private SimulatedDisk disk;
  private ImmutableTree storageContent = ImmutableTree.EMPTY;
  private int maxClusterVersion = ClusterVersion.LATEST;
  private long memoryBudgetBytes = 64 << 20;
  private long diskCapacityBytes = DEFAULT_DISK_CAPACITY_BYTES;
  private boolean isDiskCapacityEnforced;
  private long clockOffsetMicros;
  private long maxBlockingLatencyMicros = 1_000;
  private int storageMissPercent;
  private long diskReadCostMicros;
  private long diskReadsEndNanos;
  private long maxCpuWaitMicros;
  private long iterationCostMicros;
  private @Nullable SimulatedProcess process;

  SimulatedNode(Simulation simulation, int index, int loopCount, SplittableRandom random) {
    this.simulation = simulation;
    this.index = index;
    this.address = new NodeAddress("node" + index, 5433);
    this.loopCount = loopCount;
    this.random = random;
    this.disk = new SimulatedDisk(random, volatileFiles);
    sessionTierBytes =
        MIN_SESSION_TIER_BYTES << new SplittableRandom(simulation.getSeed() + index).nextInt(8);
  }

  /** Returns the index in {@link Simulation#getNodes}, which is not a node id. */
  public int getIndex() {
    return index;
  }

  public NodeAddress getAddress() {
    return address;
  }

  public void setAddress(NodeAddress newAddress) {
    checkStopped();
    address = newAddress;
  }

  public boolean isRunning() {
    return process != null;
  }

  public SimulatedProcess getProcess() {
    return requireNonNull(process, () -> address + " is not running");
  }

  /** Starts a process on the current disk. The caller then builds its components on the result. */
  public SimulatedProcess start() {
    checkStopped();
    process =
        new SimulatedProcess(
            simulation,
            this,
            loopCount,
            disk,
            new SimulatedStorage(
                storageContent, sessionTierBytes, () -> storageMissPercent, this::chargeDiskRead),
            random.split());
    return process;
  }

  /**
   * Cuts the power: unsynced writes are lost or torn, volatile files are lost, and peers may notice
   * only by timeouts.
   */
  public void crash() {
    stopProcess(/* notifyPeers= */ random.nextBoolean());
    disk.loseUnsyncedWrites();
    volatileFiles.clear();
  }

  /** Like SIGKILL: connections are reset, and file writes survive, although still unsynced. */
  public void kill() {
    stopProcess(/* notifyPeers= */ true);
  }

  /** Like SIGSTOP: the process does nothing, while its messages and timers accumulate. */
  public void pause() {
    getProcess().setPaused(true);
  }

  public void resume() {
    getProcess().setPaused(false);
  }

  public void wipeDisk() {
    checkStopped();
    disk = new SimulatedDisk(random, volatileFiles);
    storageContent = ImmutableTree.EMPTY;
  }

  /** Returns an atomic copy of the disk. The node may be running. */
  public DiskImage copyDisk() {
    return new DiskImage(
        disk.copy(random, disk),
        process == null ? storageContent : process.getStorage().getDurableContent(),
        volatileFiles);
  }

  /** Restores {@code image} into an emptied directory, so every file has a new fingerprint. */
  public void restoreDisk(DiskImage image) {
    replaceDisk(image, new SimulatedDisk(random, volatileFiles));
  }

  /** Restores {@code image} as {@code rsync --inplace} does: existing files keep their identity. */
  public void restoreDiskInPlace(DiskImage image) {
    replaceDisk(image, disk);
  }

  /** Restores {@code image} at the block level, which preserves the files' fingerprints. */
  public void rollBackDisk(DiskImage image) {
    replaceDisk(image, image.disk);
  }

  /**
   * Restores {@code image} with its volatile files, as the resumption of a virtual machine does.
   */
  public void rollBackMachine(DiskImage image) {
    rollBackDisk(image);
    volatileFiles.putAll(image.volatileFiles);
  }

  /** Returns the disk, for a test that inspects or corrupts files. */
  public Disk getDisk() {
    return disk;
  }

  /** Moves the wall clock by {@code deltaMillis}, in either direction. */
  public void jumpClock(long deltaMillis) {
    clockOffsetMicros += deltaMillis * 1_000;
  }

  /** Sets the upper limit of the duration of blocking work, such as a sync. */
  public void setMaxBlockingLatencyMicros(long latencyMicros) {
    maxBlockingLatencyMicros = latencyMicros;
  }

  /**
   * Makes each iteration of an event loop wait for a CPU, between half of {@code waitMicros} and
   * all of it.
   */
  public void setMaxCpuWaitMicros(long waitMicros) {
    maxCpuWaitMicros = waitMicros;
  }

  /** Makes each iteration of an event loop use {@code costMicros} more CPU time. */
  public void setIterationCostMicros(long costMicros) {
    iterationCostMicros = costMicros;
  }

  /** Sets the share of keys that must be loaded from the disk unless the memory tier has them. */
  public void setStorageMissPercent(int percent) {
    storageMissPercent = percent;
  }

  /** Makes each load take {@code costMicros} of one resource, such as a disk or a spare CPU. */
  public void setDiskReadCostMicros(long costMicros) {
    diskReadCostMicros = costMicros;
  }

  /** Sets the number of event loops of the next process. */
  public void setLoopCount(int newLoopCount) {
    loopCount = newLoopCount;
  }

  /**
   * Installs a release that supports cluster versions up to {@code version}, for the next process.
   */
  public void setMaxClusterVersion(int version) {
    maxClusterVersion = version;
  }

  public int getMaxClusterVersion() {
    return maxClusterVersion;
  }

  /** Takes effect when the next process starts. */
  public void setMemoryBudgetBytes(long capacityBytes) {
    memoryBudgetBytes = capacityBytes;
  }

  /** Changes the free space that the disk reports. */
  public void setDiskCapacityBytes(long capacityBytes) {
    diskCapacityBytes = capacityBytes;
  }

  /** Makes it a defect if a file is synced while the files and the store exceed the capacity. */
  public void enforceDiskCapacity() {
    isDiskCapacityEnforced = true;
  }

  /** Makes every later {@link Disk#replaceFile} of the current disk fail. */
  public void failFileReplacements() {
    disk.failFileReplacements();
  }

  boolean isDiskCapacityEnforced() {
    return isDiskCapacityEnforced;
  }

  long getDiskCapacityBytes() {
    return diskCapacityBytes;
  }

  long getMemoryBudgetBytes() {
    return memoryBudgetBytes;
  }

  long getWallClockMicros() {
    return START_EPOCH_MICROS + simulation.getNowNanos() / 1_000 + clockOffsetMicros;
  }

  long getIterationCostNanos() {
    return 1_000 * iterationCostMicros;
  }

  boolean isCpuStarved() {
    return maxCpuWaitMicros > 0;
  }

  long drawCpuWaitNanos() {
    return isCpuStarved() ? 1_000 * random.nextLong(maxCpuWaitMicros / 2, maxCpuWaitMicros) : 0;
  }

  long drawBlockingLatencyNanos() {
    return 1_000 * random.nextLong(1, maxBlockingLatencyMicros + 2);
  }

  /** Returns the time at which all loads so far have ended. */
  long getDiskReadsEndNanos() {
    return diskReadsEndNanos;
  }

  private void chargeDiskRead() {
    if (diskReadCostMicros > 0) {
      diskReadsEndNanos =
          Math.max(diskReadsEndNanos, simulation.getNowNanos()) + 1_000 * diskReadCostMicros;
    }
  }

  private void stopProcess(boolean notifyPeers) {
    if (process != null) {
      process.stop(notifyPeers);
      storageContent = process.getStorage().computeContentAfterCrash(random);
      process = null;
    }
  }

  private void replaceDisk(DiskImage image, SimulatedDisk fingerprintOrigin) {
    checkStopped();
    disk = image.disk.copy(random, fingerprintOrigin);
    storageContent = image.storageContent;
  }

  private void checkStopped() {
    checkInvariant(process == null, "%s is running", address);
  }
}
