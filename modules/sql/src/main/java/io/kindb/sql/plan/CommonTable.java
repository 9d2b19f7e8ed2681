package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Materialize;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.PlanDescription;
import java.util.List;

/** A planned WITH item. It is materialized once, however often it is read. */
final class CommonTable {
  private final String name;
  private final Operator definition;
  private final QueryPlan plan;

  CommonTable(Query.CommonTable item, Environment environment) {
    name = item.name();
    Environment nested = Environment.createNested(Scope.createEmpty(environment));
    QueryPlan query =
        QueryPlanner.planQuery(nested, item.query()).resolveUnknownTypes(environment.context());
    if (!nested.getArguments().isEmpty()) {
      throw SqlException.createUnsupported(
          "a WITH item that refers to a column of an enclosing query");
    }
    definition = query.operator();
    plan =
        new QueryPlan(
            new Materialize(name, definition),
            Scope.renameColumns(name, query.columns(), item.columnNames()));
  }

  PlanDescription describe() {
    return new PlanDescription("CTE " + name, List.of(), List.of(definition.describeMeasured()));
  }

  String getName() {
    return name;
  }

  QueryPlan getPlan() {
    return plan;
  }
}
