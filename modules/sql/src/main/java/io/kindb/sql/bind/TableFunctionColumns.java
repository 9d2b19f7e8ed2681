package io.kindb.sql.bind;

import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.RowValues;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a function call in FROM to the columns that it provides. */
final class TableFunctionColumns {
  private static final String UNNEST = "unnest";
  private static final List<String> FUNCTIONS_WITH_VALUE_COLUMN =
      List.of(
          "json_array_elements",
          "json_array_elements_text",
          "jsonb_array_elements",
          "jsonb_array_elements_text");

  private TableFunctionColumns() {}

  /** {@code relationName} names the only column of a function that has no name for its result. */
  static List<OutputColumn> bindColumns(
      ClauseBinder binder, FunctionCall call, String relationName) {
    if (call.arguments().size() > 1 && call.equals(FunctionCall.of(UNNEST, call.arguments()))) {
      // Set-returning calls advance together, so this is one call for each array.
      return call.arguments().stream()
          .flatMap(
              array ->
                  bindColumns(binder, FunctionCall.of(UNNEST, List.of(array)), UNNEST).stream())
          .toList();
    }
    BoundExpression value = binder.bindExpression(call);
    if (!value.type().isRow()) {
      boolean hasNamedResult = FUNCTIONS_WITH_VALUE_COLUMN.contains(call.name().name());
      return List.of(OutputColumn.of(hasNamedResult ? "value" : relationName, value));
    }
    List<SqlType.Field> fields = value.type().getFields();
    return IntStream.range(0, fields.size())
        .mapToObj(
            index -> OutputColumn.of(fields.get(index).name(), RowValues.selectField(value, index)))
        .toList();
  }
}
