package io.kindb.sql.ddl;

import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.Expression;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The types and functions that nodes without {@link ClusterFeature#EXPRESSION_ADDITIONS} cannot
 * evaluate.
 */
final class ExpressionAdditions {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "age",
          "family",
          "format",
          "host",
          "inet",
          "masklen",
          "num_nonnulls",
          "num_nulls",
          "to_char",
          "to_date",
          "unaccent");

  private static final Pattern SEARCH_NAMES =
      Pattern.compile(
          ".*(tsvector|tsquery|ts_rank|ts_config|regconfig|similarity|show_trgm|setweight|numnode|@@|<->|<%|%>).*|strip|show_limit");

  private ExpressionAdditions() {}

  static void checkNode(CatalogDraft draft, Expression node) {
    if (SEARCH_NAMES
        .matcher(
            switch (node) {
              case Expression.FunctionCall call -> call.name().name();
              case Expression.Cast cast -> cast.type().name();
              case Expression.BinaryOperation operation -> operation.operator();
              default -> "";
            })
        .matches()) {
      draft.checkFeature(ClusterFeature.TEXT_SEARCH, "text search in a stored expression");
    }
    if (node instanceof Expression.FunctionCall call
        && (FUNCTION_NAMES.contains(call.name().name())
            || call.name().name().startsWith("uuid_")
            || (call.name().name().equals("to_timestamp") && call.arguments().size() == 2))) {
      draft.checkFeature(ClusterFeature.EXPRESSION_ADDITIONS, "a stored call of " + call.name());
    } else if (node instanceof Expression.Cast cast && cast.type().name().matches("_?inet")) {
      draft.checkFeature(ClusterFeature.EXPRESSION_ADDITIONS, "a stored cast to inet");
    }
  }

  static ColumnType checkType(CatalogDraft draft, ColumnType type) {
    DataType scalarType = type.dataType().getScalarType();
    if (scalarType == DataType.INET || scalarType == DataType.OID) {
      draft.checkFeature(
          ClusterFeature.EXPRESSION_ADDITIONS, "a column of type " + scalarType.getSqlName());
    }
    if (scalarType == DataType.TSVECTOR || scalarType == DataType.TSQUERY) {
      draft.checkFeature(ClusterFeature.TEXT_SEARCH, "a column of type " + scalarType.getSqlName());
    }
    return type;
  }
}
