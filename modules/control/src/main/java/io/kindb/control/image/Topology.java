package io.kindb.control.image;

import io.kindb.control.ClusterSettings;
import io.kindb.replication.DiskState;
import io.kindb.replication.Replica;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The members of the cluster and the placement of its groups. The collections are never modified.
 *
 * @param nextNodeId the id of the next node that joins; ids are not reused
 * @param assignments by group id: the metadata group, then the partitions
 * @param clusterVersion the format version that every member supports and may write; 0 in a
 *     topology from format version 1, until the cascades of that format have ended
 */
public record Topology(
    ClusterSettings settings,
    int nextNodeId,
    SortedMap<Integer, Member> members,
    List<Assignment> assignments,
    @Since(2) int clusterVersion) {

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
   * Returns the interval at which every member may repeat a request to the same node, so that this
   * node gets about 1,000 a second in a cluster of any size.
   */
  public long computeRequestIntervalMillis() {
    return members.size();
  }

  public List<Integer> listMetadataNodeIds() {
    return assignments.get(Replica.METADATA_GROUP_ID).listNodeIds();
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
        Math.max(clusterVersion, change.clusterVersion()));
  }

  /** Returns the newest cluster version that every member supports, dead ones included. */
  public int computeSupportedVersion() {
    return members.values().stream()
        .mapToInt(member -> member.descriptor().maxClusterVersion())
        .min()
        .orElseThrow();
  }
}
