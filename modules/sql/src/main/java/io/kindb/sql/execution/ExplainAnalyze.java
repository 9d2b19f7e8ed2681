package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Runs a plan, discards its rows, and emits the lines of {@code description} with measurements. */
public record ExplainAnalyze(
    Operator root, PlanDescription description, boolean showsTimes, boolean showsSummary)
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
    return description;
  }

  private List<@Nullable Object[]> formatRows(OperatorProfile profile, long elapsedNanos) {
    var rows = new ArrayList<@Nullable Object[]>();
    description
        .formatLines(operator -> profile.formatMeasurement(operator, showsTimes))
        .forEach(line -> rows.add(new Object[] {line}));
    if (showsSummary) {
      double millis = (double) elapsedNanos / 1e6;
      rows.add(new Object[] {String.format(Locale.ROOT, "Execution Time: %.3f ms", millis)});
    }
    return rows;
  }
}
