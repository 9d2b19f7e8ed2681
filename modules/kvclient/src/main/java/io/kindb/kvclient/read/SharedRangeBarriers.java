package io.kindb.kvclient.read;

import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.RangeBarrierRequest.Answer;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets equal requests share a {@link RangeBarrier}, and its rows. The event loop that leads a
 * request's first scan runs its barriers, one at a time. Any other loop may do so too.
 *
 * <p>Invariant (I6): a request joins a barrier only before that barrier's instant.
 */
public final class SharedRangeBarriers {
  /** The time for which a slow partition or a dead reader delays the commits of the ranges. */
  private static final long INITIAL_TIMEOUT_MILLIS = 500;

  /** Each doubles the timeout. The last one stays below that of a waiting commit. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  /** The barriers of equal requests. It exists while one of them runs. */
  private static final class Sequence {
    /** The answer for the requests that arrive now, or null if none has since the last instant. */
    @Nullable Promise<Answer> nextAnswer;
  }

  private final Map<ByteBuffer, Sequence> sequencesByRequest = new HashMap<>();

  /** Starts to answer the requests of other loops. */
  public void serveRequests(Gateway gateway) {
    gateway
        .loop()
        .getMessenger()
        .serve(
            RangeBarrierRequest.SERVICE,
            (_, request) -> joinBarrier(gateway, request).recover(_ -> Promise.of(Answer.FAILED)));
  }

  /** Yields {@link Answer#FAILED} if the barrier has expired in each of its attempts. */
  Promise<Answer> requestBarrier(Gateway gateway, RangeBarrierRequest request) {
    int partitionId =
        request.scans().isEmpty() ? 0 : Keys.getPartitionId(request.scans().getFirst().startKey());
    int nodeId = partitionId == 0 ? Network.NO_NODE : gateway.router().findBatchNodeId(partitionId);
    if (nodeId == Network.NO_NODE) {
      return joinBarrier(gateway, request);
    }
    return gateway
        .loop()
        .getMessenger()
        .call(RangeBarrierRequest.SERVICE, nodeId, partitionId, request, CALL_TIMEOUT_MILLIS)
        .recover(_ -> Promise.of(Answer.FAILED))
        .then(
            answer -> answer.timestamp() != 0 ? Promise.of(answer) : joinBarrier(gateway, request));
  }

  private Promise<Answer> joinBarrier(Gateway gateway, RangeBarrierRequest request) {
    ByteBuffer key = ByteBuffer.wrap(RangeBarrierRequest.CODEC.encode(request));
    boolean isRunning = sequencesByRequest.containsKey(key);
    Sequence sequence = sequencesByRequest.computeIfAbsent(key, _ -> new Sequence());
    if (sequence.nextAnswer == null) {
      sequence.nextAnswer = new Promise<>();
    }
    Promise<Answer> answer = sequence.nextAnswer;
    if (!isRunning) {
      runNextBarrier(gateway, request, key, sequence);
    }
    return answer;
  }

  private void runNextBarrier(
      Gateway gateway, RangeBarrierRequest request, ByteBuffer key, Sequence sequence) {
    Promise<Answer> answer = sequence.nextAnswer;
    if (answer == null) {
      sequencesByRequest.remove(key);
      return;
    }
    Runnable instantListener =
        () -> sequence.nextAnswer = answer.equals(sequence.nextAnswer) ? null : sequence.nextAnswer;
    Promise<Answer> result = runBarrier(gateway, request, 0, instantListener);
    result.onComplete(
        (_, _) -> {
          instantListener.run();
          result.forwardTo(answer);
          // The commits that the close has released vote first.
          gateway.loop().execute(() -> runNextBarrier(gateway, request, key, sequence));
        });
  }

  private static Promise<Answer> runBarrier(
      Gateway gateway, RangeBarrierRequest request, int attemptIndex, Runnable instantListener) {
    var barrier = new RangeBarrier(gateway, request, INITIAL_TIMEOUT_MILLIS << attemptIndex);
    return Promise.start(barrier::open)
        .then(
            _ -> {
              instantListener.run();
              return barrier.close();
            })
        .then(
            answer ->
                answer.timestamp() != 0 || attemptIndex + 1 == MAX_ATTEMPT_COUNT
                    ? Promise.of(answer)
                    : runBarrier(gateway, request, attemptIndex + 1, instantListener));
  }
}
