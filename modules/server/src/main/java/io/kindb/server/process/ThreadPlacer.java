package io.kindb.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link ThreadPlacement} to this process. It has to be repeated, because a new thread
 * inherits the CPUs of the one that creates it, and because the CPUs of the compiler and the
 * workers follow their load.
 */
final class ThreadPlacer {
  /** The interval between the calls of {@link #updatePlacement}. */
  static final long INTERVAL_MILLIS = 250;

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPlacer.class);
  private static final int INTERVALS_PER_REPETITION = 8;

  /**
   * Reads that wait this long in two intervals in a row show a backlog of the workers. So does one
   * runnable worker without a CPU for each spare CPU, since a read that has a worker counts as no
   * delay.
   */
  private static final long BUSY_READ_DELAY_MICROS = 10_000;

  /** The backlog vanishes on more CPUs while its cause remains, so they stay for this long. */
  private static final int WORKER_BUSY_INTERVAL_COUNT = 40;

  private final ThreadPlacement placement;

  /** Null if the JVM only interprets. */
  private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  private final RunQueueMeter workerMeter = new RunQueueMeter(System.nanoTime());
  private long compilationMillis;
  private double waitingWorkerCount;
  private long previousReadDelayMicros;
  private long workerBusyEndInterval;
  private ThreadPlacement.Backlogs backlogs = ThreadPlacement.Backlogs.NONE;
  private long intervalCount;

  ThreadPlacer(ThreadPlacement placement) {
    this.placement = placement;
  }

  void updatePlacement(long readDelayMicros) {
    long totalMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
    if (Math.min(readDelayMicros, previousReadDelayMicros) >= BUSY_READ_DELAY_MICROS
        || waitingWorkerCount >= placement.spareCpus().size()) {
      workerBusyEndInterval = intervalCount + WORKER_BUSY_INTERVAL_COUNT;
    }
    ThreadPlacement.Backlogs previousBacklogs = backlogs;
    backlogs =
        new ThreadPlacement.Backlogs(
            totalMillis - compilationMillis >= INTERVAL_MILLIS * 2 / 3,
            intervalCount < workerBusyEndInterval);
    if (backlogs.areWorkersBusy() != previousBacklogs.areWorkersBusy()) {
      LOGGER.info(
          "workers run on {} CPUs: readDelayMicros={} waitingWorkerCount={}",
          backlogs.areWorkersBusy() ? "all" : "the spare",
          readDelayMicros,
          Math.round(waitingWorkerCount));
    }
    compilationMillis = totalMillis;
    previousReadDelayMicros = readDelayMicros;
    if (intervalCount++ % INTERVALS_PER_REPETITION == 0 || !backlogs.equals(previousBacklogs)) {
      placeThreads();
    }
  }

  private void placeThreads() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      threads.forEach(this::placeThread);
      waitingWorkerCount = workerMeter.finishPeriod(System.nanoTime());
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list the threads of this process", exception);
    }
  }

  private void placeThread(Path thread) {
    try {
      String threadName = Files.readString(thread.resolve("comm")).strip();
      List<Integer> cpus = placement.selectCpus(threadName, backlogs);
      if (!CpuAffinity.restrictThread(Integer.parseInt(thread.getFileName().toString()), cpus)) {
        LOGGER.debug("cannot restrict {} to CPUs {}", thread, cpus);
      }
      if (ThreadPlacement.isWorker(threadName)) {
        workerMeter.sampleThread(thread);
      }
    } catch (IOException exception) {
      LOGGER.debug("{} has ended, or has no scheduler statistics", thread, exception);
    }
  }
}
