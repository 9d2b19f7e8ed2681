package io.kindb.sql.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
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
import io.kindb.sql.execution.ExplainAnalyze;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.PlanDescription;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.execution.Values;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one statement, by its kind. */
final class StatementPlanner {
  private final PlanContext context;
  private final Environment root;

  StatementPlanner(PlanContext context) {
    this.context = context;
    root = Environment.createRoot(context);
  }

  Plan planStatement(Statement statement) {
    return switch (statement) {
      case Query query -> {
        QueryPlan plan = QueryPlanner.planQuery(root, query).resolveUnknownTypes(context);
        yield createPlan(
            context.locksRows() ? Command.SELECT_FOR_UPDATE : Command.SELECT,
            plan.operator(),
            plan.columns(),
            null);
      }
      case Statement.DeclareCursor cursor -> planCursor(cursor);
      case DmlStatement write -> planWrite(write);
      case Statement.Copy copy -> copy.from() ? planCopyFrom(copy) : planCopyTo(copy);
      case Statement.Explain explain -> planExplain(explain);
      case Statement.Maintenance maintenance -> {
        maintenance.tables().forEach(context::resolveTable);
        yield createPlan(
            Command.valueOf(maintenance.commandTag()), new Values(List.of()), null, null);
      }
      case SessionStatement _, DdlStatement _ ->
          throw SqlException.createUnsupported("EXPLAIN of a utility statement");
    };
  }

  private Plan planCursor(Statement.DeclareCursor cursor) {
    Plan plan = planStatement(cursor.query());
    if (cursor.holdable() && context.locksRows()) {
      throw SqlException.createUnsupported("DECLARE CURSOR WITH HOLD with a locking clause");
    }
    return plan;
  }

  private Plan planWrite(DmlStatement statement) {
    Environment environment = root.addCommonTables(statement.with());
    return switch (statement) {
      case DmlStatement.Insert insert ->
          planReturning(
              Command.INSERT, statement, new InsertPlanner(environment, insert).planInsert());
      case DmlStatement.Update update -> {
        var planner = new ModifyPlanner(environment, update, update.from(), update.where());
        // As in PostgreSQL, RETURNING precedes SET in deciding the types of parameters.
        List<OutputColumn> outputs = bindReturning(statement, planner.getScope());
        WritePlan write = planner.planUpdate(update.assignments(), !update.returning().isEmpty());
        yield planReturning(Command.UPDATE, statement, write, outputs);
      }
      case DmlStatement.Delete delete ->
          planReturning(
              Command.DELETE,
              statement,
              new ModifyPlanner(environment, delete, delete.using(), delete.where())
                  .planDelete(!delete.returning().isEmpty()));
    };
  }

  private static List<OutputColumn> bindReturning(DmlStatement statement, Scope scope) {
    return new ClauseBinder(scope, "RETURNING").bindItems(statement.returning());
  }

  private Plan planReturning(Command command, DmlStatement statement, WritePlan write) {
    return planReturning(command, statement, write, bindReturning(statement, write.scope()));
  }

  private Plan planReturning(
      Command command, DmlStatement statement, WritePlan write, List<OutputColumn> outputs) {
    if (statement.returning().isEmpty()) {
      return createPlan(command, write.operator(), null, null);
    }
    QueryPlan plan = QueryPlan.project(write.operator(), outputs).resolveUnknownTypes(context);
    return createPlan(command, plan.operator(), plan.columns(), null);
  }

  private Plan planCopyFrom(Statement.Copy copy) {
    var target = new TargetTable(context, requireNonNull(copy.table()));
    List<Column> columns = target.resolveColumns(copy.columnNames());
    CopyFormat format = createCopyFormat(copy, columns.stream().map(Column::name).toList());
    var fieldValues = new ArrayList<BoundExpression>();
    var convertedFields = new ArrayList<BoundExpression>();
    for (Column column : columns) {
      int index = fieldValues.size();
      fieldValues.add(
          context
              .getCoercer()
              .coerceToColumn(
                  new BoundColumn(
                      index, format.binary() ? SqlType.of(column.type()) : SqlType.UNKNOWN, -1),
                  column));
      convertedFields.add(
          new BoundColumn(index, fieldValues.getLast().type(), column.type().modifier()));
    }

    var operator =
        new CopyFrom(
            format,
            columns,
            fieldValues,
            target.completeRow(columns, convertedFields),
            target.bindConstraints());
    return createPlan(Command.COPY_FROM, operator, null, null);
  }

