package io.kindb.server.process;

import io.kindb.runtime.Unit;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.sql.parser.SqlParser;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the processes of nodes and gateways share: the log, SIGTERM, fatal errors and credentials.
 */
final class ProcessLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessLifecycle.class);
  private static final int FATAL_ERROR_EXIT_STATUS = 70;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 25;

  private final ImmediateExit immediateExit = new ImmediateExit();

  private final QueuedOutputStream log = new QueuedOutputStream(System.err);
  private final CompletableFuture<Unit> shutdownRequest = new CompletableFuture<>();
  private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

  /** Completes at SIGTERM. */
  CompletableFuture<Unit> getShutdownRequest() {
    return shutdownRequest;
  }

  /** Blocks to run {@code body}, which gets a timer and must return after a shutdown request. */
  void run(Credentials credentials, Consumer<ScheduledExecutorService> body) {
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, /* autoFlush= */ true, standardError.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(this::requestShutdown, "shutdown"));
    Thread.ofPlatform().daemon().name("parser-warm-up").start(SqlParser::warmUp);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ = timer.scheduleWithFixedDelay(credentials::reloadFiles, 1, 1, TimeUnit.SECONDS);
      body.accept(timer);
      LOGGER.info("stopped");
      log.drain();
      exitStatus.complete(0);
    } finally {
      log.drain();
      System.setErr(standardError);
      exitStatus.complete(FATAL_ERROR_EXIT_STATUS);
    }
  }

  /**
   * Logs {@code error}, runs {@code lastAction} and halts, because the memory can no longer be
   * trusted.
   */
  void halt(Throwable error, Runnable lastAction) {
    try {
      if (error instanceof UnknownFormatException) {
        LOGGER.error("halting: {}", error.getMessage());
      } else {
        LOGGER.error(
            "halting: after this error the replicated state in memory is uncertain;"
                + " a restart recovers it from the log",
            error);
      }
      lastAction.run();
    } finally {
      log.drain();
      immediateExit.exitProcess(FATAL_ERROR_EXIT_STATUS);
    }
  }

  /** The shutdown hook. After a signal the JVM's own exit status would report a failure. */
  private void requestShutdown() {
    if (exitStatus.isDone()) {
      return;
    }
    shutdownRequest.complete(Unit.VALUE);
    int status =
        exitStatus
            .completeOnTimeout(FATAL_ERROR_EXIT_STATUS, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (status != 0) {
      immediateExit.exitProcess(status);
    }
    Runtime.getRuntime().halt(status);
  }
}
