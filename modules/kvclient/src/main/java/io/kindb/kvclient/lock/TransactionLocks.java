package io.kindb.kvclient.lock;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.KeyBatch;
import io.kindb.kvclient.LockRegistry;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.LockWait;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.LockResult.Status;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.ReleaseLocks;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acquires and releases the row locks of one transaction. Operations run one at a time, in the
 * order of the calls. Locks are released from the newest back to a <i>mark</i>.
 *
 * <p>Invariant: the transaction never waits for a lock while it holds one that follows it in the
 * same call. So the result is that of locking the targets one by one, and transactions that lock in
 * the same order cannot deadlock. Yet a call without conflicts takes one round trip.
 */
public final class TransactionLocks implements LockRegistry.Member {
  /** What to do about a lock that another transaction holds. */
  public enum OnConflict {
    WAIT,
    /** Report it as {@code BUSY}, and go on. */
    SKIP,
    /** Report it and all later targets as {@code BUSY}. */
    STOP
  }

  private static final int MAX_WINDOW_SIZE = 16_384;
  private static final int WINDOW_GROWTH_FACTOR = 8;
  private static final int MAX_LOCKS_PER_REQUEST = 512;
  private static final LockResult BUSY = new LockResult(Status.BUSY, null);

  /** A release is awaited for this long, and is still delivered afterwards. */
  private static final long MAX_RELEASE_WAIT_MILLIS = 100;

  private final Gateway gateway;
  private final TransactionId owner;
  private final HeldLockSet held = new HeldLockSet();

  /**
   * The last lock number of each partition that was answered without a lock. A delayed copy of its
   * request can still be granted, so a release covers it too.
   */
  private final Int2LongMap ungrantedNumbersByPartitionId = new Int2LongLinkedOpenHashMap(0);

  private Promise<?> lastOperation = Promise.done();
  private Promise<Unit> releasesDelivered = Promise.done();
  private long nextNumber;
  private long waitMillis;
  private WaitCounts waitCounts = WaitCounts.NONE;
  private int processId;
  private int uncountedLockCount;
  private @Nullable LockWait currentWait;
  private @Nullable Promise<Unit> schemaWaitDeadlock;
  private boolean closed;

  /** The caller must call {@link #close}. */
  public TransactionLocks(Gateway gateway, TransactionId owner) {
    this.gateway = gateway;
    this.owner = owner;
    gateway.lockRegistry().addTransaction(owner, this);
  }

  /** Returns a position after all locks that have been requested so far. */
  public long getMark() {
    return nextNumber;
  }

  /** Returns how long the transaction has waited for locks. */
  public long getWaitMillis() {
    return waitMillis;
  }

  public WaitCounts getWaitCounts() {
    return waitCounts;
  }

  @Override
  public int getLockCount() {
    return held.getSize();
  }

  /** As {@link #getLockCount}, without those that the statement's next attempt takes again. */
  public int getCountedLockCount() {
    return Math.max(0, held.getSize() - uncountedLockCount);
  }

  /** {@code lockCount} applies until the next call or release. */
  public void setUncountedLockCount(int lockCount) {
    uncountedLockCount = lockCount;
  }

  /** Returns how many of the locks belong to no write of the same row. */
  public int getReadLockCount() {
    return held.getReadLockCount();
  }

  /** Returns the heap that long keys add to those locks and to locks on {@code targets}. */
  public long estimateReadLockKeyBytes(List<LockTarget> targets) {
    return held.getReadLockKeyBytes()
        + targets.stream().mapToLong(target -> HeldLockSet.estimateKeyBytes(target.key())).sum();
  }

  /** Returns the ids of the tables and indexes in which locks are held. */
  public IntSet listRelationIds() {
    return held.listRelationIds();
  }

  @Override
  public LockRegistry.Status getStatus() {
    return new LockRegistry.Status(processId, currentWait);
  }

  /** Returns whether a held lock on the target's key covers its mode. */
  public boolean isHeld(LockTarget target) {
    return findCoveringLock(target) != null;
  }

