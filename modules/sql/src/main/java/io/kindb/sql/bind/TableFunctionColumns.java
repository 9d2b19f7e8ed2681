package io.kindb.sql.bind;

import io.kindb.catalog.Routine;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    Routine routine = findBoundRoutine(binder.getContext(), call);
    if (!value.type().isRow()) {
      String name = getResultName(call, routine);
      return new TableFunctionColumns(
          List.of(OutputColumn.of(name.isEmpty() ? relationName : name, value)),
          /* isScalar= */ true);
    }
    List<OutputColumn> fields = VariableBinder.listFields(value);
    return new TableFunctionColumns(
        routine == null || routine.returnTableName().isEmpty()
            ? fields
            : addOrigins(binder.getContext(), routine, fields),
        /* isScalar= */ false);
  }

  /** Returns the stored function of {@code call}, which was bound last, or null for a built-in. */
  private static @Nullable Routine findBoundRoutine(BindContext context, FunctionCall call) {
    // A call's slot follows those of its arguments, and no stored function has a built-in's name.
    List<Slot> slots = context.getSlots().listSlots();
    return !slots.isEmpty()
            && slots.getLast() instanceof RoutineCall slot
            && slot.routine().name().equals(call.name().name())
        ? slot.routine()
        : null;
  }

  /** Returns the name of the function's only output parameter, or "". */
  private static String getResultName(FunctionCall call, @Nullable Routine routine) {
    if (routine == null) {
      return FUNCTIONS_WITH_VALUE_COLUMN.contains(call.name().name()) ? "value" : "";
    }
    return routine.listOutputs().isEmpty() ? "" : routine.listOutputs().getFirst().name();
  }

  /** Marks the {@code fields} as columns of the function's table, on which a view then depends. */
  private static List<OutputColumn> addOrigins(
      BindContext context, Routine routine, List<OutputColumn> fields) {
    Table table =
        RoutineTypes.resolveReturnTable(routine, context.getCatalog(), context.getNameScope());
    List<OutputColumn> columns = OutputColumn.listColumns(table, 0);
    return IntStream.range(0, fields.size())
        .mapToObj(index -> columns.get(index).withValue(fields.get(index).value()))
        .toList();
  }
}
