package io.kindb.partition.leader;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Promise;
import java.util.List;

/** A tombstone on its partition's leader, as seen by the driver that does its work. */
public interface TombstoneHandle {
  Tombstone getTombstone();

  /** Returns false once leadership is lost. The next leader then starts the work again. */
  boolean isActive();

  /** Returns up to {@code limit} entries of {@code [startKey, endKey)} in this partition. */
  List<byte[]> scanEntries(byte[] startKey, byte[] endKey, int limit);

  /** Yields true if the node led the partition at some time after the call. */
  Promise<Boolean> confirmLeadership();

  void addRowCount(long rowCount);

  /** Removes consecutive entries of one child range, whose steps are done. */
  void removeEntries(List<byte[]> entryKeys);

  /**
   * Reports that all steps, and the cascades of their rows, are done, and removes the tombstone.
   */
  void finishTombstone();
}
