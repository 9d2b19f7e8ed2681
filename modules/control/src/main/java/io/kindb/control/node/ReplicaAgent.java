package io.kindb.control.node;

import io.kindb.control.image.Assignment;
import io.kindb.control.image.ImageStore;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.replication.GroupStatus;
import io.kindb.replication.Replica;
import io.kindb.replication.ReplicaHost;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Brings the replicas of one event loop in line with their assignments.
 *
 * <p>A group's leader reconfigures the group and reports when a move is done. A preferred leader
 * asks for the leadership, so it gets it only while it is running, healthy, caught up and not
 * shutting down. A replica that is no longer assigned asks the assigned nodes whether it may be
 * deleted. Each of these is safe on a stale image: the group refuses an assignment that precedes
 * its latest move.
 */
final class ReplicaAgent {
  private static final Topic<LeadershipRequest> LEADERSHIP_TOPIC =
      new Topic<>(45, RecordCodec.create(LeadershipRequest.class));
  private static final long IDLE_INTERVAL_MILLIS = 1_000;
  private static final long BUSY_INTERVAL_MILLIS = 200;

  /**
   * A loop asks for its leaderships in this many steps, each only while it keeps up with its work.
   */
  private static final int LEADERSHIP_STEP_COUNT = 40;

  private static final long MAX_APPLY_LAG = 64;

  /** Asks a group's leader to transfer the leadership to the sender. The shard is the group id. */
  record LeadershipRequest(int groupId) {}

  private final EventLoop loop;
  private final int nodeId;
  private final ReplicaHost host;
  private final ImageStore store;
  private final ImageWatcher watcher;
  private final MetadataClient client;
  private final Map<Integer, Long> moveCountsInProgress = new HashMap<>();
  private boolean shuttingDown;

  /** The requests that earlier steps have left over, in units of 1 / LEADERSHIP_STEP_COUNT. */
  private int requestCredit;

  ReplicaAgent(
      EventLoop loop,
      int nodeId,
      ReplicaHost host,
      ImageStore store,
      ImageWatcher watcher,
      MetadataClient client) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.host = host;
    this.store = store;
    this.watcher = watcher;
    this.client = client;
  }

  /**
   * Creates the replicas that this loop has had since the cluster's founding, and starts checking.
   */
  void start(int loopCount) {
    // Staggers the loops that have fewer groups than steps.
    requestCredit = LEADERSHIP_STEP_COUNT * loop.getIndex() / loopCount;
    List<List<Integer>> foundingVoters = store.getImage().foundingVoters();
    for (int groupId = loop.getIndex(); groupId < foundingVoters.size(); groupId += loopCount) {
      List<Integer> voters = foundingVoters.get(groupId);
      if (voters.contains(nodeId)) {
        host.bootstrapGroup(groupId, voters, voters.getFirst());
      }
    }
    loop.getMessenger()
        .subscribe(
            LEADERSHIP_TOPIC,
            (sourceNodeId, _, request) -> handOverLeadership(request.groupId(), sourceNodeId));
    loop.schedule(IDLE_INTERVAL_MILLIS, this::checkPeriodically);
  }

  void stopRequestingLeadership() {
    shuttingDown = true;
  }

  /** Starts the moves of the groups that this loop leads. Called when assignments have changed. */
  void startMoves() {
    for (GroupStatus status : host.listReplicas()) {
      Assignment assignment = getAssignment(status.groupId());
      if (status.role() == GroupStatus.Role.LEADER && assignment.isMoving()) {
        reconfigureGroup(status.groupId(), assignment);
      }
    }
  }

  private void checkPeriodically() {
    boolean busy = watcher.isImageFresh(loop.getMonotonicMillis()) && checkReplicas();
    loop.schedule(busy ? BUSY_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS, this::checkPeriodically);
  }

  /** Returns whether any group is moving or about to change its leader. */
  private boolean checkReplicas() {
    boolean moving = false;
    int preferredGroupCount = 0;
    var unledGroups = new ArrayList<GroupStatus>();
    for (GroupStatus status : host.listReplicas()) {
      Assignment assignment = getAssignment(status.groupId());
      moving |= assignment.isMoving();
      preferredGroupCount += assignment.getPreferredLeaderNodeId() == nodeId ? 1 : 0;
      if (status.role() == GroupStatus.Role.LEADER) {
        if (assignment.isMoving() || !isInPlace(status, assignment)) {
          reconfigureGroup(status.groupId(), assignment);
        }
      } else if (!assignment.involvesNode(nodeId)) {
        host.verifyMembership(status.groupId(), assignment.listNodeIds());
      } else if (shouldLead(status, assignment)) {
        unledGroups.add(status);
      }
    }
    Collections.shuffle(unledGroups, loop.getRandom());
    unledGroups.stream()
        .limit(unledGroups.isEmpty() ? 0 : takeRequestQuota(preferredGroupCount))
        .forEach(
            status ->
                loop.getMessenger()
                    .send(
                        LEADERSHIP_TOPIC,
                        status.leaderNodeId(),
                        status.groupId(),
                        new LeadershipRequest(status.groupId())));
    return moving || !unledGroups.isEmpty();
  }

  /** Returns how many leaderships this step may request. */
  private int takeRequestQuota(int preferredGroupCount) {
    int credit = requestCredit + (host.getHealthView().canServeMore() ? preferredGroupCount : 0);
    requestCredit = credit % LEADERSHIP_STEP_COUNT;
    return credit / LEADERSHIP_STEP_COUNT;
  }

  private static boolean isInPlace(GroupStatus status, Assignment assignment) {
    return assignment.hasVoters(status.configuration().voters())
        && assignment.retainedLearners().containsAll(status.configuration().learners());
  }

  /** The metadata group keeps whichever leader it has, since a change interrupts its jobs. */
  private boolean shouldLead(GroupStatus status, Assignment assignment) {
    return assignment.getPreferredLeaderNodeId() == nodeId
        && status.groupId() != Replica.METADATA_GROUP_ID
        && !shuttingDown
        && status.role() == GroupStatus.Role.FOLLOWER
        && status.leaderNodeId() != Network.NO_NODE
        && status.lastLogIndex() - status.appliedIndex() <= MAX_APPLY_LAG
        && isInPlace(status, assignment)
        && host.getHealthView().listBetterLeaders(status.configuration()).isEmpty();
  }

  private void handOverLeadership(int groupId, int requesterNodeId) {
    if (getAssignment(groupId).getPreferredLeaderNodeId() == requesterNodeId) {
      host.transferLeadership(groupId, requesterNodeId);
    }
  }

  private void reconfigureGroup(int groupId, Assignment assignment) {
    List<Integer> voters = assignment.voters();
    long moveCount = assignment.moveCount();
    if (Objects.equals(moveCountsInProgress.put(groupId, moveCount), moveCount)) {
      return;
    }
    boolean handOver =
        !voters.contains(nodeId) && host.isPeerAlive(assignment.getPreferredLeaderNodeId());
    host.reconfigureGroup(
            groupId,
            moveCount,
            voters,
            assignment.retainedLearners(),
            handOver ? assignment.getPreferredLeaderNodeId() : Network.NO_NODE)
        .onValue(
            reached -> {
              moveCountsInProgress.remove(groupId, moveCount);
              if (reached) {
                client.sendOnce(new MetadataRequest.ReportMove(groupId, moveCount));
              }
            });
  }

  private Assignment getAssignment(int groupId) {
    return store.getTopology().assignments().get(groupId);
  }
}
