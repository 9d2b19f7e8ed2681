package io.kindb.control.job;

import io.kindb.catalog.CascadeReach;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.RolloutStep;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Makes one statement wait for the running cascades that can reach its tables before its versions
 * are published. A job that waited for them would delay all later DDL, and its versions might hold
 * other statements back meanwhile. Safety does not depend on this, because each rollout drains them
 * too (I14).
 */
final class CascadeBarrier {
  private final JobClient jobs;
  private final BooleanSupplier isCancelled;
  private int waitCount;

  CascadeBarrier(JobClient jobs, BooleanSupplier isCancelled) {
    this.jobs = jobs;
    this.isCancelled = isCancelled;
  }

  /**
   * Yields true if {@code steps} may start at once. Otherwise it has released the statement's turn,
   * if it held one, and has waited. After a few waits it yields true anyway, so that new cascades
   * cannot starve the statement.
   */
  Promise<Boolean> awaitCascadeBarrier(JobHeader header, Catalog base, List<RolloutStep> steps) {
    List<Integer> foreignKeyIds = steps.isEmpty() ? List.of() : listAffectedKeyIds(base, steps);
    if (foreignKeyIds.isEmpty() || waitCount == jobs.maxCascadeWaitCount()) {
      return Promise.of(true);
    }
    var request =
        new MetadataRequest.AwaitCascades(header.requestId(), header.statement(), foreignKeyIds);
    return isPending(request)
        .then(
            pending -> {
              if (!pending) {
                return Promise.of(true);
              }
              waitCount++;
              jobs.client().sendOnce(new MetadataRequest.ReleaseDdlLock(header.requestId()));
              return Promise.repeatWhile(
                      () ->
                          isCancelled.getAsBoolean()
                              ? Promise.failed(JobQueue.createCancellationError())
                              : isPending(request))
                  .map(_ -> false);
            });
  }

  private Promise<Boolean> isPending(MetadataRequest.AwaitCascades request) {
    return jobs.sendRequest(request).map(MetadataResponse.Pending.class::isInstance);
  }

  /**
   * Returns the foreign keys of {@code base} through which a cascade reaches what {@code steps}
   * change.
   */
  static List<Integer> listAffectedKeyIds(Catalog base, List<RolloutStep> steps) {
    Catalog target = base;
    for (RolloutStep step : steps) {
      target = step.delta().applyTo(target);
    }
    var reach = new CascadeReach(new Schema(base, 1), target);
    return base.foreignKeys().stream().map(ForeignKey::id).filter(reach::isAffected).toList();
  }
}
