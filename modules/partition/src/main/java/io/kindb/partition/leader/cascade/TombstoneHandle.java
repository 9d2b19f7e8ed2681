package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkPriority;
import java.util.List;

/** A tombstone on its partition's leader, as seen by the driver that does its work. */
public interface TombstoneHandle {
  Tombstone getTombstone();

  CascadeThresholds getThresholds();

  /** Returns the estimated number of tombstones at this one's depth, in the whole cluster. */
  int getWidth();

  /** Returns the priority of the cascade's steps at a level of {@code width} steps. */
  WorkPriority computePriority(int width);

  /** Returns the cascade's total wait for row locks, or 0 if the cluster version cannot send it. */
  long getLockWaitMillis();

  /** Returns false once leadership is lost. The next leader then starts the work again. */
  boolean isActive();

  /** Yields the result of {@code source}, or never completes if leadership is lost first. */
  <T> Promise<T> awaitWhileActive(Promise<T> source);

  /**
   * Returns whether {@link #finishSteps} was called, by any leader. Such a tombstone is driven
   * again when its descendants are gone, only to remove its remaining entries.
   */
  boolean areStepsDone();

  /** Returns whether the tombstone waits for its overlaps in storage, without its driver. */
  boolean isSpilled();

  /** Returns whether the removal of further entries has to wait. */
  boolean isRemovalBacklogged();

  /** Returns whether the entries under {@code prefix}, in this partition, may not be read yet. */
  boolean isAwaitingRepair(byte[] prefix);

  /** Reports an exception of the driver, and has a new leader start the work again. */
  void restartLeadership(RuntimeException defect);

  /** Returns, once, what is already read of each child range. The list may be empty. */
  List<EntryPage> takeFirstPages();

  /** Returns up to {@code limit} entries of {@code [startKey, endKey)} in this partition. */
  Promise<EntryPage> scanEntries(byte[] startKey, byte[] endKey, int limit);

  /** Reads as {@link #scanEntries} does, on a worker thread. */
  Promise<EntryPage> scanEntriesInBackground(byte[] startKey, byte[] endKey, int limit);

  /** Yields true if the node led the partition at some time after the call. */
  Promise<Boolean> confirmLeadership();

  void addRowCount(long rowCount);

  /** Removes entries whose rows have no descendants left. */
  void removeEntries(List<byte[]> entryKeys);

  /**
   * Removes the entries of {@code [startKey, endKey)} in this partition. That makes earlier
   * snapshots of the index unreadable, so it is for thousands of entries.
   */
  void removeEntryRange(byte[] startKey, byte[] endKey);

  /** Reports that the descendants in one child range are gone, while another has steps left. */
  void finishRange(Tombstone.ChildRange range);

  /** Shows the exception of one of the tombstone's steps in the list of running cascades. */
  void setFailure(String failure);

  /**
   * Reports that all steps are done, and so are those of the tombstones that they created.
   *
   * @param overlaps the cascades of the other tombstones that any of those steps have met
   */
  void finishSteps(List<CascadeAddress> overlaps);

  /** Reports that only the tombstone's own cascade may still have work below it. */
  void finishOtherCascades();

  /** Reports that every descendant is removed or nulled, and removes the tombstone. */
  void finishTombstone();
}
