package io.kindb.runtime.core;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Tag;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * A request or a response that travels through a third node.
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

  /** Only release 0.5.0 sends another route than {@code DETOUR}. Its response is direct. */
  enum Route {
    @Tag(0)
    OVERLAY,
    @Tag(1)
    DIRECT,
    /** The origin's direct link is down, so the response to a request takes the same relay. */
    @Tag(2)
    DETOUR,
    @Tag(3)
    FIRST_RELAY
  }

  RelayedEnvelope removeClaim() {
    return new RelayedEnvelope(
        originNodeId, destinationNodeId, route, isDeferrable, null, envelope);
  }
}
