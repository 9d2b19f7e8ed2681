package io.kindb.sql.execution;

import io.kindb.control.stream.Lsns;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call of a function that concerns replication slots. A null operand gives null. */
public record ReplicationCall(Kind kind, List<BoundExpression> operands) implements Slot.Deferred {
  /** The functions, under their names. */
  public enum Kind {
    PG_CREATE_LOGICAL_REPLICATION_SLOT,
    PG_DROP_REPLICATION_SLOT,
    PG_CURRENT_WAL_LSN
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    List<Object> values = Stream.of(operandValues).filter(Objects::nonNull).toList();
    if (values.size() < operands.size()) {
      return Promise.of(Optional.empty());
    }
    SessionSlots slots = frame.getSession().getReplication();
    Promise<Object> result =
        switch (kind) {
          case PG_CURRENT_WAL_LSN -> slots.readCurrentLsn().map(Lsns::formatLsn);
          case PG_DROP_REPLICATION_SLOT ->
              frame
                  .disableRetry()
                  .then(_ -> slots.dropSlot((String) values.getFirst()))
                  .map(_ -> "");
          case PG_CREATE_LOGICAL_REPLICATION_SLOT ->
              frame
                  .disableRetry()
                  .then(
                      _ ->
                          slots.createSlot(
                              (String) values.get(0),
                              (String) values.get(1),
                              values.getLast().equals(true),
                              frame.getExecution().getInvocation().cancellation()))
                  .map(lsn -> new Object[] {values.getFirst(), Lsns.formatLsn(lsn)});
        };
    return result.map(frame::checkRunning).map(Optional::of);
  }

  @Override
  public boolean hasSideEffects() {
    return isIrreversible();
  }

  @Override
  public boolean isIrreversible() {
    return kind != Kind.PG_CURRENT_WAL_LSN;
  }
}
