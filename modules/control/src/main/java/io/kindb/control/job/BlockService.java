package io.kindb.control.job;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.Batch;
import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.metadata.OpenBlock;
import io.kindb.control.metadata.RollbackElements;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/**
 * The metadata leader's side of the job of a transaction block.
 *
 * <p>A block whose gateway stays silent is ended. No safety depends on that timeout: a gateway that
 * is merely slow finds its catalog version closed, or its {@link CommitDecision} taken.
 */
public final class BlockService {
  static final long RENEWAL_INTERVAL_MILLIS = 1_000;
  private static final long SILENCE_TIMEOUT_MILLIS = 8_000;

  private final EventLoop loop;
  private final MetadataLeadership leadership;
  private long renewedJobId;
  private long renewalMillis;

  public BlockService(EventLoop loop, MetadataLeadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  public void start() {
    leadership.repeatWhileActive(
        () -> leadership.sleep(RENEWAL_INTERVAL_MILLIS).then(_ -> endSilentBlock()));
  }

  public Promise<MetadataResponse> startBatch(long jobId, Batch batch) {
    MetadataState state = leadership.getState();
    Job job = state.findJob(jobId);
    MetadataCommand command =
        job != null && job.acceptsBatch(batch.number())
            ? new RollbackElements(job).compactBatch(jobId, batch)
            : new MetadataCommand.StartBatch(jobId, batch, List.of());
    return leadership.propose(command).then(_ -> awaitBatch(jobId, batch.number()));
  }

  public Promise<MetadataResponse> awaitBatch(long jobId, int batchNumber) {
    return leadership
        .waitUntil(
            () -> !(describeBatch(jobId, batchNumber) instanceof MetadataResponse.Pending),
            MetadataRequest.MAX_WAIT_MILLIS)
        .then(_ -> leadership.confirm())
        .map(_ -> describeBatch(jobId, batchNumber));
  }

  public Promise<MetadataResponse> cancelBatch(long jobId, int batchNumber) {
    return proposeCommand(
        new MetadataCommand.FailBatch(
            jobId, batchNumber, JobError.of(JobQueue.createCancellationError())));
  }

  public Promise<MetadataResponse> renewBlock(long jobId) {
    if (leadership.getState().findJob(jobId) != null) {
      recordRenewal(jobId);
    }
    return Promise.of(new MetadataResponse.Done());
  }

  public Promise<MetadataResponse> endBlock(long jobId) {
    return proposeCommand(createEnd(jobId, "the transaction was rolled back"));
  }

  private MetadataResponse describeBatch(long jobId, int batchNumber) {
    Job job = leadership.getState().findJob(jobId);
    if (job == null || !job.isBlockOpen()) {
      return new MetadataResponse.Rejected();
    }
    OpenBlock block = requireNonNull(job.block());
    return block.idle() && block.batchNumber() == batchNumber && !leadership.hasBackpressure()
        ? new MetadataResponse.BatchFinished(
            leadership.getState().getCatalogVersion(), block.batchError())
        : new MetadataResponse.Pending();
  }

  private void recordRenewal(long jobId) {
    renewedJobId = jobId;
    renewalMillis = loop.getMonotonicMillis();
  }

  private Promise<Unit> endSilentBlock() {
    Job job = leadership.getState().job();
    if (job == null || !job.isBlockOpen()) {
      return Promise.done();
    }
    if (job.header().jobId() != renewedJobId) {
      recordRenewal(job.header().jobId());
    }
    return loop.getMonotonicMillis() - renewalMillis < SILENCE_TIMEOUT_MILLIS
        ? Promise.done()
        : leadership.propose(
            createEnd(renewedJobId, "the node of the transaction stopped answering"));
  }

  private Promise<MetadataResponse> proposeCommand(MetadataCommand command) {
    return leadership.propose(command).map(_ -> new MetadataResponse.Done());
  }

  private static MetadataCommand createEnd(long jobId, String message) {
    return new MetadataCommand.FailJob(
        jobId, JobError.of(new SqlException(SqlState.SERIALIZATION_FAILURE, message)));
  }
}
