package io.kindb.control.image;

import io.kindb.control.placement.Location;
import io.kindb.replication.DiskState;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/**
 * A node that has been admitted to the cluster.
 *
 * @param nextNodeIdAtMove the next unused node id when the member last changed its address, or 0 if
 *     it has not done so since cluster version 4
 */
public record Member(
    int nodeId,
    NodeDescriptor descriptor,
    State state,
    @Since(4) int nextNodeIdAtMove,
    @Since(5) DiskState diskState) {
  /** Only active nodes are given replicas. */
  public enum State {
    @Tag(0)
    ACTIVE,
    /** Silent for too long, or superseded at its address. A heartbeat makes it active again. */
    @Tag(1)
    DEAD,
    /** Being decommissioned. It is removed when no assignment names it. */
    @Tag(2)
    LEAVING
  }

  public Member(int nodeId, NodeDescriptor descriptor, State state) {
    this(nodeId, descriptor, state, 0, DiskState.SUFFICIENT);
  }

  public Member withState(State newState) {
    return new Member(nodeId, descriptor, newState, nextNodeIdAtMove, diskState);
  }

  public Member withDiskState(DiskState newDiskState) {
    return new Member(nodeId, descriptor, state, nextNodeIdAtMove, newDiskState);
  }

  public Member withDescriptor(NodeDescriptor newDescriptor, Topology topology) {
    boolean recordsMove = !newDescriptor.address().equals(descriptor.address());
    return new Member(
        nodeId,
        newDescriptor,
        state,
        recordsMove ? topology.nextNodeId() : nextNodeIdAtMove,
        diskState);
  }

  /**
   * Returns whether {@code other} was admitted at an address that this member had, as after the
   * loss of its store. A member that restarts at another's address replaces nobody.
   */
  public boolean isPredecessorOf(Member other) {
    return descriptor.address().equals(other.descriptor.address())
        && other.nextNodeIdAtMove == 0
        && other.nodeId >= Math.max(nodeId + 1, nextNodeIdAtMove);
  }

  public Location toLocation() {
    return new Location(nodeId, descriptor.address().host(), descriptor.zone());
  }
}