  /** Returns whether {@code key} is locked for an insert, and had no stored row or entry then. */
  public boolean isReservedAndFree(byte[] key) {
    HeldLockSet.Lock lock = findCoveringLock(new LockTarget(key, RowLockMode.INSERT));
    return lock != null && lock.result.status() == Status.LOCKED_FREE;
  }

  /**
   * Locks {@code targets} in their order, and yields a result for each. A lock that is already held
   * yields a value only if that is newer than the target's {@code readRow}. If another row has
   * taken the key of {@code readRow}, the result is {@code ABSENT}.
   */
  public Promise<List<LockResult>> acquireLocks(
      LockContext context, List<LockTarget> targets, OnConflict onConflict) {
    return targets.isEmpty()
        ? Promise.of(List.of())
        : runSerially(() -> new Acquisition(context, targets, onConflict).run());
  }

  /** Yields for each of {@code targets} what an attempt to lock it would, but takes no lock. */
  public Promise<List<LockResult>> probeLocks(LockContext context, List<LockTarget> targets) {
    context.cancellationCheck().run();
    var requests = new ArrayList<LockRequest>(targets.size());
    for (LockTarget target : targets) {
      requests.add(new LockRequest(requests.size(), target.key(), target.mode()));
    }
    var answers = new Answer[targets.size()];
    return sendRequests(
            context,
            context.cancellationCheck(),
            requests,
            /* probes= */ true,
            (locks, response) -> Acquisition.storeAnswers(locks, response, 0, answers))
        .map(_ -> Stream.of(answers).map(Answer::result).toList());
  }

  /**
   * Turns the write locks after {@code mark} into read locks of the same strength, unless their key
   * satisfies {@code isWritten}. An insert of such a key then fails or is skipped without a wait.
   */
  public Promise<Unit> downgradeLocks(LockContext context, long mark, Predicate<byte[]> isWritten) {
    var requests = new ArrayList<LockRequest>(0);
    return runSerially(
        () ->
            Slices.forEach(
                    gateway.loop(),
                    held.listWriteLocks(mark),
                    lock -> {
                      if (!closed && !isWritten.test(lock.request.key())) {
                        requests.add(held.downgradeLock(lock));
                      }
                    })
                .then(
                    _ ->
                        sendRequests(
                            context,
                            /* cancellationCheck= */ () -> {},
                            closed ? List.of() : requests,
                            /* probes= */ false,
                            (locks, response) ->
                                held.checkToken(
                                    Keys.getPartitionId(locks.getFirst().key()),
                                    response.token()))));
  }

  /** Releases the locks that were requested after {@code mark}. Never fails. */
  public Promise<Unit> releaseLocks(long mark) {
    return runSerially(() -> releaseRange(mark, nextNumber));
  }

  private Promise<Unit> releaseRange(long startNumber, long endNumber) {
    uncountedLockCount = 0;
    IntSet heldPartitionIds = held.removeLocks(startNumber);
    IntSet otherPartitionIds = removeUngrantedNumbers(startNumber);
    otherPartitionIds.removeAll(heldPartitionIds);
    // Only awaitReleases waits for these, since they almost never hold a lock.
    var _ = sendReleases(otherPartitionIds, startNumber, endNumber);
    return sendReleases(heldPartitionIds, startNumber, endNumber);
  }

  /** Removes the ungranted numbers from {@code mark} on, and returns their partitions. */
  private IntSet removeUngrantedNumbers(long mark) {
    var partitionIds = new IntLinkedOpenHashSet(ungrantedNumbersByPartitionId.keySet());
    partitionIds.removeIf(
        (int partitionId) -> ungrantedNumbersByPartitionId.get(partitionId) < mark);
    ungrantedNumbersByPartitionId.keySet().removeAll(partitionIds);
    return partitionIds;
  }

  /** Completes when every leader has answered the releases so far, or counts as unavailable. */
  public Promise<Unit> awaitReleases() {
    return limitWait(
        lastOperation.handle(_ -> releasesDelivered, _ -> releasesDelivered),
        PartitionRouter.REQUEST_TIMEOUT_MILLIS);
  }

