package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.RangeBarrierRequest.Answer;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets equal requests share a barrier on key ranges, and its rows. The event loop that leads a
 * request's first scan runs its barriers, one at a time. Any other loop may do so too.
 *
 * <p>Invariant (I6): a request joins a barrier only before that barrier's instant.
 */
public final class SharedRangeBarriers {
  /** Runs one barrier. */
  public interface Runner {
    /** Calls {@code instantListener} before the snapshot's instant. */
    Promise<Answer> runBarrier(RangeBarrierRequest request, Runnable instantListener);
  }

  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  /** The barriers of equal requests. It exists while one of them runs. */
  private static final class Sequence {
    /** The answer for the requests that arrive now, or null if none has since the last instant. */
    @Nullable Promise<Answer> nextAnswer;
  }

  private final EventLoop loop;
  private final PartitionRouter router;
  private final Map<ByteBuffer, Sequence> sequencesByRequest = new HashMap<>();

  SharedRangeBarriers(EventLoop loop, PartitionRouter router) {
    this.loop = loop;
    this.router = router;
  }

  /** Starts to answer the requests of other loops. */
  public void serveRequests(Runner runner) {
    loop.getMessenger()
        .serve(
            RangeBarrierRequest.SERVICE,
            (_, request) -> joinBarrier(request, runner).recover(_ -> Promise.of(Answer.FAILED)));
  }

  /** Uses {@code runner} unless the leader of the first scan answers. */
  public Promise<Answer> requestBarrier(RangeBarrierRequest request, Runner runner) {
    int partitionId =
        request.scans().isEmpty() ? 0 : Keys.getPartitionId(request.scans().getFirst().startKey());
    int nodeId = partitionId == 0 ? Network.NO_NODE : router.findBatchNodeId(partitionId);
    if (nodeId == Network.NO_NODE || router.isFailoverRecent()) {
      return joinBarrier(request, runner);
    }
    Promise<Answer> call =
        loop.getMessenger()
            .call(RangeBarrierRequest.SERVICE, nodeId, partitionId, request, CALL_TIMEOUT_MILLIS);
    return router
        .awaitLeaderCall(nodeId, partitionId, call, Answer.FAILED)
        .then(
            answer -> answer.timestamp() != 0 ? Promise.of(answer) : joinBarrier(request, runner));
  }

  private Promise<Answer> joinBarrier(RangeBarrierRequest request, Runner runner) {
    ByteBuffer key = ByteBuffer.wrap(RangeBarrierRequest.CODEC.encode(request));
    boolean isRunning = sequencesByRequest.containsKey(key);
    Sequence sequence = sequencesByRequest.computeIfAbsent(key, _ -> new Sequence());
    if (sequence.nextAnswer == null) {
      sequence.nextAnswer = new Promise<>();
    }
    Promise<Answer> answer = sequence.nextAnswer;
    if (!isRunning) {
      runNextBarrier(request, runner, key, sequence);
    }
    return answer;
  }

  private void runNextBarrier(
      RangeBarrierRequest request, Runner runner, ByteBuffer key, Sequence sequence) {
    Promise<Answer> answer = sequence.nextAnswer;
    if (answer == null) {
      sequencesByRequest.remove(key);
      return;
    }
    Runnable instantListener =
        () -> sequence.nextAnswer = answer.equals(sequence.nextAnswer) ? null : sequence.nextAnswer;
    Promise<Answer> result = runner.runBarrier(request, instantListener);
    result.onComplete(
        (_, _) -> {
          instantListener.run();
          result.forwardTo(answer);
          // The commits that the close has released vote first.
          loop.execute(() -> runNextBarrier(request, runner, key, sequence));
        });
  }
}
