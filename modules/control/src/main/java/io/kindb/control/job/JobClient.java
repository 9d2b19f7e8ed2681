package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.SchemaChange;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.PendingChange;
import io.kindb.control.plan.RolloutStep;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.CommitGuard;
import io.kindb.transaction.StatementSettings;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One event loop's requests about schema-change jobs. Each fails with a {@link SqlException}. */
record JobClient(
    Gateway gateway, ImageFetcher fetcher, MetadataClient client, int maxCascadeWaitCount) {

  private static final int MAX_STATEMENT_LENGTH = 4_096;
  private static final long CATALOG_TIMEOUT_MILLIS = 5_000;

  /** The request that starts a job, or null if none is needed, and the steps of its statement. */
  record PlannedJob(@Nullable MetadataRequest request, List<RolloutStep> steps) {}

  /** The cluster's catalog and its background jobs, which stay as they are while a job runs. */
  record JobBase(Catalog catalog, List<PendingChange> pendingChanges) {
    /** Applies {@code binder} to {@code source}, or throws {@link JobConflictException}. */
    SchemaChange bindChange(Catalog source, Function<Catalog, SchemaChange> binder) {
      checkConflicts(change -> change.conflictsWithStatement(source, binder));
      return binder.apply(source);
    }

    /** Throws {@link JobConflictException} if {@code steps} may not be published. */
    void checkSteps(List<RolloutStep> steps) {
      checkConflicts(change -> change.conflictsWithSteps(steps));
    }

    private void checkConflicts(Predicate<PendingChange> hasConflict) {
      for (PendingChange change : pendingChanges) {
        if (hasConflict.test(change)) {
          throw new JobConflictException(change.jobId());
        }
      }
    }
  }

  /**
   * Waits for a turn, and starts the job that {@code planner} returns. Yields its id, or nothing if
   * there was none to start.
   *
   * @param planner receives the cluster's catalog and the job's header, again if another statement
   *     was ordered first.
   * @param settings names the session for deadlock searches, and the locks that it must still hold.
   *     Its lock timeout limits the wait
   */
  Promise<Optional<Long>> startJob(
      String statement,
      BiFunction<JobBase, JobHeader, PlannedJob> planner,
      StatementSettings settings,
      Promise<Unit> cancellation) {
    long timeoutMillis = settings.lockSettings().lockTimeoutMillis();
    var abandoned = new Promise<Unit>();
    cancellation.forwardTo(abandoned);
    EventLoop.Timer timer =
        timeoutMillis == 0
            ? null
            : gateway.loop().schedule(timeoutMillis, () -> abandoned.complete(Unit.VALUE));
    return gateway
        .lockRegistry()
        .recordSchemaWait(
            settings.lockSettings().processId(),
            startUnderDdlLock(statement, planner, settings, abandoned))
        .andFinally(() -> Optional.ofNullable(timer).ifPresent(EventLoop.Timer::cancel))
        .recover(
            failure -> Promise.failed(cancellation.isDone() ? failure : convertTimeout(failure)));
  }

  private static RuntimeException convertTimeout(RuntimeException failure) {
    return failure instanceof SqlException error && error.getSqlState() == SqlState.QUERY_CANCELED
        ? new SqlException(
                SqlState.LOCK_NOT_AVAILABLE, "timed out waiting for another schema change")
            .withField(
                SqlException.Field.HINT, "kindb.schema_changes lists the running schema change.")
        : failure;
  }

  private Promise<Optional<Long>> startUnderDdlLock(
      String statement,
      BiFunction<JobBase, JobHeader, PlannedJob> planner,
      StatementSettings settings,
      Promise<Unit> cancellation) {

    TransactionId requestId = gateway.committer().createTransactionId();
    String text = statement.substring(0, Math.min(statement.length(), MAX_STATEMENT_LENGTH));
    var barrier = new CascadeBarrier(this, cancellation::isDone);
    long[] awaitedJobId = {0};
    return Promise.repeatUntilPresent(
        () ->
            acquireDdlLock(
                    new MetadataRequest.AcquireDdlLock(requestId, awaitedJobId[0]), cancellation)
                .then(
                    base -> {
                      if (base.isEmpty()) {
                        return Promise.of(Optional.empty());
                      }
                      var header = new JobHeader(base.get().catalog.version() + 1, requestId, text);
                      try {
                        return useDdlLock(base.get(), header, planner, settings, barrier);
                      } catch (JobConflictException conflict) {
                        awaitedJobId[0] = conflict.getJobId();
                        return Promise.of(Optional.empty());
                      }
                    }));
  }

  /**
   * Yields the result of a job once this node has its last version. Should that not arrive in time,
   * the fences still keep the node from using an older one.
   */
  Promise<JobResult> awaitJob(long jobId) {
    return Promise.repeatUntilPresent(() -> pollJob(jobId))
        .then(
            result ->
                fetcher
                    .waitForCatalog(gateway.loop(), result.catalogVersion(), CATALOG_TIMEOUT_MILLIS)
                    .map(_ -> result));
  }

  /** Completes when this node has {@code version}, or fails with SQLSTATE 40001. */
  Promise<Unit> awaitCatalog(long version) {
    return fetcher
        .waitForCatalog(gateway.loop(), version, CATALOG_TIMEOUT_MILLIS)
        .then(
            _ ->
                fetcher.getSchemas().getLatestVersion() >= version
                    ? Promise.done()
                    : Promise.failed(
                        new RetryException(RetryException.Reason.STALE_CATALOG).toSqlException()));
  }

  CatalogLimits getLimits() {
    return new CatalogLimits(
        Math.min(
            gateway.loop().getMemoryBudget().getCapacityBytes(),
            fetcher.getMinMemoryBudgetBytes()));
  }

  /** Returns {@code steps} with the session's {@code timeZone}. */
  List<RolloutStep> applyTimeZone(List<RolloutStep> steps, ZoneId timeZone) {
    return steps.stream()
        .map(
            step ->
                new RolloutStep(
                    step.delta(),
                    step.works().stream().map(work -> work.withTimeZone(timeZone)).toList(),
                    step.rollback()))
        .toList();
  }

  Promise<MetadataResponse> sendRequest(MetadataRequest request) {
    return client.sendForStatement(request, SqlState.SERIALIZATION_FAILURE);
  }

  /** Yields the catalog if the statement has the turn, and nothing if it must ask again. */
  private Promise<Optional<JobBase>> acquireDdlLock(
      MetadataRequest.AcquireDdlLock request, Promise<Unit> cancellation) {
    Runnable cancellationCheck =
        () -> {
          if (cancellation.isDone()) {
            throw JobQueue.createCancellationError();
          }
        };
    return Promise.start(
        () -> {
          cancellationCheck.run();
          return gateway
              .router()
              .interruptOnCancel(requestDdlLock(request, cancellation), cancellationCheck);
        });
  }

  /** Releases a turn that is granted after {@code cancellation}. */
  private Promise<Optional<JobBase>> requestDdlLock(
      MetadataRequest.AcquireDdlLock request, Promise<Unit> cancellation) {
    return sendRequest(request)
        .then(
            response -> {
              if (!(response
                  instanceof MetadataResponse.DdlLockGranted(long version, var pendingChanges))) {
                return Promise.of(Optional.empty());
              }
              return fetcher
                  .waitForCatalog(gateway.loop(), version, CATALOG_TIMEOUT_MILLIS)
                  .map(
                      _ -> {
                        Schema schema = fetcher.getSchemas().findSchema(version);
                        if (schema != null && !cancellation.isDone()) {
                          return Optional.of(new JobBase(schema.getCatalog(), pendingChanges));
                        }
                        client.sendOnce(new MetadataRequest.ReleaseDdlLock(request.requestId()));
                        return Optional.empty();
                      });
            });
  }

  /** Yields nothing if the statement must queue and be bound again. */
  private Promise<Optional<Optional<Long>>> useDdlLock(
      JobBase base,
      JobHeader header,
      BiFunction<JobBase, JobHeader, PlannedJob> planner,
      StatementSettings settings,
      CascadeBarrier barrier) {
    PlannedJob job = null;
    try {
      PlannedJob planned = planner.apply(base, header);
      base.checkSteps(planned.steps());
      getLimits().checkChange(base.catalog, planned.steps(), List.of());
      job = planned;
    } finally {
      if (job == null || job.request() == null) {
        client.sendOnce(new MetadataRequest.ReleaseDdlLock(header.requestId()));
      }
    }
    MetadataRequest request = job.request();
    if (request == null) {
      return Promise.of(Optional.of(Optional.empty()));
    }
    List<RolloutStep> steps = job.steps();
    return new IncompleteTableCheck(gateway)
        .checkSteps(base.catalog, steps)
        .recover(
            failure -> {
              client.sendOnce(new MetadataRequest.ReleaseDdlLock(header.requestId()));
              return Promise.failed(failure);
            })
        .then(_ -> barrier.awaitCascadeBarrier(header, base.catalog, steps))
        .then(
            clear ->
                clear
                    ? confirmLocks(request, settings.commitGuard())
                        .then(
                            confirmed ->
                                sendStart(header, confirmed, settings.lockSettings().processId()))
                    : Promise.of(Optional.empty()));
  }

  /**
   * Yields {@code request} with a start token that precedes the confirmation. A block needs none,
   * since its commit verifies the locks.
   */
  private Promise<MetadataRequest> confirmLocks(MetadataRequest request, CommitGuard guard) {
    if (!(request instanceof MetadataRequest.StartJob start) || guard.listConditions().isEmpty()) {
      return guard.confirmLocks().map(_ -> request);
    }
    return sendRequest(new MetadataRequest.GetStartToken())
        .map(response -> ((MetadataResponse.StartToken) response).token())
        .then(
            token ->
                guard
                    .confirmLocks()
                    .map(_ -> new MetadataRequest.StartJob(start.header(), start.steps(), token)));
  }

  private Promise<Optional<Optional<Long>>> sendStart(
      JobHeader header, MetadataRequest request, int processId) {
    return client
        .sendForStatement(request, SqlState.STATEMENT_COMPLETION_UNKNOWN)
        .map(
            response ->
                switch (response) {
                  case MetadataResponse.Done _ -> {
                    gateway.lockRegistry().recordSchemaChange(header.requestId(), processId);
                    yield Optional.of(Optional.of(header.jobId()));
                  }
                  case MetadataResponse.Rejected _ -> Optional.empty();
                  default -> throw createUnknownOutcomeError();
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

  private static SqlException createUnknownOutcomeError() {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the outcome of the schema change is no longer known");
  }
}
