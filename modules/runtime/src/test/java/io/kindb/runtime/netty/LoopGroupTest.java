package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LoopGroupTest {
  /** Exceeds the socket buffers, so the write must wait for writability. */
  private static final int RESPONSE_BYTES = 16 << 20;

  @Test
  void sendsALargeResponseAfterAHalfClose() throws IOException {
    var group = new LoopGroup("loop", 1);
    group.start();
    try (var socket = new Socket()) {
      Channel listener =
          new ServerBootstrap()
              .group(group)
              .channel(LoopGroup.getServerChannelClass())
              .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .childHandler(new HalfCloseResponder())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .syncUninterruptibly()
              .channel();
      socket.connect(listener.localAddress());
      socket.shutdownOutput();

      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isEqualTo(RESPONSE_BYTES);
    } finally {
      group.stop();
    }
  }

  private static final class HalfCloseResponder extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        context.executor().execute(() -> sendResponse(context.channel()));
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    private static void sendResponse(Channel channel) {
      channel.config().setAutoRead(false);
      channel
          .writeAndFlush(Unpooled.wrappedBuffer(new byte[RESPONSE_BYTES]))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
