package io.kindb.replication.store;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.raft.StoreTrust;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Since;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's record of its own boots, with which it recognizes that it has lost writes (I4).
 *
 * <p>A boot id is a counter in the upper half and a random number in the lower, so a disk that was
 * rolled back does not repeat one.
 *
 * <p>A boot that does not match the {@link RestartRecord} makes every replica of the store suspect.
 * The history records that before the record is replaced, so a restart does not end the suspicion.
 *
 * <p>A restore from a copy is recognized by the {@link WalEndMarker}, and by the <em>stamp</em>
 * whose name and fingerprint the history records. The stamp is replaced under a new name at each
 * boot and periodically, so a restore has to create the copy's stamp again, which changes its
 * fingerprint. The new stamp is durable before the history names it, and the old one is deleted
 * afterwards, so a crash never resembles a restore. A restored store keeps its mismatch until it
 * has caught up.
 */
public final class StoreIdentity {
  /** {@code startPosition} is the end of the WAL that the boot recovered. */
  record Boot(long bootId, long startPosition) {}

  /**
   * The content of the history file.
   *
   * @param fingerprint that of the stamp. Version 1 used the salt file, as stamp 0.
   * @param suspectBootId see {@link #getSuspectBootId}
   */
  record History(
      long fingerprint,
      List<Boot> boots,
      @Since(2) long stampNumber,
      @Since(5) long suspectBootId) {}

