package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Delays the retries of one operation, and ends them after each reason's timeout. */
public final class RetrySchedule {
  private static final long MAX_BACKOFF_MILLIS = 64;
  private static final long MAX_BACKLOG_BACKOFF_MILLIS = 512;
  private static final long ROW_WAIT_MILLIS = 150;
  private static final long CATALOG_WAIT_MILLIS = 250;
  private static final long CATALOG_POLL_MILLIS = 2;

  private final Gateway gateway;
  private final LongSupplier excludedMillis;
  private final Map<Reason, Long> deadlinesMillis = new EnumMap<>(Reason.class);
  private int backoffCount;
  private long fencedCatalogVersion;

  public RetrySchedule(Gateway gateway) {
    this(gateway, () -> 0);
  }

  /** {@code excludedMillis} is a growing total of time that counts towards no timeout. */
  public RetrySchedule(Gateway gateway, LongSupplier excludedMillis) {
    this.gateway = gateway;
    this.excludedMillis = excludedMillis;
  }

  /**
   * Completes when another attempt is worthwhile, or fails with SQLSTATE 40001. One wait lasts well
   * under a second, so that a cancellation is noticed.
   *
   * @param catalogVersion the version that planned the failed attempt
   */
  public Promise<Unit> awaitRetry(RetryException retry, long catalogVersion) {
    long nowMillis = gateway.loop().getMonotonicMillis() - excludedMillis.getAsLong();
    Reason reason = selectTimeoutReason(retry.getReason(), catalogVersion);
    if (nowMillis
        > deadlinesMillis.computeIfAbsent(reason, _ -> nowMillis + reason.getTimeoutMillis())) {
      return Promise.failed(new RetryException(reason).toSqlException());
    }
    gateway.retryCounts().merge(retry.getReason(), 1L, Long::sum);
    return switch (retry.getReason()) {
      case READ_RESTART, ROW_LOCKED, EXPANSION_REQUIRED -> Promise.done();
      case WRITE_CONFLICT,
          KEY_CONFLICT,
          CHECK_CONFLICT,
          VOTE_OVERDUE,
          LOCKS_LOST,
          DEADLOCK,
          PARTITION_BEHIND,
          OVERLOADED ->
          backOff(MAX_BACKOFF_MILLIS);
      case CASCADE_BACKLOG -> backOff(MAX_BACKLOG_BACKOFF_MILLIS);
      case CASCADE_RUNNING -> awaitRow(retry.getKey());
      case STALE_CATALOG, CATALOG_SUPERSEDED, SCHEMA_CHANGING -> awaitNewerCatalog(catalogVersion);
    };
  }

  /** The short timeouts of the fence's refusals start again with each catalog version. */
  private Reason selectTimeoutReason(Reason reason, long catalogVersion) {
    boolean fenced = reason == Reason.STALE_CATALOG || reason == Reason.PARTITION_BEHIND;
    if (!fenced || catalogVersion == fencedCatalogVersion) {
      return reason;
    }
    fencedCatalogVersion = catalogVersion;
    deadlinesMillis.remove(Reason.STALE_CATALOG);
    deadlinesMillis.remove(Reason.PARTITION_BEHIND);
    return Reason.CATALOG_SUPERSEDED;
  }

  /** The first retry is immediate; later ones wait a random time with a doubling bound. */
  private Promise<Unit> backOff(long maxBoundMillis) {
    long boundMillis = Math.min(maxBoundMillis, 1L << Math.min(backoffCount, Integer.SIZE));
    return backoffCount++ == 0
        ? Promise.done()
        : gateway.loop().sleep(gateway.loop().getRandom().nextLong(boundMillis));
  }

  private Promise<Unit> awaitRow(byte @Nullable [] key) {
    if (key == null) {
      return backOff(MAX_BACKOFF_MILLIS);
    }
    var request = new PartitionRequest.AwaitRows(List.of(key), false, ROW_WAIT_MILLIS);
    return gateway
        .router()
        .send(Keys.getPartitionId(key), request)
        .handle(_ -> Promise.done(), _ -> Promise.done());
  }

  private Promise<Unit> awaitNewerCatalog(long catalogVersion) {
    EventLoop loop = gateway.loop();
    long deadlineMillis = loop.getMonotonicMillis() + CATALOG_WAIT_MILLIS;
    gateway.cluster().requestRefresh();
    return Promise.repeatWhile(
        () ->
            gateway.cluster().getSchemas().getLatestVersion() > catalogVersion
                    || loop.getMonotonicMillis() >= deadlineMillis
                ? Promise.of(false)
                : loop.sleep(CATALOG_POLL_MILLIS).map(_ -> true));
  }
}
