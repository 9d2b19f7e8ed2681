package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;

/** Carries frames between nodes. A frame arrives whole and unmodified, or not at all. */
public interface Transport {
  /** One end of a connection. It is used on the loop that owns the connection. */
  interface Link {
    int MAX_COPIED_FRAME_BYTES = 32 << 20;

    /**
     * Sends the first {@code length} bytes of {@code frame}. The caller may change the array
     * afterwards, unless {@code length} exceeds {@link #MAX_COPIED_FRAME_BYTES}.
     */
    void sendFrame(byte[] frame, int length);

    /**
     * Returns false if {@code byteCount} further bytes would exceed the send buffer's limit.
     * Thread-safe.
     */
    boolean hasCapacity(int byteCount);

    /** Stops or resumes reading. Frames that have been read are still delivered. */
    void setInputPaused(boolean isPaused);

    /** Ends the connection, which both ends learn by {@link Connection#handleClose}. */
    void close();
  }

  /**
   * Starts to connect to {@code address}. The transport calls {@code connection} later, on {@code
   * loop}. The destination passes an admitted link to {@link LoopMessenger#acceptLink}.
   */
  Link connect(EventLoop loop, NodeAddress address, Hello hello, Connection connection);

  /** Reports a message that was dropped because it could not be decoded. Thread-safe. */
  void reportMalformedMessage(int sourceNodeId, RuntimeException cause);
}
