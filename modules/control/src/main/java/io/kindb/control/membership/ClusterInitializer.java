package io.kindb.control.membership;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterSettings;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.membership.MembershipResponse.Waiting;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Forms a new cluster at an operator's request. Owned by loop 0.
 *
 * <p>One node is the <i>founder</i>: the one that has reserved any of the discovered nodes, or else
 * the first by address. It reserves them all and then writes the first image to its own disk, which
 * is the commit point; the others fetch it by joining. A reservation is durable and names one
 * founder, so a repeated, concurrent or interrupted request never puts a node into two clusters.
 */
public final class ClusterInitializer {

  /** One request to form a cluster. */
  public interface Founding {
    /** The request yields {@code Retry} until this many nodes are found. */
    int getMinimumNodeCount();

    /** Has {@code founder} handle the same request. */
    Promise<AdminResponse> forwardTo(NodeAddress founder);

    /** Yields the first image of {@code nodes}, which are reserved. A failure forms no cluster. */
    Promise<ClusterImage> createImage(long clusterId, List<NodeDescriptor> nodes);
  }

  /** The founding of a cluster without data. */
  private record EmptyFounding(
      EventLoop loop, AdminRequest.Initialize request, ClusterSettings settings)
      implements Founding {
    @Override
    public int getMinimumNodeCount() {
      return request.minimumNodeCount();
    }

    @Override
    public Promise<AdminResponse> forwardTo(NodeAddress founder) {
      return loop.getMessenger()
          .callAddress(AdminRequest.SERVICE, founder, request, FORWARD_TIMEOUT_MILLIS);
    }

    @Override
    public Promise<ClusterImage> createImage(long clusterId, List<NodeDescriptor> nodes) {
      return loop.executeBlocking(
          () ->
              ClusterImage.createFoundingImage(
                  clusterId, nodes, request.partitionCount(), settings));
    }
  }

  private static final long RESERVE_TIMEOUT_MILLIS = 5_000;
  private static final long FORWARD_TIMEOUT_MILLIS = 20_000;

  /** Lets nodes that have just started announce themselves to their join addresses. */
  private static final long DISCOVERY_DELAY_MILLIS = 250;

  private final EventLoop loop;
  private final Membership membership;
  private boolean founding;

  public ClusterInitializer(EventLoop loop, Membership membership) {
    this.loop = loop;
    this.membership = membership;
  }

  public Promise<AdminResponse> initializeCluster(AdminRequest.Initialize request) {
    ClusterSettings settings = ClusterSettings.DEFAULT.withReplicaCount(request.replicaCount());
    Optional<String> problem = settings.findProblem();
    if (request.partitionCount() < 1
        || request.partitionCount() > AdminRequest.MAX_PARTITION_COUNT) {
      problem =
          Optional.of(
              "the partition count is %d, but must be from 1 to %d"
                  .formatted(request.partitionCount(), AdminRequest.MAX_PARTITION_COUNT));
    }
    if (problem.isPresent()) {
      return Promise.of(new AdminResponse.Refused(problem.get()));
    }
    return formCluster(new EmptyFounding(loop, request, settings));
  }

  public Promise<AdminResponse> formCluster(Founding request) {
    if (membership.isMember()) {
      return Promise.of(new AdminResponse.AlreadyInitialized());
    }
    if (membership.isGateway()) {
      return Promise.of(
          new AdminResponse.Refused("a gateway cannot form a cluster; name a storage node"));
    }
    return loop.sleep(DISCOVERY_DELAY_MILLIS)
        .then(
            _ -> Discovery.discoverNodes(loop.getMessenger(), membership.getDescriptor().address()))
        .then(
            discovery ->
                discovery.isMemberFound()
                    ? Promise.of(new AdminResponse.AlreadyInitialized())
                    : selectFounder(request, discovery.listNodes()));
  }

  private Promise<AdminResponse> selectFounder(Founding request, List<Waiting> nodes) {
    NodeDescriptor self = membership.getDescriptor();
    if (nodes.stream().noneMatch(node -> node.node().equals(self))) {
      return Promise.of(
          new AdminResponse.Retry("the node cannot reach its own address " + self.address()));
    }
    if (nodes.size() < request.getMinimumNodeCount()) {
      return Promise.of(
          new AdminResponse.Retry(
              "found %d of %d nodes".formatted(nodes.size(), request.getMinimumNodeCount())));
    }
    List<NodeAddress> founders =
        nodes.stream().map(Waiting::founder).filter(Objects::nonNull).distinct().toList();
    if (founders.size() > 1) {
      return Promise.of(
          new AdminResponse.Refused(
              "initializations by %s overlap; empty the data directories and start the nodes again"
                  .formatted(founders)));
    }
    NodeAddress founder =
        founders.isEmpty() ? nodes.getFirst().node().address() : founders.getFirst();
    if (!founder.equals(self.address())) {
      return request
          .forwardTo(founder)
          .recover(
              failure ->
                  !(failure instanceof UnreachableException)
                      ? Promise.failed(failure)
                      : Promise.of(
                          new AdminResponse.Retry(
                              "node %s runs the initialization and is unreachable"
                                  .formatted(founder))));
    }
    if (founding) {
      return Promise.of(new AdminResponse.Retry("another initialization is in progress"));
    }
    founding = true;
    return foundCluster(request, nodes.stream().map(Waiting::node).toList())
        .andFinally(() -> founding = false);
  }

  /** Reserves the first node before the others, so that competing founders meet there. */
  private Promise<AdminResponse> foundCluster(Founding request, List<NodeDescriptor> nodes) {
    long clusterId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    return reserveNode(nodes.getFirst())
        .then(_ -> Parallel.forEach(nodes, nodes.size(), this::reserveNode))
        .then(_ -> request.createImage(clusterId, nodes))
        .then(
            image ->
                membership.isMember()
                    ? Promise.<AdminResponse>of(new AdminResponse.AlreadyInitialized())
                    : membership
                        .installImage(image)
                        .<AdminResponse>map(_ -> new AdminResponse.Initialized(nodes.size())))
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? Promise.of(new AdminResponse.Retry(String.valueOf(failure.getMessage())))
                    : Promise.failed(failure));
  }

  private Promise<Unit> reserveNode(NodeDescriptor node) {
    NodeAddress self = membership.getDescriptor().address();
    return loop.getMessenger()
        .callAddress(
            MembershipRequest.SERVICE,
            node.address(),
            new MembershipRequest.Reserve(self),
            RESERVE_TIMEOUT_MILLIS)
        .then(
            response ->
                response instanceof Waiting waiting
                        && waiting.node().equals(node)
                        && self.equals(waiting.founder())
                    ? Promise.done()
                    : Promise.failed(
                        new UnreachableException(
                            response instanceof MembershipResponse.InCluster
                                ? "node %s has the store of an existing cluster; start that cluster's other nodes, or empty its data directory"
                                    .formatted(node.address())
                                : "node %s could not be reserved".formatted(node.address()))));
  }
}
