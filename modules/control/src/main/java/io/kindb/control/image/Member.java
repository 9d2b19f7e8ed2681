package io.kindb.control.image;

import io.kindb.control.placement.Location;
import io.kindb.runtime.Tag;

/** A node that has been admitted to the cluster. */
public record Member(int nodeId, NodeDescriptor descriptor, State state) {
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

  public Member withState(State newState) {
    return new Member(nodeId, descriptor, newState);
  }

  /** Returns whether {@code other} joined later and has this member's address. */
  public boolean isPredecessorOf(Member other) {
    return nodeId < other.nodeId && descriptor.address().equals(other.descriptor.address());
  }

  public Location toLocation() {
    return new Location(nodeId, descriptor.address().host(), descriptor.zone());
  }
}
