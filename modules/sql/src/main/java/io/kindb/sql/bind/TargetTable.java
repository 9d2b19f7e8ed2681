package io.kindb.sql.bind;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Grant;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.SequenceReferences;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The table that a statement writes: its defaults, its constraints and the rules of assignment. */
final class TargetTable {
  private final BindContext context;
  private final TableSchema schema;
  private final Table table;
  private final Map<Integer, BoundExpression> defaultsByColumnId = new HashMap<>();
  private final Set<Integer> assignedColumnIds = new HashSet<>();

  TargetTable(BindContext context, QualifiedName name) {
    this.context = context;
    schema = context.resolveTarget(name);
    table = schema.getTable();
  }

  TableSchema getSchema() {
    return schema;
  }

  /**
   * Requires the privileges for {@code event}, and calls {@link RoutineBindings#recordTriggers}. It
   * follows {@link #bindAssignments}, as {@link #bindConstraints} does.
   */
  boolean recordWrite(Trigger.Event event) {
    context.requireGrant(Grant.of(table, Grant.Kind.valueOf(event.name())));
    if (event != Trigger.Event.INSERT) {
      recordRead();
    }
    return context.getRoutines().recordTriggers(schema, event, assignedColumnIds);
  }

  void recordRead() {
    context.requireGrant(Grant.of(table, Grant.Kind.SELECT));
  }

  Column resolveColumn(String name) {
    Column column = table.findColumn(name);
    if (column == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
    }
    return column;
  }

