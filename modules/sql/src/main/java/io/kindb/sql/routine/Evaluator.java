package io.kindb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.Batches;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.RowValues;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.routine.StatementHost.Result;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs the SQL in one call of a {@link Program}, and assigns its results. */
final class Evaluator {
  /**
   * A value with its type, and the {@link Variable#findAssignedFields} of its variable.
   *
   * @param fieldDomains unless it is unknown, yields the domain that a field has, if any
   */
  record Value(
      SqlType type,
      @Nullable Object value,
      @Nullable Set<Integer> assignedFields,
      @Nullable IntFunction<@Nullable Domain> fieldDomains) {
    Value(SqlType type, @Nullable Object value) {
      this(type, value, null, null);
    }
  }

  /** The type of a result's rows, with the modifiers of its fields. */
  record RowShape(SqlType type, List<ModifiedType> fieldTypes, List<OutputColumn> columns) {
    static RowShape of(Result result, String construct) {
      return new RowShape(
          getRowType(result, construct),
          requireNonNull(result.columns()).stream()
              .map(column -> new ModifiedType(column.type(), column.typeModifier()))
              .toList(),
          result.columns());
    }

    Value createValue(@Nullable Object[] row) {
      return new Value(type, row, null, index -> columns.get(index).domain());
    }

    @Nullable Object[] createNullRow() {
      return new Object[fieldTypes.size()];
    }
  }

  /** A variable, or one of its fields. */
  private record Destination(Variable variable, @Nullable String fieldName) {}

  final StatementHost host;
  final ValueConverter converter;
  private final Program program;

  /** Has the transition tables of a trigger, which EXECUTE sees unlike its variables. */
  private @Nullable VariableScope transitionScope;

  Evaluator(Program program, StatementHost host, TypeCoercer coercer) {
    this.program = program;
    this.host = host;
    converter = new ValueConverter(coercer, host.getContext());
  }

  void setTransitionScope(VariableScope scope) {
    transitionScope = scope;
  }

  Promise<Result> runSource(Procedure.Source source, VariableScope scope, RowRequest request) {
    return switch (source) {
      case Procedure.Sql sql -> host.runStatement(program.getStatement(sql), scope, request);
      case Procedure.Dynamic dynamic ->
          evaluateAs(dynamic.command(), scope, SqlType.TEXT)
              .then(
                  command ->
                      evaluateAll(dynamic.arguments(), scope)
                          .then(arguments -> runText(command, arguments, request)));
    };
  }

  private Promise<Result> runText(
      Optional<Object> command, List<Value> arguments, RowRequest request) {
    String text =
        (String)
            command.orElseThrow(
                () ->
                    new SqlException(
                        SqlState.NULL_VALUE_NOT_ALLOWED,
                        "query string argument of EXECUTE is null"));
    var parameters = new VariableScope(null, Procedure.Conflict.ERROR);
    if (transitionScope != null) {
      parameters.addTransitionTables(transitionScope);
    }
    for (int index = 0; index < arguments.size(); index++) {
      parameters.addVariable(
          Variable.create(
              "$" + (index + 1), arguments.get(index).type, arguments.get(index).value));
    }
    return runAll(EmbeddedStatement.parseStatements(text, new PlanCache()), parameters, request);
  }

  /** Yields the result of the last of {@code statements}. */
  Promise<Result> runAll(
      List<EmbeddedStatement> statements, VariableScope scope, RowRequest request) {
    if (statements.isEmpty()) {
      return Promise.of(Result.EMPTY);
    }
    return Batches.forEachSerially(
            statements.subList(0, statements.size() - 1),
            statement -> host.runStatement(statement, scope, RowRequest.NONE).map(_ -> Unit.VALUE))
        .then(_ -> host.runStatement(statements.getLast(), scope, request));
  }

  Promise<Value> evaluate(Procedure.Sql expression, VariableScope scope) {
    return runSource(expression, scope, RowRequest.FIRST_TWO)
        .map(
            result -> {
              List<OutputColumn> columns = requireNonNull(result.columns());
              if (columns.size() != 1) {
                throw new SqlException(
                    SqlState.SYNTAX_ERROR, "query returned %d columns".formatted(columns.size()));
              }
              if (result.rows().size() > 1) {
                throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
              }
              Object value = result.rows().isEmpty() ? null : result.rows().getFirst()[0];
              Variable holder = value instanceof Object[] fields ? scope.findHolder(fields) : null;
              return holder == null
                  ? new Value(columns.getFirst().type(), value)
                  : holder.describeValue();
            });
  }

  Promise<Optional<Object>> evaluateAs(
      Procedure.Sql expression, VariableScope scope, SqlType type) {
    return evaluate(expression, scope)
        .map(
            result ->
                Optional.ofNullable(
                    converter.convertValue(result.value, result.type, new ModifiedType(type, -1))));
  }

  /** Yields true without a {@code condition}. */
  Promise<Boolean> testCondition(Procedure.@Nullable Sql condition, VariableScope scope) {
    return condition == null
        ? Promise.of(true)
        : evaluateAs(condition, scope, SqlType.BOOLEAN).map(value -> (Boolean) value.orElse(false));
  }

