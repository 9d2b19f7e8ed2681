package io.kindb.runtime.core;

/** The way by which an envelope arrived. Thread-safe. */
interface ReplyPath {
  /** Returns the node that created the envelope. */
  int getPeerNodeId();

  /** Called on the loop of {@code sender}. */
  void sendReply(LoopMessenger sender, OutgoingEnvelope<?> reply);

  /**
   * Counts the messages that wait for another loop. {@code byteCount} is negative once one is
   * handled.
   */
  default void addUnhandledBytes(int byteCount) {}
}
