package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.netty.ConnectionLimits;
import io.kindb.runtime.netty.DelayedAcknowledgementHandler;
import io.kindb.runtime.netty.HandshakeExecutor;
import io.kindb.runtime.netty.LoopBufferAllocator;
import io.kindb.runtime.netty.OffloadingWriteHandler;
import io.kindb.runtime.netty.SocketLimiter;
import io.kindb.sql.session.SessionFactory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts PostgreSQL clients. The public methods block, so they are called outside the loops. */
public final class PgServer implements AutoCloseable {

  /** By default, the event loops leave one processor in four to other threads. */
  private static final int PROCESSORS_PER_HANDSHAKE_THREAD = 4;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 256 << 10);

  private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final ChannelGroup clients = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final ServerBootstrap bootstrap;
  private final @Nullable ClusterPasswords clusterPasswords;
  private final HandshakeExecutor handshakeExecutor;

  /**
   * Creates a server that does not listen yet.
   *
   * @param getEventLoop returns the loop on whose thread a channel of {@code group} runs
   * @param getSessionFactory is called on the loop that it receives. It throws 57P03 while the node
   *     cannot serve SQL
   */
  public PgServer(
      EventLoopGroup group,
      Class<? extends ServerChannel> channelClass,
      Function<Channel, EventLoop> getEventLoop,
      Function<EventLoop, SessionFactory> getSessionFactory,
      PgServerOptions options) {
    Supplier<List<String>> passwords = options.passwords();
    clusterPasswords = passwords == null ? null : new ClusterPasswords(passwords);
    handshakeExecutor =
        new HandshakeExecutor(
            "client-tls",
            Math.ceilDiv(
                Runtime.getRuntime().availableProcessors(), PROCESSORS_PER_HANDSHAKE_THREAD));
    SslContext tlsContext = options.tlsContext();
    var admission =
        new Admission(
            clusterPasswords == null ? null : clusterPasswords.createVerifier(),
            tlsContext == null
                ? null
                : new ClientTls.Configuration(tlsContext, handshakeExecutor, options.requiresTls()),
            new SessionSlots(options.maxConnections()),
            options.memoryBudget(),
            options.isSuspended());
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            clients.add(channel);
            OffloadingWriteHandler.install(channel);
            DelayedAcknowledgementHandler.install(channel);
            EventLoop loop = getEventLoop.apply(channel);
            StartupHandler.install(channel, loop, admission, () -> getSessionFactory.apply(loop));
          }
        };
    // Cancel requests and refusals need sockets beyond maxConnections.
    int spareSocketCount = ConnectionLimits.readProcessLimits().getMaxHandshakeCount();
    bootstrap =
        new ServerBootstrap()
            .group(group)
            .channel(channelClass)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new SocketLimiter(options.maxConnections() + spareSocketCount))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.ALLOCATOR, LoopBufferAllocator.INSTANCE)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .childHandler(initializer);
  }

  /** Starts to listen, and returns the bound address. Port 0 selects a free port. */
  public InetSocketAddress bind(InetAddress address, int port) {
    if (clusterPasswords == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "listening on " + address.getHostAddress() + " requires a client password");
    }
    Channel listener = bootstrap.bind(address, port).syncUninterruptibly().channel();
    listeners.add(listener);
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Stops listening, and ends each connection with 57P01 as soon as it is idle outside a
   * transaction. Waits for that for at most {@code timeoutMillis}.
   */
  public void drain(long timeoutMillis) {
    listeners.close().awaitUninterruptibly();
    clients.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(new ConnectionEvent.Drain()));
    clients.newCloseFuture().awaitUninterruptibly(timeoutMillis);
  }

  /**
   * Stops listening, and ends each connection with {@code error} at once. Waits as {@link #drain}.
   */
  public void terminateSessions(SqlException error, long timeoutMillis) {
    listeners.close().awaitUninterruptibly();
    clients.forEach(
        channel ->
            channel.pipeline().fireUserEventTriggered(new ConnectionEvent.Termination(error)));
    clients.newCloseFuture().awaitUninterruptibly(timeoutMillis);
  }

  /** Reads and hashes {@link PgServerOptions#passwords} again. */
  public void reloadPasswords() {
    if (clusterPasswords != null) {
      clusterPasswords.deriveSecrets();
    }
  }

  public int getConnectionCount() {
    return clients.size();
  }

  /** Stops listening and closes all connections, which rolls back their transactions. */
  @Override
  public void close() {
    listeners.close().awaitUninterruptibly();
    clients.close().awaitUninterruptibly();
    handshakeExecutor.close();
  }
}
