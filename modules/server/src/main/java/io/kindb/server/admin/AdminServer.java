package io.kindb.server.admin;

import io.kindb.runtime.netty.ConnectionLimits;
import io.kindb.runtime.netty.SocketLimiter;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens on the admin port. It has its own thread, so it answers while an event loop is stuck. */
public final class AdminServer implements AutoCloseable {
  private static final int MAX_REQUEST_BODY_BYTES = 8 << 10;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("admin-http", /* daemon= */ true), NioIoHandler.newFactory());

  /**
   * @param passwords absent if none is required
   * @param tlsContext if given, only the probes answer plain HTTP
   */
  public AdminServer(
      InetSocketAddress address,
      @Nullable Supplier<List<String>> passwords,
      @Nullable SslContext tlsContext,
      StatusSource source) {
    var handler =
        new AdminHandler(
            source,
            new AccessPolicy(passwords, tlsContext != null, source::findRole, source::confirmRole));
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tlsContext != null) {
              channel.pipeline().addLast(new OptionalSslHandler(tlsContext));
            }
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(MAX_REQUEST_BODY_BYTES),
                    new HttpConnection(handler));
          }
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new SocketLimiter(ConnectionLimits.readProcessLimits().getMaxHttpConnectionCount()))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(initializer)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new UncheckedIOException(
          "cannot listen for HTTP on %s:%d: %s"
              .formatted(
                  address.getAddress().getHostAddress(),
                  address.getPort(),
                  binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
