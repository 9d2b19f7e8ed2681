package io.kindb.replication.snapshot;

import io.kindb.replication.DiskState;
import io.kindb.replication.DiskUsage;
import io.kindb.replication.Replica;

/** How much of a node's free space the snapshots and the committed entries of a group may take. */
public enum DiskPriority {
  /** Must leave the disk {@link DiskState#SUFFICIENT}, so that a move causes no shedding. */
  NEW_REPLICA,

  /** May take the space above the reserve, and then a small overdraft. */
  CATCH_UP,

  /** The group cannot commit without this replica, or is the metadata group. */
  REQUIRED;

  public static DiskPriority select(int groupId, boolean hasReplica, boolean isNeededForQuorum) {
    if (groupId == Replica.METADATA_GROUP_ID || isNeededForQuorum) {
      return REQUIRED;
    }
    return hasReplica ? CATCH_UP : NEW_REPLICA;
  }

  /**
   * Returns whether a store may grow by {@code growthBytes}. A full disk must still receive the
   * deletes that free it, however far it is below its reserve, so a catch-up may add a little, and
   * may always shrink the store.
   *
   * @param overdraftBytes what catch-ups have added since the disk became full
   */
  boolean allowsGrowth(DiskUsage usage, DiskState state, long overdraftBytes, long growthBytes) {
    DiskUsage newUsage = usage.addData(growthBytes);
    return switch (this) {
      case NEW_REPLICA -> newUsage.computeState(state) == DiskState.SUFFICIENT;
      case CATCH_UP ->
          newUsage.computeBytesAboveReserve() >= 0
              || growthBytes <= Math.max(0, usage.baseReserveBytes() / 8 - overdraftBytes);
      case REQUIRED -> true;
    };
  }

  /**
   * Returns the space that must remain on the file system while both copies of a snapshot exist. It
   * holds at least the WAL up to the checkpoint that deletes the staged copy.
   */
  long computeMinFreeBytes(long baseReserveBytes) {
    return this == NEW_REPLICA ? baseReserveBytes : baseReserveBytes / 2;
  }
}
