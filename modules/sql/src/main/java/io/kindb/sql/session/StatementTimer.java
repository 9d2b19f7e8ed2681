package io.kindb.sql.session;

import io.kindb.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Enforces a session's {@code statement_timeout}. */
final class StatementTimer {
  private final EventLoop loop;
  private final SessionSettings settings;
  private EventLoop.@Nullable Timer timer;

  StatementTimer(EventLoop loop, SessionSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  void restartTimeout(Interruption interruption) {
    cancelTimeout();
    long timeoutMillis = settings.getCurrent().getStatementTimeoutMillis();
    if (timeoutMillis > 0) {
      timer = loop.schedule(timeoutMillis, () -> interruption.cancel("statement timeout"));
    }
  }

  void cancelTimeout() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
