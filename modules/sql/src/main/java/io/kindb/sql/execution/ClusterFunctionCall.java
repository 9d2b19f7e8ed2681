package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.system.ClusterFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call of a {@link ClusterFunction}. */
public record ClusterFunctionCall(ClusterFunction function, List<BoundExpression> operands)
    implements Slot.Deferred {
  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    var arguments = new ArrayList<Object>();
    for (Object value : operandValues) {
      if (value == null) {
        return Promise.of(Optional.empty());
      }
      arguments.add(value);
    }
    return (isIrreversible() ? frame.disableRetry() : Promise.done())
        .then(_ -> frame.readClusterState(() -> function.body().computeResult(arguments, frame)));
  }

  @Override
  public boolean hasSideEffects() {
    return isIrreversible();
  }

  @Override
  public boolean isIrreversible() {
    return function.isIrreversible();
  }
}
