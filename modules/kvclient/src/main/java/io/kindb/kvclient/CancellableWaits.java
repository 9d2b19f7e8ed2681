package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.LinkedHashMap;
import java.util.Map;

/** Ends the waits of cancelled statements for requests, which themselves continue. */
final class CancellableWaits {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final EventLoop loop;
  private final Map<Promise<?>, Runnable> checksByResult = new LinkedHashMap<>();
  private boolean pollScheduled;

  CancellableWaits(EventLoop loop) {
    this.loop = loop;
  }

  <T> Promise<T> addWait(Promise<T> wait, Runnable cancellationCheck) {
    if (wait.isDone()) {
      return wait;
    }
    var result = new Promise<T>();
    checksByResult.put(result, cancellationCheck);
    wait.andFinally(() -> checksByResult.remove(result)).forwardTo(result);
    schedulePoll();
    return result;
  }

  private void schedulePoll() {
    if (!pollScheduled && !checksByResult.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::pollChecks);
    }
  }

  private void pollChecks() {
    pollScheduled = false;
    new LinkedHashMap<>(checksByResult)
        .forEach(
            (result, check) -> {
              try {
                check.run();
              } catch (SqlException cancellation) {
                checksByResult.remove(result);
                result.fail(cancellation);
              }
            });
    schedulePoll();
  }
}
