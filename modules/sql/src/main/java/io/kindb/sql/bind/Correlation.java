package io.kindb.sql.bind;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The values that a subquery reads from its enclosing query, and receives as arguments. */
final class Correlation {
  private final ClauseBinder outerClause;
  private final Scope outerScope;
  private final SequencedMap<BoundExpression, BoundSlot> slotsByArgument = new LinkedHashMap<>();
  private final IdentityHashMap<Query.Body, List<BoundExpression>> conjunctsBySelect =
      new IdentityHashMap<>(1);

  Correlation(ClauseBinder outerClause) {
    this.outerClause = outerClause;
    outerScope = outerClause.getScope();
  }

  Scope getOuterScope() {
    return outerScope;
  }

  /** Binds an aggregate in the enclosing query, which computes it and passes on its result. */
  BoundExpression bindOuterAggregate(Expression.FunctionCall call) {
    return slotsByArgument.computeIfAbsent(outerClause.bindExpression(call), this::addArgument);
  }

  /** Returns an action that removes the arguments added after this call, at every level. */
  Runnable createRollback() {
    int argumentCount = slotsByArgument.size();
    Correlation outer = outerScope.environment().correlation();
    Runnable outerRollback = outer == null ? () -> {} : outer.createRollback();
    return () -> {
      while (slotsByArgument.size() > argumentCount) {
        slotsByArgument.pollLastEntry();
      }
      outerRollback.run();
    };
  }

  /** Resolves {@code reference} in the enclosing queries, or returns null. */
  @Nullable OutputColumn findColumn(Expression.ColumnReference reference) {
    OutputColumn column = outerScope.findColumn(reference);
    return column == null ? null : importColumn(column);
  }

  @Nullable OutputColumn findRow(QualifiedName relationName) {
    OutputColumn row = outerScope.findRow(relationName);
    return row == null ? null : importColumn(row);
  }

  /** Expands {@code table.*} in the enclosing queries. */
  List<OutputColumn> expandStar(Expression.Star star) {
    return outerScope.expandStar(star).stream().map(this::importColumn).toList();
  }

  private OutputColumn importColumn(OutputColumn column) {
    return OutputColumn.of(
        column.name(), slotsByArgument.computeIfAbsent(column.value(), this::addArgument));
  }

  private BoundSlot addArgument(BoundExpression value) {
    return outerScope.environment().context().getSlots().addArgument(slotsByArgument.size(), value);
  }

  /** Records the WHERE clause of a {@code select} that PostgreSQL can plan as a semi-join. */
  void recordConjuncts(Query.Select select, List<BoundExpression> conjuncts) {
    conjunctsBySelect.put(select, conjuncts);
  }

  /**
   * Returns the expressions over the enclosing row that the WHERE clause of {@code select} equates
   * with expressions over its own columns, or with those of a nested semi-join.
   */
  List<BoundExpression> listEquatedValues(Query.Body select) {
    BindContext context = outerScope.environment().context();
    var values = new ArrayList<BoundExpression>();
    for (BoundExpression conjunct : conjunctsBySelect.getOrDefault(select, List.of())) {
      if (conjunct instanceof BoundComparison comparison
          && comparison.operator() == ComparisonOperator.EQUAL) {
        List<BoundExpression> correlated =
            comparison.operands().stream().filter(this::readsArgument).toList();
        if (correlated.size() == 1 && context.getSlots().collectColumns(correlated).isEmpty()) {
          values.add(correlated.getFirst());
        }
      } else if (context.getSlots().collectColumns(List.of(conjunct)).isEmpty()) {
        values.addAll(context.getSemiJoinKeys().listKeys(conjunct));
      }
    }
    return values.stream()
        .filter(context.getSemiJoinKeys()::isStable)
        .map(this::bindToEnclosingRow)
        .toList();
  }

  /** Replaces the argument slots of a stable {@code value}, also in its subqueries' operands. */
  private BoundExpression bindToEnclosingRow(BoundExpression value) {
    return value.rewrite(
        node ->
            node instanceof BoundSlot slot && readsArgument(slot)
                ? bindSlotToEnclosingRow(slot)
                : null);
  }

  private BoundExpression bindSlotToEnclosingRow(BoundSlot reference) {
    BindContext context = outerScope.environment().context();
    Slot slot = context.getSlots().getSlot(reference);
    if (slot instanceof Slot.Argument argument) {
      return getArguments().get(argument.index());
    }
    List<BoundExpression> operands =
        slot.operands().stream().map(this::bindToEnclosingRow).toList();
    BoundSlot bound = context.getSlots().copySlot(reference, operands);
    context.getSemiJoinKeys().recordStableSubquery(bound);
    return bound;
  }

  /** Returns whether {@code expression} or one of its subqueries reads the enclosing row. */
  private boolean readsArgument(BoundExpression expression) {
    return expression.containsMatch(
        node ->
            node instanceof BoundSlot slot
                && (slotsByArgument.containsValue(slot)
                    || outerScope
                        .environment()
                        .context()
                        .getSlots()
                        .getSlot(slot)
                        .operands()
                        .stream()
                        .anyMatch(this::readsArgument)));
  }

  List<BoundExpression> getArguments() {
    return List.copyOf(slotsByArgument.keySet());
  }
}
