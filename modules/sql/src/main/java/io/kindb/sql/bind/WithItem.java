package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Query;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.MaterializeNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A WITH item. It is computed once, however often it is read, unless it is <em>inlined</em>:
 * planned as a derived table at its only reference, so that filters reach its tables. The first
 * planning of a statement finds the items to inline, and a second one inlines them.
 */
public final class WithItem implements CommonTable {
  private final Query.CommonTable item;
  private final Environment environment;

  /** Null if the item is inlined. */
  private final @Nullable BoundQuery definition;

  private final @Nullable LogicalPlan sharedRows;
  private final boolean correlated;
  private final boolean hasEffects;
  private final int recursionDepth;
  private int referenceCount;
  private boolean hasNestedReference;

  WithItem(Query.CommonTable item, Environment environment) {
    this.item = item;
    this.environment = environment;
    BindContext context = environment.context();
    recursionDepth = context.getRecursion().getDepth();
    int effectCount = context.getEffectCount();
    Environment nested = Environment.createNested(Scope.createEmpty(environment));
    definition = context.isInlined(item) ? null : planDefinition(nested);
    sharedRows = definition == null ? null : new MaterializeNode(item.name(), definition.root());
    correlated = !nested.getArguments().isEmpty();
    hasEffects = context.getEffectCount() > effectCount;
  }

  @Override
  public String getName() {
    return item.name();
  }

  @Override
  public BoundQuery planReference(Environment referrer) {
    if (item.statement() instanceof DmlStatement write && write.returning().isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "WITH query \"" + item.name() + "\" does not have a RETURNING clause");
    }
    referenceCount++;
    hasNestedReference |=
        !Objects.equals(referrer.correlation(), environment.correlation())
            || referrer.context().getRecursion().getDepth() != recursionDepth;
    return definition == null
        ? planDefinition(environment)
        : new BoundQuery(getSharedRows(), definition.columns());
  }

  public boolean isWrite() {
    return item.statement() instanceof DmlStatement;
  }

  /** Returns the node that all references read. The item must not be inlined. */
  public LogicalPlan getSharedRows() {
    return requireNonNull(sharedRows);
  }

  public boolean isReferenced() {
    return referenceCount > 0;
  }

  Query.CommonTable getItem() {
    return item;
  }

  /** A recursive item is not inlined where it could run many times, since no filter shortens it. */
  public boolean canInline() {
    return referenceCount == 1
        && !item.materialized()
        && !hasEffects
        && !(hasNestedReference && (correlated || item.recursive()));
  }

  /**
   * Returns whether the item reads a row of an enclosing query, so that no one result serves the
   * statement.
   */
  public boolean needsInlining() {
    return correlated && referenceCount > 0;
  }

  /** Returns the plan of the item, or null if it is inlined. */
  public @Nullable LogicalPlan findDefinition() {
    return definition == null ? null : definition.root();
  }

  private BoundQuery planDefinition(Environment outer) {
    BindContext context = outer.context();
    BoundQuery plan =
        context
            .getRecursion()
            .excludeWorkingTable(
                SqlException.createUnsupported("a recursive reference in a nested WITH item"),
                () -> bindStatement(outer))
            .resolveUnknownTypes(context);
    return new BoundQuery(
        plan.root(), Scope.renameColumns(item.name(), plan.columns(), item.columnNames()));
  }

  private BoundQuery bindStatement(Environment outer) {
    if (item.statement() instanceof Query query) {
      return item.recursive()
          ? new RecursiveBinder(item, outer).planItem(query)
          : QueryBinder.planQuery(outer, query);
    }
    BindContext context = outer.context();
    if (!context.getWriteItems().contains(item)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "WITH clause containing a data-modifying statement must be at the top level");
    }
    context.countEffect();
    BoundStatement write =
        new StatementBinder(context).planWrite(outer, (DmlStatement) item.statement());
    return new BoundQuery(write.root(), Objects.requireNonNullElse(write.columns(), List.of()));
  }
}