  /** Makes {@code request} commit only if no lock has been lost (I17). */
  public void addTokens(CommitRequest request) {
    request.requireLocks(held.getTokens(), held.excludesWriters());
  }

  /**
   * Records that a request with {@link #addTokens} has committed, which releases all locks in the
   * partitions of its tokens.
   */
  public void recordCommit() {
    ungrantedNumbersByPartitionId.keySet().removeAll(held.removeLocks(0));
  }

  /**
   * Fails with {@link RetryException} if a lock is lost.
   *
   * @param awaitsCascade whether the transaction waits for a cascade. If a cascade step also waits
   *     for it, that counts as a deadlock, since the step would break its locks anyway.
   */
  public Promise<Unit> verifyLocks(boolean awaitsCascade) {
    return Parallel.forEach(
        List.copyOf(held.getTokens().keySet()),
        partitionId ->
            gateway
                .router()
                .sendOrRefuse(partitionId, new PartitionRequest.DescribeLocks(owner))
                .map(
                    status -> {
                      held.checkToken(partitionId, status.token());
                      if (awaitsCascade && status.blocksCascade()) {
                        throw new RetryException(RetryException.Reason.DEADLOCK);
                      }
                      return Unit.VALUE;
                    }));
  }

  /**
   * Runs {@code wait}, a wait for another session's schema change. Its argument completes if the
   * block of that change reports meanwhile that it waits for this transaction.
   */
  public <T> Promise<T> awaitSchemaChange(Function<Promise<Unit>, Promise<T>> wait) {
    var deadlock = new Promise<Unit>();
    schemaWaitDeadlock = deadlock;
    return Promise.start(() -> wait.apply(deadlock)).andFinally(() -> schemaWaitDeadlock = null);
  }

  public boolean awaitsSchemaChange() {
    return schemaWaitDeadlock != null;
  }

  /** Has no effect outside {@link #awaitSchemaChange}. */
  @Override
  public void endSchemaWait() {
    if (schemaWaitDeadlock != null) {
      schemaWaitDeadlock.complete(Unit.VALUE);
    }
  }

  /** Releases all locks. An acquisition in progress fails. The result never fails. */
  public Promise<Unit> close() {
    closed = true;
    gateway.lockRegistry().removeTransaction(owner);
    return releaseRange(0, ReleaseLocks.END_OF_TRANSACTION);
  }

  private HeldLockSet.@Nullable Lock findCoveringLock(LockTarget target) {
    return held.findLock(target.key(), mode -> mode.covers(target.mode()));
  }

  private <T> Promise<T> runSerially(Supplier<Promise<T>> operation) {
    var result = new Promise<T>();
    Promise<?> previous = lastOperation;
    // The result may have whole rows, which an idle transaction must not retain.
    lastOperation = result.handle(_ -> Promise.done(), _ -> Promise.done());
    previous.onComplete((_, _) -> Promise.start(operation).forwardTo(result));
    return result;
  }

  /** Sends {@code requests} without waiting for a busy lock, in one batch or more per partition. */
  private Promise<Unit> sendRequests(
      LockContext context,
      Runnable cancellationCheck,
      List<LockRequest> requests,
      boolean probes,
      BiConsumer<List<LockRequest>, PartitionResponse.Locks> responseHandler) {
    if (requests.isEmpty()) {
      return Promise.done();
    }
    return Parallel.forEach(
        KeyBatch.groupByPartition(
            requests.stream().map(LockRequest::key).toList(), MAX_LOCKS_PER_REQUEST),
        batch -> {
          List<LockRequest> locks = batch.positions().stream().map(requests::get).toList();
          return gateway
              .lockRegistry()
              .requestLocks(
                  context.fence(),
                  cancellationCheck,
                  owner,
                  locks,
                  0,
                  probes,
                  context.stagesSchema())
              .map(
                  response -> {
                    responseHandler.accept(locks, response);
                    return Unit.VALUE;
                  });
        });
  }

