package io.kindb.runtime.core;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.Since;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One connection's part in {@link io.kindb.runtime.Echoes}. Its envelopes are appended to a frame
 * when that leaves. After the peer's first request, each frame echoes the clock of the peer's
 * newest frame, and names the version of the {@link FollowedTerms}. So the loss of a frame hides no
 * change.
 *
 * <p>The connection's owner calls the methods that are not thread-safe.
 */
final class EchoChannel {
  /** Asks for a frame soon, with the changes after the sender's copy of the recipient's terms. */
  @Since(7)
  record Request(long bootId, long version) {
    static final Topic<Request> TOPIC = new Topic<>(86, RecordCodec.create(Request.class));
  }

  /**
   * The sender's terms after its receipt of the frame with the clock {@code timestamp}.
   *
   * @param changes those after {@code baseVersion}, or null if that is the current version
   */
  @Since(7)
  record Response(
      long bootId, long timestamp, long baseVersion, FollowedTerms.@Nullable Changes changes) {
    static final Topic<Response> TOPIC = new Topic<>(87, RecordCodec.create(Response.class));
  }

  private final NodeContext context;
  private final int peerNodeId;
  private final AtomicBoolean isRequestQueued = new AtomicBoolean();
  private @Nullable Request receivedRequest;
  private boolean hasSentRequest;
  private boolean isSubscribed;
  private long receivedTimestamp;
  private long echoedTimestamp;

  EchoChannel(NodeContext context, int peerNodeId) {
    this.context = context;
    this.peerNodeId = peerNodeId;
  }

  /** Makes the next frame carry a request. Returns false if it does already. Thread-safe. */
  boolean queueRequest() {
    return !isRequestQueued.get() && isRequestQueued.compareAndSet(false, true);
  }

  /** Thread-safe. */
  boolean isRequestQueued() {
    return isRequestQueued.get();
  }

  /** {@code timestamp} is the clock of a frame, which this node's clock has observed. */
  void recordFrame(long timestamp) {
    receivedTimestamp = Math.max(receivedTimestamp, timestamp);
  }

  void recordRequest(Request request) {
    receivedRequest = request;
    isSubscribed = true;
  }

  /** Appends the envelopes to {@code frame}, and returns the clock that it has to carry. */
  long finishFrame(ByteWriter frame) {
    // The clock is read afterwards, so it follows the timestamp of every requester.
    boolean wasRequestQueued = isRequestQueued.getAndSet(false);
    long timestamp = context.getClock().nextTimestamp();
    PeerEchoes.Peer peer = context.getPeerEchoes().findPeer(peerNodeId);
    if (peer != null && (wasRequestQueued || !hasSentRequest || peer.needsRequest())) {
      hasSentRequest = true;
      appendEnvelope(frame, Request.TOPIC, peer.createRequest(timestamp));
    }
    if (receivedRequest != null || (isSubscribed && echoedTimestamp < receivedTimestamp)) {
      appendEnvelope(frame, Response.TOPIC, createResponse(receivedRequest));
      receivedRequest = null;
      echoedTimestamp = receivedTimestamp;
    }
    return timestamp;
  }

  private Response createResponse(@Nullable Request request) {
    FollowedTerms terms = context.getFollowedTerms();
    long bootId = terms.getBootId();
    long version = terms.getVersion();
    long baseVersion = request == null ? version : request.bootId == bootId ? request.version : 0;
    return new Response(
        bootId,
        receivedTimestamp,
        baseVersion,
        baseVersion == version ? null : terms.listChanges(baseVersion));
  }

  private <M> void appendEnvelope(ByteWriter frame, Topic<M> topic, M message) {
    OutgoingEnvelope.createMessage(topic, 0, 0, message)
        .write(frame, context.getClusterVersion().getActive());
  }
}
