package io.kindb.control.job;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.image.ImageStore;
import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.plan.RolloutStep;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives the jobs while this node leads the metadata group.
 *
 * <p>For each step: roll out the version, run its work, then record its completion, which publishes
 * the next version. The last step also retires its predecessor and reclaims dropped data. Work that
 * stopped early counts as complete only if the job's error is recorded first. The job of a
 * transaction block pauses after each batch, and continues according to the block's {@link
 * CommitDecision}.
 *
 * <p>A job whose works take long moves to the background, and other jobs run. When its works have
 * ended it takes a turn and publishes its step again. Only that version is recorded as having its
 * backfill, so a partition that has lost a part of the backfill refuses the next one.
 */
public final class JobRunner {
  private static final long IDLE_WAIT_MILLIS = 60_000;

  private static final long DECISION_RETRY_MILLIS = 100;

  /** Shorter works are not worth the additional version. */
  private static final long FOREGROUND_WORK_MILLIS = 500;

  /** Each backfill buffers up to a sixteenth of the memory budget. */
  private static final int MAX_BACKGROUND_JOB_COUNT = 3;

  /** In a job's progress, a pass over the data counts as this many versions. */
  private static final double WORK_WEIGHT = 20;

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final ImageStore imageStore;
  private final PartitionBroadcast broadcast;
  private final JobQueue queue;
  private final Function<MetadataRequest.AcquireDdlLock, Promise<MetadataResponse>> lockService;
  private final Map<Long, StepWorks> worksByJobId = new HashMap<>();

  /** The jobs with a backfill task that may have ended between its write and its recheck. */
  private final Set<Long> interruptedJobIds = new HashSet<>();

  private Promise<Unit> detachment = Promise.done();

  /** {@code lockService} gives a background job its turn, as it does to a statement. */
  public JobRunner(
      Gateway gateway,
      MetadataLeadership leadership,
      ImageStore imageStore,
      JobQueue queue,
      Function<MetadataRequest.AcquireDdlLock, Promise<MetadataResponse>> lockService) {
    this.gateway = gateway;
    this.leadership = leadership;
    this.imageStore = imageStore;
    this.queue = queue;
    this.lockService = lockService;
    broadcast = new PartitionBroadcast(leadership, gateway.router());
    leadership.getState().listJobs().forEach(job -> interruptedJobIds.add(job.header().jobId()));
  }

