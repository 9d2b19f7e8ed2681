package io.kindb.runtime.netty;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a thread outside the event loops wait for an operation on one of them. */
public final class LoopFutures {
  private LoopFutures() {}

  public static <T> CompletableFuture<T> startOperation(
      EventLoop loop, Supplier<Promise<T>> operation) {
    var result = new CompletableFuture<T>();
    loop.execute(
        () ->
            Promise.start(operation)
                .onComplete(
                    (value, failure) -> {
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                    }));
    return result;
  }
}
