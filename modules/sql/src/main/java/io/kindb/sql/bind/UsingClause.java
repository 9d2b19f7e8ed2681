package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.expression.BoundCoalesce;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import java.util.ArrayList;
import java.util.List;

/**
 * The conditions and merged columns of {@code JOIN ... USING}. Without that clause it has neither.
 */
final class UsingClause {
  private final List<BoundExpression> conditions = new ArrayList<>();
  private final Scope scope;

  UsingClause(FromItem.Join join, Scope left, Scope right) {
    Scope combined = left.combine(right);
    BindContext context = left.environment().context();
    var columns = new ArrayList<OutputColumn>();
    for (String name : join.usingColumns()) {
      if (columns.stream().anyMatch(column -> column.name().equals(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"%s\" appears more than once in USING clause".formatted(name));
      }
      BoundExpression leftValue = resolveColumn(left, name, "left");
      BoundExpression rightValue = resolveColumn(right, name, "right");
      conditions.add(
          context.getComparisons().bindComparison(ComparisonOperator.EQUAL, leftValue, rightValue));
      List<BoundExpression> values =
          context.getCoercer().coerceToCommonType(List.of(leftValue, rightValue), "JOIN/USING");
      BoundExpression merged =
          switch (join.type()) {
            // PostgreSQL prefers the side that needs no conversion.
            case INNER ->
                leftValue.type() != rightValue.type()
                        && values.getLast().type() == rightValue.type()
                    ? values.getLast()
                    : values.getFirst();
            case LEFT -> values.getFirst();
            case RIGHT -> values.getLast();
            case FULL -> new BoundCoalesce(values);
          };
      columns.add(OutputColumn.of(name, merged));
    }
    List<Scope.Relation> relations = combined.relations();
    if (join.usingAlias() != null) {
      Scope aliased =
          Scope.createForRelation(left.environment(), join.usingAlias(), List.copyOf(columns));
      relations = combined.combine(aliased).relations();
    }
    combined.columns().stream()
        .filter(column -> !join.usingColumns().contains(column.name()))
        .forEach(columns::add);
    scope = new Scope(combined.environment(), relations, columns);
  }

  private static BoundExpression resolveColumn(Scope side, String name, String sideName) {
    OutputColumn column = Scope.findUniqueColumn(side.columns(), name);
    if (column == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, sideName));
    }
    side.environment().context().updateResolvedNames(names -> names.recordJoinedColumn(column));
    side.environment().context().recordColumnUse(column);
    return column.value();
  }

  List<BoundExpression> getConditions() {
    return conditions;
  }

  Scope getScope() {
    return scope;
  }
}
