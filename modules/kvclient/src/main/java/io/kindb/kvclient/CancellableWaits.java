package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;

/** Ends the waits of cancelled statements for requests, which themselves continue. */
final class CancellableWaits {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private static final class Wait extends LinkedSet.Element<Wait> {
    final Promise<?> result;
    final Runnable cancellationCheck;

    Wait(Promise<?> result, Runnable cancellationCheck) {
      this.result = result;
      this.cancellationCheck = cancellationCheck;
    }
  }

  private final EventLoop loop;
  private final LinkedSet<Wait> waits = new LinkedSet<>();
  private boolean pollScheduled;

  CancellableWaits(EventLoop loop) {
    this.loop = loop;
  }

  <T> Promise<T> addWait(Promise<T> wait, Runnable cancellationCheck) {
    if (wait.isDone()) {
      return wait;
    }
    var result = new Promise<T>();
    var element = new Wait(result, cancellationCheck);
    waits.addElement(element);
    wait.andFinally(() -> waits.removeElement(element)).forwardTo(result);
    schedulePoll();
    return result;
  }

  private void schedulePoll() {
    if (!pollScheduled && !waits.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::pollChecks);
    }
  }

  private void pollChecks() {
    pollScheduled = false;
    for (Wait wait : waits.listElements()) {
      try {
        wait.cancellationCheck.run();
      } catch (SqlException cancellation) {
        waits.removeElement(wait);
        wait.result.fail(cancellation);
      }
    }
    schedulePoll();
  }
}
