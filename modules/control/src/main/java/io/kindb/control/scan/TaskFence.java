package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.Work;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.Collections;

/**
 * The catalog version that tags the requests of one task. It follows the versions of other jobs
 * while they leave the elements of its work unchanged, so the fences still stop a task that
 * outlives its step.
 */
final class TaskFence {
  static final long CATALOG_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final ImageFetcher fetcher;
  private final Work work;
  private Catalog catalog;

  TaskFence(EventLoop loop, ImageFetcher fetcher, Work work, Catalog catalog) {
    this.loop = loop;
    this.fetcher = fetcher;
    this.work = work;
    this.catalog = catalog;
  }

  FenceTag getTag() {
    // A repair is work for committed cascades, so incomplete relations admit it.
    return new FenceTag(catalog.version(), work instanceof Work.RepairEntries);
  }

  /** Moves beyond the closed version of {@code refusedTag}, or fails so that the task ends. */
  Promise<Unit> advanceBeyond(FenceTag refusedTag) {
    long closedVersion = refusedTag.version();
    Promise<Unit> adoption =
        work.canRunInBackground()
            ? fetcher
                .waitForCatalog(loop, closedVersion + 1, CATALOG_TIMEOUT_MILLIS)
                .map(_ -> adoptLatestCatalog())
            : Promise.done();
    return adoption.then(
        _ ->
            catalog.version() > closedVersion
                ? Promise.done()
                : Promise.failed(
                    new UnreachableException(
                        "catalog version %d is closed".formatted(closedVersion))));
  }

  private Unit adoptLatestCatalog() {
    Catalog latest = requireNonNull(fetcher.getSchemas().findLatestSchema()).getCatalog();
    if (latest.version() > catalog.version()
        && Collections.disjoint(
            CatalogDelta.compute(catalog, latest).collectElementIds(),
            work.listElementIds(catalog))) {
      catalog = latest;
    }
    return Unit.VALUE;
  }
}
