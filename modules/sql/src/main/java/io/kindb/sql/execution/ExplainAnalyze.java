package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a plan, discards its rows, and emits those of {@code formatter} with measurements. */
public record ExplainAnalyze(
    Operator root, PlanFormatter formatter, boolean showsTimes, boolean showsSummary)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    EventLoop loop = frame.getExecution().getServices().loop();
    OperatorProfile profile = frame.getExecution().startProfile();
    long startNanos = loop.getMonotonicNanos();
    return RowSource.ofBatch(
        root.openMeasured(frame, NO_LIMIT)
            .forEachBatch(_ -> Promise.done())
            .map(_ -> formatRows(profile, loop.getMonotonicNanos() - startNanos)));
  }

  @Override
  public PlanDescription describe() {
    return formatter.root();
  }

  private List<@Nullable Object[]> formatRows(OperatorProfile profile, long elapsedNanos) {
    var rows = new ArrayList<@Nullable Object[]>();
    formatter
        .formatRows(
            operator -> profile.findActuals(operator, showsTimes),
            showsSummary ? Double.valueOf((double) elapsedNanos / 1e6) : null)
        .forEach(line -> rows.add(new Object[] {line}));
    return rows;
  }
}
