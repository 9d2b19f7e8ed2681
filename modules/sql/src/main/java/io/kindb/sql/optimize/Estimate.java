package io.kindb.sql.optimize;

/**
 * The expected size and cost of one run of an operator. The unit of cost is one row of a table
 * scan.
 *
 * <p>The constants overprice table scans on purpose. A wrongly chosen lookup loses a constant
 * factor, but a wrongly chosen scan reads all tenants. See {@code journal/design/cost-model.md}.
 *
 * @param fixedCost what a statement pays once, however many runs it makes, and whatever its LIMIT
 */
public record Estimate(double rowCount, double cost, double fixedCost) {
  static final double KEY_COST = 1;
  static final double INDEX_ROW_COST = 1.5;

  /** A row of a scan that merges all partitions in order. */
  static final double MERGED_ROW_COST = 1.6;

  /** The request for a range in one partition. */
  static final double RANGE_COST = 3;

  /** The request to each partition, for a range that spans all. */
  static final double PARTITION_COST = 1;

  /** The fixed cost of the risk that a range has far more rows than the mean one. */
  static final double SKEW_COST = 100;

  /** The assumed chance that a statement reads the range of the most common value. */
  static final double SKEW_PROBABILITY = 0.1;

  /** A row that is processed in memory. */
  static final double ROW_COST = 0.1;

  /** The start of a correlated subquery or of a lateral table. */
  static final double FRAME_COST = 5;

  /** Keeps the product of many cross joins finite. */
  private static final double MAX_ROW_COUNT = 1e18;

  public double getTotalCost() {
    return cost + fixedCost;
  }

  Estimate withRowCount(double newRowCount) {
    return new Estimate(Math.clamp(newRowCount, 1, MAX_ROW_COUNT), cost, fixedCost);
  }

  Estimate addCost(double addedCost) {
    return new Estimate(rowCount, cost + addedCost, fixedCost);
  }

  /** Adds the cost of {@code runCount} runs of {@code other}. */
  Estimate addRuns(double runCount, Estimate other) {
    return new Estimate(rowCount, cost + runCount * other.cost, fixedCost + other.fixedCost);
  }

  /**
   * Returns whether this run, for one key, reads only a small part of what {@code allKeys} does.
   */
  boolean isProbeOf(Estimate allKeys) {
    return cost < allKeys.cost / 2;
  }
}
