package io.kindb.runtime.core;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The node's identity and its peers' addresses, and the rule for admitting a connection. */
public final class AddressBook implements Network {
  private record Identity(long clusterId, int nodeId) {}

  private final NodeAddress localAddress;
  private final Map<Integer, NodeAddress> addressesByNodeId = new ConcurrentHashMap<>();

  /** The addresses from {@link #setPeerAddress}, which a peer's connection does not change. */
  private final Map<Integer, NodeAddress> assignedAddressesByNodeId = new ConcurrentHashMap<>();

  /** The source address of each peer's last admitted connection. */
  private final Map<Integer, NodeAddress> announcedAddressesByNodeId = new ConcurrentHashMap<>();

  private final Set<Integer> bulkSenderIds = ConcurrentHashMap.newKeySet();

  private volatile Identity identity = new Identity(0, NO_NODE);
  private volatile IntSet avoidedNodeIds = new IntOpenHashSet();

  public AddressBook(NodeAddress localAddress) {
    this.localAddress = localAddress;
  }

  @Override
  public NodeAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public int getLocalNodeId() {
    return identity.nodeId();
  }

  @Override
  public void setIdentity(long clusterId, int nodeId) {
    var assigned = new Identity(clusterId, nodeId);
    checkInvariant(
        identity.nodeId() == NO_NODE || identity.equals(assigned),
        "cannot replace %s with %s",
        identity,
        assigned);
    identity = assigned;
  }

  @Override
  public void setPeerAddress(int nodeId, NodeAddress address) {
    assignedAddressesByNodeId.put(nodeId, address);
    addressesByNodeId.put(nodeId, address);
  }

  @Override
  public void removePeers(IntPredicate isRemoved) {
    Stream.of(
            addressesByNodeId.keySet(),
            assignedAddressesByNodeId.keySet(),
            announcedAddressesByNodeId.keySet(),
            bulkSenderIds)
        .forEach(nodeIds -> nodeIds.removeIf(isRemoved::test));
  }

  /**
   * Switches between the assigned and the announced address if {@code failedAddress} is still the
   * current one. The first may be stale, and the second may belong to a copy of the peer.
   */
  void switchPeerAddress(int nodeId, NodeAddress failedAddress) {
    NodeAddress assignedAddress = assignedAddressesByNodeId.getOrDefault(nodeId, failedAddress);
    NodeAddress nextAddress =
        assignedAddress.equals(failedAddress)
            ? announcedAddressesByNodeId.getOrDefault(nodeId, failedAddress)
            : assignedAddress;
    addressesByNodeId.replace(nodeId, failedAddress, nextAddress);
  }

  @Override
  public void setAvoidedNodeIds(IntSet nodeIds) {
    avoidedNodeIds = nodeIds;
  }

  @Override
  public boolean isNodeAvoided(int nodeId) {
    return avoidedNodeIds.contains(nodeId);
  }

  @Override
  public boolean pollBulkInput(int nodeId) {
    return bulkSenderIds.remove(nodeId);
  }

  void recordBulkInput(int nodeId) {
    bulkSenderIds.add(nodeId);
  }

  /**
   * Returns whether the connection is meant for this node, and if so records the peer's address.
   */
  public boolean admitPeer(Hello hello) {
    if (hello.destinationNodeId() == NO_NODE) {
      return hello.sourceNodeId() == NO_NODE;
    }
    if (!isDestination(hello) || isFormerGateway(hello)) {
      return false;
    }
    announcedAddressesByNodeId.put(hello.sourceNodeId(), hello.sourceAddress());
    addressesByNodeId.put(hello.sourceNodeId(), hello.sourceAddress());
    return true;
  }

  /** A gateway never changes its address, so one at another address had the id before its reuse. */
  private boolean isFormerGateway(Hello hello) {
    NodeAddress address = assignedAddressesByNodeId.get(hello.sourceNodeId());
    return Network.isGatewayId(hello.sourceNodeId())
        && address != null
        && !address.equals(hello.sourceAddress());
  }

  public boolean isDestination(Hello hello) {
    return identity.equals(new Identity(hello.clusterId(), hello.destinationNodeId()));
  }

  /** Returns null if the address is unknown, or if this node has no identity to connect with. */
  @Nullable NodeAddress findPeerAddress(int nodeId) {
    return getLocalNodeId() == NO_NODE ? null : addressesByNodeId.get(nodeId);
  }

  /** Returns the ids of all other storage nodes with a known address, in ascending order. */
  List<Integer> listPeerNodeIds() {
    return addressesByNodeId.keySet().stream()
        .filter(nodeId -> nodeId != getLocalNodeId() && !Network.isGatewayId(nodeId))
        .sorted()
        .toList();
  }

  Hello createHello(int loopIndex, int destinationNodeId) {
    Identity local = identity;
    int sourceNodeId = destinationNodeId == NO_NODE ? NO_NODE : local.nodeId();
    return new Hello(local.clusterId(), sourceNodeId, loopIndex, localAddress, destinationNodeId);
  }
}
