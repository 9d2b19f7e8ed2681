package io.kindb.control.metadata;

import io.kindb.control.plan.RolloutStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job that belongs to a transaction block whose outcome is not known yet. The block
 * submits its steps in batches, one for each statement that affects other sessions.
 *
 * <p>Transitions: IDLE to RUNNING (a batch with steps); RUNNING to IDLE (its last step is complete,
 * or it has failed). A job leaves the block behind when it turns back, or when the block is found
 * to have committed.
 *
 * @param batchNumber the number of the latest batch, counted from 1
 * @param batchError why that batch stopped at the current version
 * @param commitSteps the steps that publish the changes. Once they are present the block may commit
 *     at any moment, so only the record of its decision can turn the job back.
 * @param endCause if set, the job is to read that record, and has this error unless it committed
 */
public record OpenBlock(
    int batchNumber,
    boolean idle,
    @Nullable JobError batchError,
    List<RolloutStep> commitSteps,
    @Nullable JobError endCause) {
  static final OpenBlock INITIAL = new OpenBlock(0, true, null, List.of(), null);

  boolean mayCommit() {
    return !commitSteps.isEmpty();
  }

  boolean canFailBatch(int number) {
    return number == batchNumber && !idle && !mayCommit() && batchError == null;
  }

  OpenBlock withIdle() {
    return new OpenBlock(batchNumber, true, batchError, commitSteps, endCause);
  }

  OpenBlock withBatchError(JobError error) {
    return new OpenBlock(batchNumber, idle, error, commitSteps, endCause);
  }

  OpenBlock withEndCause(JobError cause) {
    return endCause != null
        ? this
        : new OpenBlock(batchNumber, idle, batchError, commitSteps, cause);
  }
}
