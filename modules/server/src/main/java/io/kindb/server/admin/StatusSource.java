package io.kindb.server.admin;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.protocol.BackupResponse;
import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Role;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HeapGovernor;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.server.ClusterState;
import io.kindb.server.StatusCollector;
import io.kindb.sql.activity.ClusterLoad;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking access to a {@link StatusCollector}. An empty result means no answer in time.
 * Thread-safe.
 */
public final class StatusSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusSource.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** However many clients poll, the node asks the cluster at most once in this time. */
  private static final Duration CACHE_LIFETIME = Duration.ofSeconds(1);

  private final NodeRuntime runtime;
  private final StatusCollector collector;
  private final BooleanSupplier readiness;
  private final BooleanSupplier decommissionCheck;
  private final IntSupplier connectionCounter;
  private final HeapGovernor heapGovernor;
  private final CachedQuery<ClusterState> clusterState;
  private final CachedQuery<List<RunningCascade>> cascades;
  private final CachedQuery<List<SchemaChangeStatus>> schemaChanges;
  private final CachedQuery<Optional<Integer>> pendingMoveCount;
  private final CachedQuery<ClusterLoad> load;
  private final CachedQuery<Optional<BackupResponse.Status>> backupStatus;

  public StatusSource(
      NodeRuntime runtime,
      StatusCollector collector,
      BooleanSupplier readiness,
      BooleanSupplier decommissionCheck,
      IntSupplier connectionCounter,
      HeapGovernor heapGovernor) {
    this.heapGovernor = heapGovernor;
    this.runtime = runtime;
    this.collector = collector;
    this.readiness = readiness;
    this.decommissionCheck = decommissionCheck;
    this.connectionCounter = connectionCounter;
    clusterState = new CachedQuery<>(collector::collectClusterState);
    cascades = new CachedQuery<>(collector::listCascades);
    schemaChanges = new CachedQuery<>(collector::listSchemaChanges);
    pendingMoveCount = new CachedQuery<>(collector::countPendingMoves);
    load = new CachedQuery<>(collector::collectLoad);
    backupStatus = new CachedQuery<>(_ -> collector.fetchBackupStatus());
  }

  /** Starts all queries of the status page, so that their timeouts overlap. */
  void startStatusQueries() {
    if (isReady()) {
      List.of(clusterState, cascades, schemaChanges, pendingMoveCount, load, backupStatus)
          .forEach(CachedQuery::refreshResult);
    }
  }

  Optional<List<SchemaChangeStatus>> listSchemaChanges() {
    return schemaChanges.awaitValue();
  }

  Optional<Integer> countPendingMoves() {
    return pendingMoveCount.awaitValue().flatMap(count -> count);
  }

  /** Lets the timeout of {@link #fetchBackupStatus} overlap those of other queries. */
  void startBackupQuery() {
    if (isReady()) {
      backupStatus.refreshResult();
    }
  }

  Optional<BackupResponse.Status> fetchBackupStatus() {
    return backupStatus.awaitValue().flatMap(status -> status);
  }

  Optional<ClusterLoad> collectLoad() {
    return load.awaitValue();
  }

  /** Returns whether the node has every acknowledged change of the existing role {@code name}. */
  boolean confirmRole(String name) {
    EventLoop loop = runtime.getEventLoop(0);
    return awaitResult(
            LoopFutures.startOperation(loop, () -> collector.prepareLogin(loop, name)),
            System.nanoTime())
        .isPresent();
  }

  /** Asks no other node. */
  Optional<Role> findRole(String name) {
    EventLoop loop = runtime.getEventLoop(0);
    return awaitResult(
            LoopFutures.startOperation(loop, () -> collector.findRole(loop, name)),
            System.nanoTime())
        .flatMap(role -> role);
  }

  boolean isReady() {
    return readiness.getAsBoolean();
  }

  /**
   * Returns whether the node accepts SQL, stays in the cluster, and is healthy enough for clients.
   */
  boolean canServe() {
    return isReady()
        && !decommissionCheck.getAsBoolean()
        && awaitResult(
                LoopFutures.startOperation(runtime.getEventLoop(0), collector::checkReadiness),
                System.nanoTime())
            .orElse(false);
  }

  boolean isGateway() {
    return collector.isGateway();
  }

  int getGatewayCount() {
    return collector.getGatewayCount();
  }

  long getCatalogVersion() {
    return collector.getCatalogVersion();
  }

  int getNodeId() {
    return runtime.getNetwork().getLocalNodeId();
  }

  int getConnectionCount() {
    return connectionCounter.getAsInt();
  }

  boolean areLoopsResponsive() {
    return queryAllLoops(_ -> Unit.VALUE).isPresent();
  }

  Optional<List<StatusCollector.LoopStatistics>> collectStatistics() {
    return queryAllLoops(collector::collectStatistics);
  }

  Optional<ClusterState> collectClusterState() {
    return clusterState.awaitValue();
  }

  Optional<List<RunningCascade>> listCascades() {
    return cascades.awaitValue();
  }

  private <T> Optional<List<T>> queryAllLoops(Function<EventLoop, T> query) {
    List<CompletableFuture<T>> results =
        runtime.getEventLoops().stream()
            .map(loop -> LoopFutures.startOperation(loop, () -> Promise.of(query.apply(loop))))
            .toList();
    return awaitResult(
        CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
            .thenApply(_ -> results.stream().map(CompletableFuture::join).toList()),
        System.nanoTime());
  }

  private static <T> Optional<T> awaitResult(CompletableFuture<T> result, long startNanos) {
    long remainingNanos = startNanos + TIMEOUT.toNanos() - System.nanoTime();
    try {
      return Optional.of(result.get(remainingNanos, TimeUnit.NANOSECONDS));
    } catch (ExecutionException | TimeoutException exception) {
      LOGGER.debug("a status query did not finish", exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  /** A query of the cluster, of which at most one execution is in progress. */
  private final class CachedQuery<T> {
    private final Function<EventLoop, Promise<T>> query;
    private volatile @Nullable CompletableFuture<T> result;
    private volatile long startNanos;
    private volatile long endNanos;

    CachedQuery(Function<EventLoop, Promise<T>> query) {
      this.query = query;
    }

    Optional<T> awaitValue() {
      if (!isReady()) {
        return Optional.empty();
      }
      refreshResult();
      return awaitResult(requireNonNull(result), startNanos);
    }

    synchronized void refreshResult() {
      if (result == null
          || (result.isDone() && System.nanoTime() - endNanos > CACHE_LIFETIME.toNanos())) {
        startNanos = System.nanoTime();
        EventLoop loop = runtime.getEventLoop(0);
        result =
            LoopFutures.startOperation(loop, () -> query.apply(loop))
                .whenComplete((_, _) -> endNanos = System.nanoTime());
      }
    }
  }

  HeapGovernor getHeapGovernor() {
    return heapGovernor;
  }

  MemoryBudget getMemoryBudget() {
    return runtime.getMemoryBudget();
  }
}
