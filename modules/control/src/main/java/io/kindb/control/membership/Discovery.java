package io.kindb.control.membership;

import io.kindb.control.membership.MembershipResponse.Waiting;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** One search for the started nodes that are connected to this one through join lists. */
final class Discovery {
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  private final Messenger messenger;
  private final Set<NodeAddress> probedAddresses = new HashSet<>();
  private final NavigableMap<Long, Waiting> nodesByStoreId = new TreeMap<>();
  private boolean memberFound;

  private Discovery(Messenger messenger) {
    this.messenger = messenger;
  }

  static Promise<Discovery> discoverNodes(Messenger messenger, NodeAddress start) {
    var discovery = new Discovery(messenger);
    return discovery.probeAddresses(List.of(start)).map(_ -> discovery);
  }

  /** Returns whether some node already belongs to a cluster. */
  boolean isMemberFound() {
    return memberFound;
  }

  /** Returns the nodes that answered, ordered by address. */
  List<Waiting> listNodes() {
    Comparator<NodeAddress> order =
        Comparator.comparing(NodeAddress::host).thenComparingInt(NodeAddress::port);
    return nodesByStoreId.values().stream()
        .sorted(Comparator.comparing(node -> node.node().address(), order))
        .toList();
  }

  private Promise<Unit> probeAddresses(List<NodeAddress> addresses) {
    List<Promise<Unit>> probes =
        addresses.stream().filter(probedAddresses::add).toList().stream()
            .map(this::probeAddress)
            .toList();
    return Promise.all(probes).map(_ -> Unit.VALUE);
  }

  private Promise<Unit> probeAddress(NodeAddress address) {
    return messenger
        .callAddress(
            MembershipRequest.SERVICE, address, new MembershipRequest.Probe(), PROBE_TIMEOUT_MILLIS)
        .handle(this::recordResponse, _ -> Promise.done());
  }

  private Promise<Unit> recordResponse(MembershipResponse response) {
    if (response instanceof Waiting waiting) {
      if (!waiting.node().isGateway()) {
        nodesByStoreId.put(waiting.node().storeId(), waiting);
      }
      return probeAddresses(waiting.knownAddresses());
    }
    memberFound = true;
    return Promise.done();
  }
}
