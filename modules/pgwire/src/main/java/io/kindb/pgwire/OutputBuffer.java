package io.kindb.pgwire;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.sql.text.ClientEncoding;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frames backend messages into one buffer, which exists only between the first write and the next
 * flush. An idle connection therefore holds no buffer. The buffer is on the heap, since each write
 * to a pooled one has several checks.
 */
final class OutputBuffer {
  private static final int INITIAL_CAPACITY = 512;
  private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;

  private static final int MAX_SPARE_BUFFER_BYTES = 4 << 10;
  private static final int MAX_SPARE_BUFFER_COUNT = 64;

  /** The buffers that the connections of one loop have flushed, the newest first. */
  private static final FastThreadLocal<ArrayDeque<ByteWriter>> SPARE_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<ByteWriter> initialValue() {
          return new ArrayDeque<>();
        }
      };

  private final Channel channel;
  private @Nullable ByteWriter buffer;

  /** The end of the last complete message. Bytes after it are never sent. */
  private int completedLength;

  private boolean isClosing;
  private Supplier<ClientEncoding> encoding = () -> ClientEncoding.UTF8;

  OutputBuffer(Channel channel) {
    this.channel = channel;
  }

  void setEncoding(Supplier<ClientEncoding> supplier) {
    encoding = supplier;
  }

  /** Writes a name or a message and its terminator, with "?" for what the encoding lacks. */
  void writeString(ByteWriter message, String text) {
    message.writeRaw(text.replace('\0', '?').getBytes(encoding.get().getCharset()));
    message.writeByte(0);
  }

  /** Starts a message, in place of any that a failure left incomplete. Returns its buffer. */
  ByteWriter beginMessage(char type) {
    if (buffer == null) {
      buffer = SPARE_BUFFERS.get().poll();
      buffer = buffer != null ? buffer : new ByteWriter(INITIAL_CAPACITY);
    }
    buffer.truncate(completedLength);
    buffer.writeByte(type);
    buffer.writeInt(0);
    return buffer;
  }

  /** Completes the message whose body has been written to the result of {@link #beginMessage}. */
  void endMessage() {
    ByteWriter message = requireNonNull(buffer);
    int lengthOffset = completedLength + 1;
    completedLength = message.getSize();
    Bytes.setInt(message.getBuffer(), lengthOffset, completedLength - lengthOffset);
    if (completedLength >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  void flush() {
    ByteWriter pending = buffer;
    if (pending != null) {
      int length = completedLength;
      buffer = null;
      completedLength = 0;
      if (!isClosing) {
        channel.writeAndFlush(
            channel.alloc().ioBuffer(length).writeBytes(pending.getBuffer(), 0, length),
            channel.voidPromise());
      }
      ArrayDeque<ByteWriter> spareBuffers = SPARE_BUFFERS.get();
      if (pending.getBuffer().length <= MAX_SPARE_BUFFER_BYTES
          && spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
        spareBuffers.push(pending);
      }
    }
  }

  /**
   * Closes the channel once its socket has accepted all messages so far, and discards later ones.
   * {@link Channel#close} alone would discard the pending writes.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  void closeAfterFlush() {
    flush();
    isClosing = true;
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }
}
