package io.kindb.cli.backup;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reports the steps of a dump or restore, and a row count every few seconds. Not thread-safe. */
final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Consumer<String> output;
  private long lastReportNanos = System.nanoTime();
  private String currentActivity = "";
  private long rowCount;

  Progress(Consumer<String> output) {
    this.output = output;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void printStep(String format, Object... arguments) {
    lastReportNanos = System.nanoTime();
    output.accept(String.format(Locale.ROOT, format, arguments));
  }

  /** Counts rows of {@code activity}. The count starts at 0 whenever the activity changes. */
  void addRows(String activity, long addedRowCount) {
    rowCount = addedRowCount + (activity.equals(currentActivity) ? rowCount : 0);
    currentActivity = activity;
    if (System.nanoTime() - lastReportNanos > INTERVAL_NANOS) {
      printStep("%s: %,d rows", activity, rowCount);
    }
  }
}
