package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code input} once for the whole statement, as far as any reader needs, and replays its
 * rows: a WITH item.
 */
public record Materialize(String name, Operator input) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    Spool spool =
        frame
            .getExecution()
            .computeOnce(this, root -> Promise.of(new Spool(input, root)))
            .getValue();
    int[] batchIndex = {0};
    return () -> spool.readBatch(batchIndex[0]++).then(frame::emitBatch);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("CTE Scan on " + name);
  }

  private static final class Spool {
    private final Operator input;
    private final Frame root;

    /**
     * A reader asks for a batch only when it has the one before, so at most the last is pending.
     */
    private final List<Promise<List<@Nullable Object[]>>> batches = new ArrayList<>();

    private @Nullable RowSource source;

    Spool(Operator input, Frame root) {
      this.input = input;
      this.root = root;
    }

    /**
     * Starts and finishes in tasks of its own, so that a chain of WITH items does not deepen the
     * stack.
     */
    Promise<List<@Nullable Object[]>> readBatch(int index) {
      if (index == batches.size()) {
        EventLoop loop = root.getExecution().getServices().loop();
        var delivered = new Promise<List<@Nullable Object[]>>();
        batches.add(delivered);
        loop.execute(
            () -> {
              Promise<List<@Nullable Object[]>> batch = Promise.start(this::readInput);
              batch.onComplete((_, _) -> loop.execute(() -> batch.forwardTo(delivered)));
            });
      }
      return batches.get(index);
    }

    private Promise<List<@Nullable Object[]>> readInput() {
      if (source == null) {
        source = input.open(root, NO_LIMIT).mapRows(root::reserveRow);
      }
      return source.readBatch();
    }
  }
}
