package io.kindb.control.node;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlState;
import io.kindb.control.ClusterInspector;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionLoad;
import io.kindb.control.PartitionStatus;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.replication.GroupStatus;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports the cluster's actual state by asking every node, so it works without the metadata group.
 */
final class PollingInspector implements ClusterInspector {
  private static final long REPORT_TIMEOUT_MILLIS = 1_000;

  private final EventLoop loop;
  private final ImageStore store;
  private final MetadataClient client;

  PollingInspector(EventLoop loop, ImageStore store, MetadataClient client) {
    this.loop = loop;
    this.store = store;
    this.client = client;
  }

  @Override
  public Promise<List<NodeStatus>> listNodes() {
    Topology topology = store.getTopology();
    return describeNodes(topology, topology.members().keySet());
  }

  @Override
  public Promise<List<NodeStatus>> listNodesAndGateways() {
    Topology topology = store.getTopology();
    return describeNodes(topology, topology.listSqlNodeIds());
  }

  private Promise<List<NodeStatus>> describeNodes(Topology topology, Collection<Integer> nodeIds) {
    return collectReports(nodeIds, false)
        .map(
            reports ->
                nodeIds.stream()
                    .map(nodeId -> describeNode(topology, nodeId, reports.get(nodeId)))
                    .toList());
  }

  @Override
  public Promise<List<PartitionStatus>> listPartitions() {
    Topology topology = store.getTopology();
    return collectReports(topology.members().keySet(), true)
        .map(reports -> describePartitions(topology, reports));
  }

  @Override
  public Promise<List<SchemaChangeStatus>> listSchemaChanges() {
    return client
        .sendForStatement(new MetadataRequest.ListJobs(), SqlState.SERIALIZATION_FAILURE)
        .map(response -> ((MetadataResponse.Jobs) response).jobs());
  }

  @Override
  public Promise<Optional<Integer>> countPendingMoves() {
    return client
        .send(new MetadataRequest.CountPendingMoves())
        .map(
            response ->
                response instanceof MetadataResponse.PendingMoves(int count)
                    ? Optional.of(count)
                    : Optional.empty());
  }

  @Override
  public Promise<byte[]> fetchEncryptionKey() {
    return client
        .sendForStatement(new MetadataRequest.GetEncryptionKey(), SqlState.SERIALIZATION_FAILURE)
        .map(response -> ((MetadataResponse.EncryptionKey) response).key());
  }

  /** Yields the reports of the nodes that answered, by node id. */
  private Promise<NavigableMap<Integer, NodeReport>> collectReports(
      Collection<Integer> nodeIds, boolean includePartitions) {
    NavigableMap<Integer, NodeReport> reports = new TreeMap<>();

    return Parallel.forEach(
            nodeIds,
            nodeIds.size(),
            nodeId ->
                loop.getMessenger()
                    .call(
                        NodeReport.SERVICE,
                        nodeId,
                        0,
                        new NodeReport.Request(includePartitions),
                        REPORT_TIMEOUT_MILLIS)
                    .handle(
                        report -> {
                          reports.put(nodeId, report);
                          return Promise.done();
                        },
                        _ -> Promise.done()))
        .map(_ -> reports);
  }

  private static NodeStatus describeNode(
      Topology topology, int nodeId, @Nullable NodeReport report) {
    NodeDescriptor gateway = topology.getGateways().descriptorsById().get(nodeId);
    Member member =
        gateway == null
            ? requireNonNull(topology.members().get(nodeId))
            : new Member(nodeId, gateway, Member.State.ACTIVE);
    String state =
        member.state() == Member.State.LEAVING
            ? "decommissioning"
            : report == null ? "unreachable" : "live";
    NodeReport counts =
        report == null
            ? new NodeReport(0, 0, 0, List.of(), List.of(), List.of(), null, List.of())
            : report;
    return new NodeStatus(
        member.nodeId(),
        member.descriptor().address(),
        member.descriptor().zone(),
        state,
        counts.catalogVersion(),
        counts.replicaCount(),
        counts.leaderCount(),
        topology.listMetadataNodeIds().contains(member.nodeId()),
        member.descriptor().maxClusterVersion(),
        Stream.concat(counts.problems().stream(), listDiskProblems(member)).toList(),
        counts.awaitedNodeIds(),
        counts.resources());
  }

  private static Stream<String> listDiskProblems(Member member) {
    return switch (member.diskState()) {
      case SUFFICIENT -> Stream.empty();
      case LOW -> Stream.of("low disk space");
      case FULL -> Stream.of("full disk");
    };
  }

  /** If two nodes claim a partition, the one with the higher term is its leader. */
  private static List<PartitionStatus> describePartitions(
      Topology topology, NavigableMap<Integer, NodeReport> reports) {
    var partitions = new TreeMap<Integer, PartitionStatus>();
    for (int partitionId = 1; partitionId <= topology.getPartitionCount(); partitionId++) {
      List<Integer> nodeIds = topology.assignments().get(partitionId).listNodeIds();
      partitions.put(
          partitionId,
          new PartitionStatus(
              partitionId,
              Network.NO_NODE,
              nodeIds.stream().sorted().toList(),
              "unavailable",
              0,
              null));
    }
    long[] terms = new long[topology.assignments().size()];
    reports.forEach(
        (nodeId, report) -> {
          var loadsById = new HashMap<Integer, PartitionLoad>();
          report.loads().forEach(load -> loadsById.put(load.partitionId(), load));
          for (GroupStatus status : report.ledPartitions()) {
            int partitionId = status.groupId();
            if (status.term() >= terms[partitionId]) {
              terms[partitionId] = status.term();
              partitions.put(
                  partitionId,
                  new PartitionStatus(
                      partitionId,
                      nodeId,
                      status.configuration().voters().stream().sorted().toList(),
                      topology.assignments().get(partitionId).isMoving() ? "moving" : "ready",
                      report.catalogVersion(),
                      loadsById.get(partitionId)));
            }
          }
        });
    return List.copyOf(partitions.values());
  }
}
