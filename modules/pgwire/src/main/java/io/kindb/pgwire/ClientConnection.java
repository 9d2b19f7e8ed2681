package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.netty.AcknowledgementTimer;
import io.kindb.runtime.netty.KeepAlive;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.ConnectionSettings;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.SessionClient;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives an open session from its channel's events. It processes one message at a time, in constant
 * stack depth, and flushes only when it can make no further progress.
 *
 * <p>The end of the client's input counts as a Terminate, so the messages before it still run. When
 * the session ends, its locks are released at once, but the channel stays open until the socket has
 * accepted the remaining output, or until the client has stalled for {@code client_stall_timeout}.
 *
 * <p>A turn writes to its clients last, so those system calls do not delay the messages to peers.
 * See journal/design/transport.md.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements SessionEndpoint.Owner {
  /** From this size, an idle transaction is subject to {@code client_stall_timeout}. */
  private static final long LARGE_TRANSACTION_BYTES = 1 << 20;

  /** The COPY data whose rows reserve about that much, outside a transaction block too. */
  private static final long LARGE_COPY_BYTES = 128 << 10;

  /** A buffer has up to twice the capacity of its content, and rows wait behind it. */
  private static final int BYTES_PER_UNSENT_BYTE = 3;

  private static final long MEMORY_POLL_MILLIS = 200;

  /** Keeps pipelines of statements that complete at once from stalling the event loop. */
  private static final int MESSAGES_PER_ITERATION = 256;

  private final Channel channel;
  private final MemoryAccount outputMemory;
  private final EventLoop loop;
  private final BackendWriter writer;
  private final InputQueue input;
  private final BooleanSupplier isSuspended;
  private final SessionEndpoint endpoint;
  private final Session session;
  private final QueryProcessor processor;

  private final ClientTimer timer;
  private final AcknowledgementTimer acknowledgementTimer;
  private final Runnable flushTask;
  private ConnectionSettings settings;
  private boolean isMessageRunning;
  private boolean isInProcessingLoop;
  private boolean exceedsOutputMemory;
  private boolean isOutputUpdateScheduled;
  private boolean isPaused;
  private boolean isDraining;
  private boolean hasInputEnded;
  private boolean isClosing;
  private boolean isSessionClosed;

  /** Opens the session, which writes its initial ParameterStatus messages. */
  ClientConnection(
      Channel channel,
      EventLoop loop,
      BackendWriter writer,
      InputQueue input,
      BooleanSupplier isSuspended,
      Function<SessionClient, Session> openSession) {
    this.channel = channel;
    this.loop = loop;
    this.writer = writer;
    this.input = input;
    this.isSuspended = isSuspended;
    endpoint = new SessionEndpoint(this, channel, writer, input);
    session = openSession.apply(endpoint);
    outputMemory = session.getAccount().openAccount(MemoryUse.CLIENT_OUTPUT);
    processor = new QueryProcessor(session, endpoint, writer, input);
    flushTask = this::flushOutput;
    acknowledgementTimer = new AcknowledgementTimer(channel);
    timer = new ClientTimer(channel, loop, this::handleTimeout);
    settings = session.getConnectionSettings();
  }

  ConnectionAccount getAccount() {
    return session.getAccount();
  }

  CancelKey createCancelKey(int secret) {
    return session.createCancelKey(secret);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    applyKeepAlive();
    updateTimeout();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosing) {
      input.discardMessages();
    } else if (message instanceof FrontendMessage.FramingError(SqlException error)) {
      terminate(error);
    } else {
      input.add((FrontendMessage) message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    timer.recordInput();
    resume();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // The event can fire inside a flush that the session itself caused.
      loop.executeNextIteration(this::resume);
    }
    updateOutputMemory();
  }

  private void flushOutput() {
    writer.output().flush();
    if (timer.countUnsentBytes() > 0 || outputMemory.getSizeBytes() > 0) {
      updateOutputMemory();
    }
  }

  /** Polls while output is unsent, since no event reports progress below the water marks. */
  private void updateOutputMemory() {
    long byteCount = BYTES_PER_UNSENT_BYTE * timer.countUnsentBytes();
    if (byteCount != outputMemory.getSizeBytes()) {
      exceedsOutputMemory = !outputMemory.tryResize(byteCount);
    }
    outputMemory.forceResize(byteCount);
    updateTimeout();
    if (outputMemory.getSizeBytes() > 0 && !isOutputUpdateScheduled) {
      isOutputUpdateScheduled = true;
      loop.schedule(
          MEMORY_POLL_MILLIS,
          () -> {
            isOutputUpdateScheduled = false;
            updateOutputMemory();
          });
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionEvent.Drain) {
      isDraining = true;
      processMessages();
    } else if (event instanceof ConnectionEvent.Termination(SqlException error) && !isClosing) {
      terminate(error);
    } else if (Channels.isEndOfInput(event) && !hasInputEnded) {
      hasInputEnded = true;
      input.add(new FrontendMessage.Terminate());
      resume();
      if (!isClosing) {
        new DisconnectProbe(channel, loop, writer).scheduleProbe();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosing = true;
    timer.stop();
    acknowledgementTimer.cancelCheck();
    outputMemory.close();
    closeSession();
  }

  private void closeSession() {
    if (isSessionClosed) {
      return;
    }
    isSessionClosed = true;
    session.close();
    endpoint.interruptWait(
        new SqlException(SqlState.CONNECTION_FAILURE, "connection to client lost"));
    writer.output().flush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Channels.closeAfterFailure(channel, loop, failure);
  }

  private void resume() {
    if (!isClosing) {
      endpoint.resumeSession();
      processMessages();
    }
  }

  private void processMessages() {
    if (isInProcessingLoop) {
      return;
    }
    isInProcessingLoop = true;
    int messageCount = 0;
    while (!isMessageRunning && !isClosing && channel.isWritable() && !isPaused) {
      // Under heap pressure, only open transactions continue.
      if (input.hasWork()
          && ((getAccount().getBudget().isUnderPressure() && processor.isIdle())
              || isSuspended.getAsBoolean())) {
        isPaused = true;
        loop.schedule(MEMORY_POLL_MILLIS, this::endPause);
        break;
      }
      if (messageCount++ == MESSAGES_PER_ITERATION) {
        isPaused = true;
        loop.executeNextIteration(this::endPause);
        break;
      }
      FrontendMessage message = input.poll();
      if (message == null) {
        break;
      }
      startMessage(message);
    }
    isInProcessingLoop = false;
    if (processor.takeFlushRequest()) {
      loop.executeAfterFlush(flushTask);
    }
    updateTimeout();
    if (isDraining && !isMessageRunning && !isClosing && processor.isIdle()) {
      terminate(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    }
  }

  private void endPause() {
    isPaused = false;
    resume();
  }

  private void startMessage(FrontendMessage message) {
    switch (message) {
      case FrontendMessage.Terminate _ -> close();
      case FrontendMessage.HandshakeMessage _ ->
          terminate(
              new SqlException(SqlState.PROTOCOL_VIOLATION, "unexpected authentication message"));
      default -> {
        isMessageRunning = true;
        processor
            .startMessage(message, input.isSyncNext())
            .onComplete((_, failure) -> finishMessage(message, failure));
      }
    }
  }

  private void finishMessage(FrontendMessage message, @Nullable RuntimeException failure) {
    isMessageRunning = false;
    if (isClosing) {
      writer.output().flush();
      return;
    }
    processor.finishMessage(message, failure);
    processMessages();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The settings are replaced whenever one changes.
  public void updateTimeout() {
    if (!channel.isActive()) {
      return;
    }
    if (!isClosing && session.getConnectionSettings() != settings) {
      settings = session.getConnectionSettings();
      applyKeepAlive();
    }
    timer.setWait(findWait(), settings);
  }

  private ClientTimer.@Nullable Wait findWait() {
    if (isAwaitingOutput()) {
      return exceedsOutputMemory ? ClientTimer.Wait.OUTPUT_WITHOUT_MEMORY : ClientTimer.Wait.OUTPUT;
    }
    if (isMessageRunning) {
      return endpoint.isAwaitingCopyData()
              && (input.isInputIncomplete()
                  || isTransactionLarge()
                  || endpoint.getCopiedByteCount() >= LARGE_COPY_BYTES)
          ? ClientTimer.Wait.INPUT
          : null;
    }
    if (isPaused) {
      return null;
    }
    if (input.isInputIncomplete()) {
      return ClientTimer.Wait.INPUT;
    }
    if (processor.isIdle()) {
      return ClientTimer.Wait.IDLE;
    }
    return isTransactionLarge()
        ? ClientTimer.Wait.IDLE_WITH_MEMORY
        : ClientTimer.Wait.IDLE_IN_TRANSACTION;
  }

  private boolean isAwaitingOutput() {
    return isClosing || exceedsOutputMemory || !channel.isWritable();
  }

  private void handleTimeout(SqlException error) {
    boolean discardsOutput = isAwaitingOutput();
    terminate(error);
    if (discardsOutput) {
      Channels.close(channel);
    }
  }

  private boolean isTransactionLarge() {
    return session.getReservedBytes() >= LARGE_TRANSACTION_BYTES;
  }

  private void applyKeepAlive() {
    var keepAlive =
        new KeepAlive(
            settings.keepAliveIdleSeconds(),
            settings.keepAliveIntervalSeconds(),
            settings.keepAliveProbeCount());
    keepAlive.applyTo(channel);
    acknowledgementTimer.setTimeout(keepAlive.computeTimeoutMillis());
  }

  @Override
  public void terminate(SqlException error) {
    writer.writeFatalError(error);
    close();
  }

  private void close() {
    if (isClosing) {
      return;
    }
    isClosing = true;
    input.discardMessages();
    // The session itself may be the caller.
    loop.execute(this::closeSession);
    writer.output().closeAfterFlush();
    updateOutputMemory();
  }
}
