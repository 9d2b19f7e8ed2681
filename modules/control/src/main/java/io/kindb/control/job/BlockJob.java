package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlState;
import io.kindb.control.SchemaChange;
import io.kindb.control.metadata.Batch;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.BatchPlan;
import io.kindb.control.plan.RolloutStep;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementSettings;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's side of the job of one transaction block. It keeps the job alive until {@link #end}.
 */
final class BlockJob {
  private final JobClient jobs;
  private final JobHeader header;
  private final long jobId;
  private final JobClient.JobBase base;

  /** The cluster's newest version, which only this job can replace. */
  private Catalog published;

  private int batchNumber;
  private @Nullable Promise<JobResult> result;

  BlockJob(JobClient jobs, JobHeader header, JobClient.JobBase base) {
    this.base = base;
    this.jobs = jobs;
    this.header = header;
    jobId = header.jobId();
    published = base.catalog();
    scheduleRenewal();
  }

  long getId() {
    return jobId;
  }

  boolean hasEnded() {
    return result != null;
  }

  Catalog getPublished() {
    return published;
  }

  /** Binds a statement against {@code view}, or throws if it conflicts with a background job. */
  SchemaChange bindChange(Catalog view, Function<Catalog, SchemaChange> binder) {
    try {
      return base.bindChange(view, binder);
    } catch (JobConflictException conflict) {
      throw conflict.toSqlException();
    }
  }

  /** Runs {@link #prepareBatch} and then {@link #startBatch}, which cannot be cancelled. */
  Promise<Unit> runBatch(BatchPlan plan, StatementSettings settings) {
    return prepareBatch(plan, settings)
        .then(_ -> startBatch(plan, settings.timeZone(), new Promise<>()));
  }

  /**
   * Waits for the cascades that {@code plan} affects, until {@code settings} is cancelled. Fails if
   * {@code plan} conflicts with a background job.
   */
  Promise<Unit> prepareBatch(BatchPlan plan, StatementSettings settings) {
    try {
      base.checkSteps(listSteps(plan));
    } catch (JobConflictException conflict) {
      return Promise.failed(conflict.toSqlException());
    }
    return hasEnded()
        ? Promise.failed(SchemaStaging.createReversedError())
        : new IncompleteTableCheck(jobs.gateway())
            .checkSteps(published, listSteps(plan))
            .then(
                _ ->
                    new CascadeBarrier(jobs, settings.cancellation()::isCancelled)
                        .awaitCascadeBarrier(header, published, listSteps(plan)))
            .map(_ -> Unit.VALUE);
  }

  private static List<RolloutStep> listSteps(BatchPlan plan) {
    return Stream.concat(plan.steps().stream(), plan.commitSteps().stream()).toList();
  }

  /** Runs the steps of {@code plan}. If their outcome cannot be learned, the job is ended. */
  Promise<Unit> startBatch(BatchPlan plan, ZoneId timeZone, Promise<Unit> cancellation) {
    if (plan.isEmpty()) {
      return Promise.done();
    }
    int number = ++batchNumber;
    var batch =
        new Batch(
            number,
            plan.rollback(),
            jobs.applyTimeZone(plan.steps(), timeZone),
            plan.commitSteps(),
            plan.sequenceIds());
    return Promise.start(
            () -> {
              jobs.getLimits().checkChange(published, listSteps(plan), plan.rollback());
              return jobs.sendRequest(new MetadataRequest.StartBatch(jobId, batch));
            })
        .then(response -> awaitBatch(number, response, cancellation))
        .then(finished -> jobs.awaitCatalog(finished.catalogVersion()).map(_ -> finished))
        .recover(
            failure -> {
              end();
              return Promise.failed(failure);
            })
        .then(
            finished -> {
              int stepCount = (int) (finished.catalogVersion() - published.version());
              if (stepCount > 0) {
                published =
                    plan.catalogs().get(stepCount - 1).withVersion(finished.catalogVersion());
              }
              return finished.error() == null
                  ? Promise.done()
                  : Promise.failed(finished.error().toException());
            });
  }

  /** Has the job publish or reverse the block, as its {@link CommitDecision} says. */
  Promise<JobResult> end() {
    if (result == null) {
      result =
          jobs.client()
              .sendForStatement(
                  new MetadataRequest.EndBlock(jobId), SqlState.STATEMENT_COMPLETION_UNKNOWN)
              .then(_ -> jobs.awaitJob(jobId));
    }
    return result;
  }

  /** A cancellation is sent only after a response, which shows that the batch has started. */
  private Promise<MetadataResponse.BatchFinished> awaitBatch(
      int number, MetadataResponse firstResponse, Promise<Unit> cancellation) {
    var finished = new Promise<MetadataResponse.BatchFinished>();
    Optional<MetadataResponse.BatchFinished> first = interpretResponse(firstResponse);
    if (first.isPresent()) {
      return Promise.of(first.get());
    }
    cancellation.onComplete(
        (_, _) -> {
          if (!finished.isDone()) {
            jobs.sendRequest(new MetadataRequest.CancelBatch(jobId, number));
          }
        });
    Promise.repeatUntilPresent(
            () ->
                jobs.sendRequest(new MetadataRequest.AwaitBatch(jobId, number))
                    .map(BlockJob::interpretResponse))
        .forwardTo(finished);
    return finished;
  }

  private static Optional<MetadataResponse.BatchFinished> interpretResponse(
      MetadataResponse response) {
    return switch (response) {
      case MetadataResponse.BatchFinished finished -> Optional.of(finished);
      case MetadataResponse.Pending _ -> Optional.empty();
      default -> throw SchemaStaging.createReversedError();
    };
  }

  /**
   * A renewal that fails is followed by the next; the block learns of its end at its next request.
   */
  private void scheduleRenewal() {
    jobs.gateway()
        .loop()
        .schedule(
            BlockService.RENEWAL_INTERVAL_MILLIS,
            () -> {
              if (result == null) {
                jobs.sendRequest(new MetadataRequest.RenewBlock(jobId))
                    .onComplete((_, _) -> scheduleRenewal());
              }
            });
  }
}
