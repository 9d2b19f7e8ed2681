package io.kindb.partition.leader;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkPriority;
import java.util.List;

/** A tombstone on its partition's leader, as seen by the driver that does its work. */
public interface TombstoneHandle {
  Tombstone getTombstone();

  CascadeThresholds getThresholds();

  /** Returns the estimated number of rows at the tombstone's depth, in the whole cluster. */
  int getWidth();

  /** Returns the priority of the cascade's steps at a level of {@code width} steps. */
  WorkPriority computePriority(int width);

  /** Returns false once leadership is lost. The next leader then starts the work again. */
  boolean isActive();

  /** Returns, once, what is already read of each child range. The list may be empty. */
  List<EntryPage> takeFirstPages();

  /** Returns up to {@code limit} entries of {@code [startKey, endKey)} in this partition. */
  EntryPage scanEntries(byte[] startKey, byte[] endKey, int limit);

  /** Reads as {@link #scanEntries} does, on a worker thread. */
  Promise<EntryPage> scanEntriesInBackground(byte[] startKey, byte[] endKey, int limit);

  /** Yields true if the node led the partition at some time after the call. */
  Promise<Boolean> confirmLeadership();

  void addRowCount(long rowCount);

  /** Removes entries whose steps are done. */
  void removeEntries(List<byte[]> entryKeys);

  /**
   * Removes the entries of {@code [startKey, endKey)} in this partition. That makes earlier
   * snapshots of the index unreadable, so it is for thousands of entries.
   */
  void removeEntryRange(byte[] startKey, byte[] endKey);

  /** Reports that the steps of one child range are done, while those of another are not. */
  void finishRange(Tombstone.ChildRange range);

  /** Shows the exception of one of the tombstone's steps in the list of running cascades. */
  void setFailure(String failure);

  /**
   * Reports that all steps, and the tombstones that they created, are done. Returns the overlaps of
   * a root, which must finish their steps too before {@link #finishTombstone}.
   */
  List<CascadeAddress> finishSteps();

  /** Reports that the cascade below the tombstone is complete, and removes the tombstone. */
  void finishTombstone();
}
