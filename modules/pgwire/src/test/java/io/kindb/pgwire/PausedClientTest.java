package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kindb.runtime.MemoryBudget;
import io.kindb.sql.session.ConnectionSettings;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PausedClientTest {
  private static final int TEXT_OID = 25;

  @Test
  void clientWithAClosedReceiveWindowOutlivesTheKeepaliveTimeout() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var acceptedChannel = new AtomicReference<Channel>();
    try (var server =
        new PgServer(
            group,
            EpollServerSocketChannel.class,
            channel -> {
              acceptedChannel.set(channel);
              // The whole result fits in the send buffer, so the channel stays writable.
              channel.config().setOption(ChannelOption.SO_SNDBUF, 200_000);
              return ChannelLoops.createLoop(channel);
            },
            _ ->
                new ScriptedSessions(
                    session -> session.settings = new ConnectionSettings(0, 0, 60_000, 1, 1, 1)),
            new PgServerOptions(null, 1, new MemoryBudget(64 << 20), null, false))) {
      int port = server.bind(InetAddress.ofLiteral("127.0.0.1"), 0).getPort();
      try (var socket = new Socket()) {
        socket.setReceiveBufferSize(4_096);
        socket.setSoTimeout(60_000);
        socket.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
        byte[] value = "x".repeat(30_000).getBytes(StandardCharsets.UTF_8);
        socket
            .getOutputStream()
            .write(
                ProtocolClient.concatenate(
                    ProtocolClient.STARTUP,
                    ProtocolClient.encodeMessage('P', "", "echo", (short) 1, TEXT_OID),
                    ProtocolClient.encodeMessage(
                        'B', "", "", (short) 0, (short) 1, value.length, value, (short) 0),
                    ProtocolClient.EXECUTE,
                    ProtocolClient.SYNC));
        Thread.sleep(5_000);
        assertThat(socket.getInputStream().readNBytes(value.length)).hasSameSizeAs(value);
        assertThat(acceptedChannel.get().isOpen()).isTrue();
      }
    } finally {
      group.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
