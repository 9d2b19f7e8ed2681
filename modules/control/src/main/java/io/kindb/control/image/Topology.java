package io.kindb.control.image;

import io.kindb.control.ClusterSettings;
import io.kindb.replication.DiskState;
import io.kindb.replication.Replica;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of the cluster and the placement of its groups. The collections are never modified.
 *
 * @param nextNodeId the id of the next node that joins; ids are not reused
 * @param assignments by group id: the metadata group, then the partitions
 * @param clusterVersion the format version that every member supports and may write; 0 in a
 *     topology from format version 1, until the cascades of that format have ended
 * @param storedGateways null before the first gateway; see {@link #getGateways}
 */
public record Topology(
    ClusterSettings settings,
    int nextNodeId,
    SortedMap<Integer, Member> members,
    List<Assignment> assignments,
    @Since(2) int clusterVersion,
    @Since(7) @Nullable Gateways storedGateways) {
  private static final int MAX_PEER_ADDRESS_COUNT = 8;

  public Topology(
      ClusterSettings settings,
      int nextNodeId,
      SortedMap<Integer, Member> members,
      List<Assignment> assignments,
      int clusterVersion) {
    this(settings, nextNodeId, members, assignments, clusterVersion, null);
  }

  public Gateways getGateways() {
    return storedGateways == null ? Gateways.NONE : storedGateways;
  }

  /** Returns the ids of the members and then those of the gateways, in ascending order. */
  public List<Integer> listSqlNodeIds() {
    return Stream.concat(
            members.keySet().stream(), getGateways().descriptorsById().keySet().stream())
        .toList();
  }

  /** Returns this topology without gateways. It assigns none of the ids that {@code source} has. */
  public Topology continueGatewayIds(Topology source) {
    long assignedIdCount = source.getGateways().assignedIdCount();
    return withGateways(
        assignedIdCount == 0
            ? null
            : new Gateways(assignedIdCount, Gateways.NONE.descriptorsById()));
  }

  Topology withGateways(@Nullable Gateways gateways) {
    return new Topology(settings, nextNodeId, members, assignments, clusterVersion, gateways);
  }

  public int getActiveVersion() {
    return Math.max(clusterVersion, ClusterVersion.OLDEST);
  }

  /** Returns whether cascades that began in format version 1 may be running. */
  public boolean mayHaveVersion1Cascades() {
    return clusterVersion == 0;
  }

  public int getPartitionCount() {
    return assignments.size() - 1;
  }

  /**
   * Returns the interval at which every member and gateway may repeat a request to the same node,
   * so that this node gets about 1,000 a second in a cluster of any size.
   */
  public long computeRequestIntervalMillis() {
    return (long) members.size() + getGateways().descriptorsById().size();
  }

  public List<Integer> listMetadataNodeIds() {
    return assignments.get(Replica.METADATA_GROUP_ID).listNodeIds();
  }

  /**
   * Returns some addresses through which a node can join again. Metadata voters come first, because
   * only they can recover a lost image by themselves.
   */
  public List<NodeAddress> selectPeerAddresses() {
    List<Integer> voterIds = listMetadataNodeIds();
    return members.values().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .sorted(Comparator.comparing(member -> !voterIds.contains(member.nodeId())))
        .limit(MAX_PEER_ADDRESS_COUNT)
        .map(member -> member.descriptor().address())
        .toList();
  }

  /**
   * Returns the id of the member or gateway that {@code descriptor} describes, or {@code NO_NODE}.
   */
  public int findNodeId(NodeDescriptor descriptor) {
    if (descriptor.isGateway()) {
      return getGateways().findId(descriptor);
    }
    Member member = findMemberByStoreId(descriptor.storeId());
    return member == null ? Network.NO_NODE : member.nodeId();
  }

  public @Nullable Member findMemberByStoreId(long storeId) {
    for (Member member : members.values()) {
      if (member.descriptor().storeId() == storeId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the number of groups that have, or may have, a replica on {@code nodeId}. */
  public int countAssignments(int nodeId) {
    return (int) assignments.stream().filter(assignment -> assignment.involvesNode(nodeId)).count();
  }

  /**
   * Returns the members that hold replicas and are not leaving, for each zone that has several. The
   * silence of a zone with one such member is the failure of a node.
   */
  public SortedMap<String, List<Member>> groupHoldersByZone() {
    var assignedNodeIds = new BitSet();
    assignments.forEach(assignment -> assignment.listNodeIds().forEach(assignedNodeIds::set));
    var holders = new TreeMap<String, List<Member>>();
    for (Member member : members.values()) {
      String zone = member.descriptor().zone();
      if (!zone.isEmpty()
          && member.state() != Member.State.LEAVING
          && assignedNodeIds.get(member.nodeId())) {
        holders.computeIfAbsent(zone, _ -> new ArrayList<>()).add(member);
      }
    }
    holders.values().removeIf(zoneMembers -> zoneMembers.size() < 2);
    return holders;
  }

  /** Returns whether {@code nodeId} is a member whose disk must receive no replica. */
  public boolean isLowOnSpace(int nodeId) {
    Member member = members.get(nodeId);
    return member != null && member.diskState() != DiskState.SUFFICIENT;
  }

  /** Returns whether {@code nodeId} is a leaving member without assignments. */
  public boolean isDrained(int nodeId) {
    Member member = members.get(nodeId);
    return member != null
        && member.state() == Member.State.LEAVING
        && countAssignments(nodeId) == 0;
  }

  public Topology applyChange(ImageDelta.TopologyChange change) {
    var newMembers = new TreeMap<>(members);
    change.members().forEach(member -> newMembers.put(member.nodeId(), member));
    change.removedNodeIds().forEach(newMembers::remove);
    var newAssignments = new ArrayList<>(assignments);
    change.assignments().forEach(newAssignments::set);
    ClusterSettings newSettings = change.settings();
    return new Topology(
        newSettings == null ? settings : newSettings,
        Math.max(nextNodeId, newMembers.lastKey() + 1),
        newMembers,
        newAssignments,
        Math.max(clusterVersion, change.clusterVersion()),
        storedGateways);
  }

  /**
   * Returns the newest cluster version that every gateway and member supports, dead ones included.
   */
  public int computeSupportedVersion() {
    return Stream.concat(
            members.values().stream().map(Member::descriptor),
            getGateways().descriptorsById().values().stream())
        .mapToInt(NodeDescriptor::maxClusterVersion)
        .min()
        .orElseThrow();
  }
}
