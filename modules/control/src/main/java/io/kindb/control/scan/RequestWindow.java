package io.kindb.control.scan;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the keys that one event loop's schema-change requests have in progress.
 *
 * <p>These requests wait in the same queues as those of clients, so their latency measures what
 * clients see. While clients are active, the limit grows as long as responses arrive within {@link
 * #TARGET_LATENCY_MILLIS}, and shrinks otherwise. The measurements are in journal/backfill.md.
 */
final class RequestWindow {
  static final int MIN_KEY_COUNT = 128;
  static final int MAX_KEY_COUNT = 8_192;
  static final long TARGET_LATENCY_MILLIS = 5;

  /** A request costs about as much as this many of its keys. */
  private static final int REQUEST_OVERHEAD_KEY_COUNT = 16;

  private record Waiter(int keyCount, Promise<Unit> admission) {}

  private final LongSupplier monotonicMillis;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private boolean yielding = true;
  private int keyLimit = MIN_KEY_COUNT;

  /** Includes the overhead of each request. */
  private int activeKeyCount;

  private int activeRequestCount;

  RequestWindow(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  void setYielding(boolean clientsActive) {
    if (yielding != clientsActive) {
      yielding = clientsActive;
      keyLimit = yielding ? MIN_KEY_COUNT : MAX_KEY_COUNT;
    }
  }

  /** Starts {@code request} when its keys fit, or when no other request is in progress. */
  <T> Promise<T> submitRequest(int requestKeyCount, Supplier<Promise<T>> request) {
    var waiter = new Waiter(requestKeyCount + REQUEST_OVERHEAD_KEY_COUNT, new Promise<>());
    waiters.add(waiter);
    admitWaiters();
    return waiter.admission.then(
        _ -> {
          long startMillis = monotonicMillis.getAsLong();
          return Promise.start(request)
              .andFinally(
                  () -> finishRequest(waiter.keyCount, monotonicMillis.getAsLong() - startMillis));
        });
  }

  /** A whole window of responses raises the limit by an eighth, or halves it. */
  private void finishRequest(int keyCount, long latencyMillis) {
    if (yielding && latencyMillis > TARGET_LATENCY_MILLIS) {
      keyLimit = Math.max(MIN_KEY_COUNT, keyLimit - keyCount / 2);
    } else if (yielding && !waiters.isEmpty()) {
      keyLimit = Math.min(MAX_KEY_COUNT, keyLimit + keyCount / 8);
    }
    activeKeyCount -= keyCount;
    activeRequestCount--;
    admitWaiters();
  }

  /** The overhead does not count against {@link #MIN_KEY_COUNT}, so small requests keep pace. */
  private boolean hasCapacity(int keyCount) {
    int overheadKeyCount = (activeRequestCount + 1) * REQUEST_OVERHEAD_KEY_COUNT;
    return activeRequestCount == 0
        || activeKeyCount + keyCount <= Math.max(keyLimit, MIN_KEY_COUNT + overheadKeyCount);
  }

  private void admitWaiters() {
    while (!waiters.isEmpty() && hasCapacity(waiters.getFirst().keyCount)) {
      Waiter waiter = waiters.remove();
      activeKeyCount += waiter.keyCount;
      activeRequestCount++;
      waiter.admission.complete(Unit.VALUE);
    }
  }
}
