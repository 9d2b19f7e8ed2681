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
    return frame
        .disableRetry()
        .then(_ -> frame.getSession().signalSession(processId.intValue(), terminates))
        .map(frame::checkRunning)
        .map(Optional::of);
  }

  @Override
  public boolean isIrreversible() {
    return true;
  }
}
