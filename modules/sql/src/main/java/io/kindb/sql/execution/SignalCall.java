package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code pg_cancel_backend} or, if {@code terminates}, of {@code pg_terminate_backend}.
 * The one operand is the process id.
 */
public record SignalCall(boolean terminates, List<BoundExpression> operands)
    implements Slot.Deferred {
  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (!(operandValues[0] instanceof Long processId)) {
      return Promise.of(Optional.empty());
    }
    // A second signal would cancel a later statement.
    frame.getRowAccess().disableRetry();
    return frame
        .getSession()
        .signalSession(processId.intValue(), terminates)
        .map(
            delivered -> {
              frame.getExecution().checkRunning();
              return Optional.of(delivered);
            });
  }
}
