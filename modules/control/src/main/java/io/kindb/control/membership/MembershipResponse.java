package io.kindb.control.membership;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link MembershipRequest}. */
public sealed interface MembershipResponse {
  /** In answer to {@code Join}, {@code image} names the sender. */
  @Tag(1)
  record Admitted(ClusterImage image) implements MembershipResponse {}

  /** The receiver is a member. In answer to {@code Join}: it cannot admit the sender now. */
  @Tag(2)
  record InCluster() implements MembershipResponse {}

  /**
   * The receiver is not a member.
   *
   * @param knownAddresses its join list, and the nodes that have asked it for admission. Unless the
   *     request is {@code Probe}, only those that may be returned stores of its former cluster
   * @param founder the node that has reserved it
   */
  @Tag(3)
  record Waiting(
      NodeDescriptor node, List<NodeAddress> knownAddresses, @Nullable NodeAddress founder)
      implements MembershipResponse {}
}
