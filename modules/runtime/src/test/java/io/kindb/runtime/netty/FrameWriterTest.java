package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.core.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
  private static final int HUGE_LENGTH = Transport.Link.MAX_COPIED_FRAME_BYTES + 1;

  /** A socket that decodes what it is given, and accepts a write only when the test says so. */
  private static final class SlowSocket extends ChannelOutboundHandlerAdapter {
    final List<byte[]> frames = new ArrayList<>();
    final ArrayDeque<ChannelPromise> promises = new ArrayDeque<>();
    private final FrameDecoder decoder = new FrameDecoder();
    int maxWriteBytes;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var input = (ByteBuf) message;
      maxWriteBytes = Math.max(maxWriteBytes, input.readableBytes());
      for (byte[] frame; (frame = decoder.decodeFrame(input, HUGE_LENGTH)) != null; ) {
        frames.add(frame);
      }
      input.release();
      promises.add(promise);
    }
  }

  private final SlowSocket socket = new SlowSocket();
  private final EmbeddedChannel channel = new EmbeddedChannel(socket);
  private final FrameWriter writer = new FrameWriter();

  @Test
  void hugeFrameIsWrittenInChunksBeforeLaterFrames() {
    byte[] hugeFrame = new byte[HUGE_LENGTH + 100];
    new SplittableRandom(1).nextBytes(hugeFrame);
    byte[] reusedFrame = {1, 2, 3};

    writer.writeFrame(channel, hugeFrame, HUGE_LENGTH);
    writer.writeFrame(channel, reusedFrame, 2);
    writer.writeFrame(channel, reusedFrame, 0);
    reusedFrame[0] = 4;
    assertThat(writer.getQueuedBytes()).isGreaterThan(HUGE_LENGTH);
    while (!socket.promises.isEmpty()) {
      assertThat(socket.promises).hasSize(1);
      socket.promises.remove().trySuccess();
      channel.runPendingTasks();
    }
    writer.writeFrame(channel, reusedFrame, 1);

    assertThat(Arrays.mismatch(socket.frames.removeFirst(), hugeFrame)).isEqualTo(HUGE_LENGTH);
    assertThat(socket.frames).containsExactly(new byte[] {1, 2}, new byte[0], new byte[] {4});
    assertThat(socket.maxWriteBytes).isLessThanOrEqualTo(1 << 20);
    assertThat(writer.getQueuedBytes()).isZero();
  }

  @Test
  void failedChunkClosesTheChannelAndDropsTheQueue() {
    writer.writeFrame(channel, new byte[HUGE_LENGTH], HUGE_LENGTH);

    socket.promises.remove().tryFailure(new IOException("connection reset"));

    assertThat(channel.isOpen()).isFalse();
    assertThat(writer.getQueuedBytes()).isZero();
  }
}
