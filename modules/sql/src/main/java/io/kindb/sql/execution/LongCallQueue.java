package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.LongCall;
import io.kindb.sql.expression.StepCounter;
import java.util.Optional;

/**
 * Runs the {@link LongCall}s of one event loop on a worker thread. They run one at a time, because
 * the log's writes need the workers too.
 */
public final class LongCallQueue {
  private static final long CANCELLATION_POLL_MILLIS = 20;

  private final EventLoop loop;
  private Promise<Unit> lastCall = Promise.done();

  public LongCallQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Yields the result, or nothing for NULL. The call stops when {@code execution} does. */
  Promise<Optional<Object>> submitCall(LongCall call, StatementExecution execution) {
    var steps = new StepCounter(Long.MAX_VALUE);
    var result = new Promise<Optional<Object>>();
    Promise<Optional<Object>> computed =
        lastCall.then(
            _ -> loop.executeBlocking(() -> Optional.ofNullable(call.computeResult(steps))));
    lastCall = computed.handle(_ -> Promise.done(), _ -> Promise.done());
    computed.forwardTo(result);
    Promise.repeatWhile(
            () -> {
              if (result.isDone()) {
                return Promise.of(false);
              }
              execution.checkRunning();
              return loop.sleep(CANCELLATION_POLL_MILLIS).map(_ -> true);
            })
        .onComplete(
            (_, failure) -> {
              if (failure != null) {
                steps.stopCall();
                result.fail(failure);
              }
            });
    return result;
  }
}
