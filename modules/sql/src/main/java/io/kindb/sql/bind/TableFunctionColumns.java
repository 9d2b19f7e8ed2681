package io.kindb.sql.bind;

import io.kindb.catalog.Routine;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;

/**
 * The columns that a function call in FROM provides.
 *
 * @param isScalar whether the function returns a value, rather than a row of one or more columns
 */
record TableFunctionColumns(List<OutputColumn> columns, boolean isScalar) {
  private static final String UNNEST = "unnest";
  private static final List<String> FUNCTIONS_WITH_VALUE_COLUMN =
      List.of(
          "json_array_elements",
          "json_array_elements_text",
          "jsonb_array_elements",
          "jsonb_array_elements_text");

  /** {@code relationName} names the only column of a function that has no name for its result. */
  static TableFunctionColumns bindColumns(
      ClauseBinder binder, FunctionCall call, String relationName) {
    if (call.arguments().size() > 1 && call.equals(FunctionCall.of(UNNEST, call.arguments()))) {
      // Set-returning calls advance together, so this is one call for each array.
      return new TableFunctionColumns(
          call.arguments().stream()
              .flatMap(
                  array ->
                      bindColumns(binder, FunctionCall.of(UNNEST, List.of(array)), UNNEST)
                          .columns
                          .stream())
              .toList(),
          /* isScalar= */ false);
    }
    BoundExpression value = binder.bindExpression(call);
    if (!value.type().isRow()) {
      String name = getResultName(binder.getContext(), call.name().name());
      return new TableFunctionColumns(
          List.of(OutputColumn.of(name.isEmpty() ? relationName : name, value)),
          /* isScalar= */ true);
    }
    return new TableFunctionColumns(VariableBinder.listFields(value), /* isScalar= */ false);
  }

  /** Returns the name of the only output parameter of the call that was bound last, or "". */
  private static String getResultName(BindContext context, String functionName) {
    // A call's slot follows those of its arguments, and no stored function has a built-in's name.
    List<Slot> slots = context.getSlots().listSlots();
    if (!slots.isEmpty()
        && slots.getLast() instanceof RoutineCall call
        && call.routine().name().equals(functionName)) {
      List<Routine.Parameter> outputs = call.routine().listOutputs();
      return outputs.isEmpty() ? "" : outputs.getFirst().name();
    }
    return FUNCTIONS_WITH_VALUE_COLUMN.contains(functionName) ? "value" : "";
  }
}
