package io.kindb.control.job;

import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.metadata.WorkProgress;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the works of one job's current step in order, and records their progress. */
final class StepWorks {
  private static final long CHECKPOINT_INTERVAL_MILLIS = 2_000;

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final long jobId;
  private final List<Work> works;
  private @Nullable WorkCoordinator runningWork;
  private int workIndex;
  private long restoreCount;
  private boolean backfillInterrupted;

  StepWorks(Gateway gateway, MetadataLeadership leadership, Job job) {
    this.gateway = gateway;
    this.leadership = leadership;
    jobId = job.header().jobId();
    works = job.getStep().works();
  }

  /** Completes when all works are complete, or the job's error is recorded. */
  Promise<Unit> runAll(WorkProgress progress) {
    Promise<Unit> completion = runUntilValid(progress);
    leadership.superviseDuty(
        Promise.repeatWhile(
            () ->
                leadership
                    .waitUntil(completion::isDone, CHECKPOINT_INTERVAL_MILLIS)
                    .then(
                        _ ->
                            completion.isDone()
                                ? Promise.of(false)
                                : recordProgress().map(_ -> true))));
    return completion;
  }

  @Nullable Work getRunningWork() {
    return runningWork == null ? null : runningWork.getWork();
  }

  /** Returns how many works are complete, with the complete fraction of the running one. */
  double countCompletedWorks() {
    double partitionCount = leadership.getState().image().topology().getPartitionCount();
    return workIndex + getCompletedPartitionIds().cardinality() / partitionCount;
  }

  /** Returns whether a backfill task may have ended between its write and its recheck. */
  boolean wasBackfillInterrupted() {
    return backfillInterrupted;
  }

  Promise<Unit> recordProgress() {
    MetadataState state = leadership.getState();
    var progress = new WorkProgress(workIndex, getCompletedPartitionIds().toByteArray());
    if (state.findBackgroundJob(jobId) != null) {
      return leadership.propose(
          new MetadataCommand.RecordBackgroundProgress(jobId, restoreCount, progress));
    }
    return isProgressValid() && !isCancelled()
        ? leadership.propose(
            new MetadataCommand.RecordProgress(state.getCatalogVersion(), progress))
        : Promise.done();
  }

  /** Starts again if a store was restored meanwhile, since it may have lost finished work. */
  private Promise<Unit> runUntilValid(WorkProgress progress) {
    restoreCount = leadership.getState().restoreCount();
    return runRemaining(progress)
        .then(
            _ ->
                leadership.runIfActive(
                    () ->
                        isProgressValid() ? Promise.done() : runUntilValid(WorkProgress.INITIAL)));
  }

  private Promise<Unit> runRemaining(WorkProgress progress) {
    workIndex = progress.workIndex();
    if (workIndex >= works.size() || isCancelled()) {
      return Promise.done();
    }
    var coordinator =
        new WorkCoordinator(
            gateway,
            leadership,
            works.get(workIndex),
            BitSet.valueOf(progress.completedPartitions()),
            this::isCancelled);
    runningWork = coordinator;
    return coordinator.runWork().then(_ -> leadership.runIfActive(() -> finishWork(coordinator)));
  }

  private Promise<Unit> finishWork(WorkCoordinator coordinator) {
    runningWork = null;
    backfillInterrupted |= coordinator.wasInterrupted() && coordinator.getWork().writesEntries();
    JobError error = coordinator.getError();
    Job job = leadership.getState().findJob(jobId);
    if (error != null && job != null) {
      // A block may survive the failure of a statement, through a savepoint.
      return leadership.propose(
          job.block() == null
              ? new MetadataCommand.FailJob(jobId, error)
              : new MetadataCommand.FailBatch(jobId, job.block().batchNumber(), error));
    }
    return isCancelled()
        ? Promise.done()
        : runRemaining(new WorkProgress(workIndex + 1, new byte[0]));
  }

  private BitSet getCompletedPartitionIds() {
    return runningWork == null ? new BitSet() : runningWork.getCompletedPartitionIds();
  }

  private boolean isCancelled() {
    Job job = leadership.getState().findJob(jobId);
    return job == null || job.isWorkCancelled();
  }

  private boolean isProgressValid() {
    return restoreCount == leadership.getState().restoreCount();
  }
}
