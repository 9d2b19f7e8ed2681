package io.kindb.control.metadata;

import io.kindb.control.AdminRequest;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.plan.RolloutStep;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.replication.DiskReport;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the metadata leader. Each is idempotent, and may also yield {@code NotLeader}. */
public sealed interface MetadataRequest {
  Service<MetadataRequest, MetadataResponse> SERVICE =
      new Service<>(
          42,
          RecordCodec.create(MetadataRequest.class),
          RecordCodec.create(MetadataResponse.class));

  /** The longest time for which the leader holds a request that waits for something. */
  long MAX_WAIT_MILLIS = 1_500;

  /**
   * A node's heartbeat. Yields {@code Update}; with {@code awaitChange}, not before the image
   * passes {@code revision} or the wait ends. So each change is pushed to every node as it is
   * applied.
   *
   * @param servesReads whether the sender has pinned snapshots, or replicas that can still pin one
   * @param hasPins whether it has pinned snapshots
   * @param catalogVersion that of the sender's image
   * @param reportsRestore whether the sender's store may have lost synced writes. The request then
   *     yields {@code Done} once the log has recorded that
   */
  @Tag(1)
  record Watch(
      NodeDescriptor sender,
      long revision,
      boolean awaitChange,
      @Since(4) boolean servesReads,
      @Since(4) boolean hasPins,
      @Since(4) long catalogVersion,
      @Since(4) boolean reportsRestore,
      @Since(5) @Nullable DiskReport disk)
      implements MetadataRequest {}

  /**
   * Adds a gateway, or a member for a store that has none. Yields {@code Update} with the whole
   * image.
   */
  @Tag(2)
  record AdmitNode(NodeDescriptor node) implements MetadataRequest {}

  /** Reports the voters that a moving group has committed. Yields {@code Done}. */
  @Tag(3)
  record ReportMove(int groupId, long moveCount) implements MetadataRequest {}

  /**
   * Queues a DDL statement, in the order of {@code requestId}. Yields {@code Pending}, or {@code
   * DdlLockGranted} when it is first and no job is running.
   *
   * @param awaitedJobId a background job that must end first, or 0
   */
  @Tag(4)
  record AcquireDdlLock(TransactionId requestId, @Since(5) long awaitedJobId)
      implements MetadataRequest {}

  /**
   * Yields {@code Pending} until the cascades that were running at the statement's first request,
   * and follow one of {@code foreignKeyIds}, are complete. Then yields {@code Done}.
   */
  @Tag(30)
  record AwaitCascades(TransactionId requestId, String statement, List<Integer> foreignKeyIds)
      implements MetadataRequest {}

  /** Gives up a turn without starting a job. Yields {@code Done}. */
  @Tag(5)
  record ReleaseDdlLock(TransactionId requestId) implements MetadataRequest {}

  /**
   * Yields {@code Done}, {@code Rejected} if this request can never start the job, or {@code
   * UnknownJob}.
   *
   * @param startToken from before the confirmation of the session's advisory locks, or 0 if it has
   *     none
   */
  @Tag(6)
  record StartJob(JobHeader header, List<RolloutStep> steps, @Since(4) long startToken)
      implements MetadataRequest {}

  /** Yields {@code JobFinished}, {@code Pending} or {@code UnknownJob}. */
  @Tag(7)
  record AwaitJob(long jobId) implements MetadataRequest {}

  /** Yields {@code Done} if the job is rolling back, and otherwise {@code Rejected}. */
  @Tag(8)
  record CancelJob(long jobId) implements MetadataRequest {}

  /** Yields {@code Jobs}. */
  @Tag(9)
  record ListJobs() implements MetadataRequest {}

  /** Yields {@code Administered}. */
  @Tag(10)
  record Decommission(int nodeId) implements MetadataRequest {}

  /** Yields {@code Administered}. */
  @Tag(11)
  record Configure(AdminRequest.Configure settings) implements MetadataRequest {}

  /** Yields {@code Administered}. */
  @Tag(13)
  @Since(4)
  record StartDecommission(List<Integer> nodeIds) implements MetadataRequest {}

  /** Yields {@code PendingMoves}. */
  @Tag(12)
  record CountPendingMoves() implements MetadataRequest {}

  /** As {@code StartJob}, for the job of a transaction block. */
  @Tag(20)
  record StartBlock(JobHeader header) implements MetadataRequest {}

  /** Yields what {@code AwaitBatch} does. */
  @Tag(21)
  record StartBatch(long jobId, Batch batch) implements MetadataRequest {}

  /** Yields {@code BatchFinished}, {@code Pending}, or {@code Rejected} if the block has ended. */
  @Tag(22)
  record AwaitBatch(long jobId, int batchNumber) implements MetadataRequest {}

  /** Yields {@code Done}. */
  @Tag(23)
  record CancelBatch(long jobId, int batchNumber) implements MetadataRequest {}

  /** States that the block's session is alive. Yields {@code Done}. */
  @Tag(24)
  record RenewBlock(long jobId) implements MetadataRequest {}

  /**
   * Has the job publish the block if it has committed, and else reverse it. Yields {@code Done}.
   */
  @Tag(25)
  record EndBlock(long jobId) implements MetadataRequest {}

  /** Yields {@code JobOwner}. */
  @Tag(26)
  @Since(4)
  record GetJobOwner(boolean revokesStartToken) implements MetadataRequest {}

  /** Yields {@code StartToken}. */
  @Tag(27)
  @Since(4)
  record GetStartToken() implements MetadataRequest {}

  /** Yields {@code Done}. */
  @Tag(40)
  @Since(5)
  record UpdateLogHold(LogHoldUpdate update) implements MetadataRequest {}

  /**
   * Yields {@code LoggedCatalog} as {@link MetadataLog#readCatalog} finds it, or {@code Rejected}.
   */
  @Tag(41)
  @Since(5)
  record GetCatalog(long holderId, long version) implements MetadataRequest {}

  /** Yields {@code EncryptionKey}. The first request creates the key. */
  @Tag(45)
  @Since(5)
  record GetEncryptionKey() implements MetadataRequest {}

  /** Removes the sender, a gateway that is stopping. Yields {@code Done}. */
  @Tag(50)
  @Since(7)
  record RemoveGateway(NodeDescriptor sender) implements MetadataRequest {}
}
