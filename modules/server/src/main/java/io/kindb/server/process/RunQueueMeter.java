package io.kindb.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Measures how many of a set of threads were runnable but had no CPU, from Linux's schedstat. */
final class RunQueueMeter {
  private Map<Path, Long> previousWaitNanosByThread = Map.of();
  private Map<Path, Long> waitNanosByThread = new HashMap<>();
  private long periodStartNanos;

  RunQueueMeter(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Samples {@code thread}, a directory of /proc/self/task, at the end of the current period. */
  void sampleThread(Path thread) throws IOException {
    String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
    waitNanosByThread.put(thread, Long.parseLong(fields[1]));
  }

  /** Starts the next period, and returns the mean number of waiting threads in the current one. */
  double finishPeriod(long nowNanos) {
    long waitNanos = 0;
    for (var entry : waitNanosByThread.entrySet()) {
      waitNanos += entry.getValue() - previousWaitNanosByThread.getOrDefault(entry.getKey(), 0L);
    }
    double waitingCount = (double) waitNanos / Math.max(1, nowNanos - periodStartNanos);
    previousWaitNanosByThread = waitNanosByThread;
    waitNanosByThread = new HashMap<>();
    periodStartNanos = nowNanos;
    return waitingCount;
  }
}
