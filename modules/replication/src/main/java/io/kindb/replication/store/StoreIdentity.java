package io.kindb.replication.store;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.InvalidStoreException;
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

  /** {@code fingerprint} is that of the stamp. Version 1 used the salt file, as stamp 0. */
  record History(long fingerprint, List<Boot> boots, @Since(2) long stampNumber) {}

  record Salt(int value) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreIdentity.class);
  private static final SealedCodec<History> HISTORY_FORMAT = new SealedCodec<>(History.class, 2);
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
  private final List<Boot> boots;
  private final boolean isRestored;
  private long stampNumber;
  private volatile boolean hasUnreportedRestore;

  /** Whether this boot has replaced the stamp. */
  private boolean isComplete;

  private StoreIdentity(
      Disk disk, WalEndMarker endMarker, List<Boot> boots, boolean isRestored, long stampNumber) {
    this.disk = disk;
    this.endMarker = endMarker;
    this.boots = boots;
    this.isRestored = isRestored;
    this.stampNumber = stampNumber;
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
    var boots = new ArrayList<Boot>(previous == null ? List.of() : previous.boots);
    var endMarker = new WalEndMarker(disk);
    if (isTruncationAccepted(disk)) {
      boots.replaceAll(boot -> new Boot(boot.bootId, Math.min(boot.startPosition, walPosition)));
    }
    if (!boots.isEmpty() && walPosition < boots.getLast().startPosition) {
      throw new InvalidStoreException(
          "WAL ends at position=%d, before the previous boot's position=%d"
              .formatted(walPosition, boots.getLast().startPosition));
    }
    boolean isMarkerIntact =
        endMarker.verifyPosition(walPosition)
            || (!ClusterFeature.WAL_END_MARKER.isActiveIn(clusterVersion) && endMarker.isAbsent());
    long bootNumber = boots.isEmpty() ? 1 : getBootNumber(boots.getLast().bootId) + 1;
    boots.add(new Boot(bootNumber << 32 | Integer.toUnsignedLong(random.nextInt()), walPosition));
    if (boots.size() > MAX_BOOT_COUNT) {
      boots.removeFirst();
    }
    boolean isRestored =
        previous != null && detectRestore(disk, previous, endMarker, isMarkerIntact);
    var identity =
        new StoreIdentity(
            disk, endMarker, boots, isRestored, previous == null ? 0 : previous.stampNumber);
    // The history records a suspicion before the marker ends it, and a first boot after it exists.
    if (isRestored) {
      identity.writeHistory(NO_FINGERPRINT);
      endMarker.initializePosition(walPosition);
    } else {
      endMarker.initializePosition(walPosition);
      identity.replaceStamp();
    }
    disk.deleteFile(OVERRIDE_FILE);
    return identity;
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
  private static boolean detectRestore(
      Disk disk, History history, WalEndMarker endMarker, boolean isMarkerIntact) {
    String stampName = getStampName(history.stampNumber);
    if (isMarkerIntact
        && disk.hasFingerprint(stampName, history.fingerprint)
        && !(endMarker.isAbsent() && disk.isHardLinked(stampName))) {
      return false;
    }
    disk.replaceFile(RESTORE_FILE, new byte[0]);
    if (disk.readFile(OVERRIDE_FILE) != null) {
      LOGGER.warn(
          "the store may be a copy, but is taken as complete because {} exists", OVERRIDE_FILE);
      return false;
    }
    LOGGER.warn(
        "the store may have been restored from a copy, because {} is not the file that this node"
            + " created. Each replica takes no part until a majority of its partition's other"
            + " replicas has answered. If those are lost or do not exist, and this store has"
            + " lost no write,"
            + " create the file {} in the data directory and restart the node",
        isMarkerIntact ? stampName : WalEndMarker.DIRECTORY,
        OVERRIDE_FILE);
    return true;
  }

  public long getBootId() {
    return boots.getLast().bootId;
  }

  /** Returns whether the store was restored from a copy, and had not caught up before this boot. */
  public boolean isRestored() {
    return isRestored;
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
        HISTORY_FILE, HISTORY_FORMAT.encode(new History(fingerprint, boots, stampNumber)));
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
