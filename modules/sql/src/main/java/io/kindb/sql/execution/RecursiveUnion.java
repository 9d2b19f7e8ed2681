package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Emits the rows of {@code initial}, and then runs {@code step} on the rows of its previous run
 * until one has none. It holds only two runs' rows, and computes no more than its consumer reads.
 *
 * @param distinctColumns null for UNION ALL; otherwise a row that was emitted before is dropped
 */
public record RecursiveUnion(
    Operator initial, Operator step, @Nullable List<BoundColumn> distinctColumns)
    implements Operator {
  /** The reference of {@code step} to the rows of the previous run. */
  public record WorkingTable(String name) implements Operator {
    @Override
    public RowSource open(Frame frame, long rowLimit) {
      return frame.createSource(frame.getWorkingRows().iterator());
    }

    @Override
    public PlanDescription describe() {
      return PlanDescription.of("WorkTable Scan on " + name);
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return new Run(this, frame).open();
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Recursive Union", initial, step);
  }

  private static final class Run {
    private final RecursiveUnion union;
    private final Frame frame;
    private final Set<List<@Nullable Object>> seenKeys = new HashSet<>();
    private List<@Nullable Object[]> newRows = new ArrayList<>();

    /** Holds the memory of the step's current run, which is null during the initial term. */
    private @Nullable Frame stepFrame;

    private boolean started;

    Run(RecursiveUnion union, Frame frame) {
      this.union = union;
      this.frame = frame;
    }

    RowSource open() {
      return new ConcatenatedSource(() -> Promise.of(openNextTerm()));
    }

    private Optional<RowSource> openNextTerm() {
      if (!started) {
        started = true;
        return Optional.of(collectRows(union.initial.open(frame, NO_LIMIT)));
      }
      if (stepFrame != null) {
        stepFrame.close();
        if (union.distinctColumns == null) {
          stepFrame.getWorkingRows().forEach(frame::releaseRow);
        }
        stepFrame = null;
      }
      if (newRows.isEmpty()) {
        return Optional.empty();
      }
      stepFrame = frame.openIteration(newRows);
      newRows = new ArrayList<>();
      return Optional.of(collectRows(union.step.open(stepFrame, NO_LIMIT)));
    }

    private RowSource collectRows(RowSource source) {
      List<BoundColumn> columns = union.distinctColumns;
      return source.mapBatches(
          batch -> {
            int start = newRows.size();
            return frame
                .forEachIndex(
                    batch.size(),
                    index -> {
                      @Nullable Object[] row = batch.get(index);
                      if (columns == null
                          || seenKeys.add(HashKeys.extractKey(frame, columns, row))) {
                        newRows.add(frame.reserveRow(row));
                      }
                    })
                .then(
                    _ -> frame.emitBatch(new ArrayList<>(newRows.subList(start, newRows.size()))));
          });
    }
  }
}
