package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call of {@code pg_blocking_pids}. The one operand is the process id. */
public record BlockingPidsCall(List<BoundExpression> operands) implements Slot.Deferred {
  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (!(operandValues[0] instanceof Long processId)) {
      return Promise.of(Optional.empty());
    }
    return frame
        .readClusterState(() -> frame.getSession().listBlockers(processId.intValue()))
        .map(blockers -> Optional.of(blockers.stream().map(Integer::longValue).toList()));
  }
}
