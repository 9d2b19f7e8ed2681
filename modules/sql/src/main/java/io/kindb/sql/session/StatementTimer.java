package io.kindb.sql.session;

import io.kindb.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Enforces a session's {@code statement_timeout}. */
final class StatementTimer {
  private final EventLoop loop;
  private final SessionSettings settings;
  private EventLoop.@Nullable Timer timer;
  private boolean expired;

  StatementTimer(EventLoop loop, SessionSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  void restartTimeout(Interruption interruption) {
    cancelTimeout();
    expired = false;
    long timeoutMillis = settings.getCurrent().getStatementTimeoutMillis();
    if (timeoutMillis > 0) {
      interruption.getCancellation().setTimeoutMillis(timeoutMillis);
      timer =
          loop.schedule(
              timeoutMillis,
              () -> {
                expired = true;
                interruption.cancel("statement timeout");
              });
    }
  }

  boolean hasExpired() {
    return expired;
  }

  void cancelTimeout() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
