package io.kindb.control.job;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.metadata.WorkProgress;
import io.kindb.control.plan.RolloutStep;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Drives the running job while this node leads the metadata group.
 *
 * <p>For each step: roll out the version, run its work, then record its completion, which publishes
 * the next version. The last step also retires its predecessor and reclaims dropped data. Work that
 * stopped early counts as complete only if the job's error is recorded first. The job of a
 * transaction block pauses after each batch, and continues according to the block's {@link
 * CommitDecision}.
 */
public final class JobRunner {
  private static final long IDLE_WAIT_MILLIS = 60_000;
  private static final long CHECKPOINT_INTERVAL_MILLIS = 2_000;
  private static final long DECISION_RETRY_MILLIS = 100;

  /** In a job's progress, a pass over the data counts as this many versions. */
  private static final double WORK_WEIGHT = 20;

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final PartitionBroadcast broadcast;
  private @Nullable WorkCoordinator runningWork;
  private int runningWorkIndex;
  private long workRestoreCount;

  /**
   * Whether a backfill task of the running job may have ended between its write and its recheck.
   */
  private boolean backfillInterrupted;

  public JobRunner(Gateway gateway, MetadataLeadership leadership) {
    this.gateway = gateway;
    this.leadership = leadership;
    broadcast = new PartitionBroadcast(leadership, gateway.router());
    backfillInterrupted = leadership.getState().job() != null;
  }

