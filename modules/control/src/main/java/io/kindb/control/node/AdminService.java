package io.kindb.control.node;

import io.kindb.catalog.Schema;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterInspector;
import io.kindb.control.ClusterSettings;
import io.kindb.control.NodeStatus;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.Topology;
import io.kindb.control.membership.ClusterInitializer;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Answers an operator's requests, forwarding them to the metadata leader. Runs on loop 0. */
record AdminService(
    EventLoop loop,
    ClusterInitializer initializer,
    ImageStore store,
    MetadataClient client,
    ClusterInspector inspector,
    Function<List<Integer>, Promise<AdminResponse>> recoveryHandler) {
  private static final long BROADCAST_TIMEOUT_MILLIS = 2_000;
  private static final AdminResponse NOT_JOINED =
      new AdminResponse.Retry("the node has not joined a cluster");

  Promise<AdminResponse> handleRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Initialize initialize -> initializer.initializeCluster(initialize);
      case AdminRequest.Decommission(int nodeId) ->
          forwardRequest(new MetadataRequest.Decommission(nodeId));
      case AdminRequest.StartDecommission(List<Integer> nodeIds) ->
          forwardRequest(new MetadataRequest.StartDecommission(nodeIds));
      case AdminRequest.Recover(List<Integer> lostNodeIds, boolean isForwarded) ->
          isForwarded ? recoveryHandler.apply(lostNodeIds) : broadcastRecovery(lostNodeIds);
      case AdminRequest.GetStatus _ -> forwardRequest(new MetadataRequest.CountPendingMoves());
      case AdminRequest.ListExcesses _ -> listExcesses();
      case AdminRequest.Configure configure ->
          configure
              .applyTo(ClusterSettings.DEFAULT)
              .findProblem()
              .map(problem -> Promise.<AdminResponse>of(new AdminResponse.Refused(problem)))
              .orElseGet(() -> forwardRequest(new MetadataRequest.Configure(configure)));
    };
  }

  private Promise<AdminResponse> listExcesses() {
    Schema schema = store.getSchemas().findLatestSchema();
    return schema == null
        ? Promise.of(NOT_JOINED)
        : inspector
            .listPartitions()
            .map(
                partitions ->
                    new AdminResponse.Excesses(
                        RelationExcesses.describeExcesses(partitions, schema.getCatalog())));
  }

  /** A node that misses the request keeps reporting its blocked recoveries. */
  private Promise<AdminResponse> broadcastRecovery(List<Integer> lostNodeIds) {
    if (store.findImage() == null) {
      return Promise.of(NOT_JOINED);
    }
    var request = new AdminRequest.Recover(lostNodeIds, /* isForwarded= */ true);
    Set<Integer> nodeIds = store.getTopology().members().keySet();
    return Parallel.forEach(
            nodeIds,
            nodeIds.size(),
            nodeId ->
                loop.getMessenger()
                    .call(AdminRequest.SERVICE, nodeId, 0, request, BROADCAST_TIMEOUT_MILLIS)
                    .handle(_ -> Promise.done(), _ -> Promise.done()))
        .map(_ -> new AdminResponse.Done());
  }

  private Promise<AdminResponse> forwardRequest(MetadataRequest request) {
    if (store.findImage() == null) {
      return Promise.of(NOT_JOINED);
    }
    return client
        .send(request)
        .handle(
            this::convertResponse,
            failure ->
                failure instanceof UnreachableException
                    ? respondWithoutLeader(request)
                    : Promise.failed(failure));
  }

  /** An operator needs the nodes' states most when the metadata group is unavailable. */
  private Promise<AdminResponse> respondWithoutLeader(MetadataRequest request) {
    return request instanceof MetadataRequest.CountPendingMoves
        ? collectStatus(AdminResponse.Status.UNKNOWN_MOVE_COUNT)
        : Promise.of(new AdminResponse.Retry("the metadata group is unavailable"));
  }

  private Promise<AdminResponse> convertResponse(MetadataResponse response) {
    return switch (response) {
      case MetadataResponse.Administered administered -> Promise.of(administered.response());
      case MetadataResponse.PendingMoves(int count) -> collectStatus(count);
      default -> Promise.of(new AdminResponse.Retry("the placement is being planned"));
    };
  }

  private Promise<AdminResponse> collectStatus(int pendingMoveCount) {
    Topology topology = store.getTopology();
    return inspector
        .listNodesAndGateways()
        .map(
            nodes ->
                new AdminResponse.Status(
                    topology.getPartitionCount(),
                    topology.settings(),
                    pendingMoveCount,
                    nodes.stream().filter(node -> !node.isGateway()).toList(),
                    topology.getActiveVersion(),
                    PlacementWarnings.listWarnings(topology),
                    nodes.stream().filter(NodeStatus::isGateway).toList()));
  }
}
