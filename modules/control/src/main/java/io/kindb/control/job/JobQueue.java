package io.kindb.control.job;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.Leadership;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata leader's side of submitting jobs.
 *
 * <p>Statements take turns, oldest first, so each is normally bound only once. Turns are advisory
 * and expire: what orders jobs is that one starts only on the version that it was bound against.
 */
public final class JobQueue {
  private static final long TURN_TIMEOUT_MILLIS = 1_000;

  private final EventLoop loop;
  private final Leadership leadership;
  private final List<TransactionId> waitingRequestIds = new ArrayList<>();
  private @Nullable TransactionId turnHolder;
  private long grantedTurnCount;

  public JobQueue(EventLoop loop, Leadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  public Promise<MetadataResponse> acquireTurn(TransactionId requestId) {
    int index = Collections.binarySearch(waitingRequestIds, requestId);
    waitingRequestIds.add(index < 0 ? -index - 1 : index, requestId);
    return leadership
        .waitUntil(() -> isNextInTurn(requestId), MetadataRequest.MAX_WAIT_MILLIS)
        .then(
            granted -> {
              waitingRequestIds.remove(requestId);
              Promise<MetadataResponse> response =
                  granted ? grantTurn(requestId) : Promise.of(new MetadataResponse.Pending());
              loop.execute(leadership::signalChange);
              return response;
            });
  }

  public MetadataResponse releaseTurn(TransactionId requestId) {
    if (requestId.equals(turnHolder)) {
      turnHolder = null;
      leadership.signalChange();
    }
    return new MetadataResponse.Done();
  }

  public Promise<MetadataResponse> startJob(JobHeader header, MetadataCommand command) {
    return leadership
        .propose(command)
        .map(
            _ -> {
              releaseTurn(header.requestId());
              JobHeader startedHeader = findHeader(header.jobId());
              if (startedHeader == null) {
                return new MetadataResponse.UnknownJob();
              }
              return startedHeader.requestId().equals(header.requestId())
                  ? new MetadataResponse.Done()
                  : new MetadataResponse.Rejected();
            });
  }

  public Promise<MetadataResponse> awaitJob(long jobId) {
    return leadership
        .waitUntil(
            () -> leadership.getState().findJob(jobId) == null, MetadataRequest.MAX_WAIT_MILLIS)
        .then(
            ended -> {
              JobResult result = leadership.getState().findResult(jobId);
              if (result != null) {
                return Promise.of(new MetadataResponse.JobFinished(result));
              }
              return ended
                  ? leadership.confirm().map(_ -> new MetadataResponse.UnknownJob())
                  : Promise.of(new MetadataResponse.Pending());
            });
  }

  public Promise<MetadataResponse> cancelJob(long jobId) {
    var error = JobError.of(createCancellationError());
    return leadership
        .propose(new MetadataCommand.FailJob(jobId, error))
        .map(
            _ -> {
              Job job = leadership.getState().findJob(jobId);
              return job != null && job.error() != null
                  ? new MetadataResponse.Done()
                  : new MetadataResponse.Rejected();
            });
  }

  public Promise<MetadataResponse> describeOwner() {
    return leadership
        .confirm()
        .map(
            _ -> {
              Job job = leadership.getState().job();
              return new MetadataResponse.JobOwner(
                  job == null ? SchemaChangeOwner.NONE : job.getOwner());
            });
  }

  static SqlException createCancellationError() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private boolean isNextInTurn(TransactionId requestId) {
    return leadership.getState().job() == null
        && !leadership.getState().hasUnresolvedRestore()
        && (turnHolder == null
            ? waitingRequestIds.getFirst().equals(requestId)
            : turnHolder.equals(requestId));
  }

  private Promise<MetadataResponse> grantTurn(TransactionId requestId) {
    turnHolder = requestId;
    long turnNumber = ++grantedTurnCount;
    loop.schedule(
        TURN_TIMEOUT_MILLIS,
        () -> {
          if (turnNumber == grantedTurnCount) {
            releaseTurn(requestId);
          }
        });
    long catalogVersion = leadership.getState().getCatalogVersion();
    return leadership.confirm().map(_ -> new MetadataResponse.TurnGranted(catalogVersion));
  }

  private @Nullable JobHeader findHeader(long jobId) {
    Job job = leadership.getState().findJob(jobId);
    JobResult result = leadership.getState().findResult(jobId);
    return job != null ? job.header() : result != null ? result.header() : null;
  }
}
