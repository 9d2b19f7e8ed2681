package io.kindb.control.job;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.ColumnRenamer;
import io.kindb.control.SchemaChange;
import io.kindb.control.StagedChanges;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.plan.BatchPlan;
import io.kindb.control.plan.CommitStage;
import io.kindb.control.plan.RolloutStep;
import io.kindb.control.plan.SchemaChangePlanner;
import io.kindb.control.plan.StagedCatalog;
import io.kindb.control.plan.StatementStage;
import io.kindb.control.plan.WrittenTable;
import io.kindb.control.scan.BlockWorker;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the schema changes of one transaction block on its gateway.
 *
 * <p>A statement first has the job publish its additions, so that all writers maintain them. Only
 * then does the transaction get the new catalog, and validate the tables that it has written.
 */
final class BlockChanges implements StagedChanges, MigrationJob {

  private final JobClient jobs;
  private final Transaction transaction;
  private final SchemaStaging staging;
  private final BlockWorker worker;
  private final ColumnRenamer renamer;

  /**
   * The catalogs at the savepoints, by marker. The first has no changes, and the last is current.
   */
  private final List<StagedCatalog> history = new ArrayList<>();

  private final Set<WrittenTable> writtenTables = new LinkedHashSet<>(0);
  private boolean lastIsSavepoint = true;

  private @Nullable BlockJob job;

  BlockChanges(JobClient jobs, Transaction transaction, BlockWorker worker, ColumnRenamer renamer) {
    this.jobs = jobs;
    this.transaction = transaction;
    this.worker = worker;
    this.renamer = renamer;
    staging = transaction.getSchemaStaging();
  }

  @Override
  public Promise<Unit> changeSchema(
      String statement,
      Function<Catalog, SchemaChange> binder,
      StatementSettings settings,
      Promise<Unit> cancellation) {
    if (job != null) {
      return Promise.start(
          () ->
              stageChange(
                  getJob().bindChange(history.getLast().view(), binder), settings, cancellation));
    }
    var first = new FirstChange(binder);
    return staging
        .awaitSchemaChange(deadlock -> first.startJob(statement, settings, cancellation, deadlock))
        .recover(failure -> Promise.failed(convertStartFailure(failure)))
        .then(
            jobId -> jobId.isEmpty() ? Promise.done() : first.stageChange(settings, cancellation));
  }

  @Override
  public @Nullable Catalog findBaseCatalog() {
    return history.isEmpty() ? null : history.getFirst().base();
  }

  @Override
  public int createSavepoint() {
    lastIsSavepoint = true;
    return Math.max(NO_CHANGES, history.size() - 1);
  }

  @Override
  public Promise<Unit> rollbackToSavepoint(int savepoint, StatementSettings settings) {
    if (savepoint >= history.size() - 1) {
      return job == null || !job.hasEnded()
          ? Promise.done()
          : Promise.failed(SchemaStaging.createReversedError());
    }
    StagedCatalog restored =
        retainTableLocks(history.get(savepoint).reserveIdsOf(history.getLast()));
    // After a failure the history is unchanged, so the next call plans the reversal again.
    return getJob()
        .runBatch(BatchPlan.planReversal(getJob().getPublished(), restored), settings)
        .map(
            _ -> {
              history.subList(savepoint, history.size()).clear();
              history.add(restored);
              lastIsSavepoint = true;

              return setCatalog(restored.view());
            });
  }

  /** An implicit lock belongs to the DDL on its table, which may precede the savepoint. */
  private StagedCatalog retainTableLocks(StagedCatalog restored) {
    SchemaChange lock =
        staging.locksAlteredTables() ? restored.createLock(restored.alteredTableIds()) : null;
    return lock == null
        ? restored
        : new StatementStage(restored, lock).planStatement(Set.of(), renamer).staged();
  }

  @Override
  public Promise<Unit> lockTables(Set<Integer> tableIds, StatementSettings settings) {
    SchemaChange lock = history.getLast().createLock(tableIds);
    return lock == null
        ? Promise.done()
        : applyStage(new StatementStage(history.getLast(), lock), settings, new Promise<>());
  }

  @Override
  public Promise<Unit> rebuildIndexes(Set<Integer> indexIds, StatementSettings settings) {
    StagedCatalog staged = history.getLast();
    return applyStage(
        new StatementStage(staged, staged.createIndexRebuild(indexIds)), settings, new Promise<>());
  }

  @Override
  public Catalog createBackfillCatalog() {
    return history.getLast().createBackfillCatalog().withVersion(getJob().getPublished().version());
  }

  @Override
  public Promise<Unit> commit(StatementSettings settings) {
    BlockJob running = job;
    return running == null
        ? transaction.commit(settings)
        : settings.commitGuard().trackOutcome(commitWithJob(running, settings));
  }

