package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@code input} once for the whole statement, and replays its rows: a WITH item. */
public record Materialize(String name, Operator input) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    Promise<List<@Nullable Object[]>> rows =
        frame.getExecution().computeOnce(this, root -> input.open(root, NO_LIMIT).readAll(root));
    return RowSource.defer(rows.map(allRows -> frame.createSource(allRows.iterator())));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("CTE Scan on " + name, input);
  }
}
