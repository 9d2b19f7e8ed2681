package io.kindb.control.metadata;

import io.kindb.catalog.Catalog;
import io.kindb.control.plan.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The running schema change. The cluster's newest catalog version is that of its current step.
 *
 * @param error set when the job fails or is cancelled; it turns back at its next step
 * @param rollingBack whether {@code steps} have been replaced by those of the rollback
 * @param droppedRelationIds the relations to reclaim when the job ends
 */
public record Job(
    JobHeader header,
    List<Step> steps,
    int stepIndex,
    WorkProgress progress,
    @Nullable JobError error,
    boolean rollingBack,
    List<Integer> droppedRelationIds) {

  static Job create(JobHeader header, List<Step> steps, Catalog base) {
    return new Job(header, steps, -1, WorkProgress.INITIAL, null, false, List.of())
        .advanceStep(base);
  }

  public Step getStep() {
    return steps.get(stepIndex);
  }

  /** Returns whether the job has failed and has yet to turn back. */
  public boolean isRollbackPending() {
    return error != null && !rollingBack;
  }

  public boolean isAtLastStep() {
    return stepIndex == steps.size() - 1 && !isRollbackPending();
  }

  /** Returns the job at the step that follows {@code catalog}, which is the current version. */
  Job advanceStep(Catalog catalog) {
    List<Step> newSteps = isRollbackPending() ? getStep().createRollbackSteps() : steps;
    int newIndex = isRollbackPending() ? 0 : stepIndex + 1;
    var droppedIds = new ArrayList<>(droppedRelationIds);
    droppedIds.addAll(newSteps.get(newIndex).listAbandonedRelationIds(catalog));
    return new Job(
        header, newSteps, newIndex, WorkProgress.INITIAL, error, error != null, droppedIds);
  }

  /** Returns the job with {@code cause} as its error, unless it has one or cannot be undone. */
  Job withError(JobError cause) {
    return error != null || getStep().rollback().isEmpty()
        ? this
        : new Job(header, steps, stepIndex, progress, cause, false, droppedRelationIds);
  }

  Job withProgress(WorkProgress newProgress) {
    return new Job(header, steps, stepIndex, newProgress, error, rollingBack, droppedRelationIds);
  }
}
