package io.kindb.sql.session;

import io.kindb.sql.plan.OutputColumn;
import io.kindb.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plan with the description of its result, which is null if it returns no rows. */
record CachedPlan(Plan plan, @Nullable List<ResultColumn> columns) {
  static CachedPlan of(Plan plan) {
    List<OutputColumn> columns = plan.columns();
    return new CachedPlan(
        plan, columns == null ? null : columns.stream().map(CachedPlan::describeColumn).toList());
  }

  private static ResultColumn describeColumn(OutputColumn column) {
    return new ResultColumn(
        column.name(),
        column.type().getOid(),
        column.typeModifier(),
        column.tableId(),
        column.columnNumber());
  }
}
