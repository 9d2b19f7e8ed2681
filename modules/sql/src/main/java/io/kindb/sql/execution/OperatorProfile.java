package io.kindb.sql.execution;

import io.kindb.runtime.EventLoop;
import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows and times of each operator in one run of EXPLAIN ANALYZE. */
final class OperatorProfile {
  /** Totals over all runs of an operator. The times include those of its inputs. */
  private static final class Measurement {
    long loopCount;
    long rowCount;
    long firstRowNanos;
    long totalNanos;
  }

  private final EventLoop loop;
  private final IdentityHashMap<Operator, Measurement> measurements = new IdentityHashMap<>();

  OperatorProfile(EventLoop loop) {
    this.loop = loop;
  }

  /** Counts the time in which {@code opener} runs or a read of its source is outstanding. */
  RowSource measureRun(Operator operator, Supplier<RowSource> opener) {
    Measurement measurement = measurements.computeIfAbsent(operator, _ -> new Measurement());
    measurement.loopCount++;
    long openNanos = loop.getMonotonicNanos();
    RowSource source = opener.get();
    addTime(measurement, openNanos, true);
    boolean[] started = {false};
    return () -> {
      long readNanos = loop.getMonotonicNanos();
      return source
          .readBatch()
          .map(
              batch -> {
                addTime(measurement, readNanos, !started[0]);
                started[0] = true;
                measurement.rowCount += batch.size();
                return batch;
              });
    };
  }

  /** Returns null if the operator did not run by itself. */
  PlanFormatter.@Nullable Actuals findActuals(Operator operator, boolean showsTimes) {
    Measurement total = measurements.get(operator);
    if (total == null) {
      return null;
    }
    double loopCount = (double) total.loopCount;
    double millisPerTotalNano = showsTimes ? 1e-6 / loopCount : Double.NaN;
    return new PlanFormatter.Actuals(
        (double) total.firstRowNanos * millisPerTotalNano,
        (double) total.totalNanos * millisPerTotalNano,
        Math.round((double) total.rowCount / loopCount),
        total.loopCount);
  }

  private void addTime(Measurement measurement, long startNanos, boolean precedesFirstRow) {
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    measurement.totalNanos += elapsedNanos;
    measurement.firstRowNanos += precedesFirstRow ? elapsedNanos : 0;
  }
}