  record Salt(int value) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreIdentity.class);
  private static final SealedCodec<History> HISTORY_FORMAT = new SealedCodec<>(History.class, 5);

  private static final SealedCodec<Salt> SALT_FORMAT = new SealedCodec<>(Salt.class, 1);
  private static final String HISTORY_FILE = "replication/boots";
  private static final String SALT_FILE = "replication/identity";
  private static final String STAMP_DIRECTORY = "replication/stamps";

  /** The operator creates this file to declare that the store has lost nothing. */
  private static final String OVERRIDE_FILE = "assume-complete";

  /** Exists from the start of a copy, even one that is taken as complete, until it is reported. */
  private static final String RESTORE_FILE = "replication/restored";

  private static final int MAX_BOOT_COUNT = 256;

  /** Matches no stamp, so the next boot suspects a restore too. */
  private static final long NO_FINGERPRINT = 0;

  private final Disk disk;
  private final WalEndMarker endMarker;
  private final RestartRecord restartRecord;
  private final List<Boot> boots;
  private final StoreTrust fileTrust;
  private final long suspectBootId;
  private long stampNumber;
  private volatile boolean hasUnreportedRestore;

  /** Whether this boot has replaced the stamp. */
  private boolean isComplete;

  private StoreIdentity(
      Disk disk,
      WalEndMarker endMarker,
      RestartRecord restartRecord,
      History history,
      StoreTrust fileTrust) {
    this.disk = disk;
    this.endMarker = endMarker;
    this.restartRecord = restartRecord;
    this.fileTrust = fileTrust;
    boots = history.boots;
    stampNumber = history.stampNumber;
    suspectBootId = history.suspectBootId;
    hasUnreportedRestore = disk.readFile(RESTORE_FILE) != null;
  }

  /** Returns whether replication has run on {@code disk}. */
  public static boolean isStoreUsed(Disk disk) {
    return disk.readFile(HISTORY_FILE) != null || WriteAheadLog.hasSegments(disk);
  }

  /** Returns whether the store has booted, but has neither a WAL nor a marker of the WAL's end. */
  public static boolean lacksWalAndEndMarker(Disk disk) {
    Salt salt = SALT_FORMAT.readFile(disk, SALT_FILE);
    return disk.readFile(HISTORY_FILE) != null
        && salt != null
        && !WriteAheadLog.hasOwnSegments(disk, salt.value)
        && new WalEndMarker(disk).isAbsent()
        && !isTruncationAccepted(disk);
  }

  /** Returns the store's WAL salt. */
  static int readOrCreateSalt(Disk disk, RandomGenerator random) {
    Salt salt = SALT_FORMAT.readFile(disk, SALT_FILE);
    if (salt == null) {
      if (isStoreUsed(disk)) {
        throw new InvalidStoreException(SALT_FILE + " is missing");
      }
      salt = new Salt(random.nextInt());
      disk.replaceFile(SALT_FILE, SALT_FORMAT.encode(salt));
    }
    return salt.value;
  }

  /**
   * Durably adds a boot that recovered the WAL up to {@code walPosition}.
   *
   * @throws InvalidStoreException before anything is written, if the store has lost writes
   */
  static StoreIdentity recordBoot(
      Disk disk, RandomGenerator random, long walPosition, int clusterVersion) {
    History previous = HISTORY_FORMAT.readFile(disk, HISTORY_FILE);
    if (previous == null && walPosition > 0) {
      throw new InvalidStoreException(HISTORY_FILE + " is missing");
    }
    List<Boot> boots =
        addBoot(disk, previous == null ? List.of() : previous.boots, random, walPosition);
    var endMarker = new WalEndMarker(disk);
    boolean isMarkerIntact =
        endMarker.verifyPosition(walPosition)
            || (!ClusterFeature.WAL_END_MARKER.isActiveIn(clusterVersion) && endMarker.isAbsent());

    var restartRecord = new RestartRecord(disk, readOrCreateSalt(disk, random));
    StoreTrust fileTrust =
        previous == null
            ? StoreTrust.PROVEN
            : examineFiles(disk, previous, endMarker, isMarkerIntact);
    long bootId = boots.getLast().bootId;
    boolean isCurrent =
        previous != null
            && fileTrust == StoreTrust.PROVEN
            && restartRecord.verifyStore(previous.boots.getLast().bootId, bootId, walPosition);
    long suspectBootId = previous == null ? 0 : previous.suspectBootId;
    if (isAssumedComplete(disk)) {
      suspectBootId = 0;
    } else if (!isCurrent
        && (suspectBootId != 0 || ClusterFeature.RESTART_RULE.isActiveIn(clusterVersion))) {
      suspectBootId = bootId;
      if (previous != null) {
        LOGGER.info(
            "the store is not proven to be current, as after a reboot, so each replica rejoins its group before it votes");
      }
    }
    var history =
        new History(
            NO_FINGERPRINT, boots, previous == null ? 0 : previous.stampNumber, suspectBootId);
    var identity = new StoreIdentity(disk, endMarker, restartRecord, history, fileTrust);
    // The history records a suspicion before the marker ends it, and a first boot after it exists.
    if (fileTrust != StoreTrust.PROVEN) {
      identity.writeHistory(NO_FINGERPRINT);
      endMarker.initializePosition(walPosition);
    } else {
      endMarker.initializePosition(walPosition);
      identity.replaceStamp();
    }
    restartRecord.writePosition(identity.getBootId(), walPosition);
    disk.deleteFile(OVERRIDE_FILE);
    return identity;
  }

  /** Returns {@code previousBoots} and a new one that starts at {@code walPosition}. */
  private static List<Boot> addBoot(
      Disk disk, List<Boot> previousBoots, RandomGenerator random, long walPosition) {
    var boots = new ArrayList<>(previousBoots);
    if (isTruncationAccepted(disk)) {
      boots.replaceAll(boot -> new Boot(boot.bootId, Math.min(boot.startPosition, walPosition)));
    }
    if (!boots.isEmpty() && walPosition < boots.getLast().startPosition) {
      throw new InvalidStoreException(
          "WAL ends at position=%d, before the previous boot's position=%d"
              .formatted(walPosition, boots.getLast().startPosition));
    }
    long bootNumber = boots.isEmpty() ? 1 : getBootNumber(boots.getLast().bootId) + 1;
    boots.add(new Boot(bootNumber << 32 | Integer.toUnsignedLong(random.nextInt()), walPosition));
    if (boots.size() > MAX_BOOT_COUNT) {
      boots.removeFirst();
    }
    return boots;
  }

  /**
   * The operator accepts a truncated WAL by deleting the stamp and the end marker, which makes the
   * store count as restored.
   */
  static boolean isTruncationAccepted(Disk disk) {
    History history = HISTORY_FORMAT.readFile(disk, HISTORY_FILE);
    return history != null
        && history.stampNumber > 0
        && disk.listStamps(STAMP_DIRECTORY).isEmpty()
        && new WalEndMarker(disk).isAbsent();
  }

  /** A hard link shares the fingerprint, so a store without an end marker must have no link. */
  private static StoreTrust examineFiles(
      Disk disk, History history, WalEndMarker endMarker, boolean isMarkerIntact) {
    String stampName = getStampName(history.stampNumber);
    if (isMarkerIntact
        && disk.hasFingerprint(stampName, history.fingerprint)
        && !(endMarker.isAbsent() && disk.isHardLinked(stampName))) {
      // Without a marker, which release 0.2.0 did not write, a truncation resembles a torn write.
      return endMarker.isAbsent() && !isAssumedComplete(disk)
          ? StoreTrust.UNPROVEN
          : StoreTrust.PROVEN;
    }
    // A copying tool leaves its files in the page cache, and new writes will depend on them.
    disk.syncAllFiles();
    disk.replaceFile(RESTORE_FILE, new byte[0]);
    if (isAssumedComplete(disk)) {
      LOGGER.warn(
          "the store may be a copy, but is taken as complete because {} exists", OVERRIDE_FILE);
      return StoreTrust.PROVEN;
    }
    LOGGER.warn(
        "the store may have been restored from a copy, because {} is not the file that this node"
            + " created. Each replica votes only once its leader, or all other replicas of its"
            + " partition, have answered. If those are lost or do not exist, and this store has"
            + " lost no write,"
            + " create the file {} in the data directory and restart the node",
        isMarkerIntact ? stampName : WalEndMarker.DIRECTORY,
        OVERRIDE_FILE);
    return StoreTrust.RESTORED;
  }

  private static boolean isAssumedComplete(Disk disk) {
    return disk.readFile(OVERRIDE_FILE) != null;
  }

  public long getBootId() {
    return boots.getLast().bootId;
  }

  public boolean isFirstBoot() {
    return getBootNumber(getBootId()) == 1;
  }

  /** Returns what the files showed at this boot. A copy stays RESTORED until it has caught up. */
  public StoreTrust getFileTrust() {
    return fileTrust;
  }

  /** Returns the last boot that could not prove the store to be current, or 0. */
  public long getSuspectBootId() {
    return suspectBootId;
  }

  /** Blocks to record the end of a synced frame, before anything in it is acknowledged. */
  void recordSync(long walPosition) {
    endMarker.advancePosition(walPosition);
    restartRecord.writePosition(getBootId(), walPosition);
  }

  public boolean hasUnreportedRestore() {
    return hasUnreportedRestore;
  }

  /** Blocks on the disk. */
  public Unit recordRestoreReport() {
    disk.deleteFile(RESTORE_FILE);
    hasUnreportedRestore = false;
    return Unit.VALUE;
  }

  /** Blocks to record that the store is complete, and that every copy made so far is older. */
  synchronized Unit replaceStamp() {
    String name = getStampName(++stampNumber);
    writeHistory(disk.createStamp(name));
    if (!isComplete) {
      // A copy of version 1 has the salt file as its stamp, so that file must not stay the same.
      disk.replaceFile(SALT_FILE, requireNonNull(disk.readFile(SALT_FILE)));
    }
    disk.listStamps(STAMP_DIRECTORY).stream()
        .filter(other -> !other.equals(name))
        .forEach(disk::deleteStamp);
    isComplete = true;
    return Unit.VALUE;
  }

  /** Blocks to record an orderly stop, after which every copy of the running node is older. */
  public synchronized void recordStop() {
    endMarker.syncPosition();
    if (isComplete) {
      replaceStamp();
    }
  }

  WalEndMarker getEndMarker() {
    return endMarker;
  }

  private synchronized void writeHistory(long fingerprint) {
    disk.replaceFile(
        HISTORY_FILE,
        HISTORY_FORMAT.encode(new History(fingerprint, boots, stampNumber, suspectBootId)));
  }

  private static String getStampName(long stampNumber) {
    return stampNumber == 0 ? SALT_FILE : STAMP_DIRECTORY + "/" + stampNumber;
  }

  /**
   * Returns whether the store has all that was durable at {@code walPosition} of {@code bootId}.
   */
  public boolean hasHistory(long bootId, long walPosition) {
    for (int i = boots.size() - 1; i >= 0; i--) {
      if (boots.get(i).bootId == bootId) {
        return i == boots.size() - 1 || walPosition <= boots.get(i + 1).startPosition;
      }
    }
    return getBootNumber(bootId) < getBootNumber(boots.getFirst().bootId);
  }

  private static long getBootNumber(long bootId) {
    return bootId >>> 32;
  }
}