  private Promise<Unit> sendReleases(IntSet partitionIds, long startNumber, long endNumber) {
    if (partitionIds.isEmpty()) {
      return Promise.done();
    }
    var request = new ReleaseLocks(owner, startNumber, endNumber);
    Promise<Unit> delivered =
        Parallel.forEach(
            List.copyOf(partitionIds), partitionId -> sendRelease(partitionId, request));
    releasesDelivered = releasesDelivered.then(_ -> delivered);
    return limitWait(delivered, MAX_RELEASE_WAIT_MILLIS);
  }

  private Promise<Unit> limitWait(Promise<Unit> completion, long timeoutMillis) {
    var ended = new Promise<Unit>();
    EventLoop.Timer timer =
        gateway.loop().schedule(timeoutMillis, () -> ended.complete(Unit.VALUE));
    completion.forwardTo(ended);
    return ended.andFinally(timer::cancel);
  }

  /** After {@link #close}, a leader that gets no release learns of it from its own queries. */
  private Promise<Unit> sendRelease(int partitionId, ReleaseLocks request) {
    return Promise.repeatWhile(
        () ->
            gateway
                .router()
                .send(partitionId, request)
                .handle(_ -> Promise.of(false), _ -> Promise.of(!closed)));
  }

  /** One call of {@link #acquireLocks}. It tries a window of targets at once, without waiting. */
  private final class Acquisition {
    private final LockContext context;
    private final List<LockTarget> targets;
    private final OnConflict onConflict;
    private final List<LockResult> results;
    private int windowSize = MAX_WINDOW_SIZE;

    Acquisition(LockContext context, List<LockTarget> targets, OnConflict onConflict) {
      this.context = context;
      this.targets = targets;
      this.onConflict = onConflict;
      results = new ArrayList<>(targets.size());
    }

    Promise<List<LockResult>> run() {
      long startNumber = nextNumber;
      return Promise.repeatWhile(() -> runWindow().then(_ -> awaitNextWindow()))
          .then(_ -> LockedRows.completeRows(gateway, context, targets, results))
          .then(completed -> releaseReplacements(startNumber, completed));
    }

    private Promise<List<LockResult>> releaseReplacements(
        long startNumber, List<LockResult> completed) {
      Set<byte[]> keys = KeyMap.createLookupSet();
      for (int index = 0; index < completed.size(); index++) {
        LockResult result = completed.get(index);
        if (targets.get(index).isReplacement(result)) {
          keys.add(targets.get(index).key());
          completed.set(index, result.convertToAbsent());
        }
      }
      return keys.isEmpty()
          ? Promise.of(completed)
          : Parallel.forEach(
                  held.removeLocksIf(startNumber, keys::contains),
                  lock ->
                      sendReleases(
                          IntSet.of(Keys.getPartitionId(lock.key())),
                          lock.number(),
                          lock.number() + 1))
              .map(_ -> completed);
    }

    /** Yields whether another window follows. Windows of held locks would share one task. */
    private Promise<Boolean> awaitNextWindow() {
      boolean continues = results.size() < targets.size();
      return continues && windowSize == MAX_WINDOW_SIZE
          ? Slices.awaitNextIteration(gateway.loop()).map(_ -> true)
          : Promise.of(continues);
    }

