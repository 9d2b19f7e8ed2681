package io.kindb.runtime.core;

import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Topic;

/**
 * A frame of calls, or of their responses, that travels through a third node.
 *
 * @param sessionId random for each relayed connection of a caller. Call ids start anew with each
 *     process, so a response must not reach a later one
 * @param callerShard the caller's loop, which also chooses the loop on the other nodes
 */
record RelayedFrame(
    int callerNodeId,
    int calleeNodeId,
    int callerShard,
    long sessionId,
    boolean isResponse,
    byte[] frame) {
  static final Topic<RelayedFrame> TOPIC = new Topic<>(80, RecordCodec.create(RelayedFrame.class));

  int getDestinationNodeId() {
    return isResponse ? callerNodeId : calleeNodeId;
  }

  RelayedFrame withFrame(boolean newIsResponse, byte[] newFrame) {
    return new RelayedFrame(
        callerNodeId, calleeNodeId, callerShard, sessionId, newIsResponse, newFrame);
  }
}
