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
 * inherits the CPUs of the one that creates it, and because the compiler's CPUs follow its load.
 */
final class ThreadPlacer {
  /** The interval between the calls of {@link #updatePlacement}. */
  static final long INTERVAL_MILLIS = 250;

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPlacer.class);
  private static final int INTERVALS_PER_REPETITION = 8;

  private final ThreadPlacement placement;

  /** Null if the JVM only interprets. */
  private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  private long compilationMillis;
  private boolean isCompilerBusy;
  private long intervalCount;

  ThreadPlacer(ThreadPlacement placement) {
    this.placement = placement;
  }

  void updatePlacement() {
    long totalMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
    boolean wasCompilerBusy = isCompilerBusy;
    isCompilerBusy = totalMillis - compilationMillis >= INTERVAL_MILLIS * 2 / 3;
    compilationMillis = totalMillis;
    if (intervalCount++ % INTERVALS_PER_REPETITION == 0 || isCompilerBusy != wasCompilerBusy) {
      placeThreads();
    }
  }

  private void placeThreads() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      threads.forEach(this::placeThread);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list the threads of this process", exception);
    }
  }

  private void placeThread(Path thread) {
    try {
      String threadName = Files.readString(thread.resolve("comm")).strip();
      List<Integer> cpus = placement.selectCpus(threadName, isCompilerBusy);
      if (!CpuAffinity.restrictThread(Integer.parseInt(thread.getFileName().toString()), cpus)) {
        LOGGER.debug("cannot restrict {} to CPUs {}", thread, cpus);
      }
    } catch (IOException exception) {
      LOGGER.debug("{} has ended", thread, exception);
    }
  }
}
