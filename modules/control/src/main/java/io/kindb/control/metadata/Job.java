package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.PendingChange;
import io.kindb.control.plan.RolloutStep;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schema change. The cluster's newest catalog version has the definitions of its current step.
 *
 * @param error set when the job fails or is cancelled; it turns back at its next step
 * @param rollingBack whether {@code steps} have been replaced by those of the rollback
 * @param droppedRelationIds the relations to reclaim when the job ends, unless its last version has
 *     them
 * @param block null unless the job awaits the outcome of a transaction block. The first step of
 *     such a job is never run: it stands for the earlier batches.
 */
public record Job(
    JobHeader header,
    List<RolloutStep> steps,
    int stepIndex,
    WorkProgress progress,
    @Nullable JobError error,
    boolean rollingBack,
    List<Integer> droppedRelationIds,
    @Since(2) @Nullable OpenBlock block) {

  static Job create(JobHeader header, List<RolloutStep> steps, Catalog base) {
    return new Job(header, steps, -1, WorkProgress.INITIAL, null, false, List.of(), null)
        .advanceStep(base);
  }

  /** Even its rollback publishes a version, so no later job has the same id. */
  static Job createForBlock(JobHeader header, Catalog base) {
    CatalogDelta unchanged = CatalogDelta.compute(base, base);
    var step = new RolloutStep(unchanged, List.of(), List.of(unchanged));
    return new Job(
        header, List.of(step), 0, WorkProgress.INITIAL, null, false, List.of(), OpenBlock.INITIAL);
  }

  public SchemaChangeOwner getOwner() {
    return new SchemaChangeOwner(header.requestId(), block == null || block.mayCommit());
  }

  public RolloutStep getStep() {
    return steps.get(stepIndex);
  }

  /** Returns whether the job has failed and has yet to turn back. */
  public boolean isRollbackPending() {
    return error != null && !rollingBack;
  }

  /** Returns whether the work of the current step is no longer needed. */
  public boolean isWorkCancelled() {
    return isRollbackPending() || (block != null && block.batchError() != null);
  }

  /** Returns whether the version of the current step is {@link Catalog#transitional}. */
  boolean isTransitional() {
    return block != null ? block.mayCommit() : getStep().rollback().isEmpty() && !isAtLastStep();
  }

  /** Returns whether the job ends with its current step. */
  public boolean isAtLastStep() {
    return stepIndex == steps.size() - 1 && !isRollbackPending() && block == null;
  }

  /** Returns whether the job belongs to a block that its gateway may still continue. */
  public boolean isBlockOpen() {
    return block != null && error == null && block.endCause() == null;
  }

  /** Returns whether the current step is complete, and the next one is up to the block. */
  public boolean isAwaitingBlock() {
    return block != null && block.idle() && isBlockOpen();
  }

  public boolean acceptsBatch(int number) {
    return block != null
        && isAwaitingBlock()
        && !block.mayCommit()
        && number == block.batchNumber() + 1;
  }

  /** Returns whether the block has completed its batch with the current step. */
  boolean isAtEndOfBatch() {
    return block != null
        && error == null
        && (block.batchError() != null || stepIndex == steps.size() - 1);
  }

  /** Returns the job at the step that follows {@code catalog}, which is the current version. */
  Job advanceStep(Catalog catalog) {
    List<RolloutStep> newSteps = isRollbackPending() ? getStep().createRollbackSteps() : steps;
    int newIndex = isRollbackPending() ? 0 : stepIndex + 1;
    var droppedIds = new ArrayList<>(droppedRelationIds);
    droppedIds.addAll(newSteps.get(newIndex).listAbandonedRelationIds(catalog));
    return new Job(
        header,
        newSteps,
        newIndex,
        WorkProgress.INITIAL,
        error,
        error != null,
        droppedIds,
        error == null ? block : null);
  }

  /**
   * Returns whether the works of the current step may run while other jobs publish versions. Such a
   * job changes only tables and foreign keys.
   */
  public boolean canRunInBackground() {
    return block == null
        && error == null
        && !getStep().works().isEmpty()
        && !getStep().rollback().isEmpty()
        && steps.stream()
            .allMatch(
                step ->
                    step.delta().sequences().isEmpty()
                        && step.delta().objects().isEmpty()
                        && step.works().stream().allMatch(Work::canRunInBackground));
  }

  PendingChange describeChange(Catalog catalog) {
    return PendingChange.create(header.jobId(), catalog, steps.subList(stepIndex, steps.size()));
  }

  /**
   * Returns the job whose versions keep the ids that other jobs have taken, up to {@code nextId}.
   */
  Job reserveIds(int nextId) {
    List<RolloutStep> newSteps = steps.stream().map(step -> step.reserveIds(nextId)).toList();
    return new Job(
        header, newSteps, stepIndex, progress, error, rollingBack, droppedRelationIds, block);
  }

  /** Returns the job with {@code cause} as its error, unless it has one or cannot be undone. */
  Job withError(JobError cause) {
    if (block != null && block.mayCommit()) {
      return withBlock(block.withEndCause(cause));
    }
    return error != null || getStep().rollback().isEmpty()
        ? this
        : new Job(header, steps, stepIndex, progress, cause, false, droppedRelationIds, block);
  }

  Job withProgress(WorkProgress newProgress) {
    return new Job(
        header, steps, stepIndex, newProgress, error, rollingBack, droppedRelationIds, block);
  }

  Job withBlock(OpenBlock newBlock) {
    return new Job(
        header, steps, stepIndex, progress, error, rollingBack, droppedRelationIds, newBlock);
  }

  /** Returns the job with {@code batch} after its current step. */
  Job withBatch(Batch batch) {
    var droppedIds = new ArrayList<>(droppedRelationIds);
    droppedIds.addAll(batch.sequenceIds());
    var newBlock =
        new OpenBlock(batch.number(), batch.steps().isEmpty(), null, batch.commitSteps(), null);
    return new Job(
        header,
        appendSteps(batch.rollback(), batch.steps()),
        0,
        WorkProgress.INITIAL,
        null,
        false,
        droppedIds,
        newBlock);
  }

  /** Returns the job before the first step that publishes its block, or else reverses it. */
  Job withOutcome(boolean committed) {
    OpenBlock ended = requireNonNull(block);
    return new Job(
        header,
        appendSteps(getStep().rollback(), ended.commitSteps()),
        0,
        WorkProgress.INITIAL,
        committed ? null : ended.endCause(),
        false,
        droppedRelationIds,
        null);
  }

  /**
   * Of the steps so far only the backfills are kept, since the job may have to clean up after them.
   */
  private List<RolloutStep> appendSteps(List<CatalogDelta> rollback, List<RolloutStep> laterSteps) {
    List<Work> backfills =
        steps.subList(0, stepIndex + 1).stream()
            .flatMap(step -> step.works().stream())
            .filter(Work.Backfill.class::isInstance)
            .toList();
    var newSteps =
        new ArrayList<>(List.of(new RolloutStep(steps.getFirst().delta(), backfills, rollback)));
    newSteps.addAll(laterSteps);
    return newSteps;
  }
}
