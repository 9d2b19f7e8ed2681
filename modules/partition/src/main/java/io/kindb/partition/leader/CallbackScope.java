package io.kindb.partition.leader;

import io.kindb.runtime.Promise;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The waits of one request or leadership for promises that can outlive it. Closing the scope
 * removes its callbacks from them, so a long wait retains nothing of the polls that have ended.
 */
public final class CallbackScope {
  private final Map<Promise<?>, Runnable> cancellationsByResult = new LinkedHashMap<>();
  private boolean closed;

  /** Yields the result of {@code source}, or never completes if the scope is closed first. */
  public <T> Promise<T> awaitResult(Promise<T> source) {
    if (closed) {
      return new Promise<>();
    }
    if (source.isDone()) {
      return source;
    }
    var result = new Promise<T>();
    Promise.Callback<T> callback =
        (_, _) -> {
          if (cancellationsByResult.remove(result) != null) {
            source.forwardTo(result);
          }
        };
    cancellationsByResult.put(result, () -> source.removeCallback(callback));
    source.onComplete(callback);
    return result;
  }

  public void close() {
    closed = true;
    cancellationsByResult.values().forEach(Runnable::run);
    cancellationsByResult.clear();
  }
}
