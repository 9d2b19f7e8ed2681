package io.kindb.control.metadata;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.plan.RolloutStep;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;

/** An entry of the metadata group's log. One whose precondition no longer holds has no effect. */
public sealed interface MetadataCommand {
  /** Sets the first image, which the founders have received from the node that ran the init. */
  @Tag(1)
  record Found(ClusterImage image) implements MetadataCommand {}

  /** The leader has at most one of these outstanding, so it is based on the current topology. */
  @Tag(2)
  record ChangeTopology(ImageDelta.TopologyChange change) implements MetadataCommand {}

  @Tag(50)
  @Since(7)
  record ChangeGateways(ImageDelta.GatewayChange change) implements MetadataCommand {}

  /** Publishes a job's first version, if no job is running and its base is the current version. */
  @Tag(3)
  record StartJob(JobHeader header, List<RolloutStep> steps) implements MetadataCommand {}

  /**
   * States that {@code catalogVersion} is rolled out and its work has ended. Publishes the job's
   * next version, or finishes the job.
   */
  @Tag(4)
  record CompleteStep(long catalogVersion) implements MetadataCommand {}

  @Tag(5)
  record RecordProgress(long catalogVersion, WorkProgress progress) implements MetadataCommand {}

  @Tag(6)
  record FailJob(long jobId, JobError error) implements MetadataCommand {}

  /** As {@code StartJob}, for the job of a transaction block. It publishes nothing yet. */
  @Tag(7)
  @Since(2)
  record StartBlock(JobHeader header) implements MetadataCommand {}

  /**
   * Publishes the first step of {@code batch}, if the job awaits a batch with that number.
   *
   * @param inheritedIds for each delta of the batch's rollbacks, the {@link RollbackElements} that
   *     it omits. Empty if the batch is complete
   */
  @Tag(8)
  @Since(2)
  record StartBatch(long jobId, Batch batch, @Since(6) List<List<Integer>> inheritedIds)
      implements MetadataCommand {}

  /** Ends a running batch with its current step. */
  @Tag(9)
  @Since(2)
  record FailBatch(long jobId, int batchNumber, JobError error) implements MetadataCommand {}

  /** States the decision of a block that has ended, and publishes the first step that follows. */
  @Tag(10)
  @Since(2)
  record ResolveBlock(long jobId, boolean committed) implements MetadataCommand {}

  /**
   * Continues from a node's {@code image}, if that has revisions which the log has lost.
   *
   * @param generation the generation in which the log's own catalog supersedes that of {@code
   *     image}, or 0 to take the later catalog
   */
  @Tag(11)
  @Since(4)
  record AdoptImage(ClusterImage image, long generation) implements MetadataCommand {}

  /** States that a node has started on a store that may have lost synced writes. */
  @Tag(21)
  @Since(4)
  record RecordRestore() implements MetadataCommand {}

  /** States that no version which the first {@code restoreCount} restores lost can be reused. */
  @Tag(22)
  @Since(4)
  record ResolveRestores(long restoreCount) implements MetadataCommand {}

  /** Gives {@code command} its timestamp in the {@link MetadataLog} (L2). */
  @Tag(30)
  @Since(5)
  record Stamped(long timestamp, MetadataCommand command) implements MetadataCommand {}

  @Tag(31)
  @Since(5)
  record UpdateLogHold(LogHoldUpdate update) implements MetadataCommand {}

  /**
   * Moves the running job to the background, if {@code catalogVersion} is current. That version
   * must be rolled out.
   */
  @Tag(40)
  @Since(5)
  record DetachJob(long catalogVersion) implements MetadataCommand {}

  /** As {@code RecordProgress}, unless a restore has followed the first {@code restoreCount}. */
  @Tag(41)
  @Since(5)
  record RecordBackgroundProgress(long jobId, long restoreCount, WorkProgress progress)
      implements MetadataCommand {}

  /**
   * Makes a background job the running one, and publishes its current step again, if no job is
   * running and {@code catalogVersion} is current.
   */
  @Tag(42)
  @Since(5)
  record ResumeJob(long jobId, long catalogVersion) implements MetadataCommand {}

  /** Replaces the state of the cluster's backup, which the group only stores. */
  @Tag(32)
  @Since(5)
  record SaveBackupState(byte[] state) implements MetadataCommand {}

  /** Sets {@link UnloggedState#encryptionKey}, unless the cluster has one. */
  @Tag(33)
  @Since(5)
  record CreateEncryptionKey(byte[] key) implements MetadataCommand {}
}
