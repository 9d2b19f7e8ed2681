package io.kindb.control.node;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterInspector;
import io.kindb.control.ClusterSettings;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.Topology;
import io.kindb.control.membership.ClusterInitializer;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.List;

/** Answers an operator's requests, forwarding them to the metadata leader. Runs on loop 0. */
record AdminService(
    ClusterInitializer initializer,
    ImageStore store,
    MetadataClient client,
    ClusterInspector inspector) {
  Promise<AdminResponse> handleRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Initialize initialize -> initializer.initializeCluster(initialize);
      case AdminRequest.Decommission(int nodeId) ->
          forwardRequest(new MetadataRequest.Decommission(nodeId));
      case AdminRequest.StartDecommission(List<Integer> nodeIds) ->
          forwardRequest(new MetadataRequest.StartDecommission(nodeIds));
      case AdminRequest.GetStatus _ -> forwardRequest(new MetadataRequest.CountPendingMoves());
      case AdminRequest.Configure configure ->
          configure
              .applyTo(ClusterSettings.DEFAULT)
              .findProblem()
              .map(problem -> Promise.<AdminResponse>of(new AdminResponse.Refused(problem)))
              .orElseGet(() -> forwardRequest(new MetadataRequest.Configure(configure)));
    };
  }

  private Promise<AdminResponse> forwardRequest(MetadataRequest request) {
    if (store.findImage() == null) {
      return Promise.of(new AdminResponse.Retry("the node has not joined a cluster"));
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
        .listNodes()
        .map(
            nodes ->
                new AdminResponse.Status(
                    topology.getPartitionCount(),
                    topology.settings(),
                    pendingMoveCount,
                    nodes,
                    topology.getActiveVersion(),
                    ClusterFeature.PLACEMENT_WARNINGS.isActiveIn(topology.getActiveVersion())
                        ? PlacementWarnings.listWarnings(topology)
                        : List.of()));
  }
}
