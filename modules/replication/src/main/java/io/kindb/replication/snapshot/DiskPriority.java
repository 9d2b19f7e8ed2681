package io.kindb.replication.snapshot;

import io.kindb.replication.DiskState;
import io.kindb.replication.DiskUsage;
import io.kindb.replication.Replica;

/** How much of a node's free space the snapshots and the committed entries of a group may take. */
public enum DiskPriority {
  /** Must leave the disk {@link DiskState#SUFFICIENT}, so that a move causes no shedding. */
  NEW_REPLICA,

  /**
   * May take half of the base reserve, so that a full disk still receives deletes and has the space
   * to compact them.
   */
  CATCH_UP,

  /** The group cannot commit without this replica, or is the metadata group. */
  REQUIRED;

  public static DiskPriority select(int groupId, boolean hasReplica, boolean isNeededForQuorum) {
    if (groupId == Replica.METADATA_GROUP_ID || isNeededForQuorum) {
      return REQUIRED;
    }
    return hasReplica ? CATCH_UP : NEW_REPLICA;
  }

  /** Returns whether a disk that is in {@code state} may reach {@code usage}. */
  boolean allowsUsage(DiskUsage usage, DiskState state) {
    return switch (this) {
      case NEW_REPLICA -> usage.computeState(state) == DiskState.SUFFICIENT;
      case CATCH_UP -> usage.computeBytesAboveReserve() >= -usage.baseReserveBytes() / 2;
      case REQUIRED -> true;
    };
  }

  /**
   * Returns the space that must remain on the file system while both copies of a snapshot exist.
   */
  long computeMinFreeBytes(long baseReserveBytes) {
    return switch (this) {
      case NEW_REPLICA -> baseReserveBytes;
      case CATCH_UP -> baseReserveBytes / 2;
      case REQUIRED -> baseReserveBytes / 8;
    };
  }
}
