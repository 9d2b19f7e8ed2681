package io.kindb.bench;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reports the progress of a long command at a fixed interval, until it is closed. */
final class ProgressTimer implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 10;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  ProgressTimer(Runnable report) {
    var _ = timer.scheduleAtFixedRate(report, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }
}
