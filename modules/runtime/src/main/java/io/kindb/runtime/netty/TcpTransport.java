package io.kindb.runtime.netty;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Hello;
import io.kindb.runtime.core.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and accepts the TCP connections between nodes. */
final class TcpTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(TcpTransport.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Replaces a stalled connection, whose retransmission backoff would outlast a partition. */
  static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3_000;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NettyRuntime runtime;
  private final LoopGroup group;
  private final RuntimeOptions options;
  private final PeerTls tls;
  private final SocketLimiter handshakeLimiter =
      new SocketLimiter(ConnectionLimits.readProcessLimits().getMaxHandshakeCount());
  private volatile long nextWarningNanos = System.nanoTime();

  TcpTransport(NettyRuntime runtime, LoopGroup group, RuntimeOptions options) {
    this.runtime = runtime;
    this.group = group;
    this.options = options;
    tls = new PeerTls(options.loopCount());
  }

  void listen(InetAddress address, int port) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(LoopGroup.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(handshakeLimiter)
            .childHandler(createInitializer(() -> new IncomingLink(this, runtime, group)))
            .bind(address, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(address.getHostAddress(), port, binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  @Override
  public Link connect(EventLoop loop, NodeAddress address, Hello hello, Connection connection) {
    var link = new OutgoingLink(this, hello, connection);
    loop.executeBlocking(() -> new InetSocketAddress(address.host(), address.getPeerPort()))
        .onComplete(
            (socketAddress, _) -> {
              if (socketAddress == null || socketAddress.isUnresolved()) {
                logWarning("cannot resolve " + address);
                connection.handleClose();
              } else {
                openChannel(loop, socketAddress, link, connection);
              }
            });
    return link;
  }

  @Override
  public void reportMalformedMessage(int sourceNodeId, RuntimeException cause) {
    logWarning("dropped a malformed message from nodeId=" + sourceNodeId + ": " + cause);
  }

  void reportConnectionFailure(Channel channel, Throwable cause) {
    switch (cause) {
      case IOException _ ->
          LOGGER.debug("the connection with {} failed", channel.remoteAddress(), cause);
      case Error _ -> options.fatalErrorHandler().accept(cause);
      default ->
          logWarning(
              "closed the connection with " + channel.remoteAddress() + ": " + cause.getMessage());
    }
  }

  /** Ends the counting of {@code channel} toward the limit on unauthenticated sockets. */
  void recordAuthentication(Channel channel) {
    handshakeLimiter.excludeSocket(channel);
  }

  MemoryBudget getMemoryBudget() {
    return runtime.getMemoryBudget();
  }

  boolean isTlsRequired() {
    return getSecurity().requiresTls();
  }

  /** Returns whether this process accepts peers without TLS. A {@link PeerClient} has port 0. */
  boolean acceptsPlaintext() {
    return getSecurity().tlsContext() == null && options.advertisedAddress().port() != 0;
  }

  PeerTls getTls() {
    return tls;
  }

  PeerSecurity getSecurity() {
    return options.security();
  }

  FullStopUpgrade getFullStopUpgrade() {
    return new FullStopUpgrade(runtime.getClusterVersion());
  }

  int getSendBufferLimitBytes() {
    return options.sendBufferLimitBytes();
  }

  void runGuarded(Runnable task) {
    runtime.runGuarded(task);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void openChannel(
      EventLoop loop, InetSocketAddress address, OutgoingLink link, Connection connection) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(group.getLoop(loop.getIndex()))
            .channel(LoopGroup.getChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(createInitializer(() -> link))
            .connect(address);
    Runnable reportClose = () -> loop.execute(connection::handleClose);
    connecting.addListener(
        (ChannelFutureListener)
            result -> {
              if (result.isSuccess()) {
                result.channel().closeFuture().addListener(_ -> reportClose.run());
              } else {
                reportClose.run();
              }
            });
  }

  private ChannelInitializer<Channel> createInitializer(Supplier<TcpLink> linkFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        int limitBytes = options.sendBufferLimitBytes();
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(limitBytes, limitBytes));
        channel.config().setAllocator(LoopBufferAllocator.INSTANCE);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel) {
          channel
              .config()
              .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        }
        channel.pipeline().addLast(linkFactory.get());
      }
    };
  }

  /** Limits the rate, because a refused connection is retried many times a second. */
  private void logWarning(String message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(message);
    }
  }
}
