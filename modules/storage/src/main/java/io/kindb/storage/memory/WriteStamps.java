package io.kindb.storage.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.storage.Storage;

/**
 * Tells whether a session may have written a key since some moment. Each write takes the next
 * stamp, and leaves it in the slots of its group and of its filter prefix. Slots are shared, so a
 * key may wrongly count as written, but never as unwritten.
 */
final class WriteStamps {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int TIER_BYTES_PER_SLOT = 1 << 10;
  private static final int MIN_SLOT_COUNT = 256;
  private static final int MAX_SLOT_COUNT = 16 << 10;

  private final long[] stamps;
  private long lastStamp;

  WriteStamps(long tierBytes) {
    stamps =
        new long
            [Integer.highestOneBit(
                Math.clamp(tierBytes / TIER_BYTES_PER_SLOT, MIN_SLOT_COUNT, MAX_SLOT_COUNT))];
  }

  long getLastStamp() {
    return lastStamp;
  }

  void recordKeyWrite(byte[] key) {
    stamps[getGroupSlot(Storage.getGroupId(key))] = ++lastStamp;
    stamps[computePrefixSlot(key)] = lastStamp;
  }

  /** Records a write of any keys of the group. */
  void recordGroupWrite(int groupId) {
    int groupSlot = getGroupSlot(groupId);
    stamps[groupSlot] = ++lastStamp;
    stamps[groupSlot + 1] = lastStamp;
  }

  /**
   * Returns whether no key that starts with {@code length} bytes of {@code key} was written after
   * {@code stamp}.
   */
  boolean isPrefixUnchanged(byte[] key, int length, long stamp) {
    int groupSlot = getGroupSlot(Storage.getGroupId(key));
    return length >= Storage.GROUP_ID_LENGTH
        && (stamps[groupSlot] <= stamp
            || (length >= Storage.FILTER_PREFIX_LENGTH
                && stamps[groupSlot + 1] <= stamp
                && stamps[computePrefixSlot(key)] <= stamp));
  }

  /**
   * Returns the slot of all the group's writes. The next one is that of {@link #recordGroupWrite}.
   */
  private int getGroupSlot(int groupId) {
    return (2 * groupId) & (stamps.length - 1);
  }

  private int computePrefixSlot(byte[] key) {
    return (int) HASHER.hashBytesToLong(key, 0, Math.min(key.length, Storage.FILTER_PREFIX_LENGTH))
        & (stamps.length - 1);
  }
}
