package io.kindb.control.membership;

import io.kindb.control.image.NodeDescriptor;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a node that has applied for admission whether it still waits for it. */
public final class ApplicantProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicantProbe.class);

  /** Below the timeout of the request for admission, which leaves time for a forwarded probe. */
  private static final long TIMEOUT_MILLIS = 2_000;

  private ApplicantProbe() {}

  /** If {@code node} is unreachable, asks through the member that forwarded its application. */
  public static Promise<Boolean> checkWaiting(
      Messenger messenger, NodeDescriptor node, int forwarderNodeId) {
    return sendProbe(messenger, node.address())
        .recover(
            _ ->
                messenger.call(
                    MembershipRequest.SERVICE,
                    forwarderNodeId,
                    0,
                    new MembershipRequest.ForwardProbe(node.address()),
                    TIMEOUT_MILLIS))
        .map(
            response ->
                response instanceof MembershipResponse.Waiting waiting
                    && waiting.node().equals(node))
        .recover(
            failure -> {
              LOGGER.warn("Cannot admit the node at {}: {}", node.address(), failure.getMessage());
              return Promise.of(false);
            });
  }

  static Promise<MembershipResponse> sendProbe(Messenger messenger, NodeAddress address) {
    return messenger.callAddress(
        MembershipRequest.SERVICE, address, new MembershipRequest.Probe(), TIMEOUT_MILLIS);
  }
}
