package io.kindb.cli.importer;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.SqlException;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import io.kindb.runtime.Unit;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's ownership of an import. Its thread writes the heartbeat and reads the requests, while
 * a worker repeats {@link ImportAttempt}s.
 */
final class ImportRun {

  /** The token of an import that no node has taken yet. */
  static final String UNOWNED_TOKEN = DatabaseLock.IMPORT_TOKEN_PREFIX + "new";

  private static final Logger LOGGER = LoggerFactory.getLogger(ImportRun.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final TargetDatabase target;
  private final String inheritedToken;
  private final String tokenPrefix;
  private final AtomicLong tokenCount = new AtomicLong();
  private final LagTracker lag = new LagTracker();
  private volatile String detail = "";
  private volatile List<ControlTables.Request> openRequests = List.of();

  ImportRun(TargetDatabase target, String inheritedToken) {
    this.target = target;
    this.inheritedToken = inheritedToken;
    tokenPrefix =
        "%s%x/"
            .formatted(
                formatNodePrefix(target.context().nodeId()),
                ThreadLocalRandom.current().nextLong());
  }

  static String formatNodePrefix(int nodeId) {
    return DatabaseLock.IMPORT_TOKEN_PREFIX + "node" + nodeId + "/";
  }

  String createToken() {
    return tokenPrefix + tokenCount.incrementAndGet();
  }

  LagTracker getLag() {
    return lag;
  }

  void setDetail(String detail) {
    this.detail = detail;
  }

  List<ControlTables.Request> listOpenRequests() {
    return openRequests;
  }

  boolean hasOpenRequest(ControlTables.Action action) {
    return openRequests.stream().anyMatch(request -> request.action() == action);
  }

  /** Returns when another holder has the lock, or after an interrupt. */
  void runWhileOwner() {
    LOGGER.info("running the import into database {}", target.entry().name());
    Future<Unit> worker = Tasks.startTask(() -> repeatAttempts(/* aborts= */ false));
    boolean aborts = false;
    try {
      while (findOwnToken().isPresent()) {
        try (ControlTables control = target.openControlTables(DatabaseLock.CONTROL_TOKEN)) {
          while (findOwnToken().isPresent()) {
            control.recordHeartbeat(lag.findLagMillis(), detail);
            openRequests = control.listOpenRequests();
            if (!aborts && hasOpenRequest(ControlTables.Action.ABORT)) {
              aborts = true;
              worker.cancel(/* mayInterruptIfRunning= */ true);
              worker = Tasks.startTask(() -> repeatAttempts(/* aborts= */ true));
            }
            Thread.sleep(HEARTBEAT_INTERVAL);
          }
        } catch (SQLException exception) {
          LOGGER.debug("the import's heartbeat failed", exception);
          Thread.sleep(HEARTBEAT_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      worker.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private Optional<String> findOwnToken() {
    return target
        .findLock()
        .map(DatabaseLock::token)
        .filter(token -> token.equals(inheritedToken) || token.startsWith(tokenPrefix));
  }

  /** Is synchronized so that an abort waits for the worker that it has interrupted. */
  private synchronized Unit repeatAttempts(boolean aborts) throws InterruptedException {
    String unrecordedError = null;
    for (Optional<String> token = findOwnToken(); token.isPresent(); token = findOwnToken()) {
      try (ControlTables control = target.openControlTables(token.get())) {
        if (unrecordedError != null) {
          control.setError(unrecordedError);
          unrecordedError = null;
        }
        if (aborts || control.readStatus().error() == null) {
          new ImportAttempt(this, target, control).runToEnd(aborts);
        }
      } catch (SQLException | RuntimeException exception) {
        String message = describeFailure(exception);
        if (Thread.currentThread().isInterrupted()) {
          break;
        } else if (!SqlSession.isTransient(exception)) {
          LOGGER.error(
              "the import into database {} has stopped: {}", target.entry().name(), message);
          unrecordedError = message;
        } else if (!detail.endsWith(message)) {
          LOGGER.warn(
              "the import into database {} is retrying after: {}", target.entry().name(), message);
          detail = "retrying after: " + message;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
    return Unit.VALUE;
  }

  private static String describeFailure(Exception failure) {
    return switch (failure) {
      case SqlException error ->
          (error.getMessage()
                  + "\n"
                  + error.getFields().getOrDefault(SqlException.Field.DETAIL, ""))
              .strip();
      case SQLException _, CommandException _ -> String.valueOf(failure.getMessage());
      default -> {
        LOGGER.error("internal error in an import", failure);
        yield failure.toString();
      }
    };
  }
}
