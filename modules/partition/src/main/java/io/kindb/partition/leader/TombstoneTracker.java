package io.kindb.partition.leader;

import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Hands the leader's tombstones to the cascade driver, and follows their progress. */
final class TombstoneTracker {
  private final Leadership leadership;
  private final CleanupWriter cleanup;
  private final SubtreeRemover subtrees;
  private final Map<byte[], ActiveTombstone> tombstonesByRowKey = KeyMap.createMap();
  private final Set<ActiveTombstone> runningRoots = new LinkedHashSet<>();

  TombstoneTracker(Leadership leadership, CleanupWriter cleanup, SubtreeRemover subtrees) {
    this.subtrees = subtrees;
    this.cleanup = cleanup;
    this.leadership = leadership;
  }

  /** Starts the work of a tombstone that has been applied. */
  void startTombstone(Tombstone tombstone) {
    var active = new ActiveTombstone(tombstone);
    tombstonesByRowKey.put(tombstone.rowKey(), active);
    if (tombstone.depth() == 0) {
      runningRoots.add(active);
    }
    subtrees
        .removeLargeSubtree(tombstone)
        .onValue(_ -> leadership.context.cascadeExecutor().driveTombstone(active));
  }

  /**
   * Returns whether {@code step} has created the tombstone of its row. If so, the step is finished
   * when the tombstone's children are.
   */
  boolean attachCreator(RowStep step) {
    ActiveTombstone active =
        tombstonesByRowKey.isEmpty() ? null : tombstonesByRowKey.get(step.rowKey);
    if (active == null || !step.isCreatorOf(active.tombstone)) {
      return false;
    }
    if (step.changedRow) {
      active.firstPages = step.firstPages;
      step.firstPages = List.of();
    }
    active.childrenDone.onValue(_ -> step.finish(active.rowCount));
    return true;
  }

  Promise<PartitionResponse> awaitRows(PartitionRequest.AwaitRows request) {
    var writers = new ArrayList<LockOwner>();
    for (byte[] key : request.keys()) {
      writers.addAll(leadership.locks.findConflicts(new RowLock(key, LockMode.UPDATE)));
    }
    var response = new Promise<PartitionResponse>();
    Leadership.awaitReleases(writers).then(_ -> awaitTombstones(request)).forwardTo(response);
    EventLoop.Timer timer =
        leadership
            .context
            .loop()
            .schedule(
                request.timeoutMillis(), () -> response.complete(new PartitionResponse.TimedOut()));
    return response.andFinally(timer::cancel);
  }

  Promise<PartitionResponse> listRunningRoots() {
    return leadership.confirmResponse(
        new PartitionResponse.Tombstones(
            runningRoots.stream()
                .map(
                    active ->
                        new PartitionResponse.TombstoneStatus(active.tombstone, active.rowCount))
                .toList()));
  }

  private Promise<PartitionResponse> awaitTombstones(PartitionRequest.AwaitRows request) {
    var conditions = new ArrayList<Promise<Unit>>();
    for (byte[] key : request.keys()) {
      ActiveTombstone active = tombstonesByRowKey.get(key);
      if (active != null) {
        conditions.add(request.childrenOnly() ? active.childrenDone : active.awaitRemoval());
      }
    }
    // A deposed leader may never have seen the tombstones that it does not have.
    boolean foundAll = conditions.size() == request.keys().size();
    return Promise.all(conditions)
        .then(
            _ ->
                foundAll
                    ? Promise.of(PartitionResponse.DONE)
                    : leadership.confirmResponse(PartitionResponse.DONE));
  }

  private final class ActiveTombstone implements TombstoneHandle {
    private final Tombstone tombstone;
    private final Promise<Unit> childrenDone = new Promise<>();
    private final Promise<Unit> removed = new Promise<>();
    private List<EntryPage> firstPages = List.of();
    private long rowCount;

    ActiveTombstone(Tombstone tombstone) {
      this.tombstone = tombstone;
    }

    /** A statement that waits for the key does not wait for other removals to join it. */
    Promise<Unit> awaitRemoval() {
      childrenDone.onValue(_ -> cleanup.flushNow());
      return removed;
    }

    @Override
    public List<EntryPage> takeFirstPages() {
      List<EntryPage> pages = firstPages;
      firstPages = List.of();
      return pages;
    }

    @Override
    public Tombstone getTombstone() {
      return tombstone;
    }

    @Override
    public CascadeThresholds getThresholds() {
      return leadership.context.thresholds();
    }

    @Override
    public boolean isActive() {
      return leadership.isActive();
    }

    @Override
    public EntryPage scanEntries(byte[] startKey, byte[] endKey, int limit) {
      return EntryPage.read(leadership.storage, startKey, endKey, limit);
    }

    @Override
    public Promise<EntryPage> scanEntriesInBackground(byte[] startKey, byte[] endKey, int limit) {
      StorageSnapshot snapshot = leadership.storage.createSnapshot(leadership.getPartitionId());
      return leadership
          .context
          .loop()
          .executeBlocking(() -> EntryPage.read(snapshot, startKey, endKey, limit))
          .andFinally(snapshot::close);
    }

    @Override
    public Promise<Boolean> confirmLeadership() {
      return leadership.confirmLeadership();
    }

    @Override
    public void addRowCount(long addedCount) {
      rowCount += addedCount;
    }

    @Override
    public void removeEntries(List<byte[]> entryKeys) {
      cleanup.addEntries(entryKeys);
      cleanup.flushLater();
    }

    @Override
    public void removeEntryRange(byte[] startKey, byte[] endKey) {
      cleanup.addRange(startKey, endKey);
      cleanup.flushLater();
    }

    @Override
    public void finishTombstone() {
      if (tombstone.depth() == 0) {
        runningRoots.remove(this);
      }
      cleanup.addTombstone(tombstone);
      // A client is likely to insert again only the key that it has deleted itself.
      (tombstone.depth() == 0 ? cleanup.flushWithNextEntry() : cleanup.flushLater())
          .onValue(
              _ -> {
                tombstonesByRowKey.remove(tombstone.rowKey());
                removed.complete(Unit.VALUE);
              });
      childrenDone.complete(Unit.VALUE);
    }
  }
}
