package io.kindb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.bind.Variables;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineRunner;
import io.kindb.sql.execution.TransitionTables;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts functions, triggers and DO blocks. It belongs to one event loop. */
public final class Programs {
  private final ProgramCache cache = new ProgramCache();
  private final FunctionRegistry functions;

  public Programs(FunctionRegistry functions) {
    this.functions = functions;
  }

  /** Drops the plans, which retain their catalogs. */
  public void clearPlans() {
    cache.clearPlans();
  }

  public Promise<Unit> runAnonymousBlock(String body, StatementHost host) {
    Program program = new Program(body, /* isSql= */ false, new PlanCache());
    Evaluator evaluator = createEvaluator(program, host);
    return new Interpreter(evaluator, new FunctionResult(evaluator, null, false, List.of()))
        .runProgram(
            program.getBody().block(), new VariableScope(null, program.getBody().conflict()))
        .map(_ -> Unit.VALUE);
  }

  /** See {@link RoutineRunner#callFunction}. */
  public Promise<Optional<Object>> callFunction(
      RoutineCall call, @Nullable Object[] arguments, StatementHost host) {
    Routine routine = call.routine();
    Program program = cache.getProgram(routine);
    var scope = new VariableScope(routine.name(), program.getBody().conflict());
    var outputs = new ArrayList<Variable>();
    int inputCount = 0;
    for (int index = 0; index < routine.parameters().size(); index++) {
      Routine.Parameter parameter = routine.parameters().get(index);
      if (parameter.isInput() || !routine.isSql()) {
        SqlType type = RoutineTypes.getType(parameter.typeOid(), host.getContext()::getCatalog);
        Variable variable =
            scope.addVariable(
                Variable.create(
                    parameter.name(), type, parameter.isInput() ? arguments[inputCount++] : null));
        scope.addAlias("$" + (routine.isSql() ? inputCount : index + 1), variable);
        if (parameter.mode() != Routine.Mode.IN) {
          outputs.add(variable);
        }
      }
    }
    Evaluator evaluator = createEvaluator(program, host);
    Variable holder = createResultHolder(call, host.getContext());
    var result = new FunctionResult(evaluator, holder, routine.returnsSet(), outputs);
    if (!routine.isSql()) {
      return new Interpreter(evaluator, result)
          .runProgram(program.getBody().block(), scope)
          .map(result::finishProgram);
    }
    return evaluator
        .runAll(
            program.getBody().statements().stream().map(program::getStatement).toList(),
            scope,
            holder == null
                ? RowRequest.NONE
                : routine.returnsSet() ? RowRequest.ALL : RowRequest.FIRST)
        .map(
            rows -> {
              result.addRows(rows, SqlState.INVALID_FUNCTION_DEFINITION);
              return result.getResult();
            });
  }

  /** A table's row type includes the modifiers and domains of its columns. */
  private static @Nullable Variable createResultHolder(
      RoutineCall call, EvaluationContext context) {
    Routine routine = call.routine();
    if (!routine.returnTableName().isEmpty()) {
      return Variable.createRow(
          routine.name(),
          RoutineTypes.resolveReturnTable(routine, context.getCatalog(), context.getNameScope()),
          null);
    }
    return call.resultType() == SqlType.VOID
        ? null
        : Variable.create(routine.name(), call.resultType(), null);
  }

  /** See {@link RoutineRunner#fireTrigger}. */
  public Promise<Optional<RoutineRunner.Firing>> fireTrigger(
      RoutineRunner.Firing firing, Trigger trigger, Routine routine, StatementHost host) {
    Program program = cache.getProgram(routine);
    var scope = new VariableScope(routine.name(), program.getBody().conflict());
    Variable holder = addRowVariables(firing, scope).copyType("result");
    addTriggerVariables(firing, trigger, scope);
    Evaluator evaluator = createEvaluator(program, host);
    if (trigger.hasTransitionTables()) {
      TransitionTables tables = requireNonNull(firing.transitionTables());
      Table table = firing.table().getTable();
      addTransitionTable(scope, trigger.oldTableName(), table, tables.getOldRows());
      addTransitionTable(scope, trigger.newTableName(), table, tables.getNewRows());
      evaluator.setTransitionScope(scope);
    }
    var result = new FunctionResult(evaluator, holder, false, List.of());
    return new Interpreter(evaluator, result)
        .runProgram(program.getBody().block(), scope)
        .map(
            hasReturned -> {
              Optional<Object> row = result.finishProgram(hasReturned);
              if (!trigger.isForStatement()) {
                return row.map(
                    fields -> applyResult(firing, (Object[]) fields, holder.findAssignedFields()));
              }
              if (trigger.isBefore() && row.isPresent()) {
                throw new RaisedException(
                    RaisedException.resolveCode("trigger_protocol_violated"),
                    "BEFORE STATEMENT trigger cannot return a value");
              }
              return Optional.of(firing);
            });
  }

