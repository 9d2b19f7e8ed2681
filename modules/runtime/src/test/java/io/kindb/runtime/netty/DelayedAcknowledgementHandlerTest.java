package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored") // The client observes the result of the write.
class DelayedAcknowledgementHandlerTest {
  private static final long RESPONSE_DELAY_MILLIS = 300;

  private final LoopGroup group = new LoopGroup("loop", 1);
  private final CompletableFuture<Channel> acceptedChannel = new CompletableFuture<>();

  @AfterEach
  void stopLoop() {
    group.stop();
  }

  @Test
  void acknowledgementsStayDelayedAfterASlowResponse() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), startSlowEchoServer())) {
      socket.getOutputStream().write(7);
      assertThat(socket.getInputStream().read()).isEqualTo(7);

      assertThat(acceptedChannel.get().config().getOption(EpollChannelOption.TCP_QUICKACK))
          .isFalse();
    }
  }

  /** Returns the port. */
  private int startSlowEchoServer() {
    group.start();
    var echoHandler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            group.schedule(
                () -> context.writeAndFlush(message), RESPONSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
          }
        };
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(LoopGroup.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    DelayedAcknowledgementHandler.install(channel);
                    channel.pipeline().addLast(echoHandler);
                    acceptedChannel.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }
}
