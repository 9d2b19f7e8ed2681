package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.execution.WindowFunction.Name;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Binds window frames, and the window functions that are no aggregates. */
final class WindowBinder {
  private WindowBinder() {}

  static WindowFrame<BoundExpression> bindFrame(
      Expression.FunctionCall.Window window, ClauseBinder binder) {
    WindowFrame<Expression> frame = window.frame();
    if (frame == null) {
      return WindowFrame.createDefault();
    }
    if (frame.mode() == WindowFrame.Mode.RANGE && !frame.listOffsets().isEmpty()) {
      throw SqlException.createUnsupported("a RANGE frame with an offset");
    }
    if (frame.mode() == WindowFrame.Mode.GROUPS && window.orderBy().isEmpty()) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    return frame.mapOffsets(
        offset -> QueryBinder.bindRowCount(binder.getScope(), offset, frame.mode().name()));
  }

  static WindowFunction bindPositionalCall(
      String sqlName, List<BoundExpression> arguments, BindContext context) {
    Name name =
        Stream.of(Name.values())
            .filter(candidate -> candidate.name().toLowerCase(Locale.ROOT).equals(sqlName))
            .findFirst()
            .orElseThrow(() -> SqlException.createUnsupported("the window function " + sqlName));
    int count = arguments.size();
    int integerIndex = name == Name.NTILE ? 0 : 1;
    boolean hasValidCount =
        switch (name) {
          case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> count == 0;
          case NTILE, FIRST_VALUE, LAST_VALUE -> count == 1;
          case NTH_VALUE -> count == 2;
          case LAG, LEAD -> count >= 1 && count <= 3;
        };
    if (!hasValidCount
        || (count > integerIndex
            && !List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.UNKNOWN)
                .contains(arguments.get(integerIndex).type()))
        || (count == 3
            && TypeCoercer.findCommonType(
                    List.of(arguments.getFirst().type(), arguments.getLast().type()))
                == null)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "window function " + sqlName + " does not exist for these arguments");
    }
    TypeCoercer coercer = context.getCoercer();
    var coerced = new ArrayList<>(arguments);
    if (count > integerIndex) {
      coerced.set(
          integerIndex,
          coercer.coerce(arguments.get(integerIndex), SqlType.INTEGER, CastContext.IMPLICIT));
    }
    if (count == 3) {
      List<BoundExpression> values =
          coercer.coerceToCommonType(List.of(arguments.getFirst(), arguments.getLast()), sqlName);
      coerced.set(0, values.getFirst());
      coerced.set(2, values.getLast());
    }
    coerced.replaceAll(coercer::resolveUnknown);
    if (name == Name.NTILE && !context.getSlots().collectColumns(coerced).isEmpty()) {
      throw SqlException.createUnsupported("ntile with an argument that reads a column");
    }
    return new WindowFunction.Positional(
        name,
        coerced,
        switch (name) {
          case ROW_NUMBER, RANK, DENSE_RANK -> SqlType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> SqlType.DOUBLE;
          case NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> coerced.getFirst().type();
        });
  }
}
