package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.copy.CopyFormatBuilder;
import io.kindb.sql.execution.CopyFrom;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Command;
import io.kindb.sql.logical.LogicalPlan.CopyFromNode;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Plans one statement, by its kind. */
public final class StatementBinder {
  private final BindContext context;
  private final Environment root;

  public StatementBinder(BindContext context) {
    this.context = context;
    root = Environment.createForStatement(context);
  }

  public RowConstraints bindConstraints(TableSchema table) {
    return new TargetTable(
            context,
            new QualifiedName(table.getTable().namespace().schemaName(), table.getTable().name()))
        .bindConstraints();
  }

  public BoundStatement planStatement(Statement statement) {
    return switch (statement) {
      case Query query -> {
        recordWriteItems(query.with());
        BoundQuery plan = QueryBinder.planQuery(root, query).resolveUnknownTypes(context);
        Command read = context.locksRows() ? Command.SELECT_FOR_UPDATE : Command.SELECT;
        yield new BoundStatement(
            context.getWriteItems().isEmpty() ? read : Command.SELECT_WRITE,
            plan.root(),
            plan.columns(),
            null);
      }
      case Statement.DeclareCursor cursor -> planCursor(cursor);
      case DmlStatement write -> {
        recordWriteItems(write.with());
        yield planWrite(root, write);
      }
      case Statement.Copy copy -> copy.from() ? planCopyFrom(copy) : planCopyTo(copy);

      case Statement.Maintenance maintenance -> {
        maintenance.tables().forEach(context::resolveTable);
        if (maintenance.tables().isEmpty()) {
          context.resolveAllTables();
        }
        yield new BoundStatement(
            Command.valueOf(maintenance.commandTag()), new ValuesNode(List.of()), null, null);
      }
      case SessionStatement _, Statement.Explain _, DdlStatement _ ->
          throw SqlException.createUnsupported("EXPLAIN of a utility statement");
    };
  }

  private BoundStatement planCursor(Statement.DeclareCursor cursor) {
    BoundStatement plan = planStatement(cursor.query());
    if (plan.command() == Command.SELECT_WRITE) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "DECLARE CURSOR must not contain data-modifying statements in WITH");
    }
    RoutineUse routines = context.getRoutines().findUse(plan.command().isWrite());
    if (routines != null && routines.needsBlock()) {
      throw SqlException.createUnsupported("DECLARE CURSOR with a function that writes or locks");
    }
    if (cursor.holdable() && context.locksRows()) {
      throw SqlException.createUnsupported("DECLARE CURSOR WITH HOLD with a locking clause");
    }
    return plan;
  }

  private void recordWriteItems(List<Query.CommonTable> items) {
    items.stream()
        .filter(item -> item.statement() instanceof DmlStatement)
        .forEach(context.getWriteItems()::add);
  }

  BoundStatement planWrite(Environment enclosing, DmlStatement statement) {
    Environment environment = enclosing.addCommonTables(statement.with());
    // A write that does not read its row must be the only one of its statement.
    boolean returnsRows = !statement.returning().isEmpty() || !context.getWriteItems().isEmpty();
    return switch (statement) {
      case DmlStatement.Insert insert ->
          planReturning(
              Command.INSERT, statement, new InsertBinder(environment, insert).planInsert());
      case DmlStatement.Update update -> {
        var planner = new ModifyBinder(environment, update, update.from(), update.where());
        // As in PostgreSQL, RETURNING precedes SET in deciding the types of parameters.
        List<OutputColumn> outputs = bindReturning(statement, planner.getScope());
        BoundWrite write = planner.planUpdate(update.assignments(), returnsRows);
        yield planReturning(Command.UPDATE, statement, write, outputs);
      }
      case DmlStatement.Delete delete ->
          planReturning(
              Command.DELETE,
              statement,
              new ModifyBinder(environment, delete, delete.using(), delete.where())
                  .planDelete(returnsRows));
    };
  }

  private List<OutputColumn> bindReturning(DmlStatement statement, Scope scope) {
    return new ClauseBinder(scope, "RETURNING").bindItems(statement.returning());
  }

  private BoundStatement planReturning(Command command, DmlStatement statement, BoundWrite write) {
    return planReturning(command, statement, write, bindReturning(statement, write.scope()));
  }

  private BoundStatement planReturning(
      Command command, DmlStatement statement, BoundWrite write, List<OutputColumn> outputs) {
    if (statement.returning().isEmpty()) {
      return new BoundStatement(command, write.root(), null, null);
    }
    BoundQuery plan = BoundQuery.project(write.root(), outputs).resolveUnknownTypes(context);
    return new BoundStatement(command, plan.root(), plan.columns(), null);
  }

  private BoundStatement planCopyFrom(Statement.Copy copy) {
    var target = new TargetTable(context, requireNonNull(copy.table()));
    List<Column> columns = target.resolveCopiedColumns(copy.columnNames());
    CopyFormat format = createCopyFormat(copy, columns.stream().map(Column::name).toList());
    var fieldValues = new ArrayList<BoundExpression>();
    var convertedFields = new ArrayList<BoundExpression>();
    for (Column column : columns) {
      int index = fieldValues.size();
      fieldValues.add(
          context
              .getCoercer()
              .coerceToBaseType(
                  new BoundColumn(
                      index, format.binary() ? SqlType.of(column.type()) : SqlType.UNKNOWN, -1),
                  column));
      convertedFields.add(
          context
              .getCoercer()
              .testDomain(
                  new BoundColumn(index, fieldValues.getLast().type(), column.type().modifier()),
                  column));
    }

    target.recordWrite(Trigger.Event.INSERT);
    var copyOperator =
        new CopyFrom(
            format,
            columns,
            fieldValues,
            target.completeRow(columns, convertedFields),
            target.bindConstraints());
    return new BoundStatement(Command.COPY_FROM, new CopyFromNode(copyOperator), null, null);
  }

  private BoundStatement planCopyTo(Statement.Copy copy) {
    Query query =
        copy.query() != null
            ? copy.query()
            : createTableQuery(requireNonNull(copy.table()), copy.columnNames());
    BoundQuery plan = QueryBinder.planQuery(root, query).resolveUnknownTypes(context);
    if (context.locksRows()) {
      throw SqlException.createUnsupported("FOR UPDATE in COPY");
    }
    CopyFormat format =
        createCopyFormat(copy, plan.columns().stream().map(OutputColumn::name).toList());
    return new BoundStatement(Command.COPY_TO, plan.root(), plan.columns(), format);
  }

  private Query createTableQuery(QualifiedName tableName, List<String> columnNames) {
    List<SelectItem> items =
        new TargetTable(context, tableName)
            .resolveCopiedColumns(columnNames).stream()
                .map(
                    column ->
                        new SelectItem(new Expression.ColumnReference(null, column.name()), null))
                .toList();
    return Query.of(Query.Select.of(items, List.of(new FromItem.Relation(tableName, null))));
  }

  private static CopyFormat createCopyFormat(Statement.Copy copy, List<String> columnNames) {
    var builder = new CopyFormatBuilder(copy.from(), columnNames);
    copy.options().forEach(option -> builder.addOption(option.name(), option.values()));
    return builder.build();
  }
}