  private Promise<Unit> commitWithJob(BlockJob running, StatementSettings settings) {
    return Promise.start(() -> prepareCommit(running, settings))
        .handle(
            _ ->
                transaction
                    .commit(settings)
                    .handle(
                        _ -> running.end().map(BlockChanges::checkCommitted),
                        failure -> resolveFailedCommit(running, failure, settings)),
            failure -> {
              transaction.rollback();
              Promise<Unit> reversal = rollback();
              // The reversal waits for the same cascades as the cancelled commit.
              return settings.cancellation().isCancelled()
                  ? Promise.failed(failure)
                  : reversal.then(_ -> Promise.failed(failure));
            });
  }

  @Override
  public Promise<Unit> rollback() {
    // A job that was not told ends by itself, since it is no longer renewed.
    return job == null
        ? Promise.done()
        : job.end().handle(_ -> Promise.done(), _ -> Promise.done());
  }

  private Promise<Unit> stageChange(
      SchemaChange change, StatementSettings settings, Promise<Unit> cancellation) {
    StagedCatalog unlocked = history.getLast();
    var stage = new StatementStage(unlocked, change);
    return staging
        .lockForDdl(stage.listAlteredTableIds(), stage.getView(), settings)
        .map(_ -> unlocked.listLockedTableIds().equals(history.getLast().listLockedTableIds()))
        .map(isCurrent -> isCurrent ? stage : new StatementStage(history.getLast(), change))
        .then(current -> applyStage(current, settings, cancellation));
  }

  private Promise<Unit> applyStage(
      StatementStage stage, StatementSettings settings, Promise<Unit> cancellation) {
    return staging
        .expandDeletes(stage.listExpandedTableIds(), settings)
        .then(
            _ ->
                Parallel.forEach(
                    stage.listRemovedDeferrableKeyIds(),
                    1,
                    id -> staging.runDeferredChecks(id, settings)))
        .then(_ -> runStage(stage, settings, cancellation));
  }

  private Promise<Unit> runStage(
      StatementStage stage, StatementSettings settings, Promise<Unit> cancellation) {
    Set<Integer> writtenTableIds = staging.listWrittenTableIds();
    // A rollback to a savepoint may have undone a table's writes.
    writtenTables.removeIf(table -> !writtenTableIds.contains(table.id()));
    writtenTables.addAll(stage.listWrittenTables(writtenTableIds));
    stage.checkTruncation(List.copyOf(writtenTables));
    StatementStage.Plan plan = stage.planStatement(writtenTableIds, renamer);
    checkSnapshotFits(plan);
    return getJob()
        .prepareBatch(plan.batch(), settings)
        .then(_ -> drainWriters(plan, settings))
        .then(_ -> runPlan(plan, settings, cancellation));
  }

  private Promise<Unit> drainWriters(StatementStage.Plan plan, StatementSettings settings) {
    var tableIds = new ArrayList<>(plan.staged().listLockedTableIds());
    tableIds.removeAll(history.getLast().listLockedTableIds());
    long lockVersion = getJob().getPublished().version() + plan.batch().steps().size();
    return tableIds.isEmpty()
        ? Promise.done()
        : staging.drainWriters(tableIds, lockVersion, settings);
  }

  private Promise<Unit> runPlan(
      StatementStage.Plan plan, StatementSettings settings, Promise<Unit> cancellation) {
    Catalog previousView = history.getLast().view();
    if (!lastIsSavepoint) {
      history.removeLast();
    }
    history.add(plan.staged());
    lastIsSavepoint = false;
    return getJob()
        .startBatch(plan.batch(), settings.timeZone(), cancellation)
        .then(_ -> runLocalWorks(plan, previousView, settings));
  }

  private Promise<Unit> runLocalWorks(
      StatementStage.Plan plan, Catalog previousView, StatementSettings settings) {
    plan.replacedKeys().forEach(staging::replaceKey);
    Promise<Unit> copied =
        plan.localCopies().isEmpty()
            ? Promise.done()
            : runLocalCopies(plan, previousView, settings);
    return copied
        .map(_ -> setCatalog(plan.staged().view()))
        .then(
            _ ->
                Parallel.forEach(
                    plan.unvalidatedKeyIds(), 1, id -> staging.exemptEarlierWrites(id, settings)))
        .then(_ -> worker.runWorks(plan.localValidations(), settings));
  }

  /** The source is read-only by now, so rows that are unchanged here cannot lose an update. */
  private Promise<Unit> runLocalCopies(
      StatementStage.Plan plan, Catalog previousView, StatementSettings settings) {
    setCatalog(
        StatementStage.createCopyCatalog(previousView, plan.staged().view(), plan.localCopies()));
    return staging
        .checkWrittenRows(settings.cancellation())
        .then(_ -> worker.runWorks(plan.localCopies(), settings));
  }

  /**
   * An earlier snapshot would miss the new entries or rows, or the violations since it was taken.
   */
  private void checkSnapshotFits(StatementStage.Plan plan) {
    if (plan.needsNewSnapshot() && staging.hasRepeatableSnapshot()) {
      throw SqlException.createUnsupported(
              "this change of an existing table after a query under REPEATABLE READ")
          .withField(
              SqlException.Field.HINT,
              "Use READ COMMITTED, or change the schema before the first query.");
    }
  }

