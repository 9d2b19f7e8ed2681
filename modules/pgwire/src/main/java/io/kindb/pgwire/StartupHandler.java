package io.kindb.pgwire;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.pgwire.BackendWriter.AuthenticationStep;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.SessionFactory;
import io.kindb.sql.session.TransactionStatus;
import io.kindb.sql.text.Utf8;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a connection until its session opens: optional encryption requests, then a cancel request
 * or the startup message, then SCRAM if the server or the role has a password. Any error ends the
 * connection.
 */
final class StartupHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(StartupHandler.class);
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final FrontendDecoder decoder;
  private final ClientTls tls;
  private final Set<FrontendMessage> encryptionRequests = new HashSet<>();
  private final Channel channel;
  private final EventLoop loop;
  private final Admission admission;
  private final Supplier<SessionFactory> sessionFactory;
  private final BackendWriter writer;
  private final EventLoop.Timer timeout;
  private Map<String, String> parameters = Map.of();
  private @Nullable Role role;
  private @Nullable ScramExchange exchange;

  /** The messages that have arrived while the login is being prepared, or null at other times. */
  private @Nullable List<Object> deferredMessages;

  private @Nullable Object deferredEndOfInput;
  private boolean isClosed;

  private StartupHandler(
      Channel channel,
      EventLoop loop,
      Admission admission,
      Supplier<SessionFactory> sessionFactory) {
    this.channel = channel;
    this.loop = loop;
    this.admission = admission;
    this.sessionFactory = sessionFactory;
    decoder = new FrontendDecoder(admission.memoryBudget());
    tls = new ClientTls(channel, admission.tls(), admission.memoryBudget());
    writer = new BackendWriter(new OutputBuffer(channel));
    timeout = loop.schedule(TIMEOUT_MILLIS, () -> Channels.close(channel));
  }

  /** Sets up the pipeline of a new connection. {@code sessionFactory} may throw 57P03. */
  static void install(
      Channel channel,
      EventLoop loop,
      Admission admission,
      Supplier<SessionFactory> sessionFactory) {
    var handler = new StartupHandler(channel, loop, admission, sessionFactory);
    channel.pipeline().addLast(handler.decoder, handler);
    handler.tls.acceptDirectHandshake();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (deferredMessages != null) {
      deferredMessages.add(message);
    } else {
      runStep(() -> handleMessage((FrontendMessage) message));
    }
  }

  private void runStep(Runnable step) {
    if (isClosed) {
      return;
    }
    try {
      step.run();
      writer.output().flush();
    } catch (RuntimeException failure) {
      writer.writeFatalError(QueryProcessor.convertFailure(failure));
      close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionEvent) {
      close();
    } else if (Channels.isEndOfInput(event) && !isClosed) {
      if (deferredMessages == null) {
        close();
      } else {
        deferredEndOfInput = event;
      }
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
    tls.checkApplicationProtocol();
    switch (message) {
      case FrontendMessage.SslRequest _ -> answerEncryptionRequest(message, tls.canStart());
      case FrontendMessage.GssEncryptionRequest _ -> answerEncryptionRequest(message, false);
      case FrontendMessage.CancelRequest(var key) -> cancelStatement(key);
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
  private void answerEncryptionRequest(FrontendMessage request, boolean startsTls) {
    if (!encryptionRequests.add(request)) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "repeated encryption request");
    }
    channel.writeAndFlush(
        Unpooled.buffer(1).writeByte(startsTls ? 'S' : 'N'), channel.voidPromise());
    if (startsTls) {
      tls.start();
    }
  }

  /** Clients take the end of the connection to mean that their next statement is not affected. */
  private void cancelStatement(CancelKey key) {
    isClosed = true;
    Promise.start(() -> sessionFactory.get().cancelStatement(key))
        .onComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.debug("Could not cancel a statement of processId={}", key.processId(), failure);
              }
              close();
            });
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
    parameters.merge("database", getUserName(), (given, user) -> given.isEmpty() ? user : given);
    for (String key : List.of("user", "database")) {
      parameters.computeIfPresent(
          key, (_, name) -> Utf8.truncateText(name, Identifiers.MAX_LENGTH_BYTES));
    }
    String replication = parameters.remove("replication");
    if ("database".equals(replication)) {
      parameters.put(SessionFactory.REPLICATION_PARAMETER, replication);
    } else if (replication != null && !replication.matches("(?i)f(alse)?|no?|off|0")) {
      throw SqlException.createUnsupported("a physical replication connection");
    }
    tls.checkEncryption();
    // libpq acts on 57P03, by trying its next host, only before any authentication message.
    SessionFactory readyFactory = sessionFactory.get();
    Promise<Unit> prepared = readyFactory.prepareLogin(getUserName());
    runAfter(prepared, () -> beginAuthentication(readyFactory, prepared));
  }

  /** Defers the client's messages until {@code prerequisite} is done and {@code step} has run. */
  private void runAfter(Promise<?> prerequisite, Runnable step) {
    if (prerequisite.isDone()) {
      step.run();
      return;
    }
    var messages = new ArrayList<Object>();
    deferredMessages = messages;
    channel.config().setAutoRead(false);
    prerequisite.onComplete(
        (_, _) -> {
          deferredMessages = null;
          if (channel.isActive()) {
            runStep(step);
            resumeReading(messages);
          }
        });
  }

  /** Passes {@code messages} to this handler, or to the connection that has replaced it. */
  private void resumeReading(List<Object> messages) {
    ChannelHandlerContext decoderContext = channel.pipeline().context(decoder);
    if (!isClosed) {
      channel.config().setAutoRead(deferredMessages == null);
      messages.forEach(decoderContext::fireChannelRead);
      decoderContext.fireChannelReadComplete();
      if (deferredEndOfInput != null) {
        decoderContext.fireUserEventTriggered(deferredEndOfInput);
      }
    }
  }

  /** Throws the failure of {@code prepared}, which is done. */
  private void beginAuthentication(SessionFactory readyFactory, Promise<Unit> prepared) {
    prepared.getValue();
    role = readyFactory.findRole(getUserName());
    ScramVerifier verifier = ScramVerifier.selectVerifier(role, admission.verifier());
    if (verifier == null) {
      openSession(readyFactory);
    } else {
      exchange = new ScramExchange(verifier, tls.computeChannelBinding());
      writer.writeAuthentication(AuthenticationStep.SASL, exchange.formatMechanismList());
    }
  }

  private void continueAuthentication(byte[] response) {
    ScramExchange current = requireNonNull(exchange);
    if (!current.isStarted()) {
      writer.writeAuthentication(
          AuthenticationStep.SASL_CONTINUE, current.answerClientFirst(response));
    } else {
      writer.writeAuthentication(
          AuthenticationStep.SASL_FINAL, current.verifyClientFinal(response, getUserName()));
      openSession(sessionFactory.get());
    }
  }

  private void openSession(SessionFactory factory) {
    if (role == null) {
      startConnection(factory);
      return;
    }
    Promise<Unit> reserved =
        factory
            .reserveConnection(role)
            .map(
                release -> {
                  channel.closeFuture().addListener(_ -> loop.execute(release));
                  return Unit.VALUE;
                });
    runAfter(
        reserved,
        () -> {
          reserved.getValue();
          startConnection(factory);
        });
  }

  private void startConnection(SessionFactory factory) {
    admission.sessionSlots().acquireSlot(channel);
    writer.writeAuthentication(AuthenticationStep.OK, "");
    var connection =
        new ClientConnection(
            channel,
            loop,
            writer,
            new InputQueue(channel, decoder, admission.memoryBudget()),
            admission.isSuspended(),
            client -> factory.openSession(role, parameters, client));
    writer.writeBackendKeyData(connection.createCancelKey(RANDOM.nextInt()));
    writer.writeReadyForQuery(TransactionStatus.IDLE);
    decoder.attachSession(connection.getAccount());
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
