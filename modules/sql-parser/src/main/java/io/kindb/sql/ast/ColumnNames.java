package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to result columns that have no alias. */
public final class ColumnNames {
  private ColumnNames() {}

  public static String deriveName(SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    String name = findOwnName(item.expression());
    return name != null ? name : deriveFallbackName(item.expression());
  }

  private static @Nullable String findOwnName(@Nullable Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference column -> column.name();
      case Expression.FunctionCall call -> call.name().name();
      case Expression.FieldSelection selection -> selection.field();
      case Expression.Subscript subscript -> findOwnName(subscript.array());
      case Expression.Cast cast -> findOwnName(cast.operand());
      case Expression.Collate collate -> findOwnName(collate.operand());
      case Expression.Case choice -> findOwnName(choice.elseResult());
      case Expression.Exists _ -> "exists";
      case Expression.ArraySubquery _, Expression.ArrayConstructor _ -> "array";
      case Expression.RowConstructor _ -> "row";
      case Expression.ScalarSubquery(Query query)
          when query.body() instanceof Query.Select select && !select.items().isEmpty() ->
          deriveName(select.items().getFirst());
      case null, default -> null;
    };
  }

  private static String deriveFallbackName(Expression expression) {
    return switch (expression) {
      case Expression.Cast cast -> cast.type().name();
      case Expression.Subscript subscript -> deriveFallbackName(subscript.array());
      case Expression.Collate collate -> deriveFallbackName(collate.operand());
      case Expression.Case _ -> "case";
      default -> "?column?";
    };
  }
}
