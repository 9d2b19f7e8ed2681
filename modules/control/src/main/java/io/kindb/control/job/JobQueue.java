package io.kindb.control.job;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.Job;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.JobResult;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.plan.PendingChange;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The metadata leader's side of submitting jobs.
 *
 * <p>Statements take turns, oldest first, so each is normally bound only once. Turns are advisory
 * and expire: what orders jobs is that one starts only on the version that it was bound against. A
 * statement that conflicts with a background job gets no turn until that has ended.
 *
 * <p>A session with advisory locks obtains a start token, confirms its locks, and submits its job
 * with the token. Taking the lock of a failed session revokes the token, as does the end of the
 * leadership.
 */
public final class JobQueue {
  private static final long DDL_LOCK_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_RESUME_VERSION_COUNT = 256;

  private final EventLoop loop;
  private final MetadataLeadership leadership;
  private final List<MetadataRequest.AcquireDdlLock> waitingRequests = new ArrayList<>();

  /** The recent versions that resumed a background job, and so are the id of no job. */
  private final ArrayDeque<Long> resumeVersions = new ArrayDeque<>();

  private @Nullable TransactionId ddlLockHolder;
  private long grantCount;
  private long soleLiveVersion;

  /** The only valid start token, or 0 if there is none. */
  private long validStartToken;

  private Promise<Unit> lastStartProposal = Promise.done();

  public JobQueue(EventLoop loop, MetadataLeadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  public Promise<MetadataResponse> acquireDdlLock(MetadataRequest.AcquireDdlLock request) {
    TransactionId requestId = request.requestId();
    waitingRequests.add(request);
    return leadership
        .waitUntil(() -> isNextInQueue(requestId), MetadataRequest.MAX_WAIT_MILLIS)
        .then(
            granted -> {
              waitingRequests.remove(request);
              Promise<MetadataResponse> response =
                  granted ? grantDdlLock(requestId) : Promise.of(new MetadataResponse.Pending());
              loop.execute(leadership::signalChange);
              return response;
            });
  }

  public MetadataResponse releaseDdlLock(TransactionId requestId) {
    if (requestId.equals(ddlLockHolder)) {
      ddlLockHolder = null;
      leadership.signalChange();
    }
    return new MetadataResponse.Done();
  }

  /** Makes a background job the running one, once {@code lockService} has granted it a turn. */
  Promise<Unit> resumeJob(
      JobHeader header,
      Function<MetadataRequest.AcquireDdlLock, Promise<MetadataResponse>> lockService) {
    return Promise.repeatWhile(
        () ->
            lockService
                .apply(new MetadataRequest.AcquireDdlLock(header.requestId(), 0))
                .then(
                    response ->
                        response instanceof MetadataResponse.DdlLockGranted grant
                            ? proposeResume(header, grant.catalogVersion())
                            : Promise.done())
                .map(_ -> leadership.getState().findBackgroundJob(header.jobId()) != null));
  }

  /** Returns whether the predecessor of a background job's version may still be live. */
  boolean isAwaitingRetirement() {
    MetadataState state = leadership.getState();
    return state.job() == null
        && !state.backgroundJobs().isEmpty()
        && soleLiveVersion != state.getCatalogVersion();
  }

  void recordSoleLiveVersion(long version) {
    soleLiveVersion = version;
    leadership.signalChange();
  }

  public MetadataResponse issueStartToken() {
    while (validStartToken == 0) {
      validStartToken = loop.getRandom().nextLong();
    }
    return new MetadataResponse.StartToken(validStartToken);
  }

  /** A {@code startToken} of 0 is always valid. */
  public Promise<MetadataResponse> startJob(
      JobHeader header, MetadataCommand command, long startToken) {
    boolean isRevoked = startToken != 0 && startToken != validStartToken;
    if (!isRevoked) {
      lastStartProposal = leadership.propose(command);
    }
    // A duplicate of the request may have started the job before the revocation.
    return (isRevoked ? awaitProposedStarts() : lastStartProposal)
        .map(
            _ -> {
              releaseDdlLock(header.requestId());
              JobHeader startedHeader = findHeader(header.jobId());
              if (startedHeader == null) {
                return (isRevoked && header.jobId() > leadership.getState().getCatalogVersion())
                        || resumeVersions.contains(header.jobId())
                    ? new MetadataResponse.Rejected()
                    : new MetadataResponse.UnknownJob();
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

  public Promise<MetadataResponse> describeOwner(boolean revokesStartToken) {
    if (revokesStartToken) {
      validStartToken = 0;
    }
    return awaitProposedStarts()
        .map(
            _ -> {
              List<Job> jobs = leadership.getState().listJobs();
              if (revokesStartToken && jobs.size() > 1) {
                return new MetadataResponse.JobOwner(SchemaChangeOwner.SEVERAL);
              }
              return new MetadataResponse.JobOwner(
                  jobs.isEmpty() ? SchemaChangeOwner.NONE : jobs.getLast().getOwner());
            });
  }

  static SqlException createCancellationError() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  /** Completes once the state has every job that this or an earlier leader has started. */
  private Promise<Unit> awaitProposedStarts() {
    return lastStartProposal.then(_ -> leadership.confirm());
  }

  private Promise<Unit> proposeResume(JobHeader header, long catalogVersion) {
    return leadership
        .propose(new MetadataCommand.ResumeJob(header.jobId(), catalogVersion))
        .map(
            done -> {
              MetadataState state = leadership.getState();
              if (state.findJob(header.jobId()) != null
                  && state.findBackgroundJob(header.jobId()) == null) {
                resumeVersions.add(catalogVersion + 1);
                if (resumeVersions.size() > MAX_RESUME_VERSION_COUNT) {
                  resumeVersions.remove();
                }
              }
              releaseDdlLock(header.requestId());
              return done;
            });
  }

  private @Nullable TransactionId findOldestReadyRequestId() {
    return waitingRequests.stream()
        .filter(request -> leadership.getState().findJob(request.awaitedJobId()) == null)
        .map(MetadataRequest.AcquireDdlLock::requestId)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private boolean isNextInQueue(TransactionId requestId) {
    return leadership.getState().job() == null
        && !leadership.getState().hasUnresolvedRestore()
        && !isAwaitingRetirement()
        && (ddlLockHolder == null
            ? requestId.equals(findOldestReadyRequestId())
            : ddlLockHolder.equals(requestId));
  }

  private Promise<MetadataResponse> grantDdlLock(TransactionId requestId) {
    ddlLockHolder = requestId;
    long grantNumber = ++grantCount;
    loop.schedule(
        DDL_LOCK_TIMEOUT_MILLIS,
        () -> {
          if (grantNumber == grantCount) {
            releaseDdlLock(requestId);
          }
        });
    long catalogVersion = leadership.getState().getCatalogVersion();
    List<PendingChange> pendingChanges = leadership.getState().listPendingChanges();
    return leadership
        .confirm()
        .map(_ -> new MetadataResponse.DdlLockGranted(catalogVersion, pendingChanges));
  }

  private @Nullable JobHeader findHeader(long jobId) {
    Job job = leadership.getState().findJob(jobId);
    JobResult result = leadership.getState().findResult(jobId);
    return job != null ? job.header() : result != null ? result.header() : null;
  }
}
