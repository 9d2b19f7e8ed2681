package io.kindb.runtime.core;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Tag;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * A request or a response that travels through other nodes.
 *
 * @param claim null, except from a node of release 0.5.0: pairs of a group and a term that the
 *     recipient must follow to forward this response
 * @param envelope an {@link Envelope} after its format version
 */
record RelayedEnvelope(
    int originNodeId,
    int destinationNodeId,
    Route route,
    boolean isDeferrable,
    long @Nullable [] claim,
    byte[] envelope)
    implements Deferrable {
  static final Topic<RelayedEnvelope> TOPIC =
      new Topic<>(80, RecordCodec.create(RelayedEnvelope.class));

  enum Route {
    /** The relay only saves frames. It also returns a copy if its own link is silent. */
    @Tag(0)
    OVERLAY,

    /** The recipient forwards the envelope on its direct link. */
    @Tag(1)
    DIRECT,

    /** The origin's direct link is down, so the response to a request takes the same relay. */
    @Tag(2)
    DETOUR,

    /** The recipient has no link of the overlay to the destination, and chooses the last relay. */
    @Tag(3)
    FIRST_RELAY
  }

  /** Returns the envelope for the next hop, which has no claim. */
  RelayedEnvelope withRoute(Route newRoute, byte[] newEnvelope) {
    return new RelayedEnvelope(
        originNodeId, destinationNodeId, newRoute, isDeferrable, null, newEnvelope);
  }
}
