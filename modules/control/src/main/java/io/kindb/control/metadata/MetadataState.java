package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogVersions;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.PendingChange;
import io.kindb.control.plan.RolloutStep;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the metadata group.
 *
 * <p>Invariant (I14): one job runs at a time, and a version is published only when no job is
 * running, or after {@code CompleteStep} for the version before it. A background job publishes
 * nothing, and no version changes the elements that it {@link PendingChange reserves}.
 *
 * @param recentResults the most recently finished jobs, oldest first
 * @param restoreCount the number of signs that a log has lost its end: starts of restored stores,
 *     and adopted images
 * @param resolvedRestoreCount the {@code restoreCount} up to which no lost version can be reused
 * @param backgroundJobs the jobs whose long works let other jobs run meanwhile
 */
public record MetadataState(
    ClusterImage image,
    @Nullable Job job,
    List<JobResult> recentResults,
    @Since(4) long restoreCount,
    @Since(4) long resolvedRestoreCount,
    @Since(5) List<Job> backgroundJobs) {
  private static final int MAX_RESULT_COUNT = 256;

  public MetadataState(ClusterImage image, @Nullable Job job, List<JobResult> recentResults) {
    this(image, job, recentResults, 0, 0, List.of());
  }

  /** The state after a command, and the change of the image if there is one. */
  record Transition(MetadataState state, @Nullable ImageDelta delta) {}

  public long getCatalogVersion() {
    return image.catalog().version();
  }

  public boolean hasUnresolvedRestore() {
    return resolvedRestoreCount < restoreCount;
  }

  /** Returns the background jobs, and then the running one. */
  public List<Job> listJobs() {
    return Stream.concat(backgroundJobs.stream(), Stream.ofNullable(job)).toList();
  }

  public List<PendingChange> listPendingChanges() {
    return backgroundJobs.stream().map(other -> other.describeChange(image.catalog())).toList();
  }

  /** Returns the running or background job with that id. */
  public @Nullable Job findJob(long jobId) {
    return job != null && job.header().jobId() == jobId ? job : findBackgroundJob(jobId);
  }

  public @Nullable Job findBackgroundJob(long jobId) {
    return backgroundJobs.stream()
        .filter(other -> other.header().jobId() == jobId)
        .findAny()
        .orElse(null);
  }

  public @Nullable JobResult findResult(long jobId) {
    return recentResults.stream()
        .filter(result -> result.header().jobId() == jobId)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether an image with these numbers is ahead of this state, and can be adopted now. A
   * running job ends first, because it may publish the lost catalog versions again.
   */
  public boolean canAdoptImage(long revision, long catalogVersion) {
    return catalogVersion > getCatalogVersion() ? job == null : revision > image.revision();
  }

  /**
   * Returns whether a node's {@code catalogVersion} is so far ahead that the partitions at this
   * state's version refuse it, and so hold no write that depends on it.
   */
  public boolean canSkipCatalogVersion(long catalogVersion) {
    return catalogVersion > getCatalogVersion() + 1;
  }

  public MetadataState withCommand(MetadataCommand command) {
    return applyCommand(command).state();
  }

  Transition applyCommand(MetadataCommand command) {
    var unchanged = new Transition(this, null);
    return switch (command) {
      case MetadataCommand.Found _,
          MetadataCommand.UpdateLogHold _,
          MetadataCommand.SaveBackupState _,
          MetadataCommand.CreateEncryptionKey _ ->
          unchanged;
      case MetadataCommand.Stamped stamped -> applyCommand(stamped.command());
      case MetadataCommand.AdoptImage(ClusterImage other, long generation) ->
          adoptImage(other, generation);
      case MetadataCommand.RecordRestore _ -> recordRestore(image);
      case MetadataCommand.ResolveRestores(long count) ->
          new Transition(
              new MetadataState(image, job, recentResults, restoreCount, count, backgroundJobs),
              null);
      case MetadataCommand.ChangeTopology(var change) -> applyDelta(change, job);
      case MetadataCommand.ChangeGateways(var change) -> applyDelta(change, job);
      case MetadataCommand.StartJob(JobHeader header, List<RolloutStep> steps) ->
          job == null && header.jobId() == getCatalogVersion() + 1
              ? publishStep(Job.create(header, steps, image.catalog()))
              : unchanged;
      case MetadataCommand.CompleteStep(long version) ->
          job != null && version == getCatalogVersion() ? completeStep(job) : unchanged;
      case MetadataCommand.RecordProgress(long version, WorkProgress progress) ->
          job != null && version == getCatalogVersion()
              ? replaceJob(job.withProgress(progress))
              : unchanged;
      case MetadataCommand.FailJob(long jobId, JobError error) ->
          job != null && job.header().jobId() == jobId
              ? replaceJob(job.withError(error))
              : updateBackgroundJob(jobId, failed -> failed.withError(error));
      case MetadataCommand.DetachJob(long version) ->
          job != null && version == getCatalogVersion() && job.canRunInBackground()
              ? withBackgroundJobs(listJobs()).replaceJob(null)
              : unchanged;
      case MetadataCommand.RecordBackgroundProgress(
              long jobId,
              long count,
              WorkProgress progress) ->
          count == restoreCount
              ? updateBackgroundJob(jobId, other -> other.withProgress(progress))
              : unchanged;
      case MetadataCommand.ResumeJob(long jobId, long version) ->
          job == null && version == getCatalogVersion() ? resumeJob(jobId) : unchanged;
      case MetadataCommand.StartBlock(JobHeader header) ->
          job == null && header.jobId() == getCatalogVersion() + 1
              ? replaceJob(Job.createForBlock(header, image.catalog()))
              : unchanged;
      case MetadataCommand.StartBatch start -> startBatch(findJob(start.jobId()), start);
      case MetadataCommand.FailBatch failure -> failBatch(findJob(failure.jobId()), failure);
      case MetadataCommand.ResolveBlock(long jobId, boolean committed) ->
          resolveBlock(findJob(jobId), committed);
    };
  }

  private Transition adoptImage(ClusterImage other, long generation) {
    if (generation > CatalogVersions.getGeneration(getCatalogVersion())) {
      return recordRestore(image.withCatalogGeneration(generation).mergeImage(other));
    }
    return canAdoptImage(other.revision(), other.catalog().version())
        ? removeSupersededJobs(image.mergeImage(other).catalog())
            .recordRestore(image.mergeImage(other))
        : new Transition(this, null);
  }

  /** Removes the background jobs that have continued in the lost versions up to {@code adopted}. */
  private MetadataState removeSupersededJobs(Catalog adopted) {
    Set<Integer> changedIds = CatalogDelta.compute(image.catalog(), adopted).collectElementIds();
    return withBackgroundJobs(
        backgroundJobs.stream()
            .filter(other -> !other.describeChange(image.catalog()).reservesAny(changedIds))
            .toList());
  }

  private Transition recordRestore(ClusterImage newImage) {
    return new Transition(
        new MetadataState(
            newImage,
            job == null ? null : job.withProgress(WorkProgress.INITIAL),
            recentResults,
            restoreCount + 1,
            resolvedRestoreCount,
            backgroundJobs.stream()
                .map(other -> other.withProgress(WorkProgress.INITIAL))
                .toList()),
        null);
  }

  private Transition resumeJob(long jobId) {
    Job resumed = findBackgroundJob(jobId);
    return resumed == null
        ? new Transition(this, null)
        : withBackgroundJobs(
                backgroundJobs.stream().filter(other -> other.header().jobId() != jobId).toList())
            .publishStep(resumed.reserveIds(image.catalog().nextId()));
  }

  private Transition updateBackgroundJob(long jobId, UnaryOperator<Job> update) {
    return new Transition(
        withBackgroundJobs(
            backgroundJobs.stream()
                .map(other -> other.header().jobId() == jobId ? update.apply(other) : other)
                .toList()),
        null);
  }

  private MetadataState withBackgroundJobs(List<Job> newJobs) {
    return new MetadataState(
        image, job, recentResults, restoreCount, resolvedRestoreCount, newJobs);
  }

  private Transition startBatch(@Nullable Job blockJob, MetadataCommand.StartBatch command) {
    if (blockJob == null || !blockJob.acceptsBatch(command.batch().number())) {
      return new Transition(this, null);
    }
    Batch batch = new RollbackElements(blockJob).expandBatch(command);
    Job newJob = blockJob.withBatch(batch);
    return batch.steps().isEmpty()
        ? replaceJob(newJob)
        : publishStep(newJob.advanceStep(image.catalog()));
  }

  private Transition failBatch(@Nullable Job blockJob, MetadataCommand.FailBatch failure) {
    OpenBlock block = blockJob == null ? null : blockJob.block();
    return block != null && block.canFailBatch(failure.batchNumber())
        ? replaceJob(requireNonNull(blockJob).withBlock(block.withBatchError(failure.error())))
        : new Transition(this, null);
  }

  private Transition resolveBlock(@Nullable Job blockJob, boolean committed) {
    OpenBlock block = blockJob == null ? null : blockJob.block();
    return block != null && block.idle() && block.endCause() != null
        ? publishStep(requireNonNull(blockJob).withOutcome(committed).advanceStep(image.catalog()))
        : new Transition(this, null);
  }

  private Transition completeStep(Job runningJob) {
    if (runningJob.isAtEndOfBatch()) {
      return replaceJob(runningJob.withBlock(requireNonNull(runningJob.block()).withIdle()));
    }
    if (!runningJob.isAtLastStep()) {
      return publishStep(runningJob.advanceStep(image.catalog()));
    }
    var results = new ArrayList<>(recentResults);
    results.add(new JobResult(runningJob.header(), getCatalogVersion(), runningJob.error()));
    if (results.size() > MAX_RESULT_COUNT) {
      results.removeFirst();
    }
    return new Transition(
        new MetadataState(image, null, results, restoreCount, resolvedRestoreCount, backgroundJobs),
        null);
  }

  private Transition publishStep(Job newJob) {
    RolloutStep step = newJob.getStep();
    return applyDelta(
        new ImageDelta.CatalogChange(step.delta(), newJob.isTransitional(), List.of()), newJob);
  }

  private Transition applyDelta(ImageDelta delta, @Nullable Job newJob) {
    return new Transition(
        new MetadataState(
            image.applyDelta(delta),
            newJob,
            recentResults,
            restoreCount,
            resolvedRestoreCount,
            backgroundJobs),
        delta);
  }

  private Transition replaceJob(@Nullable Job newJob) {
    return new Transition(
        new MetadataState(
            image, newJob, recentResults, restoreCount, resolvedRestoreCount, backgroundJobs),
        null);
  }
}
