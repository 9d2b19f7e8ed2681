package io.kindb.sql.statistics;

import java.util.Map;

/** The estimated size of a table, and the distributions of some of its columns, by column id. */
public record TableStatistics(double rowCount, Map<Integer, Distribution> distributions) {
  /**
   * {@code valueFraction} is the mean fraction of the rows that share one value other than NULL,
   * and {@code maxValueFraction} that of the most common one, or 0 if the sample shows none.
   */
  public record Distribution(double nullFraction, double valueFraction, double maxValueFraction) {}

  /** Returns whether no estimate differs enough from that of {@code other} to plan again. */
  boolean isCloseTo(TableStatistics other) {
    return isClose(rowCount, other.rowCount)
        && distributions.entrySet().stream()
            .allMatch(
                entry ->
                    isClose(
                        entry.getValue().valueFraction,
                        other.distributions.getOrDefault(entry.getKey(), entry.getValue())
                            .valueFraction));
  }

  private static boolean isClose(double left, double right) {
    return left <= 2 * right && right <= 2 * left;
  }
}
