package io.kindb.kvclient.sequence;

import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.SequenceValues;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to sequences. The calls for a sequence take effect in their order, with
 * one request in progress at a time. Consecutive calls of {@code nextval} share a request, but only
 * one that is sent after they began, so that each value follows all values returned before its
 * call.
 *
 * <p>Each call names the catalog version in which it found the sequence, and fails with a {@link
 * RetryException} if a later version has dropped it.
 */
public final class SequenceGenerator {
  /** The bounds of a sequence lock's timeout, which doubles with each attempt of a call. */
  private static final long MIN_LOCK_TIMEOUT_MILLIS = 250;

  private static final long MAX_LOCK_TIMEOUT_MILLIS = 4_000;

  private sealed interface Call {}

  private record NextValue(
      Sequence sequence, long catalogVersion, boolean fenced, Promise<Long> result)
      implements Call {}

  private record SetValue(
      Sequence sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Runnable sendCheck,
      @Nullable Supplier<Promise<Unit>> lockConfirmation,
      Promise<Unit> result)
      implements Call {}

  private final Gateway gateway;
  private final SequenceCache cache;

  /** The calls that have not been sent. A sequence has a queue until its last call completes. */
  private final Map<Integer, ArrayDeque<Call>> queuesBySequenceId = new HashMap<>();

  public SequenceGenerator(Gateway gateway, SequenceCache cache) {
    this.gateway = gateway;
    this.cache = cache;
  }

  /** Yields the newest state. No node has returned a value beyond it. */
  public static Promise<SequenceCounter> readCounter(Gateway gateway, Sequence sequence) {
    return allocateValues(gateway, sequence, Long.MAX_VALUE, 0, /* fenced= */ false)
        .map(SequenceValues::previous);
  }

  /** Discards this node's cached values if a {@code setval} has followed their allocation. */
  public Promise<Unit> verifyCachedValues(Sequence sequence) {
    return readCounter(gateway, sequence)
        .map(
            counter -> {
              beginGeneration(sequence, counter);
              return Unit.VALUE;
            });
  }

  public Promise<Long> getNextValue(Sequence sequence, long catalogVersion) {
    return getNextValue(sequence, catalogVersion, /* fenced= */ false);
  }

  /** If {@code fenced}, the counter advances only if {@code catalogVersion} is still live. */
  public Promise<Long> getNextValue(Sequence sequence, long catalogVersion, boolean fenced) {
    Long value = queuesBySequenceId.containsKey(sequence.id()) ? null : takeCachedValue(sequence);
    if (value != null) {
      return Promise.of(value);
    }
    var call = new NextValue(sequence, catalogVersion, fenced, new Promise<>());
    enqueueCall(sequence, call);
    return call.result;
  }

