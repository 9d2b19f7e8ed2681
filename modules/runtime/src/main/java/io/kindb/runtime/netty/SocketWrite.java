package io.kindb.runtime.netty;

import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;

/** One non-blocking system call, which the first thread that calls {@link #trySend} makes. */
final class SocketWrite {
  static final int MAX_BYTES = 16 << 10;

  /** {@code QUEUED -> SENDING -> [AWAITED ->] FINISHED}. */
  private enum State {
    QUEUED,
    SENDING,
    AWAITED,
    FINISHED
  }

  private static final byte[] NO_BYTES = {};

  private static final FastThreadLocal<ByteBuffer> SEND_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocateDirect(MAX_BYTES);
        }
      };

  private final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
  private final Socket socket;
  private final Runnable listener;

  /** The bytes that the socket has not accepted. */
  private byte[] unsentBytes;

  /**
   * @param listener runs on the sending thread after the call, if it has left unsent bytes or was
   *     {@linkplain #tryAwait awaited}
   */
  SocketWrite(Socket socket, byte[] content, Runnable listener) {
    this.socket = socket;
    this.unsentBytes = content;
    this.listener = listener;
  }

  /** Has no effect if another call has begun. */
  void trySend() {
    if (state.get() != State.QUEUED || !state.compareAndSet(State.QUEUED, State.SENDING)) {
      return;
    }
    int length = unsentBytes.length;
    int sentCount;
    try {
      sentCount = socket.send(SEND_BUFFER.get().put(0, unsentBytes), 0, length);
    } catch (IOException _) {
      sentCount = 0; // The channel repeats the write, and reports its failure.
    }
    unsentBytes =
        sentCount == length ? NO_BYTES : Arrays.copyOfRange(unsentBytes, sentCount, length);
    if (state.getAndSet(State.FINISHED) == State.AWAITED || sentCount < length) {
      listener.run();
    }
  }

  boolean isFinished() {
    return state.get() == State.FINISHED;
  }

  /**
   * Follows {@link #trySend}. Returns true if the call is still running and the listener will run.
   */
  boolean tryAwait() {
    return !isFinished()
        && state.compareAndExchange(State.SENDING, State.AWAITED) != State.FINISHED;
  }

  /** The write must be finished. */
  byte[] getUnsentBytes() {
    return unsentBytes;
  }
}
