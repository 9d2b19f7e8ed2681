package io.kindb.sql.session;

import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plan with the description of its result, which is null if it returns no rows. */
record CachedPlan(
    Plan plan,
    @Nullable List<ResultColumn> columns,
    boolean hasEnumParameter,
    boolean hasZonedLiteral,
    long constantBytes) {
  static CachedPlan of(Plan plan, ParameterTypes parameterTypes) {
    List<OutputColumn> columns = plan.columns();
    return new CachedPlan(
        plan,
        columns == null ? null : columns.stream().map(CachedPlan::describeColumn).toList(),
        plan.parameterTypes().stream().anyMatch(type -> type.findEnumType() != null),
        parameterTypes.hasZonedLiteral(),
        parameterTypes.getConstantMemory().getExcessBytes());
  }

  /** Converts the labels that {@link TypeCodec#ofParameter} has left as strings. */
  @Nullable Object[] resolveLabels(@Nullable Object[] parameters) {
    if (!hasEnumParameter) {
      return parameters;
    }
    @Nullable Object[] values = parameters.clone();
    for (int index = 0; index < values.length; index++) {
      SqlType type = plan.parameterTypes().get(index);
      if (type.findEnumType() != null && values[index] != null) {
        String text = TypeCodec.ofParameter(type).formatText(values[index], ZoneOffset.UTC);
        values[index] = TypeCodec.of(type).parseText(text, ZoneOffset.UTC);
      }
    }
    return values;
  }

  private static ResultColumn describeColumn(OutputColumn column) {
    return new ResultColumn(
        column.name(),
        column.type(),
        column.typeModifier(),
        column.tableOid(),
        column.columnNumber());
  }
}
