package io.kindb.sql.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Materialize;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.PlanDescription;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A WITH item. It is computed once, however often it is read, unless it is <em>inlined</em>:
 * planned as a derived table at its only reference, so that filters reach its tables. The first
 * planning of a statement finds the items to inline, and a second one inlines them.
 */
final class WithItem implements CommonTable {
  private final Query.CommonTable item;
  private final Environment environment;

  /** Null if the item is inlined. */
  private final @Nullable QueryPlan definition;

  private final @Nullable Operator sharedRows;
  private final boolean correlated;
  private final boolean hasEffects;
  private final int recursionDepth;
  private int referenceCount;
  private boolean hasNestedReference;

  WithItem(Query.CommonTable item, Environment environment) {
    this.item = item;
    this.environment = environment;
    PlanContext context = environment.context();
    recursionDepth = context.getRecursion().getDepth();
    int effectCount = context.getEffectCount();
    Environment nested = Environment.createNested(Scope.createEmpty(environment));
    definition = context.isInlined(item) ? null : planDefinition(nested);
    sharedRows = definition == null ? null : new Materialize(item.name(), definition.operator());
    correlated = !nested.getArguments().isEmpty();
    hasEffects = context.getEffectCount() > effectCount;
  }

  @Override
  public String getName() {
    return item.name();
  }

  @Override
  public QueryPlan planReference(Environment referrer) {
    referenceCount++;
    hasNestedReference |=
        !Objects.equals(referrer.correlation(), environment.correlation())
            || referrer.context().getRecursion().getDepth() != recursionDepth;
    return definition == null
        ? planDefinition(environment)
        : new QueryPlan(requireNonNull(sharedRows), definition.columns());
  }

  Query.CommonTable getItem() {
    return item;
  }

  /** A recursive item is not inlined where it could run many times, since no filter shortens it. */
  boolean canInline() {
    return referenceCount == 1
        && !item.materialized()
        && !hasEffects
        && !(hasNestedReference && (correlated || item.recursive()));
  }

  /**
   * Returns whether the item reads a row of an enclosing query, so that no one result serves the
   * statement.
   */
  boolean needsInlining() {
    return correlated && referenceCount > 0;
  }

  Stream<PlanDescription> describe() {
    return Stream.ofNullable(definition)
        .map(
            plan ->
                new PlanDescription(
                    "CTE " + item.name(), List.of(), List.of(plan.operator().describe())));
  }

  private QueryPlan planDefinition(Environment outer) {
    PlanContext context = outer.context();
    QueryPlan plan =
        context
            .getRecursion()
            .excludeWorkingTable(
                SqlException.createUnsupported("a recursive reference in a nested WITH item"),
                () ->
                    item.recursive()
                        ? new RecursivePlanner(item, outer).planItem()
                        : QueryPlanner.planQuery(outer, item.query()))
            .resolveUnknownTypes(context);
    return new QueryPlan(
        plan.operator(), Scope.renameColumns(item.name(), plan.columns(), item.columnNames()));
  }
}
