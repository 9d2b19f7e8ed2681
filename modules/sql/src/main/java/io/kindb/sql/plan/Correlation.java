package io.kindb.sql.plan;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that a subquery reads from its enclosing query, and receives as arguments. */
final class Correlation {
  private final Scope outerScope;
  private final Map<BoundExpression, BoundSlot> slotsByArgument = new LinkedHashMap<>();

  Correlation(Scope outerScope) {
    this.outerScope = outerScope;
  }

  /** Resolves {@code reference} in the enclosing queries, or returns null. */
  @Nullable OutputColumn findColumn(Expression.ColumnReference reference) {
    OutputColumn column = outerScope.findColumn(reference);
    return column == null ? null : importColumn(column);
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
    return outerScope
        .environment()
        .context()
        .addSlot(new Slot.Argument(slotsByArgument.size()), value.type(), value.typeModifier());
  }

  List<BoundExpression> getArguments() {
    return List.copyOf(slotsByArgument.keySet());
  }
}
