package io.kindb.sql.statistics;

import java.util.Map;

/** The estimated size of a table, and the distributions of some of its columns, by column id. */
public record TableStatistics(double rowCount, Map<Integer, Distribution> distributions) {
  /**
   * {@code valueFraction} is the mean fraction of the rows that share one value other than NULL.
   */
  public record Distribution(double nullFraction, double valueFraction) {}
}
