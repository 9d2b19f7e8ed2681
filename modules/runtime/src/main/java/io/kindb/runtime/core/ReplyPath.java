package io.kindb.runtime.core;

/** The way by which an envelope arrived. Used only on the loop that received the envelope. */
interface ReplyPath {
  /** Returns the node that created the envelope. */
  int getPeerNodeId();

  void sendReply(OutgoingEnvelope<?> reply);
}
