package io.kindb.runtime.core;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Topic;
import org.jspecify.annotations.Nullable;

/**
 * A request or a response that travels through other nodes.
 *
 * @param isDirectLinkDown whether the response to this request must take the same relay
 * @param claim what the recipient must verify before it forwards this response, or null
 * @param envelope an {@link Envelope} after its format version
 */
record RelayedEnvelope(
    int originNodeId,
    int destinationNodeId,
    boolean isDirectLinkDown,
    boolean isDeferrable,
    long @Nullable [] claim,
    byte[] envelope)
    implements Deferrable {
  static final Topic<RelayedEnvelope> TOPIC =
      new Topic<>(80, RecordCodec.create(RelayedEnvelope.class));

  /** Returns the message that a witness forwards in place of this one. */
  RelayedEnvelope removeClaim(byte[] newEnvelope) {
    return new RelayedEnvelope(
        originNodeId, destinationNodeId, false, isDeferrable, null, newEnvelope);
  }
}
