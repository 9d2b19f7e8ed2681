package io.kindb.replication.host;

import io.kindb.replication.Configuration;
import io.kindb.replication.HealthView;
import io.kindb.replication.Replica;
import io.kindb.replication.raft.Leader;
import java.util.HashMap;
import java.util.List;

/** Passes the leaderships of one event loop to voters that would serve them better. */
final class LeadershipShedder {
  /** A step passes on the share of the leaderships that the read delay is of this time. */
  private static final double READ_DELAY_SCALE_MICROS = 1_000_000;

  private static final double MAX_STEP_SHARE = 0.25;

  private record Members(List<Integer> voters, List<Integer> learners) {}

  private final SlotTable slots;
  private final LoopServices services;
  private long previousReadDelayMicros;

  LeadershipShedder(SlotTable slots) {
    this.slots = slots;
    services = slots.services;
  }

  /** Passes on each group that has a voter of a higher rank. */
  void transferToBetterLeaders() {
    HealthView health = services.links.getHealthView();
    if (!health.mayHaveBetterLeaders()) {
      return;
    }
    // Many groups have the same members, and a starved node has little time to rank them.
    var targetsByMembers = new HashMap<Members, List<Integer>>();
    for (GroupReplica replica : listServingLeaders()) {
      Configuration configuration = replica.getLog().getCommittedConfiguration();
      replica.transferToAny(
          targetsByMembers.computeIfAbsent(
              new Members(configuration.voters(), configuration.learners()),
              _ -> health.listBetterLeaders(configuration)));
    }
  }

  /**
   * Takes one step, unless the backlog of reads shrinks already. The node keeps the groups that it
   * can serve, because their caches are cold on every other replica, whose node may be near its own
   * limit. See journal/design/zone-loss.md.
   */
  void reduceReadLoad() {
    HealthView health = services.links.getHealthView();
    long delayMicros = health.local().readDelayMicros();
    boolean isGrowing = delayMicros > previousReadDelayMicros;
    previousReadDelayMicros = delayMicros;
    if (!isGrowing || !health.local().hasSlowReads() || !health.areReadsOverloaded()) {
      return;
    }
    double share = Math.min(MAX_STEP_SHARE, delayMicros / READ_DELAY_SCALE_MICROS);
    for (GroupReplica replica : listServingLeaders()) {
      if (replica.getGroupId() != Replica.METADATA_GROUP_ID
          && services.loop.getRandom().nextDouble() < share) {
        replica.transferToAny(
            health.listFasterReaders(
                replica.getLog().getCommittedConfiguration(), services.links::isUp));
      }
    }
  }

  private List<GroupReplica> listServingLeaders() {
    return slots.listReplicas().stream()
        .filter(
            replica -> {
              Leader leader = replica.getRaft().getLeader();
              return leader != null && leader.isServing();
            })
        .toList();
  }
}
