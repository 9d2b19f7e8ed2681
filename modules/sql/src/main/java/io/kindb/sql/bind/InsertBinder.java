package io.kindb.sql.bind;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Upsert;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.InsertNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.UpsertNode;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans INSERT, with its ON CONFLICT clause. */
final class InsertBinder {
  private final Environment environment;
  private final DmlStatement.Insert insert;
  private final TargetTable target;
  private final Table table;
  private final List<Column> columns;
  private final Scope scope;
  private final Map<Integer, List<BoundExpression>> firstRowsByValueCount = new HashMap<>();

  /** The index of each column in {@link #columns}, or a larger number if it is not listed. */
  private final int[] valueIndexesByColumnId;

  InsertBinder(Environment environment, DmlStatement.Insert insert) {
    this.environment = environment;
    this.insert = insert;
    target = new TargetTable(environment.context(), insert.table());
    table = target.getSchema().getTable();
    columns = target.resolveColumns(insert.columnNames());
    valueIndexesByColumnId = new int[table.columns().size()];
    Arrays.fill(valueIndexesByColumnId, Integer.MAX_VALUE);
    for (int index = 0; index < columns.size(); index++) {
      valueIndexesByColumnId[columns.get(index).id()] = index;
    }
    scope = Scope.createForTarget(environment, table, insert.alias());
  }

  BoundWrite planInsert() {
    LogicalPlan rows = planRows(insert.source());
    DmlStatement.OnConflict onConflict = insert.onConflict();
    target.recordWrite(Trigger.Event.INSERT);
    if (!insert.returning().isEmpty()
        || (onConflict != null
            && (onConflict.key() != null || onConflict.constraintName() != null))) {
      target.recordRead();
    }
    if (onConflict == null) {
      return new BoundWrite(new InsertNode(rows, target.bindConstraints()), scope);
    }
    List<Optional<IndexSchema>> arbiters =
        new ArbiterResolver(target.getSchema(), scope).resolveArbiters(onConflict);
    Upsert.Action action = bindAction(onConflict);
    if (action != null) {
      target.recordWrite(Trigger.Event.UPDATE);
    }
    return new BoundWrite(new UpsertNode(rows, target.bindConstraints(), arbiters, action), scope);
  }

  /** In a plain VALUES list each value is assigned by itself, and may be DEFAULT. */
  private LogicalPlan planRows(Query source) {
    if (source.body() instanceof Query.Values values && source.equals(Query.of(values))) {
      var binder = new ClauseBinder(Scope.createEmpty(environment), "VALUES");
      List<List<BoundExpression>> listedRows =
          values.rows().stream().map(row -> bindValuesRow(binder, row)).toList();
      List<List<BoundExpression>> rows = listedRows.stream().map(this::completeRow).toList();
      return rows.size() > 1
              && listedRows.stream().flatMap(List::stream).anyMatch(InsertBinder::dependsOnOrder)
          ? planInListedOrder(rows)
          : new ValuesNode(rows);
    }
    BoundQuery query = QueryBinder.planQuery(environment, source);
    checkValueCount(query.columns().size());
    var values = new ArrayList<BoundExpression>();
    query.getValues().forEach(value -> values.add(assignValue(columns.get(values.size()), value)));
    return new ProjectNode(query.root(), target.completeRow(columns, values));
  }

  private static boolean dependsOnOrder(BoundExpression value) {
    return value.isVolatile() || value.containsMatch(BoundSlot.class::isInstance);
  }

  /**
   * As in PostgreSQL, each of several rows evaluates its listed values first, then its defaults.
   */
  private LogicalPlan planInListedOrder(List<List<BoundExpression>> rows) {
    List<Integer> columnIds =
        IntStream.range(0, valueIndexesByColumnId.length)
            .boxed()
            .sorted(Comparator.comparingInt(columnId -> valueIndexesByColumnId[columnId]))
            .toList();
    var outputs = new BoundExpression[columnIds.size()];
    for (int index = 0; index < outputs.length; index++) {
      int columnId = columnIds.get(index);
      outputs[columnId] = new BoundColumn(index, rows.getFirst().get(columnId).type(), -1);
    }
    return new ProjectNode(
        new ValuesNode(
            rows.stream()
                .map(row -> createView(row.size(), index -> row.get(columnIds.get(index))))
                .toList()),
        List.of(outputs));
  }

  private List<BoundExpression> bindValuesRow(ClauseBinder binder, List<Expression> row) {
    checkValueCount(row.size());
    var values = new ArrayList<BoundExpression>(row.size());
    var parameters = new AssignedParameters();
    for (Expression value : row) {
      Column column = columns.get(values.size());
      values.add(
          value instanceof Expression.Default
              ? target.bindDefault(column)
              : assignValue(
                  column, parameters.checkValue(column, value, binder.bindExpression(value))));
    }
    return values;
  }

  /**
   * Later rows are views that share the defaults of the first, so a plan does not grow with the
   * table's width.
   */
  private List<BoundExpression> completeRow(List<BoundExpression> values) {
    List<BoundExpression> firstRow = firstRowsByValueCount.get(values.size());
    if (firstRow == null || 2 * values.size() >= table.columns().size()) {
      List<BoundExpression> row = target.completeRow(columns, values);
      firstRowsByValueCount.putIfAbsent(values.size(), row);
      return row;
    }
    return createRowView(firstRow, valueIndexesByColumnId, List.copyOf(values));
  }

  private static List<BoundExpression> createRowView(
      List<BoundExpression> firstRow, int[] valueIndexesByColumnId, List<BoundExpression> values) {
    return createView(
        firstRow.size(),
        columnId -> {
          int valueIndex = valueIndexesByColumnId[columnId];
          return valueIndex < values.size() ? values.get(valueIndex) : firstRow.get(columnId);
        });
  }

  private static List<BoundExpression> createView(
      int size, IntFunction<BoundExpression> getElement) {
    return new AbstractList<>() {
      @Override
      public BoundExpression get(int index) {
        return getElement.apply(index);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  private BoundExpression assignValue(Column column, BoundExpression value) {
    if (!insert.overridingSystemValue() || column.generation() != null) {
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
    // As in PostgreSQL, SET precedes WHERE in deciding the types of parameters.
    List<BoundExpression> newValues = target.bindAssignments(clause.assignments(), combined);
    return new Upsert.Action(
        BoundAnd.combine(new ClauseBinder(combined, "WHERE").bindConjuncts(clause.where())),
        newValues);
  }
}
