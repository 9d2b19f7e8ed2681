package io.kindb.runtime.netty;

import io.kindb.runtime.core.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes the frames of one channel in order. A huge one goes chunk by chunk as the socket accepts
 * it, since a direct buffer for all of it can take longer to allocate than the timeout of an
 * election.
 *
 * <p>Invariant: a chunk is being written, or a task will write one, while the queue is not empty.
 */
final class FrameWriter {
  private static final int CHUNK_BYTES = 1 << 20;

  /** The unwritten parts of a huge frame and of the frames after it. All are unpooled arrays. */
  private final ArrayDeque<ByteBuf> queue = new ArrayDeque<>(0);

  private final AtomicLong queuedBytes = new AtomicLong();

  /** Returns the heap of the frames that the channel does not have yet. Thread-safe. */
  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** See {@link Transport.Link#sendFrame}. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  void writeFrame(Channel channel, byte[] frame, int length) {
    boolean isIdle = queue.isEmpty();
    boolean isHuge = length > Transport.Link.MAX_COPIED_FRAME_BYTES;
    if (isIdle && !isHuge) {
      channel.writeAndFlush(
          FrameDecoder.encodeFrame(channel.alloc(), frame, length), channel.voidPromise());
      return;
    }
    enqueuePart(FrameDecoder.writeHeader(Unpooled.buffer(0), frame, length));
    enqueuePart(
        isHuge
            ? Unpooled.wrappedBuffer(frame).writerIndex(length)
            : Unpooled.copiedBuffer(frame, 0, length));
    if (isIdle) {
      writeChunk(channel);
    }
  }

  private void enqueuePart(ByteBuf part) {
    queue.add(part);
    queuedBytes.addAndGet(part.capacity());
  }

  private void removeFirstPart() {
    ByteBuf part = queue.remove();
    queuedBytes.addAndGet(-part.capacity());
    part.release();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
  private void writeChunk(Channel channel) {
    ByteBuf chunk = channel.alloc().ioBuffer(CHUNK_BYTES, CHUNK_BYTES);
    while (!queue.isEmpty() && chunk.isWritable()) {
      ByteBuf part = queue.getFirst();
      chunk.writeBytes(part, Math.min(part.readableBytes(), chunk.writableBytes()));
      if (!part.isReadable()) {
        removeFirstPart();
      }
    }
    if (queue.isEmpty()) {
      channel.writeAndFlush(chunk, channel.voidPromise());
      return;
    }
    ChannelFutureListener listener =
        result -> {
          if (result.isSuccess()) {
            channel.eventLoop().execute(() -> writeChunk(channel));
            return;
          }
          // Nothing may follow a part of a frame.
          channel.close();
          while (!queue.isEmpty()) {
            removeFirstPart();
          }
        };
    channel.writeAndFlush(chunk).addListener(listener);
  }
}
