package io.kindb.partition.leader.read;

import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.replication.ReadQuorum;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The partitions for which one event loop answers a {@link LoopScan}, between two changes of its
 * leaderships or their quorums. Checks that hold for all of them are made once.
 */
final class Roster {
  final long id;
  final List<ReadHandler> leaders = new ArrayList<>();
  final List<ReadQuorum> quorums = new ArrayList<>();

  private long newestStartTimestamp;

  /** Every fence has accepted this catalog version, while the node had {@link #nodeVersion}. */
  private long acceptedVersion;

  private long nodeVersion;

  Roster(long id, List<ReadHandler> servingLeaders) {
    this.id = id;
    for (ReadHandler leader : servingLeaders) {
      ReadQuorum quorum = leader.getLeadership().findReadQuorum();
      if (quorum != null && leader.getBarriers().isAdopted()) {
        leaders.add(leader);
        quorums.add(quorum);
        newestStartTimestamp = Math.max(newestStartTimestamp, leader.getStartTimestamp());
      }
    }
  }

  /** Adds the partitions whose fences do not accept every read of {@code tag} (I13). */
  void collectRefusingIds(FenceTag tag, long latestVersion, Collection<Integer> partitionIds) {
    if (tag.version() == acceptedVersion && latestVersion == nodeVersion) {
      return;
    }
    boolean isAccepted = !tag.cascadeStep();
    for (ReadHandler leader : leaders) {
      if (!leader.getFence().acceptsAllReads(tag)) {
        partitionIds.add(leader.getLeadership().getPartitionId());
        isAccepted = false;
      }
    }
    if (isAccepted) {
      acceptedVersion = tag.version();
      nodeVersion = latestVersion;
    }
  }

  void recordFenceChange() {
    acceptedVersion = 0;
  }

  /** Adds the partitions whose previous leaders may have opened the barrier {@code barrierId}. */
  void collectLaterLeaderIds(TransactionId barrierId, Collection<Integer> partitionIds) {
    if (newestStartTimestamp >= barrierId.timestamp()) {
      for (ReadHandler leader : leaders) {
        if (leader.getStartTimestamp() >= barrierId.timestamp()) {
          partitionIds.add(leader.getLeadership().getPartitionId());
        }
      }
    }
  }
}
