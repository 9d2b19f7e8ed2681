package io.kindb.runtime.core;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Network;
import io.kindb.runtime.Witnessed;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * One loop's part in calls that pass through other nodes: as their caller, their callee, a relay or
 * a {@linkplain Witnessed witness}. No node but the caller keeps any state.
 *
 * <p>Every frame carries its sender's clock, so the destination's clock passes the origin's.
 */
final class Relays {
  /** The cost of a larger envelope depends on its bytes, so it takes a relay only if it must. */
  private static final int MAX_OPTIONAL_BYTES = 4 << 10;

  private final LoopMessenger messenger;
  private final IntUnaryOperator relaySelector;
  private Predicate<long[]> claimVerifier = _ -> false;

  /** {@code relaySelector} returns the relay towards a node, or {@link Network#NO_NODE}. */
  Relays(LoopMessenger messenger, IntUnaryOperator relaySelector) {
    this.messenger = messenger;
    this.relaySelector = relaySelector;
    messenger.subscribe(RelayedEnvelope.TOPIC, (nodeId, _, relayed) -> receive(nodeId, relayed));
  }

  void setClaimVerifier(Predicate<long[]> verifier) {
    claimVerifier = verifier;
  }

  /** Returns false, and sends nothing, if {@code envelope} is large and has a direct link. */
  boolean trySend(
      OutgoingEnvelope<?> envelope, int nodeId, int relayNodeId, boolean isDirectLinkDown) {
    byte[] bytes = encodeEnvelope(envelope);
    if (bytes.length > MAX_OPTIONAL_BYTES && !isDirectLinkDown) {
      return false;
    }
    sendTo(
        relayNodeId,
        new RelayedEnvelope(
            getLocalNodeId(), nodeId, isDirectLinkDown, envelope.isDeferrable(), null, bytes));
    return true;
  }

  void sendThroughWitness(OutgoingEnvelope<?> response, int callerNodeId, Witnessed.Claim claim) {
    checkInvariant(
        claim.witnessNodeId() != getLocalNodeId(),
        "nodeId=%d is the witness of its own response",
        claim.witnessNodeId());
    sendTo(
        claim.witnessNodeId(),
        new RelayedEnvelope(
            getLocalNodeId(),
            callerNodeId,
            false,
            response.isDeferrable(),
            claim.values(),
            encodeEnvelope(response)));
  }

  private void receive(int sourceNodeId, RelayedEnvelope relayed) {
    int destinationNodeId = relayed.destinationNodeId();
    long[] claim = relayed.claim();
    if (claim != null) {
      byte[] envelope = claimVerifier.test(claim) ? relayed.envelope() : encodeRefusal(relayed);
      int relayNodeId = relaySelector.applyAsInt(destinationNodeId);
      sendTo(
          relayNodeId == Network.NO_NODE ? destinationNodeId : relayNodeId,
          relayed.removeClaim(envelope));
    } else if (destinationNodeId != getLocalNodeId()) {
      sendTo(destinationNodeId, relayed);
    } else {
      messenger.receiveEnvelopes(
          new RelayedPath(sourceNodeId, relayed.originNodeId(), relayed.isDirectLinkDown()),
          new ByteReader(relayed.envelope()));
    }
  }

  private byte[] encodeRefusal(RelayedEnvelope relayed) {
    var reader = new ByteReader(relayed.envelope());
    reader.readFormatVersion();
    String reason = "the witness nodeId=" + getLocalNodeId() + " has refused the response";
    return encodeEnvelope(
        OutgoingEnvelope.createFailure(
            Envelope.read(reader).replyTag(), CallFailure.inTransport(reason)));
  }

  private byte[] encodeEnvelope(OutgoingEnvelope<?> envelope) {
    var writer = new ByteWriter();
    envelope.write(writer, messenger.getContext().getClusterVersion().getActive());
    return writer.toByteArray();
  }

  private void sendTo(int nodeId, RelayedEnvelope relayed) {
    messenger.send(RelayedEnvelope.TOPIC, nodeId, messenger.getLoop().getIndex(), relayed);
  }

  private int getLocalNodeId() {
    return messenger.getContext().getNetwork().getLocalNodeId();
  }

  private final class RelayedPath implements ReplyPath {
    private final int relayNodeId;
    private final int originNodeId;
    private final boolean isDirectLinkDown;

    RelayedPath(int relayNodeId, int originNodeId, boolean isDirectLinkDown) {
      this.relayNodeId = relayNodeId;
      this.originNodeId = originNodeId;
      this.isDirectLinkDown = isDirectLinkDown;
    }

    @Override
    public int getPeerNodeId() {
      return originNodeId;
    }

    @Override
    public void sendReply(OutgoingEnvelope<?> reply) {
      if (!trySend(reply, originNodeId, relayNodeId, isDirectLinkDown)) {
        messenger.getConnectionPool().getConnection(originNodeId).append(reply);
      }
    }
  }
}
