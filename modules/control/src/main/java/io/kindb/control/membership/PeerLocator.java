package io.kindb.control.membership;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconnects members whose images have stale addresses. Owned by loop 0.
 *
 * <p>A member that does not reach the metadata leader repeats its {@code Join}. The receiver and
 * the metadata voters learn the sender's address from it, and the sender gets the receiver's image.
 * A receiver that has discarded its store names the other nodes that have called it. A gateway only
 * asks for the image, since it keeps its address.
 */
final class PeerLocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLocator.class);
  private static final long CALL_INTERVAL_MILLIS = 1_000;
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  /** Precedes the first call, and follows each response, which is a whole image. */
  private static final long PAUSE_MILLIS = 4_000;

  private static final long PAUSE_MILLIS_PER_MEMBER = 50;

  private record Search(
      NodeDescriptor descriptor, List<NodeAddress> addresses, BooleanSupplier isConnected) {
    void addAddresses(Collection<NodeAddress> candidates) {
      for (NodeAddress address : candidates) {
        if (!address.equals(descriptor.address()) && !addresses.contains(address)) {
          addresses.add(address);
        }
      }
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final ImageStore imageStore;
  private final Promise<Unit> clusterReplacement = new Promise<>();
  private long pauseEndMillis;
  private int callCount;

  PeerLocator(NodeRuntime runtime, ImageStore imageStore) {
    loop = runtime.getEventLoop(0);
    network = runtime.getNetwork();
    this.imageStore = imageStore;
  }

  Promise<Unit> getClusterReplacement() {
    return clusterReplacement;
  }

  /** Calls {@code addresses} in turn whenever {@code isConnected} is false. */
  void start(
      NodeDescriptor descriptor, Collection<NodeAddress> addresses, BooleanSupplier isConnected) {
    var search = new Search(descriptor, new ArrayList<>(), isConnected);
    search.addAddresses(addresses);
    if (!search.addresses.isEmpty()) {
      pauseCalls();
      continueSearch(search);
    }
    Member member = imageStore.getTopology().findMemberByStoreId(descriptor.storeId());
    if (member != null && !member.descriptor().address().equals(descriptor.address())) {
      notifyReplacement(member.descriptor().address(), search);
    }
  }

  /** {@code sourceNodeId} is the node that forwarded the request, or {@code NO_NODE}. */
  void handleJoin(int sourceNodeId, Member member, NodeDescriptor descriptor) {
    NodeAddress address = descriptor.address();
    network.setPeerAddress(member.nodeId(), address);
    if (sourceNodeId == Network.NO_NODE && !address.equals(member.descriptor().address())) {
      var request = new MembershipRequest.Join(descriptor);
      for (int nodeId : imageStore.getTopology().listMetadataNodeIds()) {
        loop.getMessenger()
            .call(MembershipRequest.SERVICE, nodeId, 0, request, CALL_TIMEOUT_MILLIS);
      }
    }
  }

  /**
   * A sole voter needs no search, but an emptied node may wait for it at {@code formerAddress}. A
   * member there gets no {@code Join}, because this node may be a copy of it.
   */
  private void notifyReplacement(NodeAddress formerAddress, Search search) {
    ApplicantProbe.sendProbe(loop.getMessenger(), formerAddress)
        .onComplete(
            (response, _) -> {
              if (response instanceof MembershipResponse.Waiting) {
                sendJoin(formerAddress, search);
              }
            });
  }

  private void continueSearch(Search search) {
    loop.schedule(CALL_INTERVAL_MILLIS, () -> continueSearch(search));
    if (search.isConnected.getAsBoolean()) {
      callCount = 0;
    } else if (loop.getMonotonicMillis() >= pauseEndMillis) {
      if (callCount++ == 0) {
        LOGGER.warn("No metadata leader answers; looking for the cluster at {}", search.addresses);
      }
      int addressIndex = (network.getLocalNodeId() + callCount) % search.addresses.size();
      sendJoin(search.addresses.get(addressIndex), search);
    }
  }

  private void sendJoin(NodeAddress address, Search search) {
    boolean isGateway = search.descriptor.isGateway();
    MembershipRequest request =
        isGateway
            ? new MembershipRequest.GetImage()
            : new MembershipRequest.Join(search.descriptor);
    loop.getMessenger()
        .callAddress(MembershipRequest.SERVICE, address, request, CALL_TIMEOUT_MILLIS)
        .onComplete(
            (response, _) -> {
              if (response instanceof MembershipResponse.Admitted(ClusterImage image)
                  && image.clusterId() == imageStore.getImage().clusterId()) {
                imageStore.applyUpdate(new ImageUpdate.Snapshot(image));
                pauseCalls();
              } else if (response instanceof MembershipResponse.Admitted && isGateway) {
                clusterReplacement.complete(Unit.VALUE);
              } else if (response instanceof MembershipResponse.Waiting waiting) {
                search.addAddresses(waiting.knownAddresses());
              }
            });
  }

  private void pauseCalls() {
    int memberCount = imageStore.getTopology().listSqlNodeIds().size();
    pauseEndMillis =
        loop.getMonotonicMillis() + PAUSE_MILLIS + PAUSE_MILLIS_PER_MEMBER * memberCount;
  }
}