  private Plan planCopyTo(Statement.Copy copy) {
    Query query =
        copy.query() != null
            ? copy.query()
            : createTableQuery(requireNonNull(copy.table()), copy.columnNames());
    QueryPlan plan = QueryPlanner.planQuery(root, query).resolveUnknownTypes(context);
    if (context.locksRows()) {
      throw SqlException.createUnsupported("FOR UPDATE in COPY");
    }
    CopyFormat format =
        createCopyFormat(copy, plan.columns().stream().map(OutputColumn::name).toList());
    return createPlan(Command.COPY_TO, plan.operator(), plan.columns(), format);
  }

  private Query createTableQuery(QualifiedName tableName, List<String> columnNames) {
    List<SelectItem> items =
        new TargetTable(context, tableName)
            .resolveColumns(columnNames).stream()
                .map(
                    column ->
                        new SelectItem(new Expression.ColumnReference(null, column.name()), null))
                .toList();
    return Query.of(
        new Query.Select(
            false,
            List.of(),
            items,
            List.of(new FromItem.Relation(tableName, null)),
            null,
            List.of(),
            null));
  }

  private static CopyFormat createCopyFormat(Statement.Copy copy, List<String> columnNames) {
    var builder = new CopyFormatBuilder(copy.from(), columnNames);
    copy.options().forEach(option -> builder.addOption(option.name(), option.values()));
    return builder.build();
  }

  private Plan planExplain(Statement.Explain explain) {
    ExplainOptions options = ExplainOptions.parseOptions(explain.options());
    Plan explained = planStatement(explain.statement());
    PlanDescription description = explained.root().describeMeasured();
    for (PlanDescription item :
        context.getWithItems().stream().flatMap(WithItem::describe).toList()) {
      description = description.addChild(item);
    }
    // A semi-join key shares the operators of its condition's subqueries.
    Set<Operator> describedQueries = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Slot slot : explained.slots()) {
      if (slot instanceof Subquery subquery && describedQueries.add(subquery.query())) {
        String title = subquery.operands().isEmpty() ? "InitPlan" : "SubPlan";
        description =
            description.addChild(
                new PlanDescription(
                    title, List.of(), List.of(subquery.query().describeMeasured())));
      }
    }
    var columns = List.of(OutputColumn.of("QUERY PLAN", new BoundColumn(0, SqlType.TEXT, -1)));
    if (options.analyzes()) {
      return createPlan(
          explained.command().isWrite() ? Command.EXPLAIN_WRITE : Command.EXPLAIN,
          new ExplainAnalyze(
              explained.root(), description, options.showsTimes(), options.showsSummary()),
          columns,
          null);
    }
    List<List<BoundExpression>> rows =
        description.formatLines(_ -> "").stream()
            .map(line -> List.<BoundExpression>of(new BoundConstant(line, SqlType.TEXT)))
            .toList();
    return createPlan(
        explained.command().isWrite() ? Command.EXPLAIN_WRITE_PLAN : Command.EXPLAIN,
        new Values(rows),
        columns,
        null);
  }

  private Plan createPlan(
      Command command,
      Operator operator,
      @Nullable List<OutputColumn> columns,
      @Nullable CopyFormat copyFormat) {
    return new Plan(
        command,
        context.findUsedSchema(),
        context.getParameterTypes().getResolvedTypes(),
        columns,
        copyFormat,
        operator,
        context.getSlots(),
        context.prefersLiterals(),
        context.usesTables(),
        context.changesSettings(),
        context.listTables(),
        context.getLockingClauseCount(),
        context.getUnlockedReads());
  }
}
