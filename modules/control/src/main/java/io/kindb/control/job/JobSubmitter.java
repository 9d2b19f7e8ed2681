package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.control.async.Tasks;
import io.kindb.control.image.ImageFetcher;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.SchemaChangePlanner;
import io.kindb.control.plan.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Binds and plans DDL statements on one event loop, and follows their jobs to the end. */
public final class JobSubmitter implements SchemaChanger {
  private static final int MAX_STATEMENT_LENGTH = 4_096;
  private static final long CATALOG_TIMEOUT_MILLIS = 5_000;

  private final Gateway gateway;
  private final ImageFetcher fetcher;
  private final MetadataClient client;

  public JobSubmitter(Gateway gateway, ImageFetcher fetcher, MetadataClient client) {
    this.gateway = gateway;
    this.fetcher = fetcher;
    this.client = client;
  }

  @Override
  public Promise<Unit> changeSchema(
      String statement, Function<Catalog, SchemaChange> binder, Promise<Unit> cancellation) {
    String text = statement.substring(0, Math.min(statement.length(), MAX_STATEMENT_LENGTH));
    var submission = new Submission(text, binder, cancellation);
    return Promise.repeatWhile(submission::runAttempt);
  }

  @Override
  public Promise<Boolean> cancelChange(long jobId) {
    return client
        .sendForStatement(new MetadataRequest.CancelJob(jobId), SqlState.SERIALIZATION_FAILURE)
        .map(MetadataResponse.Done.class::isInstance);
  }

  /** One statement. Each method yields true if the statement must queue and be bound again. */
  private final class Submission {
    private final TransactionId requestId = gateway.committer().createTransactionId();
    private final String statement;
    private final Function<Catalog, SchemaChange> binder;
    private final Promise<Unit> cancellation;

    Submission(
        String statement, Function<Catalog, SchemaChange> binder, Promise<Unit> cancellation) {
      this.statement = statement;
      this.binder = binder;
      this.cancellation = cancellation;
    }

    Promise<Boolean> runAttempt() {
      if (cancellation.isDone()) {
        return Promise.failed(JobQueue.createCancellationError());
      }
      return client
          .sendForStatement(
              new MetadataRequest.AcquireTurn(requestId), SqlState.SERIALIZATION_FAILURE)
          .then(
              response ->
                  response instanceof MetadataResponse.TurnGranted(long version)
                      ? fetcher
                          .waitForCatalog(gateway.loop(), version, CATALOG_TIMEOUT_MILLIS)
                          .then(_ -> useTurn(version))
                      : Promise.of(true));
    }

    private Promise<Boolean> useTurn(long baseVersion) {
      Schema schema = fetcher.getSchemas().findSchema(baseVersion);
      List<Step> steps = List.of();
      try {
        if (schema == null || cancellation.isDone()) {
          return Promise.of(true);
        }
        steps =
            SchemaChangePlanner.planChange(schema.getCatalog(), binder.apply(schema.getCatalog()));
      } finally {
        if (steps.isEmpty()) {
          client.sendOnce(new MetadataRequest.ReleaseTurn(requestId));
        }
      }
      return steps.isEmpty()
          ? Promise.of(false)
          : startJob(new JobHeader(baseVersion + 1, requestId, statement), steps);
    }

    private Promise<Boolean> startJob(JobHeader header, List<Step> steps) {
      return client
          .sendForStatement(
              new MetadataRequest.StartJob(header, steps), SqlState.STATEMENT_COMPLETION_UNKNOWN)
          .then(
              response -> {
                if (response instanceof MetadataResponse.Rejected) {
                  return Promise.of(true);
                }
                if (!(response instanceof MetadataResponse.Done)) {
                  throw createUnknownOutcomeError();
                }
                Promise<JobResult> finished =
                    Tasks.repeatUntilPresent(() -> pollJob(header.jobId()));
                cancellation.onComplete(
                    (_, _) -> {
                      if (!finished.isDone()) {
                        cancelChange(header.jobId());
                      }
                    });
                return finished.then(this::reportResult);
              });
    }

    private Promise<Optional<JobResult>> pollJob(long jobId) {
      return client
          .sendForStatement(
              new MetadataRequest.AwaitJob(jobId), SqlState.STATEMENT_COMPLETION_UNKNOWN)
          .map(
              response ->
                  switch (response) {
                    case MetadataResponse.JobFinished(JobResult result) -> Optional.of(result);
                    case MetadataResponse.Pending _ -> Optional.empty();
                    default -> throw createUnknownOutcomeError();
                  });
    }

    /**
     * Should the version not arrive in time, the fences still keep this node from using an older
     * one.
     */
    private Promise<Boolean> reportResult(JobResult result) {
      JobError error = result.error();
      return fetcher
          .waitForCatalog(gateway.loop(), result.catalogVersion(), CATALOG_TIMEOUT_MILLIS)
          .then(_ -> error == null ? Promise.of(false) : Promise.failed(error.toException()));
    }

    private static SqlException createUnknownOutcomeError() {
      return new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the outcome of the schema change is no longer known");
    }
  }
}
