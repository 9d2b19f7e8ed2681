package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kindb.runtime.MemoryBudget;
import io.netty.channel.Channel;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class UserTimeoutTest {
  @Test
  void unacknowledgedOutputHasTheTimeoutOfTheKeepalives() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var acceptedChannel = new AtomicReference<Channel>();
    try (var server =
        new PgServer(
            group,
            EpollServerSocketChannel.class,
            channel -> {
              acceptedChannel.set(channel);
              return ChannelLoops.createLoop(channel);
            },
            _ -> new ScriptedSessions(_ -> {}),
            new PgServerOptions(null, 1, new MemoryBudget(64 << 20), null))) {
      int port = server.bind(InetAddress.ofLiteral("127.0.0.1"), 0).getPort();
      try (Connection connection =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:" + port + "/kindb?user=kindb")) {
        assertThat(connection.isValid(0)).isTrue();
        assertThat(acceptedChannel.get().config().getOption(EpollChannelOption.TCP_USER_TIMEOUT))
            .isEqualTo(120_000);
      }
    } finally {
      group.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
