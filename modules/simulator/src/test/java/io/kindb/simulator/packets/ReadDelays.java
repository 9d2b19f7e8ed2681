package io.kindb.simulator.packets;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.function.LongSupplier;

/** Delays the reads of one partition, and with them all that share their calls. */
public final class ReadDelays {
  private ReadDelays() {}

  /** A scan of all partitions is delayed on the node of the partition's preferred leader. */
  public static void delayPartition(
      SimulatedCluster cluster, int partitionId, LongSupplier delayMillis) {
    int leaderId = requireNonNull(cluster.findClusterView(0)).getReplicaNodeIds(partitionId)[0];
    cluster
        .getSimulation()
        .setCallDelayByServer(
            (server, request) -> {
              boolean isDelayed =
                  switch (request) {
                    case LoopScan _ -> cluster.getNodeId(server.getIndex()) == leaderId;
                    case ReadBatch batch ->
                        batch.items().stream().anyMatch(item -> item.partitionId() == partitionId);
                    case PartitionRequest.Envelope(int id, PartitionRequest<?> content, _) ->
                        id == partitionId
                            && (content instanceof PartitionRequest.Read<?>
                                || content instanceof PartitionRequest.OpenRanges);
                    default -> false;
                  };
              return isDelayed ? delayMillis.getAsLong() : 0;
            });
  }
}
