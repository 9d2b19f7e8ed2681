package io.kindb.control.metadata;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.replication.Replica;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.Optional;

/** Delivers requests to the metadata leader. One event loop owns each instance. */
public final class MetadataClient {
  /** Covers an election, and an attempt at a paused leader before it. */
  public static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

  private static final long CALL_TIMEOUT_MILLIS = MetadataRequest.MAX_WAIT_MILLIS + 1_000;
  private static final long OWNER_TIMEOUT_MILLIS = 1_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 50;
  private static final long HANDLER_FAILURE_PAUSE_MILLIS = 1_000;

  private final EventLoop loop;
  private final ImageFetcher fetcher;
  private int leaderNodeId = Network.NO_NODE;
  private int nextVoterIndex;

  public MetadataClient(EventLoop loop, ImageFetcher fetcher) {
    this.loop = loop;
    this.fetcher = fetcher;
  }

  /**
   * Yields the leader's response, which is never {@code NotLeader}. Fails with {@link
   * UnreachableException} if no leader answers within the default timeout, and with {@link
   * HandlerException}, without a retry, if the leader's handler fails.
   */
  public Promise<MetadataResponse> send(MetadataRequest request) {
    return send(request, DEFAULT_TIMEOUT_MILLIS);
  }

  private Promise<MetadataResponse> send(MetadataRequest request, long timeoutMillis) {
    long deadlineMillis = loop.getMonotonicMillis() + timeoutMillis;
    return Promise.repeatUntilPresent(
        () ->
            loop.getMonotonicMillis() < deadlineMillis
                ? callLeader(request)
                : Promise.failed(
                    new UnreachableException("the metadata group has no reachable leader")));
  }

  /**
   * As {@link #send}, but fails with a {@link SqlException} of {@code stateIfUnreachable}. A
   * handler's failure is an internal error, unless it leaves the statement's outcome unknown.
   */
  public Promise<MetadataResponse> sendForStatement(
      MetadataRequest request, SqlState stateIfUnreachable) {
    return send(request)
        .recover(
            failure -> {
              SqlState state =
                  failure instanceof UnreachableException
                          || stateIfUnreachable == SqlState.STATEMENT_COMPLETION_UNKNOWN
                      ? stateIfUnreachable
                      : SqlState.INTERNAL_ERROR;
              return Promise.failed(new SqlException(state, String.valueOf(failure.getMessage())));
            });
  }

  /**
   * Makes one attempt for a background duty. If it reaches no leader, or the leader's handler
   * fails, it yields nothing, after a pause where one is due.
   */
  public Promise<Optional<MetadataResponse>> sendOnce(MetadataRequest request) {
    return callLeader(request)
        .reportDefect(loop, "a request to the metadata leader")
        .recover(_ -> loop.sleep(HANDLER_FAILURE_PAUSE_MILLIS).map(_ -> Optional.empty()));
  }

  /** As {@link #send}, with a short timeout, since the callers poll. */
  public Promise<SchemaChangeOwner> fetchJobOwner(boolean revokesStartToken) {
    // Each poll has a new client, which must not always begin with the same unreachable voter.
    nextVoterIndex = loop.getRandom().nextInt(Integer.MAX_VALUE);

    return send(new MetadataRequest.GetJobOwner(revokesStartToken), OWNER_TIMEOUT_MILLIS)
        .map(response -> ((MetadataResponse.JobOwner) response).owner());
  }

  private Promise<Optional<MetadataResponse>> callLeader(MetadataRequest request) {
    boolean guessing = leaderNodeId == Network.NO_NODE;
    int nodeId = guessing ? selectNextVoter() : leaderNodeId;
    return loop.getMessenger()
        .call(MetadataRequest.SERVICE, nodeId, 0, request, CALL_TIMEOUT_MILLIS)
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? Promise.of(new MetadataResponse.NotLeader(Network.NO_NODE))
                    : Promise.failed(failure))
        .then(response -> handleResponse(nodeId, guessing, response));
  }

  /** A suggestion is followed only after a guess, so that stale suggestions cannot form a cycle. */
  private Promise<Optional<MetadataResponse>> handleResponse(
      int nodeId, boolean guessed, MetadataResponse response) {
    if (!(response instanceof MetadataResponse.NotLeader(int suggestedNodeId))) {
      leaderNodeId = nodeId;
      return Promise.of(Optional.of(response));
    }
    leaderNodeId = guessed && suggestedNodeId != nodeId ? suggestedNodeId : Network.NO_NODE;
    if (leaderNodeId != Network.NO_NODE) {
      return Promise.of(Optional.empty());
    }
    fetcher.requestRefresh();
    return loop.sleep(Math.max(MIN_RETRY_DELAY_MILLIS, fetcher.getRequestIntervalMillis()))
        .map(_ -> Optional.empty());
  }

  private int selectNextVoter() {
    int[] nodeIds = fetcher.getReplicaNodeIds(Replica.METADATA_GROUP_ID);
    nextVoterIndex %= nodeIds.length;
    return nodeIds[nextVoterIndex++];
  }
}
