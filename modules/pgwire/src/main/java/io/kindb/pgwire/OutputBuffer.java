package io.kindb.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Frames backend messages into one pooled buffer, which exists only between the first write and the
 * next flush. An idle connection therefore holds no buffer.
 */
final class OutputBuffer {
  private static final int INITIAL_CAPACITY = 1024;
  private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;

  private final Channel channel;
  private @Nullable ByteBuf buffer;
  private int lengthIndex;

  OutputBuffer(Channel channel) {
    this.channel = channel;
  }

  /** Writes a string and its terminator. */
  static void writeString(ByteBuf message, String text) {
    ByteBufUtil.writeUtf8(message, text.replace('\0', '?'));
    message.writeByte(0);
  }

  /** Starts a message, and returns the buffer for its body. */
  ByteBuf beginMessage(char type) {
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(INITIAL_CAPACITY);
    }
    lengthIndex = buffer.writeByte(type).writerIndex();
    return buffer.writeInt(0);
  }

  /** Completes the message whose body has been written to {@code message}. */
  void endMessage(ByteBuf message) {
    message.setInt(lengthIndex, message.writerIndex() - lengthIndex);
    if (message.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  /** Removes the incomplete message that {@link #beginMessage} started. */
  void discardMessage(ByteBuf message) {
    message.writerIndex(lengthIndex - 1);
  }

  /** Hands the buffer to the channel, which releases it even if it is closed. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  void flush() {
    ByteBuf pending = buffer;
    if (pending != null) {
      buffer = null;
      channel.writeAndFlush(pending, channel.voidPromise());
    }
  }
}
