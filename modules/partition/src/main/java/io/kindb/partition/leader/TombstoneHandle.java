package io.kindb.partition.leader;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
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

  /** Wakes those who wait for the cascade: all steps, and the cascades of their rows, are done. */
  void reportChildrenDone();

  /** Replicates that the steps are done, so that no later leader scans the child ranges again. */
  Promise<Unit> persistChildrenDone();

  /** Removes the tombstone together with {@code entryKeys}, which are in this partition. */
  void removeTombstone(List<byte[]> entryKeys);
}
