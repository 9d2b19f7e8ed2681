package io.kindb.sql.ast;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to result columns that have no alias. */
public final class ColumnNames {
  public static final String UNNAMED = "?column?";

  private ColumnNames() {}

  /** {@code subqueryNames} yields the name of the only result column of a scalar subquery. */
  public static String deriveName(SelectItem item, Function<Query, String> subqueryNames) {
    if (item.alias() != null) {
      return item.alias();
    }
    String name = findOwnName(item.expression(), subqueryNames);
    return name != null ? name : deriveFallbackName(item.expression());
  }

  private static @Nullable String findOwnName(
      @Nullable Expression expression, Function<Query, String> subqueryNames) {
    return switch (expression) {
      case Expression.ColumnReference column -> column.name();
      case Expression.FunctionCall call -> call.name().name();
      case Expression.FieldSelection selection -> selection.field();
      case Expression.Subscript subscript -> findOwnName(subscript.array(), subqueryNames);
      case Expression.Cast cast -> findOwnName(cast.operand(), subqueryNames);
      case Expression.Collate collate -> findOwnName(collate.operand(), subqueryNames);
      case Expression.Case choice -> findOwnName(choice.elseResult(), subqueryNames);
      case Expression.Exists _ -> "exists";
      case Expression.ArraySubquery _, Expression.ArrayConstructor _ -> "array";
      case Expression.RowConstructor _ -> "row";
      case Expression.ScalarSubquery(Query query) -> subqueryNames.apply(query);
      case null, default -> null;
    };
  }

  private static String deriveFallbackName(Expression expression) {
    return switch (expression) {
      case Expression.Cast cast -> cast.type().getLocalName();
      case Expression.Subscript subscript -> deriveFallbackName(subscript.array());
      case Expression.Collate collate -> deriveFallbackName(collate.operand());
      case Expression.Case _ -> "case";
      default -> UNNAMED;
    };
  }
}
