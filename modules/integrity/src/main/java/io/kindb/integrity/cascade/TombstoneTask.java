package io.kindb.integrity.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work of one tombstone, in order: read its child ranges and finish their steps; report that
 * the children are done; remove the remaining entries; remove the tombstone.
 */
final class TombstoneTask {
  private static final int REMOVAL_BATCH_SIZE = 256;
  private static final long RETRY_DELAY_MILLIS = 20;

  private final Gateway gateway;
  private final EntryRemover entryRemover;
  private final TombstoneHandle handle;
  private final Tombstone tombstone;
  private final List<Promise<Unit>> removals = new ArrayList<>(2);
  private final List<byte[]> removableEntryKeys = new ArrayList<>(0);
  private int rangeIndex;
  private byte @Nullable [] resumeKey;
  private int unfinishedCount;

  TombstoneTask(Gateway gateway, EntryRemover entryRemover, TombstoneHandle handle) {
    this.gateway = gateway;
    this.entryRemover = entryRemover;
    this.handle = handle;
    tombstone = handle.getTombstone();
  }

  boolean isActive() {
    return handle.isActive();
  }

  boolean isScanned() {
    return rangeIndex == tombstone.childRanges().size() || !isActive();
  }

  void addRowCount(long rowCount) {
    handle.addRowCount(rowCount);
  }

  /** Yields the next steps, or none if the page must be read again. Never fails. */
  Promise<List<ChildStep>> scanPage(int limit) {
    if (isScanned()) {
      return Promise.of(List.of());
    }
    byte[] prefix = tombstone.childRanges().get(rangeIndex).prefix();
    byte[] startKey = resumeKey == null ? prefix : resumeKey;
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    if (!isLocal(prefix)) {
      return scanRemotePage(startKey, endKey, limit);
    }
    List<byte[]> entryKeys = handle.scanEntries(startKey, endKey, limit);
    return Promise.of(createSteps(entryKeys, entryKeys.size() == limit));
  }

  void finishStep(byte[] entryKey) {
    unfinishedCount--;
    removableEntryKeys.add(entryKey);
    if (removableEntryKeys.size() >= REMOVAL_BATCH_SIZE) {
      removals.removeIf(Promise::isDone);
      removableEntryKeys.forEach(this::startRemoval);
      removableEntryKeys.clear();
    }
    finishIfDone();
  }

  /** Completes the tombstone if all its ranges are read and all its steps are done. */
  void finishIfDone() {
    if (unfinishedCount > 0 || !isScanned() || !isActive()) {
      return;
    }
    handle.reportChildrenDone();
    // Removing its UNIQUE entry frees the row's key for a new parent, whose children must be safe.
    boolean hasRemoteRange =
        tombstone.childRanges().stream().anyMatch(range -> !isLocal(range.prefix()));
    (hasRemoteRange ? handle.persistChildrenDone() : Promise.done())
        .onValue(_ -> removeRemainingEntries());
  }

  /**
   * Reads the children of a UNIQUE key, whose entries are in another partition. They belong to this
   * row only while the tombstone exists, which a deposed leader cannot know.
   */
  private Promise<List<ChildStep>> scanRemotePage(byte[] startKey, byte[] endKey, int limit) {
    var tag = new FenceTag(tombstone.catalogVersion(), true);
    return gateway
        .router()
        .send(
            Keys.getPartitionId(startKey),
            new PartitionRequest.ScanEntries(
                tag, ReadTime.LATEST, startKey, endKey, false, limit, 0))
        .handle(
            response ->
                switch (response) {
                  case PartitionResponse.Page page ->
                      handle
                          .confirmLeadership()
                          .map(
                              confirmed ->
                                  confirmed ? createSteps(page.keys(), page.hasMore()) : List.of());
                  // The version is retired, so the cascade is complete.
                  case PartitionResponse.SenderBehind _ ->
                      Promise.of(createSteps(List.of(), false));
                  default -> delayRetry();
                },
            _ -> delayRetry());
  }

  private Promise<List<ChildStep>> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> List.of());
  }

  private List<ChildStep> createSteps(List<byte[]> entryKeys, boolean hasMore) {
    int foreignKeyId = tombstone.childRanges().get(rangeIndex).foreignKeyId();
    resumeKey = hasMore ? Bytes.computeSuccessor(entryKeys.getLast()) : null;
    rangeIndex += hasMore ? 0 : 1;
    unfinishedCount += entryKeys.size();
    var steps = new ArrayList<ChildStep>(entryKeys.size());
    entryKeys.forEach(
        entryKey ->
            steps.add(new ChildStep(this, new PartitionRequest.Step(foreignKeyId, entryKey))));
    return steps;
  }

  private void removeRemainingEntries() {
    removableEntryKeys.addAll(tombstone.ownEntryKeys());
    var localEntryKeys = new ArrayList<byte[]>(0);
    for (byte[] entryKey : removableEntryKeys) {
      if (isLocal(entryKey)) {
        localEntryKeys.add(entryKey);
      } else {
        startRemoval(entryKey);
      }
    }
    Promise.all(removals).onValue(_ -> handle.removeTombstone(localEntryKeys));
  }

  private void startRemoval(byte[] entryKey) {
    Promise<Unit> removal = entryRemover.removeEntry(entryKey);
    if (removals.isEmpty() || removals.getLast() != removal) {
      removals.add(removal);
    }
  }

  private boolean isLocal(byte[] key) {
    return Keys.getPartitionId(key) == Keys.getPartitionId(tombstone.rowKey());
  }
}
