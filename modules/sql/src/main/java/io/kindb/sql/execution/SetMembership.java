package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.ValueOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@code value IN (query)} for a query that is not correlated, through one hash table of its rows.
 *
 * @param elements the same rows as an array, for a plan that uses them as keys instead
 */
public record SetMembership(BoundExpression value, Operator query, BoundExpression elements)
    implements Slot.Deferred {
  @Override
  public List<BoundExpression> operands() {
    return List.of(value);
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    return frame
        .getExecution()
        .computeOnce(this, this::readKeys)
        .map(keys -> testMembership(keys, operandValues));
  }

  private Promise<Set<@Nullable Object>> readKeys(Frame frame) {
    var keys = new HashSet<@Nullable Object>();
    Consumer<@Nullable Object[]> addKey =
        row -> {
          if (keys.add(createKey(row))) {
            frame.reserveRow(row);
          }
        };
    return query.openMeasured(frame, Operator.NO_LIMIT).forEachRow(addKey).map(_ -> keys);
  }

  private Optional<Object> testMembership(
      Set<@Nullable Object> keys, @Nullable Object[] operandValues) {
    Object key = createKey(operandValues);
    if (key != null && keys.contains(key)) {
      return Optional.of(true);
    }
    boolean unknown = key == null ? !keys.isEmpty() : keys.contains(null);
    return unknown ? Optional.empty() : Optional.of(false);
  }

  private @Nullable Object createKey(@Nullable Object[] row) {
    return row[0] == null ? null : ValueOrder.createHashKey(value.type(), row[0]);
  }
}
