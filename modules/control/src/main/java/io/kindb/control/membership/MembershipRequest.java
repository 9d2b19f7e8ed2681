package io.kindb.control.membership;

import io.kindb.control.image.NodeDescriptor;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;

/** A request between processes that may not be members yet, sent by address. */
public sealed interface MembershipRequest {
  Service<MembershipRequest, MembershipResponse> SERVICE =
      new Service<>(
          44,
          RecordCodec.create(MembershipRequest.class),
          RecordCodec.create(MembershipResponse.class));

  /**
   * Asks a member for admission. Yields {@code Admitted} or {@code InCluster}. A node that is not a
   * member answers {@code Waiting}, and remembers the sender for an initialization.
   */
  @Tag(1)
  record Join(NodeDescriptor node) implements MembershipRequest {}

  /** Yields {@code Waiting} or {@code InCluster}. */
  @Tag(2)
  record Probe() implements MembershipRequest {}

  /**
   * Durably names the only node that may found a cluster with the receiver, unless one is named
   * already. Answered like {@code Probe}, but a store that has had an image yields {@code
   * InCluster}.
   */
  @Tag(3)
  record Reserve(NodeAddress founder) implements MembershipRequest {}

  /** Asks a member to send {@code Probe} to {@code address}, and yields the answer. */
  @Tag(4)
  @Since(4)
  record ForwardProbe(NodeAddress address) implements MembershipRequest {}

  /** Yields {@code Admitted} with the receiver's image, which need not name the sender. */
  @Tag(5)
  @Since(7)
  record GetImage() implements MembershipRequest {}
}