  /**
   * {@code cancellationCheck} ends the call only until the value is sent, as it does a commit.
   *
   * @param lockConfirmation fails if the session has lost an advisory lock; null if it holds none
   */
  public Promise<Unit> setValue(
      Sequence sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Runnable cancellationCheck,
      @Nullable Supplier<Promise<Unit>> lockConfirmation) {
    if (!sequence.isInBounds(value)) {
      return Promise.failed(
          new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
                  .formatted(value, sequence.name(), sequence.minimum(), sequence.maximum())));
    }
    boolean[] isSent = {false};
    Runnable sendCheck =
        () -> {
          cancellationCheck.run();
          isSent[0] = true;
        };
    var call =
        new SetValue(
            sequence,
            catalogVersion,
            value,
            isCalled,
            sendCheck,
            lockConfirmation,
            new Promise<>());
    enqueueCall(sequence, call);
    return gateway
        .router()
        .interruptOnCancel(
            call.result,
            () -> {
              if (!isSent[0]) {
                cancellationCheck.run();
              }
            });
  }

  /** A session's first use of a sequence adds its cache entry here. */
  private void beginGeneration(Sequence sequence, SequenceCounter counter) {
    cache.evictDroppedSequences(gateway.getLatestSchema().getCatalog().sequences());
    cache.beginGeneration(sequence, counter);
  }

  private @Nullable Long takeCachedValue(Sequence sequence) {
    return sequence.cacheSize() > 1 ? cache.takeValue(sequence) : null;
  }

  private void enqueueCall(Sequence sequence, Call call) {
    ArrayDeque<Call> queue = queuesBySequenceId.get(sequence.id());
    if (queue == null) {
      queue = new ArrayDeque<>();
      queuesBySequenceId.put(sequence.id(), queue);
      scheduleCalls(sequence.id(), queue);
    }
    queue.add(call);
  }

  /** Waits for the end of the turn, in which a statement makes the calls of a batch of rows. */
  private void scheduleCalls(int sequenceId, ArrayDeque<Call> queue) {
    gateway
        .loop()
        .executeNextIteration(
            () ->
                executeFirstCalls(queue)
                    .onValue(
                        _ -> {
                          if (queue.isEmpty()) {
                            queuesBySequenceId.remove(sequenceId);
                          } else {
                            scheduleCalls(sequenceId, queue);
                          }
                        }));
  }

  /** Completes after the calls that it removes from {@code queue}, and never fails. */
  private Promise<Unit> executeFirstCalls(ArrayDeque<Call> queue) {
    return switch (queue.getFirst()) {
      case SetValue call -> {
        queue.remove();
        Promise.start(() -> storeValue(call)).forwardTo(call.result);
        yield call.result.recover(_ -> Promise.done());
      }
      case NextValue first -> {
        var batch = new ArrayList<Promise<Long>>();
        while (queue.peek() instanceof NextValue call
            && call.sequence.equals(first.sequence)
            && call.catalogVersion == first.catalogVersion
            && call.fenced == first.fenced) {
          queue.remove();
          batch.add(call.result);
        }
        yield completeBatch(first, batch);
      }
    };
  }

  private Promise<Unit> completeBatch(NextValue first, List<Promise<Long>> batch) {
    Sequence sequence = first.sequence;
    int cachedCount = 0;
    while (cachedCount < batch.size()) {
      Long value = takeCachedValue(sequence);
      if (value == null) {
        break;
      }
      batch.get(cachedCount++).complete(value);
    }
    List<Promise<Long>> results = batch.subList(cachedCount, batch.size());
    if (results.isEmpty()) {
      return Promise.done();
    }
    long count = Math.ceilDiv(results.size(), sequence.cacheSize()) * sequence.cacheSize();
    return Promise.start(
            () -> allocateValues(gateway, sequence, first.catalogVersion, count, first.fenced))
        .handle(
            values -> distributeValues(first, values, results),
            failure -> {
              results.forEach(result -> result.fail(failure));
              return Promise.done();
            });
  }

  /** A short allocation may end at a pending bound, so only an empty one shows the limit. */
  private Promise<Unit> distributeValues(
      NextValue first, SequenceValues values, List<Promise<Long>> results) {
    Sequence sequence = first.sequence;
    if (values.count() == 0) {
      results.forEach(result -> result.fail(createLimitError(sequence)));
      return Promise.done();
    }
    int usedCount = (int) Math.min(results.size(), values.count());
    if (sequence.cacheSize() > 1) {
      cache.installBlock(
          sequence, values.previous().advance(sequence, usedCount), values.count() - usedCount);
    }
    for (int index = 0; index < usedCount; index++) {
      results.get(index).complete(values.previous().advance(sequence, index + 1L).value());
    }
    return completeBatch(first, results.subList(usedCount, results.size()));
  }

  private Promise<Unit> storeValue(SetValue call) {
    if (call.lockConfirmation != null) {
      return storeValueUnderLock(call, call.lockConfirmation, MIN_LOCK_TIMEOUT_MILLIS);
    }
    return readCounter(gateway, call.sequence)
        .then(current -> sendCounter(call, current.generation(), /* lockToken= */ 0))
        .map(_ -> Unit.VALUE);
  }

  /**
   * Confirms the session's advisory locks while the sequence is locked. Nothing observes the
   * counter between that confirmation and the write, so a write precedes the next holder's calls.
   */
  private Promise<Unit> storeValueUnderLock(
      SetValue call, Supplier<Promise<Unit>> lockConfirmation, long timeoutMillis) {
    Sequence sequence = call.sequence;
    if (timeoutMillis > MAX_LOCK_TIMEOUT_MILLIS) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "setval of sequence \"%s\" under an advisory lock did not reach its partition within %d ms"
              .formatted(sequence.name(), MAX_LOCK_TIMEOUT_MILLIS));
    }
    int partitionId = getPartitionId(gateway, sequence);
    long requestId = gateway.loop().getRandom().nextLong();
    return gateway
        .router()
        .sendOrRefuse(
            partitionId, new PartitionRequest.LockSequence(sequence, requestId, timeoutMillis))
        .then(
            lock ->
                Promise.start(lockConfirmation)
                    .then(_ -> sendCounter(call, lock.generation(), lock.lockToken()))
                    .recover(
                        failure -> {
                          // If this request fails too, the lock ends after timeoutMillis.
                          var unlock =
                              new PartitionRequest.UnlockSequence(sequence.id(), lock.lockToken());
                          gateway.router().send(partitionId, unlock);
                          return Promise.failed(failure);
                        }))
        .then(
            response ->
                response instanceof PartitionResponse.TimedOut
                    ? storeValueUnderLock(call, lockConfirmation, 2 * timeoutMillis)
                    : Promise.done());
  }

  /** The request names its generation, so a duplicate of it cannot set the sequence back. */
  private Promise<PartitionResponse.SetValueResponse> sendCounter(
      SetValue call, long previousGeneration, long lockToken) {
    Sequence sequence = call.sequence;
    call.sendCheck.run();
    var counter = new SequenceCounter(call.value, call.isCalled, previousGeneration + 1);
    return gateway
        .router()
        .send(
            getPartitionId(gateway, sequence),
            new PartitionRequest.SetSequenceValue(
                sequence, call.catalogVersion, counter, lockToken))
        .handle(
            response -> {
              if (response instanceof PartitionResponse.FenceRefusal refusal) {
                throw createRetry(sequence, refusal);
              }
              if (response instanceof PartitionResponse.Done) {
                beginGeneration(sequence, counter);
              }
              return Promise.of(response);
            },
            failure ->
                Promise.failed(
                    new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "setval of sequence \"%s\" has an unknown outcome: %s"
                            .formatted(sequence.name(), failure.getMessage()))));
  }

  /** A request that is repeated or gets no answer at worst leaves a gap. */
  private static Promise<SequenceValues> allocateValues(
      Gateway gateway, Sequence sequence, long catalogVersion, long count, boolean fenced) {
    return gateway
        .router()
        .sendOrRefuse(
            getPartitionId(gateway, sequence),
            new PartitionRequest.AllocateSequenceValues(sequence, catalogVersion, count, fenced))
        .map(
            response ->
                switch (response) {
                  case SequenceValues values -> values;
                  case PartitionResponse.FenceRefusal refusal ->
                      throw createRetry(sequence, refusal);
                });
  }

  private static RetryException createRetry(
      Sequence sequence, PartitionResponse.FenceRefusal refusal) {
    return refusal instanceof PartitionResponse.SenderBehind && sequence.pendingBounds() != null
        ? new RetryException(RetryException.Reason.SCHEMA_CHANGING)
        : RetryException.forRefusal(refusal);
  }

  private static int getPartitionId(Gateway gateway, Sequence sequence) {
    return 1 + sequence.id() % gateway.getLatestSchema().getPartitionCount();
  }

  private static SqlException createLimitError(Sequence sequence) {
    boolean ascending = sequence.increment() > 0;
    return new SqlException(
        SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: reached %s value of sequence \"%s\" (%d)"
            .formatted(
                ascending ? "maximum" : "minimum",
                sequence.name(),
                ascending ? sequence.maximum() : sequence.minimum()));
  }
}
