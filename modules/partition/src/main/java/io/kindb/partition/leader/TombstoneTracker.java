package io.kindb.partition.leader;

import io.kindb.catalog.Keys;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leader's tombstones to the cascade driver, and answers the requests that wait for them.
 *
 * <p>A step waits only for the steps of the tombstone that it has created. If it finds any other
 * tombstone, that one's cascade is an <i>overlap</i>, which may be the step's own cascade.
 */
final class TombstoneTracker {
  private static final PartitionResponse TIMED_OUT = new PartitionResponse.TimedOut();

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
    var active = new ActiveTombstone(leadership, cleanup, tombstone);
    tombstonesByRowKey.put(tombstone.rowKey(), active);
    active.removed.onValue(_ -> tombstonesByRowKey.remove(tombstone.rowKey()));
    if (tombstone.depth() == 0) {
      runningRoots.add(active);
      active.completed.onValue(_ -> runningRoots.remove(active));
      active.width =
          leadership
              .context
              .cascadeAdmission()
              .addRoot(
                  tombstone.cascadeId(),
                  Keys.getRelationId(tombstone.rowKey()),
                  active::isActive,
                  active.completed);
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
    ActiveTombstone active = findTombstone(step.rowKey);
    if (active == null || !step.isCreatorOf(active.getTombstone())) {
      return false;
    }
    active.attachCreator(step);
    return true;
  }

  /** Tells the sender of {@code step} if another tombstone has its row's descendants. */
  void recordOverlap(RowStep step) {
    ActiveTombstone active = findTombstone(step.rowKey);
    if (active != null && !active.subtreeGone.isDone() && step.leadsTo(active.getTombstone())) {
      step.addOverlap(active.getTombstone().getCascade());
    }
  }

  /**
   * Delays a commit's response until its cascade is complete, or for a short time. That needs no
   * confirmation of leadership: a replica that has applied the commit has its unfinished roots.
   */
  Promise<PartitionResponse> awaitCascade(
      PartitionRequest.Prepare request, Promise<PartitionResponse> vote) {
    if (!request.awaitsCascade()) {
      return vote;
    }
    return vote.then(
        response -> {
          if (!(response instanceof PartitionResponse.Committed(long timestamp, boolean mayCascade)
              && mayCascade)) {
            return Promise.of(response);
          }
          Promise<PartitionResponse> complete =
              Promise.all(listRoots(request.id()).stream().map(root -> root.completed).toList())
                  .map(_ -> new PartitionResponse.Committed(timestamp, false));
          return limitWait(complete, PartitionRequest.Prepare.MAX_CASCADE_WAIT_MILLIS, response);
        });
  }

  Promise<PartitionResponse> awaitSteps(PartitionRequest.AwaitSteps request) {
    TransactionId id = request.cascadeId();
    if (request.atAllParticipants()) {
      Promise<List<CascadeAddress>> overlaps =
          leadership
              .context
              .cascadeExecutor()
              .awaitRoots(id, leadership.state.getParticipantIds(id));
      return limitWait(
          overlaps.map(PartitionResponse.Overlaps::new), request.timeoutMillis(), TIMED_OUT);
    }
    if (leadership.state.isPrepared(id)) {
      return Promise.of(TIMED_OUT);
    }
    List<ActiveTombstone> roots = listRoots(id);
    Promise<PartitionResponse> overlaps =
        Promise.all(roots.stream().map(root -> root.stepsDone).toList())
            .map(
                _ ->
                    new PartitionResponse.Overlaps(
                        roots.stream().flatMap(root -> root.getOverlaps().stream()).toList()));
    return limitWait(confirmResponse(overlaps), request.timeoutMillis(), TIMED_OUT);
  }

  Promise<PartitionResponse> awaitRows(PartitionRequest.AwaitRows request) {
    var writers = new ArrayList<LockOwner>();
    for (byte[] key : request.keys()) {
      writers.addAll(leadership.locks.findConflicts(new RowLock(key, LockMode.UPDATE)));
    }
    return limitWait(
        Leadership.awaitReleases(writers).then(_ -> awaitTombstones(request)),
        request.timeoutMillis(),
        TIMED_OUT);
  }

  void handleTick() {
    runningRoots.forEach(ActiveTombstone::removeFinishedRanges);
  }

  Promise<PartitionResponse> listRunningRoots() {
    var progressByCascadeId = new TreeMap<TransactionId, PartitionResponse.CascadeProgress>();
    for (ActiveTombstone active : tombstonesByRowKey.values()) {
      if (!active.stepsDone.isDone() || runningRoots.contains(active)) {
        PartitionResponse.CascadeProgress progress = active.getProgress();
        progressByCascadeId.merge(
            progress.cascadeId(), progress, PartitionResponse.CascadeProgress::merge);
      }
    }
    return leadership.confirmResponse(
        new PartitionResponse.Tombstones(
            runningRoots.stream().map(ActiveTombstone::getStatus).toList(),
            List.copyOf(progressByCascadeId.values())));
  }

  private Promise<PartitionResponse> awaitTombstones(PartitionRequest.AwaitRows request) {
    var conditions = new ArrayList<Promise<Unit>>();
    for (byte[] key : request.keys()) {
      ActiveTombstone active = findTombstone(key);
      if (active != null) {
        conditions.add(request.childrenOnly() ? active.completed : active.awaitRemoval());
      }
    }
    Promise<PartitionResponse> done = Promise.all(conditions).map(_ -> PartitionResponse.DONE);
    return request.keys().isEmpty() ? done : confirmResponse(done);
  }

  /**
   * A deposed leader may lack a tombstone, or hold an earlier one of the same key. The confirmation
   * runs during the wait for {@code response}, so it adds no latency.
   */
  private Promise<PartitionResponse> confirmResponse(Promise<PartitionResponse> response) {
    return leadership
        .confirmLeadership()
        .then(confirmed -> confirmed ? response : Promise.of(leadership.createNotLeader()));
  }

  private Promise<PartitionResponse> limitWait(
      Promise<PartitionResponse> result, long timeoutMillis, PartitionResponse timeoutResponse) {
    var response = new Promise<PartitionResponse>();
    result.forwardTo(response);
    EventLoop.Timer timer =
        leadership.context.loop().schedule(timeoutMillis, () -> response.complete(timeoutResponse));
    return response.andFinally(timer::cancel);
  }

  private @Nullable ActiveTombstone findTombstone(byte[] rowKey) {
    return tombstonesByRowKey.isEmpty() ? null : tombstonesByRowKey.get(rowKey);
  }

  private List<ActiveTombstone> listRoots(TransactionId cascadeId) {
    return runningRoots.stream()
        .filter(active -> active.getTombstone().cascadeId().equals(cascadeId))
        .toList();
  }
}
