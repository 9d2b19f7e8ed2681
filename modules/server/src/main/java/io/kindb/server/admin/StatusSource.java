package io.kindb.server.admin;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.server.ClusterState;
import io.kindb.server.StatusCollector;
import io.kindb.transaction.cascade.RunningCascade;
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
  private final IntSupplier connectionCounter;
  private final CachedQuery<ClusterState> clusterState;
  private final CachedQuery<List<RunningCascade>> cascades;

  public StatusSource(
      NodeRuntime runtime,
      StatusCollector collector,
      BooleanSupplier readiness,
      IntSupplier connectionCounter) {
    this.runtime = runtime;
    this.collector = collector;
    this.readiness = readiness;
    this.connectionCounter = connectionCounter;
    clusterState = new CachedQuery<>(collector::collectClusterState);
    cascades = new CachedQuery<>(collector::listCascades);
  }

  boolean isReady() {
    return readiness.getAsBoolean();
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
            .thenApply(_ -> results.stream().map(CompletableFuture::join).toList()));
  }

  private static <T> Optional<T> awaitResult(CompletableFuture<T> result) {
    try {
      return Optional.of(result.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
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
    private @Nullable CompletableFuture<T> result;
    private long startNanos;

    CachedQuery(Function<EventLoop, Promise<T>> query) {
      this.query = query;
    }

    Optional<T> awaitValue() {
      return isReady() ? awaitResult(refreshResult()) : Optional.empty();
    }

    private synchronized CompletableFuture<T> refreshResult() {
      if (result == null
          || (result.isDone() && System.nanoTime() - startNanos > CACHE_LIFETIME.toNanos())) {
        startNanos = System.nanoTime();
        EventLoop loop = runtime.getEventLoop(0);
        result = LoopFutures.startOperation(loop, () -> query.apply(loop));
      }
      return result;
    }
  }

  MemoryBudget getMemoryBudget() {
    return runtime.getMemoryBudget();
  }
}
