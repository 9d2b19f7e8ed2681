package io.kindb.cli.importer;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseLock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.server.process.NodeService;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every import running on one node. A restarted owner resumes at once; otherwise the metadata
 * leader takes over when the heartbeat stops. A wrong takeover only costs time, because its new
 * token fences the previous owner.
 */
public final class ImportService implements NodeService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration FOLLOWING_TIMEOUT = Duration.ofSeconds(5);

  /** Longer, since a takeover repeats the incomplete tables. */
  private static final Duration COPYING_TIMEOUT = Duration.ofSeconds(20);

  private record Observation(String heartbeat, long firstSeenNanos) {}

  private final NodeService.Context context;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("import-service").unstarted(this::watchCatalog);
  private final Map<Integer, Thread> runsByLockId = new HashMap<>();
  private final Map<Integer, Observation> observationsByDatabaseId = new HashMap<>();

  private ImportService(NodeService.Context context) {
    this.context = context;
  }

  public static NodeService start(NodeService.Context context) {
    var service = new ImportService(context);
    service.thread.start();
    return service;
  }

  @Override
  public void stop() {
    thread.interrupt();
  }

  private void watchCatalog() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        runsByLockId.values().removeIf(run -> !run.isAlive());
        Catalog catalog = TargetDatabase.getSchema(context).getCatalog();
        for (DatabaseLock lock : catalog.streamObjects(DatabaseLock.class).toList()) {
          if (lock.token().startsWith(DatabaseLock.IMPORT_TOKEN_PREFIX)
              && !runsByLockId.containsKey(lock.id())) {
            var target =
                new TargetDatabase(
                    context,
                    catalog
                        .streamDatabases()
                        .filter(entry -> entry.id() == lock.databaseId())
                        .findFirst()
                        .orElseThrow());
            if (shouldTakeOver(target, lock)) {
              runsByLockId.put(
                  lock.id(),
                  Thread.ofPlatform()
                      .daemon()
                      .name("import-owner")
                      .start(new ImportRun(target, lock.token())::runWhileOwner));
            }
          }
        }
      }
    } catch (InterruptedException _) {
      runsByLockId.values().forEach(Thread::interrupt);
    }
  }

  private boolean shouldTakeOver(TargetDatabase target, DatabaseLock lock)
      throws InterruptedException {
    try {
      return lock.token().startsWith(ImportRun.formatNodePrefix(context.nodeId()))
          || (Tasks.awaitResult(
                  LoopFutures.startOperation(
                      context.loop(), () -> Promise.of(context.node().isMetadataLeader())))
              && (lock.token().equals(ImportRun.UNOWNED_TOKEN) || isOwnerSilent(target, lock)));
    } catch (SQLException exception) {
      LOGGER.debug("cannot read the heartbeat of an import", exception);
      observationsByDatabaseId.remove(lock.databaseId());
      return false;
    }
  }

  private boolean isOwnerSilent(TargetDatabase target, DatabaseLock lock) throws SQLException {
    long startNanos = System.nanoTime();
    try (ControlTables control = target.openControlTables(DatabaseLock.CONTROL_TOKEN)) {
      Observation observation =
          observationsByDatabaseId.merge(
              lock.databaseId(),
              new Observation(control.readHeartbeat(), System.nanoTime()),
              (previous, current) ->
                  previous.heartbeat.equals(current.heartbeat) ? previous : current);
      return startNanos - observation.firstSeenNanos
          > (lock.allowsReads() ? FOLLOWING_TIMEOUT : COPYING_TIMEOUT).toNanos();
    }
  }
}