    private Promise<Unit> runWindow() {
      checkRunning();
      List<LockTarget> window =
          targets.subList(results.size(), Math.min(targets.size(), results.size() + windowSize));
      long startNumber = nextNumber;
      var requests = new ArrayList<LockRequest>(window.size());
      for (LockTarget target : window) {
        if (!isHeld(target)) {
          requests.add(new LockRequest(nextNumber, target.key(), target.mode()));
        }
        nextNumber++;
      }
      var partitionIds = new IntLinkedOpenHashSet(2);
      requests.forEach(request -> partitionIds.add(Keys.getPartitionId(request.key())));

      processId = context.settings().processId();
      var answers = new Answer[window.size()];
      LockTarget single =
          requests.size() == 1
              ? window.get((int) (requests.getFirst().number() - startNumber))
              : null;
      boolean waits =
          onConflict == OnConflict.WAIT
              && single != null
              && (windowSize == 1 || !single.needsTry());
      return (waits
              ? awaitLock(
                  requireNonNull(single), requests.getFirst().number(), startNumber, answers)
              : sendRequests(
                  context,
                  context.cancellationCheck(),
                  requests,
                  /* probes= */ false,
                  (locks, response) -> storeAnswers(locks, response, startNumber, answers)))
          .then(_ -> recordAnswers(window, startNumber, answers, partitionIds))
          .recover(
              failure -> {
                held.removeLocks(startNumber);
                long endNumber = closed ? ReleaseLocks.END_OF_TRANSACTION : nextNumber;
                return sendReleases(partitionIds, startNumber, endNumber)
                    .then(_ -> Promise.failed(failure));
              });
    }

    private Promise<Unit> awaitLock(
        LockTarget target, long number, long startNumber, Answer[] answers) {
      var request = new LockRequest(number, target.key(), target.waitMode());
      var waiter = new LockWaiter(gateway, context, owner, target, request);
      currentWait = waiter.getWait();
      return waiter
          .awaitLock()
          .andFinally(
              () -> {
                currentWait = null;
                waitMillis += waiter.getElapsedMillis();
                waitCounts = waiter.addWaitTo(waitCounts);
              })
          .map(response -> storeAnswers(List.of(request), response, startNumber, answers));
    }

    private static Unit storeAnswers(
        List<LockRequest> locks,
        PartitionResponse.Locks granted,
        long startNumber,
        Answer[] answers) {
      for (int index = 0; index < locks.size(); index++) {
        LockRequest lock = locks.get(index);
        answers[(int) (lock.number() - startNumber)] =
            new Answer(
                lock, granted.results().get(index), granted.token(), granted.blockedByMigration());
      }
      return Unit.VALUE;
    }

    /** Keeps the locks before the first conflict. The next window then waits for that one alone. */
    private Promise<Unit> recordAnswers(
        List<LockTarget> window,
        long startNumber,
        @Nullable Answer[] answers,
        IntSet partitionIds) {
      checkRunning();
      for (int index = 0; index < answers.length; index++) {
        Answer answer = answers[index];
        LockResult result =
            answer == null
                ? window
                    .get(index)
                    .trimResult(requireNonNull(findCoveringLock(window.get(index))).result)
                : answer.result;
        window.get(index).checkResult(result);
        if (answer != null && !result.isLocked()) {
          ungrantedNumbersByPartitionId.put(
              Keys.getPartitionId(answer.request.key()), answer.request.number());
        }
        if (result.status() == Status.BUSY && onConflict != OnConflict.SKIP) {
          if (onConflict == OnConflict.STOP) {
            results.add(result);
            results.addAll(Collections.nCopies(targets.size() - results.size(), BUSY));
          } else {
            waitCounts = waitCounts.addWait(requireNonNull(answer).blockedByMigration);
          }
          windowSize = 1;
          return index == answers.length - 1
              ? Promise.done()
              : sendReleases(partitionIds, startNumber + index, nextNumber);
        }
        if (answer != null
            && result.isLocked()
            && answer.request.mode() != RowLockMode.DUPLICATE_CHECK) {
          int partitionId = Keys.getPartitionId(answer.request.key());
          held.checkToken(partitionId, answer.token);
          held.addLock(answer.request, result, answer.token);
        }
        results.add(result);
      }
      windowSize = Math.min(MAX_WINDOW_SIZE, WINDOW_GROWTH_FACTOR * windowSize);
      return Promise.done();
    }

    private void checkRunning() {
      context.cancellationCheck().run();
      if (closed) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the statement's transaction has ended");
      }
    }
  }

  private record Answer(
      LockRequest request, LockResult result, long token, boolean blockedByMigration) {}
}