  Promise<List<Value>> evaluateAll(List<Procedure.Sql> expressions, VariableScope scope) {
    var values = new ArrayList<Value>();
    return Batches.forEachSerially(
            expressions,
            expression ->
                evaluate(expression, scope)
                    .map(
                        value -> {
                          values.add(value);
                          return Unit.VALUE;
                        }))
        .map(_ -> values);
  }

  Unit assignValue(Variable variable, Value value) {
    host.reserveMemory(variable.assignValue(value, converter));
    return Unit.VALUE;
  }

  Unit assignValue(Procedure.Target target, VariableScope scope, Value value) {
    Destination destination = resolveTarget(target, scope);
    if (destination.fieldName == null) {
      return assignValue(destination.variable, value);
    }
    host.reserveMemory(
        destination.variable.assignField(
            destination.fieldName, value.type, value.value, converter));
    return Unit.VALUE;
  }

  /** Assigns {@code row} to one row variable, or its fields to several targets. */
  Unit assignRow(
      List<Procedure.Target> targets, VariableScope scope, RowShape shape, @Nullable Object[] row) {
    SqlType rowType = shape.type;
    Destination first = resolveTarget(targets.getFirst(), scope);
    if (targets.size() == 1 && first.fieldName == null && first.variable.isRow()) {
      assignValue(first.variable, shape.createValue(row));
      first.variable.adoptFieldTypes(shape.fieldTypes);
      return Unit.VALUE;
    }

    for (int index = 0; index < targets.size(); index++) {
      assignValue(
          targets.get(index),
          scope,
          index < row.length
              ? new Value(rowType.getFields().get(index).type(), row[index])
              : new Value(SqlType.TEXT, null));
    }
    return Unit.VALUE;
  }

  /** Returns the type of the rows of {@code result}, which {@code construct} requires. */
  static SqlType getRowType(Result result, String construct) {
    List<OutputColumn> columns = result.columns();
    if (columns == null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, construct + " used with a command that cannot return data");
    }
    return RowValues.createRowType(
        columns.stream().map(column -> new SqlType.Field(column.name(), column.type())).toList());
  }

  private static Destination resolveTarget(Procedure.Target target, VariableScope scope) {
    List<String> names = target.names();
    Variable row = names.size() == 2 ? scope.findVariable(null, names.getFirst()) : null;
    if (row != null && row.isRow()) {
      return new Destination(row, names.getLast());
    }
    return names.size() == 1
        ? new Destination(scope.getVariable(null, names.getFirst()), null)
        : new Destination(
            scope.getVariable(names.getFirst(), names.get(1)),
            names.size() == 2 ? null : names.getLast());
  }

  /** Adds the variable of {@code declaration} to {@code scope}. */
  Promise<Unit> declareVariable(
      Procedure.Declaration declaration, VariableScope scope, List<Variable> declared) {
    if (declaration.type() instanceof Procedure.VariableType.Alias(String name)) {
      scope.addAlias(declaration.name(), scope.getVariable(null, name));
      return Promise.done();
    }
    Variable variable = createVariable(declaration.name(), declaration.type(), scope);
    variable.isNotNull = declaration.isNotNull();
    declared.add(variable);
    Procedure.Sql initializer = declaration.initializer();
    return (initializer == null
            ? Promise.of(new Value(SqlType.TEXT, null))
            : evaluate(initializer, scope))
        .map(
            value -> {
              assignValue(variable, value);
              scope.addVariable(variable).isConstant = declaration.isConstant();
              return Unit.VALUE;
            });
  }

  private Variable createVariable(String name, Procedure.VariableType type, VariableScope scope) {
    EvaluationContext context = host.getContext();
    return switch (type) {
      case Procedure.VariableType.Named(TypeName typeName) -> {
        Table table =
            RoutineTypes.findRowTable(typeName, context::getCatalog, context.getNameScope());
        yield table != null
            ? Variable.createRow(name, table, null)
            : new Variable(
                name,
                RoutineTypes.resolveType(typeName, context::getCatalog, context.getNameScope()),
                null);
      }
      case Procedure.VariableType.TableRow(QualifiedName table) ->
          Variable.createRow(
              name,
              RoutineTypes.resolveTable(context.getCatalog(), context.getNameScope(), table),
              null);
      case Procedure.VariableType.Copied(List<String> names) when names.size() == 1 ->
          scope.getVariable(null, names.getFirst()).copyType(name);
      case Procedure.VariableType.Copied(List<String> names) -> {
        Variable row = names.size() == 2 ? scope.findVariable(null, names.getFirst()) : null;
        if (row == null) {
          var table =
              new QualifiedName(
                  names.size() > 2 ? names.getFirst() : null, names.get(names.size() - 2));
          row = createVariable(table.name(), new Procedure.VariableType.TableRow(table), scope);
        }
        yield row.copyFieldType(name, row.getFieldIndex(names.getLast()));
      }
      default -> new Variable(name, null, null);
    };
  }
}