  private static void addTransitionTable(
      VariableScope scope, @Nullable String name, Table table, List<@Nullable Object[]> rows) {
    if (name != null) {
      List<Column> columns = table.columns().stream().filter(Column::isVisible).toList();
      Iterable<Object[]> visibleRows =
          () ->
              rows.stream()
                  .map(row -> columns.stream().map(column -> row[column.id()]).toArray())
                  .iterator();
      scope.addVariable(
          Variable.create(
              Variables.getTransitionKey(name), RoutineTypes.createRowType(table), visibleRows));
    }
  }

  /** See {@link RoutineRunner#testCondition}. */
  public Promise<Boolean> testCondition(
      RoutineRunner.Firing firing, Trigger trigger, StatementHost host) {
    Program condition = cache.getCondition(trigger);
    var scope = new VariableScope(null, Procedure.Conflict.ERROR);
    addRowVariables(firing, scope);
    return createEvaluator(condition, host)
        .testCondition(condition.getBody().statements().getFirst(), scope);
  }

  /** Adds OLD and NEW, and returns NEW. */
  private static Variable addRowVariables(RoutineRunner.Firing firing, VariableScope scope) {
    Table table = firing.table().getTable();
    scope.addVariable(Variable.createRow("old", table, firing.oldValues()));
    return scope.addVariable(Variable.createRow("new", table, firing.newValues()));
  }

  private static void addTriggerVariables(
      RoutineRunner.Firing firing, Trigger trigger, VariableScope scope) {
    Table table = firing.table().getTable();

    scope.addVariable(Variable.create("tg_name", SqlType.NAME, trigger.name()));
    scope.addVariable(
        Variable.create("tg_when", SqlType.TEXT, trigger.isBefore() ? "BEFORE" : "AFTER"));
    scope.addVariable(
        Variable.create("tg_level", SqlType.TEXT, trigger.isForStatement() ? "STATEMENT" : "ROW"));
    scope.addVariable(Variable.create("tg_op", SqlType.TEXT, firing.event().name()));
    scope.addVariable(Variable.create("tg_relid", SqlType.OID, (long) table.getOid()));
    scope.addAlias(
        "tg_relname",
        scope.addVariable(Variable.create("tg_table_name", SqlType.NAME, table.name())));
    scope.addVariable(
        Variable.create("tg_table_schema", SqlType.NAME, table.namespace().schemaName()));
    scope.addVariable(
        Variable.create("tg_nargs", SqlType.INTEGER, (long) trigger.arguments().size()));
    scope.addVariable(
        Variable.create(
            "tg_argv",
            SqlType.TEXT_ARRAY.withZeroLowerBound(),
            trigger.arguments().isEmpty() ? null : trigger.arguments()));
  }

  /**
   * Returns {@code firing} with the visible columns from {@code fields}. Without {@code
   * assignedFields}, the trigger has constructed that row, and so has assigned all of them.
   */
  private static RoutineRunner.Firing applyResult(
      RoutineRunner.Firing firing,
      @Nullable Object[] fields,
      @Nullable Set<Integer> assignedFields) {
    @Nullable Object[] values = firing.getValues().clone();
    var assignedColumnIds = new HashSet<>(firing.assignedColumnIds());
    int fieldIndex = 0;
    for (Column column : firing.table().getTable().columns()) {
      if (column.isVisible()) {
        if (assignedFields == null || assignedFields.contains(fieldIndex)) {
          assignedColumnIds.add(column.id());
        }
        values[column.id()] = fields[fieldIndex++];
      }
    }
    return firing.withResult(values, assignedColumnIds);
  }

  private Evaluator createEvaluator(Program program, StatementHost host) {
    return new Evaluator(
        program,
        host,
        new ExpressionBinder(functions, ParameterTypes.createEmpty(), BindingScope.EMPTY)
            .getCoercer());
  }
}
