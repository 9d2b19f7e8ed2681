package io.kindb.sql.optimize;

import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Conjuncts;
import io.kindb.sql.logical.Guards;
import io.kindb.sql.logical.IndexBindings;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.statistics.TableStatistics;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the choice of one statement's access paths and join orders reads and records. */
final class OptimizerContext {
  private static final int MAX_JOIN_STEP_COUNT = 10_000;

  /** After this many steps, no plan is tried that only competes with one that exists. */
  private static final int MAX_OPTIONAL_STEP_COUNT = 1000;

  private static final int NODES_PER_STEP = 200;

  private long joinStepCount;
  private boolean hasComparedPlans;
  private final IdentityHashMap<Operator, Estimate> estimates = new IdentityHashMap<>(4);
  private final IndexBindings indexes;
  private final SlotTable slots;
  private final Supplier<Schema> schemaSupplier;

  private final OptimizerOptions options;
  private final Guards guards;
  private final Function<LogicalPlan, Estimate> estimator;

  OptimizerContext(
      IndexBindings indexes,
      SlotTable slots,
      Supplier<Schema> schemaSupplier,
      OptimizerOptions options,
      Guards guards,
      Function<LogicalPlan, Estimate> estimator) {
    this.options = options;
    this.guards = guards;
    this.estimator = estimator;
    this.indexes = indexes;
    this.slots = slots;
    this.schemaSupplier = schemaSupplier;
  }

  IndexBindings getIndexes() {
    return indexes;
  }

  Guards getGuards() {
    return guards;
  }

  SlotTable getSlots() {
    return slots;
  }

  Schema getSchema() {
    return schemaSupplier.get();
  }

  /** Counts one join that is considered. Its time grows with the size of its {@code conjuncts}. */
  void countJoinStep(List<BoundExpression> conjuncts) {
    joinStepCount += 1 + Conjuncts.countNodes(conjuncts) / NODES_PER_STEP;
  }

  /** Once this is false, each remaining table is planned once, which bounds the planning time. */
  boolean canCompareJoinOrders() {
    return joinStepCount < MAX_JOIN_STEP_COUNT;
  }

  boolean canTryAlternative() {
    return joinStepCount < MAX_OPTIONAL_STEP_COUNT;
  }

  boolean isEnabled(OptimizerOptions.Rewrite rewrite) {
    return options.rewrites().contains(rewrite);
  }

  @Nullable TableStatistics findStatistics(TableSchema table) {
    return options.statistics().apply(table);
  }

  Estimate estimateSubquery(Subquery query) {
    return estimator.apply(slots.getSubplan(query));
  }

  /**
   * Adds to {@code input} the cost of the subqueries in {@code expressions}, for each of its rows.
   */
  Estimate addSubqueryCosts(Estimate input, List<BoundExpression> expressions) {
    Estimate total = input;
    for (Subquery query : expressions.stream().flatMap(slots::findSubqueries).toList()) {
      Estimate run = estimateSubquery(query);
      total =
          total.addRuns(
              input.rowCount(),
              query.operands().isEmpty()
                  ? new Estimate(0, 0, run.getTotalCost())
                  : run.addCost(Estimate.FRAME_COST));
    }
    return total;
  }

  /** Applies {@code filters}, about whose columns nothing is known, to {@code input}. */
  Estimate estimateFilters(Estimate input, List<BoundExpression> filters) {
    return filters.isEmpty()
        ? input
        : addSubqueryCosts(input, filters)
            .withRowCount(input.rowCount() * Selectivity.FILTER_FRACTION);
  }

  void recordComparison() {
    hasComparedPlans = true;
  }

  boolean hasComparedPlans() {
    return hasComparedPlans || joinStepCount > 0;
  }

  /** Keeps {@code estimate} for EXPLAIN, and returns {@code operator}. */
  <T extends Operator> T recordEstimate(T operator, Estimate estimate) {
    estimates.putIfAbsent(operator, estimate);
    return operator;
  }

  @Nullable Estimate findEstimate(Operator operator) {
    return estimates.get(operator);
  }
}
