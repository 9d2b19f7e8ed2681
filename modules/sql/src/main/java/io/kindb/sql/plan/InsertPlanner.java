package io.kindb.sql.plan;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.execution.Insert;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.execution.Upsert;
import io.kindb.sql.execution.Values;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Plans INSERT, with its ON CONFLICT clause. */
final class InsertPlanner {
  private final Environment environment;
  private final DmlStatement.Insert insert;
  private final TargetTable target;
  private final Table table;
  private final List<Column> columns;
  private final Scope scope;

  InsertPlanner(Environment environment, DmlStatement.Insert insert) {
    this.environment = environment;
    this.insert = insert;
    target = new TargetTable(environment.context(), insert.table());
    table = target.getSchema().getTable();
    columns = target.resolveColumns(insert.columnNames());
    scope =
        Scope.createForRelation(
            environment,
            new Scope.Relation(
                table.namespace().schemaName(),
                Objects.requireNonNullElse(insert.alias(), table.name()),
                OutputColumn.listColumns(table, 0),
                TableColumn.SYSTEM_COLUMN_NAMES));
  }

  WritePlan planInsert() {
    Operator rows = planRows(insert.source());
    DmlStatement.OnConflict onConflict = insert.onConflict();
    RowConstraints constraints = target.bindConstraints();
    return new WritePlan(
        onConflict == null
            ? new Insert(rows, constraints)
            : new Upsert(
                rows,
                constraints,
                new ArbiterResolver(target.getSchema(), scope).resolveArbiters(onConflict),
                bindAction(onConflict)),
        scope);
  }

  /** In a plain VALUES list each value is assigned by itself, and may be DEFAULT. */
  private Operator planRows(Query source) {
    if (source.body() instanceof Query.Values values && source.equals(Query.of(values))) {
      var binder = new ClauseBinder(Scope.createEmpty(environment), "VALUES");
      return new Values(values.rows().stream().map(row -> bindValuesRow(binder, row)).toList());
    }
    QueryPlan query = QueryPlanner.planQuery(environment, source);
    checkValueCount(query.columns().size());
    var values = new ArrayList<BoundExpression>();
    query.getValues().forEach(value -> values.add(assignValue(columns.get(values.size()), value)));
    return new Project(query.operator(), target.completeRow(columns, values));
  }

  private List<BoundExpression> bindValuesRow(ClauseBinder binder, List<Expression> row) {
    checkValueCount(row.size());
    var values = new ArrayList<BoundExpression>(row.size());
    for (Expression value : row) {
      Column column = columns.get(values.size());
      values.add(
          value instanceof Expression.Default
              ? target.bindDefault(column)
              : assignValue(column, binder.bindExpression(value)));
    }
    return target.completeRow(columns, values);
  }

  private BoundExpression assignValue(Column column, BoundExpression value) {
    if (!insert.overridingSystemValue()) {
      TargetTable.checkAssignable(column, "cannot insert a non-DEFAULT value into column \"%s\"");
    }
    return environment.context().getCoercer().coerceToColumn(value, column);
  }

  private void checkValueCount(int valueCount) {
    if (valueCount > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < insert.columnNames().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
  }

  private Upsert.@Nullable Action bindAction(DmlStatement.OnConflict clause) {
    if (clause.assignments().isEmpty()) {
      return null;
    }
    Scope combined =
        scope.append(
            Scope.createForRelation(
                environment, "excluded", OutputColumn.listColumns(table, table.columns().size())));
    return new Upsert.Action(
        BoundAnd.combine(new ClauseBinder(combined, "WHERE").bindConjuncts(clause.where())),
        target.bindAssignments(clause.assignments(), combined));
  }
}