  private Promise<Unit> prepareCommit(BlockJob running, StatementSettings settings) {
    return staging
        .finishBackfills(settings)
        .then(_ -> staging.expandDeletes(history.getLast().changedTableIds(), settings))
        .then(_ -> CommitDecision.prepareCommit(jobs.gateway(), running.getId()))
        .then(decision -> runCommitStage(running, decision, settings));
  }

  private Promise<Unit> runCommitStage(
      BlockJob running, Consumer<CommitRequest> decision, StatementSettings settings) {
    var stage =
        new CommitStage(
            history.getLast(),
            staging.listWrittenTableIds(),
            staging.listCopySourceIds(),
            staging.listRepointedTableIds(),
            staging.listTimestampedTableIds(),
            staging.holdsRowLocks());
    return running
        .runBatch(stage.planBatch(), settings)
        .map(
            unit -> {
              staging.setCommitCatalog(
                  stage.createWriterCatalog().withVersion(running.getPublished().version()),
                  decision);
              return unit;
            });
  }

  /** The job reads the decision, so its result also settles a commit whose outcome was unknown. */
  private Promise<Unit> resolveFailedCommit(
      BlockJob running, RuntimeException failure, StatementSettings settings) {
    return isUnknownOutcome(failure)
        ? running
            .end()
            .then(
                result ->
                    result.error() == null
                        ? staging.awaitCascades(settings)
                        : Promise.failed(result.error().toException()))
        : rollback().then(_ -> Promise.failed(failure));
  }

  private static Unit checkCommitted(JobResult result) {
    checkLocalInvariant(
        result.error() == null,
        "jobId=%d was reversed after its commit, with error=%s",
        result.header().jobId(),
        result.error());
    return Unit.VALUE;
  }

  private Unit setCatalog(Catalog catalog) {
    staging.setCatalog(
        catalog.withVersion(getJob().getPublished().version()),
        history.getLast().changedTableIds(),
        history.getLast().mapToBaseIds());
    return Unit.VALUE;
  }

  private BlockJob getJob() {
    return requireNonNull(job);
  }

  private static boolean isUnknownOutcome(RuntimeException failure) {
    return failure instanceof SqlException error
        && error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
  }

  /** A job that started without its gateway's knowledge has changed nothing, and ends by itself. */
  private static RuntimeException convertStartFailure(RuntimeException failure) {
    return isUnknownOutcome(failure)
        ? new SqlException(SqlState.SERIALIZATION_FAILURE, requireNonNull(failure.getMessage()))
        : failure;
  }

  /** The block's first change, which is bound while the block has the turn but no job. */
  private final class FirstChange {
    private final Function<Catalog, SchemaChange> binder;
    private JobClient.@Nullable JobBase base;
    private @Nullable SchemaChange change;
    private @Nullable JobHeader header;

    FirstChange(Function<Catalog, SchemaChange> binder) {
      this.binder = binder;
    }

    /**
     * {@code deadlock} completes if the block that has the DDL lock needs a row lock of this one.
     */
    Promise<Optional<Long>> startJob(
        String statement,
        StatementSettings settings,
        Promise<Unit> cancellation,
        Promise<Unit> deadlock) {
      var abandoned = new Promise<Unit>();
      cancellation.forwardTo(abandoned);
      deadlock.forwardTo(abandoned);
      return jobs.startJob(statement, this::planJob, settings, abandoned)
          .recover(
              failure ->
                  Promise.failed(
                      deadlock.isDone()
                          ? new RetryException(RetryException.Reason.DEADLOCK).toSqlException()
                          : failure));
    }

    JobClient.PlannedJob planJob(JobClient.JobBase jobBase, JobHeader jobHeader) {
      header = jobHeader;
      base = jobBase;
      Catalog catalog = jobBase.catalog();
      change = jobBase.bindChange(catalog, binder);
      List<RolloutStep> steps =
          change.lockedTableIds().isEmpty()
              ? SchemaChangePlanner.planChange(catalog, change)
              : new StatementStage(StagedCatalog.create(catalog), change)
                  .planStatement(Set.of(), renamer)
                  .batch()
                  .steps();
      // A statement that changes nothing still makes its table a copy source.
      boolean needsJob = !steps.isEmpty() || !change.namedTableIds().isEmpty();
      return new JobClient.PlannedJob(
          needsJob ? new MetadataRequest.StartBlock(jobHeader) : null, steps);
    }

    Promise<Unit> stageChange(StatementSettings settings, Promise<Unit> cancellation) {
      var started = new BlockJob(jobs, requireNonNull(header), requireNonNull(base));
      try {
        staging.beginStaging(base.catalog(), BlockChanges.this);
      } catch (SqlException conflict) {
        started.end();
        return Promise.failed(conflict);
      }
      job = started;
      history.add(StagedCatalog.create(base.catalog()));
      return BlockChanges.this.stageChange(requireNonNull(change), settings, cancellation);
    }
  }
}
