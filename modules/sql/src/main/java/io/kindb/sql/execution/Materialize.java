package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@code input} once for the whole statement, and replays its rows: a WITH item. */
public record Materialize(String name, Operator input) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    Promise<List<@Nullable Object[]>> rows =
        frame.getExecution().computeOnce(this, this::readInput);
    return RowSource.defer(rows.map(allRows -> frame.createSource(allRows.iterator())));
  }

  /**
   * Starts and finishes in tasks of its own, so that a chain of WITH items does not deepen the
   * stack.
   */
  private Promise<List<@Nullable Object[]>> readInput(Frame root) {
    EventLoop loop = root.getExecution().getServices().loop();
    var delivered = new Promise<List<@Nullable Object[]>>();
    loop.execute(
        () -> {
          Promise<List<@Nullable Object[]>> rows =
              Promise.start(() -> input.openMeasured(root, NO_LIMIT).readAll(root));
          rows.onComplete((_, _) -> loop.execute(() -> rows.forwardTo(delivered)));
        });
    return delivered;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("CTE Scan on " + name);
  }
}
