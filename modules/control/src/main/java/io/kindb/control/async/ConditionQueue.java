package io.kindb.control.async;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Callers that wait, with a timeout, for conditions on state that one event loop owns. */
public final class ConditionQueue {
  private record Waiter(
      BooleanSupplier condition, Promise<Boolean> result, EventLoop.Timer timer) {}

  private final EventLoop loop;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private long nextWaiterId;

  public ConditionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Yields true as soon as {@code condition} is found to hold, and false after the timeout. */
  public Promise<Boolean> waitUntil(BooleanSupplier condition, long timeoutMillis) {
    if (condition.getAsBoolean()) {
      return Promise.of(true);
    }
    long waiterId = nextWaiterId++;
    var result = new Promise<Boolean>();
    waiters.put(
        waiterId,
        new Waiter(
            condition, result, loop.schedule(timeoutMillis, () -> release(waiterId, false))));
    return result;
  }

  /** Evaluates the conditions again, after the state has changed. */
  public void signalChange() {
    for (long waiterId : List.copyOf(waiters.keySet())) {
      Waiter waiter = waiters.get(waiterId);
      if (waiter != null && waiter.condition().getAsBoolean()) {
        release(waiterId, true);
      }
    }
  }

  private void release(long waiterId, boolean satisfied) {
    Waiter waiter = waiters.remove(waiterId);
    if (waiter != null) {
      waiter.timer().cancel();
      waiter.result().complete(satisfied);
    }
  }
}
