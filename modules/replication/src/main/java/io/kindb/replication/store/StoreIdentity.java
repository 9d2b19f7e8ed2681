package io.kindb.replication.store;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The store's record of its own boots, with which it recognizes that it has lost writes (I4).
 *
 * <p>A boot id is a counter in the upper half and a random number in the lower, so a disk that was
 * rolled back does not repeat one.
 */
public final class StoreIdentity {
  /** {@code startPosition} is the end of the WAL that the boot recovered. */
  record Boot(long bootId, long startPosition) {}

  /** {@code fingerprint} is that of the salt file when the store was last known to be complete. */
  record History(long fingerprint, List<Boot> boots) {}

  record Salt(int value) {}

  private static final SealedCodec<History> HISTORY_FORMAT = new SealedCodec<>(History.class, 1);
  private static final SealedCodec<Salt> SALT_FORMAT = new SealedCodec<>(Salt.class, 1);
  private static final String HISTORY_FILE = "replication/boots";
  private static final String SALT_FILE = "replication/identity";
  private static final int MAX_BOOT_COUNT = 256;

  private final Disk disk;
  private final History history;
  private final long currentFingerprint;

  private StoreIdentity(Disk disk, History history, long currentFingerprint) {
    this.disk = disk;
    this.history = history;
    this.currentFingerprint = currentFingerprint;
  }

  /** Returns the store's WAL salt. Its file is written once, so only a copy changes its inode. */
  static int readOrCreateSalt(Disk disk, RandomGenerator random) {
    Salt salt = SALT_FORMAT.readFile(disk, SALT_FILE);
    if (salt == null) {
      if (disk.readFile(HISTORY_FILE) != null) {
        throw new InvalidStoreException(SALT_FILE + " is missing");
      }
      salt = new Salt(random.nextInt());
      disk.replaceFile(SALT_FILE, SALT_FORMAT.encode(salt));
    }
    return salt.value;
  }

  /** Durably adds a boot that recovered the WAL up to {@code walPosition}. */
  static StoreIdentity recordBoot(Disk disk, RandomGenerator random, long walPosition) {
    long fingerprint = disk.getFileFingerprint(SALT_FILE);
    History previous = HISTORY_FORMAT.readFile(disk, HISTORY_FILE);
    var boots = new ArrayList<Boot>(previous == null ? List.of() : previous.boots);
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
    var history = new History(previous == null ? fingerprint : previous.fingerprint, boots);
    disk.replaceFile(HISTORY_FILE, HISTORY_FORMAT.encode(history));
    return new StoreIdentity(disk, history, fingerprint);
  }

  public long getBootId() {
    return history.boots.getLast().bootId;
  }

  /** Returns whether the store was restored from a copy, and had not caught up before this boot. */
  public boolean isRestored() {
    return history.fingerprint != currentFingerprint;
  }

  /** Blocks to record that every replica of a restored store has caught up. */
  public Unit markRestoreComplete() {
    disk.replaceFile(
        HISTORY_FILE, HISTORY_FORMAT.encode(new History(currentFingerprint, history.boots)));
    return Unit.VALUE;
  }

  /**
   * Returns whether the store has all that was durable at {@code walPosition} of {@code bootId}.
   */
  public boolean hasHistory(long bootId, long walPosition) {
    List<Boot> boots = history.boots;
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
