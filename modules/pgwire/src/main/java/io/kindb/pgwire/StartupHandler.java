package io.kindb.pgwire;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.pgwire.BackendWriter.AuthenticationStep;
import io.kindb.runtime.EventLoop;
import io.kindb.sql.session.SessionFactory;
import io.kindb.sql.session.TransactionStatus;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Handles a connection until its session opens: optional encryption requests, then a cancel request
 * or the startup message, then SCRAM if the server has a password. Any error ends the connection.
 */
final class StartupHandler extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

  private final FrontendDecoder decoder;
  private final Set<FrontendMessage> encryptionRequests = new HashSet<>();
  private final Channel channel;
  private final EventLoop loop;
  private final Admission admission;
  private final SessionFactory sessionFactory;
  private final BackendWriter writer;
  private final EventLoop.Timer timeout;
  private Map<String, String> parameters = Map.of();
  private @Nullable ScramExchange exchange;
  private boolean isClosed;

  private StartupHandler(
      Channel channel, EventLoop loop, Admission admission, SessionFactory sessionFactory) {
    this.channel = channel;
    this.loop = loop;
    this.admission = admission;
    this.sessionFactory = sessionFactory;
    decoder = new FrontendDecoder(admission.messageMemory());
    writer = new BackendWriter(new OutputBuffer(channel));
    timeout = loop.schedule(TIMEOUT_MILLIS, () -> Channels.close(channel));
  }

  /** Sets up the pipeline of a new connection. */
  static void install(
      Channel channel, EventLoop loop, Admission admission, SessionFactory sessionFactory) {
    var handler = new StartupHandler(channel, loop, admission, sessionFactory);
    channel.pipeline().addLast(handler.decoder, handler);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosed) {
      return;
    }
    try {
      handleMessage((FrontendMessage) message);
      writer.output().flush();
    } catch (RuntimeException failure) {
      writer.writeFatalError(QueryProcessor.convertFailure(failure));
      close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ConnectionEvent.DRAIN) {
      close();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Channels.closeAfterFailure(channel, loop, failure);
  }

  private void handleMessage(FrontendMessage message) {
    switch (message) {
      case FrontendMessage.SslRequest _ -> answerEncryptionRequest(message, admission.sslContext());
      case FrontendMessage.GssEncryptionRequest _ -> answerEncryptionRequest(message, null);
      case FrontendMessage.CancelRequest(var key) -> {
        admission.sessions().cancelStatement(key);
        close();
      }
      case FrontendMessage.Startup startup -> handleStartup(startup);
      case FrontendMessage.SaslResponse(byte[] body) -> continueAuthentication(body);
      case FrontendMessage.Terminate _ -> close();
      case FrontendMessage.Rejected rejected -> throw rejected.error();
      case FrontendMessage.FramingError(SqlException error) -> throw error;
      default ->
          throw new SqlException(
              SqlState.PROTOCOL_VIOLATION,
              "expected a SASL response, got " + message.getClass().getSimpleName());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  private void answerEncryptionRequest(FrontendMessage request, @Nullable SslContext sslContext) {
    if (!encryptionRequests.add(request)) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "repeated encryption request");
    }
    channel.writeAndFlush(
        Unpooled.buffer(1).writeByte(sslContext == null ? 'N' : 'S'), channel.voidPromise());
    if (sslContext != null) {
      channel.pipeline().addFirst(sslContext.newHandler(channel.alloc()));
    }
  }

  private void handleStartup(FrontendMessage.Startup startup) {
    parameters = new LinkedHashMap<>(startup.parameters());
    List<String> protocolOptions =
        parameters.keySet().stream()
            .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
            .toList();
    protocolOptions.forEach(parameters::remove);
    if (startup.minorVersion() > 0 || !protocolOptions.isEmpty()) {
      writer.writeNegotiateProtocolVersion(protocolOptions);
    }
    if (getUserName().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
    parameters.putIfAbsent("database", getUserName());
    boolean isLoopback =
        channel.remoteAddress() instanceof InetSocketAddress address
            && address.getAddress().isLoopbackAddress();
    if (admission.sslContext() != null
        && !isLoopback
        && channel.pipeline().get(SslHandler.class) == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS");
    }
    if (admission.verifier() == null) {
      openSession();
    } else {
      writer.writeAuthentication(
          AuthenticationStep.SASL, ScramVerifier.MECHANISM.getName() + "\0\0");
    }
  }

  private void continueAuthentication(byte[] response) {
    if (exchange == null) {
      exchange = new ScramExchange(requireNonNull(admission.verifier()), response);
      writer.writeAuthentication(AuthenticationStep.SASL_CONTINUE, exchange.formatServerFirst());
    } else {
      writer.writeAuthentication(
          AuthenticationStep.SASL_FINAL, exchange.verifyClientFinal(response, getUserName()));
      openSession();
    }
  }

  private void openSession() {
    SessionRegistry.CancelKey key = admission.sessions().register(channel);
    writer.writeAuthentication(AuthenticationStep.OK, "");
    var connection =
        new ClientConnection(
            channel,
            loop,
            writer,
            new InputQueue(channel, decoder),
            client -> sessionFactory.openSession(parameters, client));
    writer.writeBackendKeyData(key);
    writer.writeReadyForQuery(TransactionStatus.IDLE);
    decoder.allowLargeMessages();
    channel.pipeline().replace(this, "connection", connection);
  }

  private String getUserName() {
    return parameters.getOrDefault("user", "");
  }

  private void close() {
    isClosed = true;
    writer.output().flush();
    Channels.close(channel);
  }
}
