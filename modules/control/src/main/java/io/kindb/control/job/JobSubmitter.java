package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.control.ColumnRenamer;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.control.StagedChanges;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.PendingChecks;
import io.kindb.control.plan.RolloutStep;
import io.kindb.control.plan.SchemaChangePlanner;
import io.kindb.control.scan.BlockWorker;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.List;
import java.util.function.Function;

/** Binds and plans DDL statements on one event loop, and follows their jobs to the end. */
public final class JobSubmitter implements SchemaChanger {
  private final JobClient jobs;
  private final RowEvaluator evaluator;

  /**
   * {@code maxCascadeWaitCount} is how often a statement gives up its turn for running cascades.
   */
  public JobSubmitter(
      Gateway gateway,
      ImageFetcher fetcher,
      MetadataClient client,
      RowEvaluator evaluator,
      int maxCascadeWaitCount) {
    jobs = new JobClient(gateway, fetcher, client, maxCascadeWaitCount);
    this.evaluator = evaluator;
  }

  @Override
  public Promise<Unit> changeSchema(
      String statement,
      Function<Catalog, SchemaChange> binder,
      ColumnRenamer renamer,
      StatementSettings settings,
      Promise<Unit> cancellation) {
    Promise<Unit> outcome =
        jobs.startJob(
                statement,
                (jobBase, header) -> {
                  Catalog base = jobBase.catalog();
                  SchemaChange change = jobBase.bindChange(base, binder);

                  var checks = new PendingChecks(base, change.target(), renamer);
                  List<RolloutStep> steps =
                      jobs.applyTimeZone(
                          SchemaChangePlanner.planChange(base, change, /* rewritesOnline= */ true)
                              .stream()
                              .map(checks::convertStep)
                              .toList(),
                          settings.timeZone());

                  return new JobClient.PlannedJob(
                      steps.isEmpty() ? null : new MetadataRequest.StartJob(header, steps, 0),
                      steps);
                },
                settings,
                cancellation)
            .then(jobId -> jobId.isEmpty() ? Promise.done() : followJob(jobId.get(), cancellation));
    return settings.commitGuard().trackOutcome(outcome);
  }

  @Override
  public StagedChanges beginStaging(
      Database database, Transaction transaction, ColumnRenamer renamer) {
    return new BlockChanges(
        jobs,
        transaction,
        new BlockWorker(database, transaction, evaluator, jobs.gateway().loop().getRandom()),
        renamer);
  }

  @Override
  public Promise<Boolean> cancelChange(long jobId) {
    return jobs.sendRequest(new MetadataRequest.CancelJob(jobId))
        .map(MetadataResponse.Done.class::isInstance);
  }

  private Promise<Unit> followJob(long jobId, Promise<Unit> cancellation) {
    Promise<JobResult> finished = jobs.awaitJob(jobId);
    cancellation.onComplete(
        (_, _) -> {
          if (!finished.isDone()) {
            cancelChange(jobId);
          }
        });
    return finished.then(
        result ->
            result.error() == null ? Promise.done() : Promise.failed(result.error().toException()));
  }
}
