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

  /** The end of the last complete message. Bytes after it are never sent. */
  private int completedLength;

  OutputBuffer(Channel channel) {
    this.channel = channel;
  }

  /** Writes a string and its terminator. */
  static void writeString(ByteBuf message, String text) {
    ByteBufUtil.writeUtf8(message, text.replace('\0', '?'));
    message.writeByte(0);
  }

  /** Starts a message, in place of any that a failure left incomplete. Returns its buffer. */
  ByteBuf beginMessage(char type) {
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(INITIAL_CAPACITY);
    }
    return buffer.writerIndex(completedLength).writeByte(type).writeInt(0);
  }

  /** Completes the message whose body has been written to {@code message}. */
  void endMessage(ByteBuf message) {
    int lengthIndex = completedLength + 1;
    completedLength = message.writerIndex();
    message.setInt(lengthIndex, completedLength - lengthIndex);
    if (completedLength >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  /** Hands the buffer to the channel, which releases it even if it is closed. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  void flush() {
    ByteBuf pending = buffer;
    if (pending != null) {
      pending.writerIndex(completedLength);
      buffer = null;
      completedLength = 0;
      channel.writeAndFlush(pending, channel.voidPromise());
    }
  }
}
