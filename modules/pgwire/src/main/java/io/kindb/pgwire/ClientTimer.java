package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.sql.session.ConnectionSettings;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends a connection that has waited for its client for too long. */
final class ClientTimer {
  /** What a connection waits for. */
  enum Wait {
    /** A statement, outside a transaction. */
    IDLE,
    IDLE_IN_TRANSACTION,
    /** A statement, in a transaction that has reserved memory which other clients may need. */
    IDLE_WITH_MEMORY,
    /** The rest of a message, or COPY data for a transaction that has reserved memory. */
    INPUT,
    /** The client's reading of its results. */
    OUTPUT,
    /** As {@link #OUTPUT}, while the unsent results exceed the memory budget. */
    OUTPUT_WITHOUT_MEMORY;

    boolean isOutput() {
      return this == OUTPUT || this == OUTPUT_WITHOUT_MEMORY;
    }
  }

  private static final long EVICTION_TIMEOUT_MILLIS = 2_000;

  private final Channel channel;
  private final EventLoop loop;
  private final Consumer<SqlException> expiryListener;
  private @Nullable Wait wait;
  private EventLoop.@Nullable Timer timer;

  ClientTimer(Channel channel, EventLoop loop, Consumer<SqlException> expiryListener) {
    this.channel = channel;
    this.loop = loop;
    this.expiryListener = expiryListener;
  }

  /** Starts the timeout of {@code newWait}, unless it is running. Null stops the timer. */
  void setWait(@Nullable Wait newWait, ConnectionSettings settings) {
    if (newWait == wait) {
      return;
    }
    stop();
    wait = newWait;
    if (newWait != null) {
      startTimeout(newWait, settings);
    }
  }

  /** Ends a wait for input. A client that sends without reading still times out. */
  void recordInput() {
    if (wait == null || !wait.isOutput()) {
      stop();
    }
  }

  void stop() {
    wait = null;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void startTimeout(Wait started, ConnectionSettings settings) {
    Wait limitingWait =
        started == Wait.IDLE_WITH_MEMORY && !isStallTimeoutFirst(settings)
            ? Wait.IDLE_IN_TRANSACTION
            : started;
    long timeoutMillis =
        switch (limitingWait) {
          case IDLE -> settings.idleTimeoutMillis();
          case IDLE_IN_TRANSACTION -> settings.idleInTransactionTimeoutMillis();
          case IDLE_WITH_MEMORY, INPUT, OUTPUT -> settings.stallTimeoutMillis();
          case OUTPUT_WITHOUT_MEMORY -> EVICTION_TIMEOUT_MILLIS;
        };
    if (timeoutMillis > 0) {
      long unsentBytes = countUnsentBytes();
      timer =
          loop.schedule(
              timeoutMillis,
              () -> {
                if (started.isOutput() && countUnsentBytes() < unsentBytes) {
                  startTimeout(started, settings);
                } else {
                  expiryListener.accept(createError(limitingWait, timeoutMillis));
                }
              });
    }
  }

  private static boolean isStallTimeoutFirst(ConnectionSettings settings) {
    long idleMillis = settings.idleInTransactionTimeoutMillis();
    return settings.stallTimeoutMillis() > 0
        && (idleMillis == 0 || settings.stallTimeoutMillis() < idleMillis);
  }

  /** The channel counts a buffer in full until its last byte is written. */
  long countUnsentBytes() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
  }

  private static SqlException createError(Wait expired, long timeoutMillis) {
    return switch (expired) {
      case IDLE ->
          new SqlException(
              SqlState.IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout");
      case IDLE_IN_TRANSACTION ->
          new SqlException(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "terminating connection due to idle-in-transaction timeout");
      case IDLE_WITH_MEMORY ->
          createStallError(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "left a large transaction idle",
              timeoutMillis);
      case INPUT ->
          createStallError(
              SqlState.CONNECTION_FAILURE, "did not continue its message or COPY", timeoutMillis);
      case OUTPUT ->
          createStallError(SqlState.CONNECTION_FAILURE, "did not read its results", timeoutMillis);
      case OUTPUT_WITHOUT_MEMORY ->
          new SqlException(
              SqlState.CONNECTION_FAILURE,
              "terminating connection because the client did not read its results for %d ms while the node is short of memory"
                  .formatted(timeoutMillis));
    };
  }

  private static SqlException createStallError(SqlState state, String cause, long timeoutMillis) {
    return new SqlException(
            state,
            "terminating connection because the client %s for %d ms"
                .formatted(cause, timeoutMillis))
        .withField(SqlException.Field.HINT, "The setting client_stall_timeout changes this limit.");
  }
}