  public void start() {
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(this::hasRunnableJob, IDLE_WAIT_MILLIS)
                .then(_ -> hasRunnableJob() ? advanceJob() : Promise.done()));
    leadership.repeatWhileActive(
        () -> leadership.sleep(CHECKPOINT_INTERVAL_MILLIS).then(_ -> recordProgress()));
  }

  /** Returns the recent jobs and the running one. */
  public List<SchemaChangeStatus> listJobs() {
    MetadataState state = leadership.getState();
    var jobs = new ArrayList<SchemaChangeStatus>();
    for (JobResult result : state.recentResults()) {
      jobs.add(
          createStatus(
              result.header(), result.error() == null ? "succeeded" : "failed", 1, result.error()));
    }
    Job job = state.job();
    if (job != null) {
      jobs.add(createStatus(job.header(), describeState(job), computeProgress(job), job.error()));
    }
    return jobs;
  }

  private Job getJob() {
    return requireNonNull(leadership.getState().job());
  }

  private boolean hasRunnableJob() {
    Job job = leadership.getState().job();
    return job != null && !job.isAwaitingBlock();
  }

  private Promise<Unit> advanceJob() {
    Job job = getJob();
    if (job.block() == null || !job.block().idle()) {
      return runStep();
    }
    if (job.isRollbackPending()) {
      return leadership.propose(
          new MetadataCommand.CompleteStep(leadership.getState().getCatalogVersion()));
    }
    long jobId = job.header().jobId();
    return CommitDecision.resolveOutcome(gateway, jobId)
        .handle(
            committed -> leadership.propose(new MetadataCommand.ResolveBlock(jobId, committed)),
            failure ->
                failure instanceof SqlException
                    ? leadership.sleep(DECISION_RETRY_MILLIS)
                    : Promise.failed(failure));
  }

  private Promise<Unit> runStep() {
    long version = leadership.getState().getCatalogVersion();
    boolean hasBackfill = getJob().getStep().hasBackfill();
    return broadcast
        .rollOutVersion(version, hasBackfill)
        .then(_ -> leadership.runIfActive(() -> runStepWorks(getJob().progress())))
        .then(
            _ ->
                hasBackfill
                    ? leadership.runIfActive(() -> broadcast.completeVersion(version))
                    : Promise.done())
        .then(
            _ ->
                leadership.runIfActive(
                    () -> getJob().isAtLastStep() ? finishJob(version) : awaitRecentCascades()))
        .then(_ -> leadership.propose(new MetadataCommand.CompleteStep(version)));
  }

  /**
   * After a backfill, waits for the cascades that began during it. Otherwise the next version
   * would, and that one may hold deletes back.
   */
  private Promise<Unit> awaitRecentCascades() {
    Job job = getJob();
    if (job.isWorkCancelled()
        || job.getStep().works().stream().noneMatch(Work.Backfill.class::isInstance)) {
      return Promise.done();
    }
    List<Integer> foreignKeyIds =
        CascadeBarrier.listAffectedKeyIds(
            leadership.getState().image().catalog(),
            job.steps().subList(job.stepIndex() + 1, job.steps().size()));
    return foreignKeyIds.isEmpty() ? Promise.done() : broadcast.awaitCascades(foreignKeyIds);
  }

  /** Starts again if a store was restored meanwhile, since it may have lost finished work. */
  private Promise<Unit> runStepWorks(WorkProgress progress) {
    workRestoreCount = leadership.getState().restoreCount();
    return runWorks(getJob().getStep().works(), progress)
        .then(
            _ ->
                leadership.runIfActive(
                    () -> isProgressValid() ? Promise.done() : runStepWorks(WorkProgress.INITIAL)));
  }

  private boolean isWorkCancelled() {
    Job job = leadership.getState().job();
    return job == null || job.isWorkCancelled();
  }

  private boolean isProgressValid() {
    return workRestoreCount == leadership.getState().restoreCount();
  }

  private Promise<Unit> runWorks(List<Work> works, WorkProgress progress) {
    if (progress.workIndex() >= works.size() || getJob().isWorkCancelled()) {
      return Promise.done();
    }
    var coordinator =
        new WorkCoordinator(
            gateway,
            leadership,
            works.get(progress.workIndex()),
            BitSet.valueOf(progress.completedPartitions()),
            this::isWorkCancelled);
    runningWork = coordinator;
    runningWorkIndex = progress.workIndex();
    return coordinator
        .runWork()
        .then(
            _ ->
                leadership.runIfActive(
                    () -> {
                      runningWork = null;
                      backfillInterrupted |=
                          coordinator.wasInterrupted()
                              && coordinator.getWork() instanceof Work.Backfill;
                      JobError error = coordinator.getError();
                      return error != null
                          ? leadership.propose(createFailure(getJob(), error))
                          : runWorks(
                              works, new WorkProgress(progress.workIndex() + 1, new byte[0]));
                    }));
  }

  /** A block may survive the failure of a statement, through a savepoint. */
  private static MetadataCommand createFailure(Job job, JobError error) {
    long jobId = job.header().jobId();
    return job.block() == null
        ? new MetadataCommand.FailJob(jobId, error)
        : new MetadataCommand.FailBatch(jobId, job.block().batchNumber(), error);
  }

  private Promise<Unit> finishJob(long version) {
    Job job = getJob();
    Set<Integer> liveIds = leadership.getState().image().catalog().collectRelationIds();
    List<Integer> droppedIds =
        job.droppedRelationIds().stream().filter(id -> !liveIds.contains(id)).distinct().toList();
    List<Work> cleanups = backfillInterrupted ? listCleanups(job, liveIds) : List.of();
    backfillInterrupted = false;
    return Promise.all(
            List.of(broadcast.retirePredecessor(version), broadcast.dropRelations(droppedIds)))
        .then(
            _ ->
                Parallel.forEach(
                    cleanups,
                    1,
                    work ->
                        new WorkCoordinator(
                                gateway, leadership, work, new BitSet(), this::isWorkCancelled)
                            .runWork()));
  }

  /** The backfill's version is closed by now, so no interrupted task can still add an entry. */
  private static List<Work> listCleanups(Job job, Set<Integer> liveIds) {
    var cleanups = new ArrayList<Work>();
    for (RolloutStep step : job.steps()) {
      for (Work work : step.works()) {
        if (work instanceof Work.Backfill(int tableId, List<Integer> indexIds)) {
          indexIds.stream()
              .filter(liveIds::contains)
              .forEach(indexId -> cleanups.add(new Work.RemoveStaleEntries(tableId, indexId)));
        }
      }
    }
    return cleanups;
  }

  private Promise<Unit> recordProgress() {
    if (runningWork == null || !isProgressValid()) {
      return Promise.done();
    }
    var progress =
        new WorkProgress(runningWorkIndex, runningWork.getCompletedPartitionIds().toByteArray());
    return leadership.propose(
        new MetadataCommand.RecordProgress(leadership.getState().getCatalogVersion(), progress));
  }

  private String describeState(Job job) {
    if (job.error() != null) {
      return "rolling back";
    }
    if (job.isAwaitingBlock()) {
      return "staged";
    }
    return switch (runningWork == null ? null : runningWork.getWork()) {
      case null -> "running";
      case Work.RemoveStaleEntries _,
          Work.Backfill _,
          Work.CopyRows _,
          Work.RepairEntries _,
          Work.RepairRows _ ->
          "backfilling";
      case Work.ValidateRows _, Work.ValidateUnique _, Work.ValidateReferences _ -> "validating";
    };
  }

  private double computeProgress(Job job) {

    double total = 0;
    double completed = 0;
    for (int index = 0; index < job.steps().size(); index++) {
      double weight = 1 + WORK_WEIGHT * job.steps().get(index).works().size();
      total += weight;
      completed += index < job.stepIndex() ? weight : 0;
    }
    if (runningWork != null) {
      double partitionCount = leadership.getState().image().topology().getPartitionCount();
      completed +=
          WORK_WEIGHT
              * (runningWorkIndex
                  + runningWork.getCompletedPartitionIds().cardinality() / partitionCount);
    }
    return completed / total;
  }

  private SchemaChangeStatus createStatus(
      JobHeader header, String state, double progress, @Nullable JobError error) {
    return new SchemaChangeStatus(
        header.jobId(),
        header.statement(),
        state,
        progress,
        error == null ? null : error.formatText(),
        leadership.getState().findJob(header.jobId()) == null ? null : broadcast.describeWait());
  }
}