  public void start() {
    leadership.getState().backgroundJobs().forEach(job -> resumeAfter(job.header(), runWorks(job)));
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(this::hasRunnableJob, IDLE_WAIT_MILLIS)
                .then(_ -> hasRunnableJob() ? advanceJob() : Promise.done()));
  }

  /** Returns the recent jobs and the unfinished ones. */
  public List<SchemaChangeStatus> listJobs() {
    MetadataState state = leadership.getState();
    var jobs = new ArrayList<SchemaChangeStatus>();
    for (JobResult result : state.recentResults()) {
      jobs.add(
          createStatus(
              result.header(), result.error() == null ? "succeeded" : "failed", 1, result.error()));
    }
    for (Job job : state.listJobs()) {
      jobs.add(createStatus(job.header(), describeState(job), computeProgress(job), job.error()));
    }
    return jobs;
  }

  private Job getJob() {
    return requireNonNull(leadership.getState().job());
  }

  private boolean hasRunnableJob() {
    Job job = leadership.getState().job();
    return job == null ? queue.isAwaitingRetirement() : !job.isAwaitingBlock();
  }

  private Promise<Unit> advanceJob() {
    Job job = leadership.getState().job();
    if (job == null) {
      return retirePredecessor(leadership.getState().getCatalogVersion());
    }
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
    return broadcast
        .rollOutVersion(version, getJob().getStep().hasBackfill())
        .then(_ -> leadership.runIfActive(() -> runWorksOrDetach(version)));
  }

  /** Completes when the step is complete, or its job is in the background. */
  private Promise<Unit> runWorksOrDetach(long version) {
    JobHeader header = getJob().header();
    Promise<Unit> works = runWorks(getJob());
    BooleanSupplier isDetached =
        () -> leadership.getState().findBackgroundJob(header.jobId()) != null;
    return Promise.repeatWhile(
            () ->
                leadership
                    .waitUntil(works::isDone, FOREGROUND_WORK_MILLIS)
                    .then(
                        isDone ->
                            isDone || !canDetachJob(version) ? Promise.done() : detachJob(version))
                    .map(_ -> !works.isDone() && !isDetached.getAsBoolean()))
        .then(
            _ -> {
              if (!isDetached.getAsBoolean()) {
                return works.then(_ -> leadership.runIfActive(() -> completeStep(version)));
              }
              resumeAfter(header, works);
              return Promise.done();
            });
  }

  private boolean canDetachJob(long version) {
    MetadataState state = leadership.getState();
    return state.getCatalogVersion() == version
        && state.backgroundJobs().size() < MAX_BACKGROUND_JOB_COUNT
        && getJob().canRunInBackground();
  }

  private Promise<Unit> detachJob(long version) {
    detachment = leadership.propose(new MetadataCommand.DetachJob(version));
    return detachment;
  }

  private void resumeAfter(JobHeader header, Promise<Unit> works) {
    leadership.superviseDuty(works.then(_ -> queue.resumeJob(header, lockService)));
  }

  /** The progress of a background job is complete before it is resumed, so no work is repeated. */
  private Promise<Unit> runWorks(Job job) {
    long jobId = job.header().jobId();
    var works = new StepWorks(gateway, leadership, job);
    worksByJobId.put(jobId, works);
    Promise<Unit> completion =
        works
            .runAll(job.progress())
            .then(_ -> detachment)
            .then(
                _ -> {
                  if (works.wasBackfillInterrupted()) {
                    interruptedJobIds.add(jobId);
                  }
                  return leadership.getState().findBackgroundJob(jobId) == null
                      ? Promise.done()
                      : works.recordProgress();
                })
            .andFinally(() -> worksByJobId.remove(jobId));
    completion.onComplete((_, _) -> gateway.loop().execute(leadership::signalChange));
    return completion;
  }

  private Promise<Unit> completeStep(long version) {
    return (getJob().getStep().hasBackfill() ? broadcast.completeVersion(version) : Promise.done())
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
    if (job.isWorkCancelled() || job.getStep().works().stream().noneMatch(Work::writesEntries)) {
      return Promise.done();
    }
    List<Integer> foreignKeyIds =
        CascadeBarrier.listAffectedKeyIds(
            leadership.getState().image().catalog(),
            job.steps().subList(job.stepIndex() + 1, job.steps().size()));
    return foreignKeyIds.isEmpty() ? Promise.done() : broadcast.awaitCascades(foreignKeyIds);
  }

  private Promise<Unit> retirePredecessor(long version) {
    return broadcast
        .retirePredecessor(version, leadership.getState().backgroundJobs().isEmpty())
        .map(
            done -> {
              queue.recordSoleLiveVersion(version);
              return done;
            });
  }

  private Promise<Unit> finishJob(long version) {
    Job job = getJob();
    Set<Integer> liveIds = leadership.getState().image().catalog().collectRelationIds();
    List<Integer> droppedIds =
        job.droppedRelationIds().stream().filter(id -> !liveIds.contains(id)).distinct().toList();
    List<Work> cleanups =
        interruptedJobIds.remove(job.header().jobId()) ? listCleanups(job, liveIds) : List.of();

    // If the metadata log loses its end, only the saved image defines what the partitions store.
    Promise<Unit> drop =
        imageStore
            .flushImage()
            .then(_ -> leadership.runIfActive(() -> broadcast.dropRelations(droppedIds)));
    return Promise.all(List.of(retirePredecessor(version), drop))
        .then(
            _ ->
                Parallel.forEach(
                    cleanups,
                    1,
                    work ->
                        new WorkCoordinator(gateway, leadership, work, new BitSet(), () -> false)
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

  private String describeState(Job job) {
    if (job.error() != null) {
      return "rolling back";
    }
    if (job.isAwaitingBlock()) {
      return "staged";
    }
    StepWorks works = worksByJobId.get(job.header().jobId());
    return switch (works == null ? null : works.getRunningWork()) {
      case null -> "running";
      case Work.RemoveStaleEntries _,
          Work.Backfill _,
          Work.CopyRows _,
          Work.MarkChanges _,
          Work.CopyChanges _,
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
    StepWorks works = worksByJobId.get(job.header().jobId());
    completed +=
        WORK_WEIGHT * (works == null ? job.progress().workIndex() : works.countCompletedWorks());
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
