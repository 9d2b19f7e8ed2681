package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call of {@code pg_sleep}. The one operand is the duration in seconds. */
public record SleepCall(List<BoundExpression> operands) implements Slot.Deferred {
  private static final long CANCELLATION_POLL_MILLIS = 50;

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (!(operandValues[0] instanceof Double seconds)) {
      return Promise.of(Optional.empty());
    }
    EventLoop loop = frame.getExecution().getServices().loop();
    double endMillis = loop.getMonotonicMillis() + Math.ceil(seconds * 1_000);
    return Promise.repeatWhile(
            () -> {
              frame.getExecution().checkRunning();
              long remainingMillis = (long) (endMillis - loop.getMonotonicMillis());
              return remainingMillis > 0
                  ? loop.sleep(Math.min(remainingMillis, CANCELLATION_POLL_MILLIS)).map(_ -> true)
                  : Promise.of(false);
            })
        .map(_ -> Optional.of(""));
  }
}