  /** Resolves a column list. An empty one means all columns. */
  List<Column> resolveColumns(List<String> names) {
    if (names.isEmpty()) {
      return table.columns().stream().filter(Column::isVisible).toList();
    }
    var seenNames = new HashSet<String>();
    for (String name : names) {
      if (!seenNames.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return names.stream().map(this::resolveColumn).toList();
  }

  /** As {@link #resolveColumns}, for COPY, which transfers no generated column. */
  List<Column> resolveCopiedColumns(List<String> names) {
    List<Column> columns = resolveColumns(names);
    for (Column column : columns) {
      if (!names.isEmpty() && !column.isTransferred()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "column \"%s\" is a generated column".formatted(column.name()));
      }
    }
    return columns.stream().filter(Column::isTransferred).toList();
  }

  /**
   * Returns an expression for each column id: {@code values} for {@code columns}, else the default.
   */
  List<BoundExpression> completeRow(List<Column> columns, List<BoundExpression> values) {
    BoundExpression[] row = new BoundExpression[table.columns().size()];
    for (int index = 0; index < values.size(); index++) {
      row[columns.get(index).id()] = values.get(index);
    }
    Arrays.setAll(row, id -> row[id] != null ? row[id] : bindDefault(table.columns().get(id)));
    return List.of(row);
  }

  BoundExpression bindDefault(Column column) {
    return defaultsByColumnId.computeIfAbsent(
        column.id(),
        _ -> {
          String text = column.state().isWritable() ? column.findEffectiveDefault() : null;
          Expression expression =
              text == null ? Expression.Literal.NULL : SequenceReferences.parseDefault(text);
          BoundExpression value =
              new ClauseBinder(
                      createScope(List.of()),
                      "DEFAULT expressions",
                      () -> column.listDefaultTypes(context.getEnumTypes()))
                  .bindExpression(expression);
          return context.getCoercer().coerceToColumn(value, column);
        });
  }

  /** Returns an expression for each column id: the assigned value, else that at the row's start. */
  List<BoundExpression> bindAssignments(List<DmlStatement.Assignment> assignments, Scope scope) {
    var binder = new ClauseBinder(scope, "UPDATE");
    var values = new ArrayList<BoundExpression>();
    for (Column column : table.columns()) {
      values.add(
          column.state() == ElementState.DROPPED ? bindDefault(column) : BoundColumn.of(column, 0));
    }
    var parameters = new AssignedParameters();
    for (DmlStatement.Assignment assignment : assignments) {
      List<Optional<BoundExpression>> row = bindRow(assignment.values(), binder);
      if (row.size() != assignment.columnNames().size()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
      }
      for (int index = 0; index < row.size(); index++) {
        Column column = resolveAssignedColumn(assignment.columnNames().get(index));
        if (row.size() == assignment.values().size() && row.get(index).isPresent()) {
          parameters.checkValue(
              column, assignment.values().get(index), row.get(index).orElseThrow());
        }
        values.set(
            column.id(),
            row.get(index)
                .map(value -> assignValue(column, value))
                .orElseGet(() -> bindDefault(column)));
      }
    }
    // The write computes each generated column that is NULL.
    for (Column column : table.columns()) {
      if (column.generation() != null
          && column.generation().listInputIds().stream().anyMatch(assignedColumnIds::contains)) {
        values.set(column.id(), bindDefault(column));
      }
    }
    return values;
  }

  /** Expands each {@code table.*}. An element is empty for DEFAULT. */
  private static List<Optional<BoundExpression>> bindRow(
      List<Expression> values, ClauseBinder binder) {
    var row = new ArrayList<Optional<BoundExpression>>();
    for (Expression value : values) {
      switch (value) {
        case Expression.Default _ -> row.add(Optional.empty());
        case Expression.Star star when star.table() != null ->
            binder
                .getScope()
                .expandStar(star)
                .forEach(column -> row.add(Optional.of(column.value())));
        default -> row.add(Optional.of(binder.bindExpression(value)));
      }
    }
    return row;
  }

  private Column resolveAssignedColumn(String name) {
    if (table.findColumn(name) == null) {
      throw TableColumn.createUndefinedError(table, name);
    }
    Column column = resolveColumn(name);
    if (!assignedColumnIds.add(column.id())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
    }
    return column;
  }

  private BoundExpression assignValue(Column column, BoundExpression value) {
    checkAssignable(column, "column \"%s\" can only be updated to DEFAULT");
    return context.getCoercer().coerceToColumn(value, column);
  }

  /**
   * Throws 428C9, with {@code messageFormat} applied to its name, for a GENERATED ALWAYS column.
   */
  static void checkAssignable(Column column, String messageFormat) {
    if (column.generation() != null) {
      throw new SqlException(SqlState.GENERATED_ALWAYS, messageFormat.formatted(column.name()))
          .withField(
              SqlException.Field.DETAIL,
              "Column \"%s\" is a generated column.".formatted(column.name()));
    }
    if (column.identity() == Column.Identity.ALWAYS) {
      throw new SqlException(SqlState.GENERATED_ALWAYS, messageFormat.formatted(column.name()))
          .withField(
              SqlException.Field.DETAIL,
              "Column \""
                  + column.name()
                  + "\" is an identity column defined as GENERATED ALWAYS.");
    }
  }

  /**
   * Binds the enforced constraints. As in PostgreSQL, they are tested in the order of their names.
   */
  RowConstraints bindConstraints() {
    List<RowConstraints.Check> checks =
        table.checks().stream()
            .filter(check -> check.state().isWritable())
            .sorted(Comparator.comparing(CheckConstraint::name))
            .map(check -> new RowConstraints.Check(check, bindCheck(check)))
            .toList();
    var domainTests = new TreeMap<Integer, BoundExpression>();
    for (Column column : table.columns()) {
      if (column.domain() != null && column.generation() == null && !table.triggers().isEmpty()) {
        domainTests.put(
            column.id(), context.getCoercer().testDomain(BoundColumn.of(column, 0), column));
      }
    }
    return new RowConstraints(schema, checks, Set.copyOf(assignedColumnIds), domainTests);
  }

  /** The columns of a constraint may be rolled out with it, so they need not be visible yet. */
  private BoundExpression bindCheck(CheckConstraint check) {
    List<Column> columns = check.columnIds().stream().distinct().map(table.columns()::get).toList();
    return BoundAnd.combine(
        new ClauseBinder(createScope(columns), "CHECK", () -> Column.listEnumTypes(columns))
            .bindConjuncts(SqlParser.parseExpression(check.expression())));
  }

  private Scope createScope(List<Column> columns) {
    return Scope.createForRelation(
        Environment.createRoot(context),
        table.name(),
        columns.stream()
            .map(column -> OutputColumn.of(column.name(), BoundColumn.of(column, 0)))
            .toList());
  }
}
