package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.HolderQuery;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one event loop that use row locks. It tells leaders which of them are
 * running, and other gateways what they wait for.
 */
public final class LockRegistry {
  /** A transaction as its gateway knows it. The process id is 0 if it has ended. */
  public record Status(int processId, @Nullable LockWait currentWait) {}

  /** A running transaction that holds or awaits row locks. */
  public interface Member {
    Status getStatus();

    int getLockCount();

    /** Fails the transaction's wait for a schema change, if it has one. */
    void endSchemaWait();
  }

  /** With {@code endsSchemaWait}, the owner gives up if it is waiting for a schema change. */
  record StatusQuery(TransactionId owner, boolean endsSchemaWait) {}

  private static final Service<StatusQuery, Status> STATUS_SERVICE =
      new Service<>(37, RecordCodec.create(StatusQuery.class), RecordCodec.create(Status.class));
  private static final Status ENDED = new Status(0, null);
  private static final long QUERY_TIMEOUT_MILLIS = 1_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final FollowedTerms followedTerms;
  private final Map<Integer, Integer> schemaWaitCountsByProcessId = new HashMap<>();
  private final Map<TransactionId, Member> transactionsByOwner = new LinkedHashMap<>();

  /** This loop's latest schema change. The cluster runs one at a time. */
  private @Nullable TransactionId schemaRequestId;

  private int schemaProcessId;

  /** Must be called on {@code loop} when the node starts, to answer for its earlier runs. */
  public LockRegistry(EventLoop loop, PartitionRouter router, FollowedTerms followedTerms) {
    this.followedTerms = followedTerms;
    this.loop = loop;
    this.router = router;
    loop.getMessenger().serve(STATUS_SERVICE, (_, query) -> Promise.of(answerStatusQuery(query)));
    loop.getMessenger().serve(HolderQuery.SERVICE, (_, query) -> Promise.of(answerQuery(query)));
  }

  /**
   * Sends one request for {@code locks}, which lie in one partition. Fails with {@link
   * RetryException} if the partition's fence refuses it.
   */
  public Promise<PartitionResponse.Locks> requestLocks(
      AttemptFence fence,
      Runnable cancellationCheck,
      TransactionId owner,
      List<LockRequest> locks,
      long waitMillis,
      boolean probes,
      boolean stagesSchema) {
    int partitionId = Keys.getPartitionId(locks.getFirst().key());
    return fence.runRequests(
        () -> {
          var request =
              new PartitionRequest.AcquireLocks(
                  fence.getTag(),
                  owner,
                  locks,
                  waitMillis,
                  probes,
                  followedTerms.getTerm(partitionId),
                  stagesSchema);
          return router
              .interruptOnCancel(router.sendOrRefuse(partitionId, request), cancellationCheck)
              .map(response -> requireLocks(partitionId, response, fence));
        });
  }

  private static PartitionResponse.Locks requireLocks(
      int partitionId, PartitionResponse.LockResponse response, AttemptFence fence) {
    return switch (response) {
      case PartitionResponse.Locks locks -> {
        fence.recordConfirmation();
        yield locks;
      }
      case PartitionResponse.FenceRefusal refusal -> throw RetryException.forRefusal(refusal);
      case PartitionResponse.Overloaded _ ->
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "other transactions hold too many row locks in partition %d".formatted(partitionId));
    };
  }

  /** Yields the sessions that the session {@code processId} of this loop waits for. */
  public Promise<List<Integer>> listBlockers(int processId, ClusterView cluster) {
    if (schemaWaitCountsByProcessId.containsKey(processId)) {
      return listSchemaBlockers(cluster)
          .map(ids -> ids.stream().filter(id -> id != processId).toList());
    }
    for (Member transaction : transactionsByOwner.values()) {
      Status status = transaction.getStatus();
      if (status.processId == processId && status.currentWait != null) {
        return fetchBlockers(status.currentWait).then(this::fetchProcessIds);
      }
    }
    return Promise.of(List.of());
  }

  /**
   * Follows {@code wait}, during which the session cannot proceed until a running schema change
   * does.
   */
  public <T> Promise<T> recordSchemaWait(int processId, Promise<T> wait) {
    schemaWaitCountsByProcessId.merge(processId, 1, Integer::sum);
    return wait.andFinally(
        () ->
            schemaWaitCountsByProcessId.computeIfPresent(
                processId, (_, count) -> count == 1 ? null : count - 1));
  }

  /**
   * Notes that the session {@code processId} has started the schema change of {@code requestId}.
   */
  public void recordSchemaChange(TransactionId requestId, int processId) {
    schemaRequestId = requestId;
    schemaProcessId = processId;
  }

  /** Yields no session if the metadata leader does not answer. */
  private Promise<List<Integer>> listSchemaBlockers(ClusterView cluster) {
    return cluster
        .fetchSchemaChangeOwner(loop, false)
        .handle(
            owner -> fetchProcessIds(Stream.ofNullable(owner.requestId()).toList()),
            _ -> Promise.of(List.of()));
  }

  private Promise<List<Integer>> fetchProcessIds(List<TransactionId> owners) {
    return Parallel.map(owners, owner -> fetchStatus(owner, false))
        .map(statuses -> statuses.stream().map(Status::processId).filter(id -> id != 0).toList());
  }

  public void addTransaction(TransactionId owner, Member transaction) {
    transactionsByOwner.put(owner, transaction);
  }

  public void removeTransaction(TransactionId owner) {
    transactionsByOwner.remove(owner);
  }

  /** A transaction whose gateway does not answer counts as ended, since its locks will be. */
  public Promise<Status> fetchStatus(TransactionId owner, boolean endsSchemaWait) {
    return !owner.hasGateway()
        ? Promise.of(ENDED)
        : loop.getMessenger()
            .call(
                STATUS_SERVICE,
                owner.getNodeId(),
                owner.getLoopIndex(),
                new StatusQuery(owner, endsSchemaWait),
                QUERY_TIMEOUT_MILLIS)
            .recover(_ -> Promise.of(ENDED));
  }

  /** Asks the leader that holds the queue. Yields no blocker if there is no leader. */
  public Promise<List<TransactionId>> fetchBlockers(LockWait wait) {
    return router
        .send(
            wait.partitionId(),
            new PartitionRequest.DescribeLocks(wait.owner()),
            loop.getMonotonicMillis() + QUERY_TIMEOUT_MILLIS)
        .handle(response -> Promise.of(response.blockers()), _ -> Promise.of(List.of()));
  }

  private Status answerStatusQuery(StatusQuery query) {
    Member transaction = transactionsByOwner.get(query.owner);
    if (transaction == null) {
      return query.owner.equals(schemaRequestId) ? new Status(schemaProcessId, null) : ENDED;
    }
    if (query.endsSchemaWait) {
      transaction.endSchemaWait();
    }
    return transaction.getStatus();
  }

  private HolderQuery.Answer answerQuery(HolderQuery query) {
    return new HolderQuery.Answer(
        query.ids().stream().filter(id -> !transactionsByOwner.containsKey(id)).toList(),
        transactionsByOwner.values().stream().mapToLong(Member::getLockCount).sum());
  }
}
