package io.kindb.sql.routine;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.ast.Procedure.Iteration;
import io.kindb.sql.execution.Batches;
import io.kindb.sql.routine.Evaluator.Value;
import io.kindb.sql.routine.StatementHost.Result;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one call of PL/pgSQL code. */
final class Interpreter {
  /** Receives what RETURN, RETURN NEXT and RETURN QUERY produce. */
  interface ResultSink {
    /** {@code value} is null for a RETURN without an expression. */
    void acceptResult(@Nullable Value value, boolean isNext);

    void acceptRows(Result rows);
  }

  /** The statement that ends a list of statements early, which is a RETURN or an EXIT. */
  private record Flow(@Nullable Procedure cause) {
    static final Flow NORMAL = new Flow(null);
  }

  private final Evaluator evaluator;
  private final StatementHost host;
  private final Reports reports;
  private final ResultSink sink;
  private final Variable found = Variable.create("found", SqlType.BOOLEAN, false);

  Interpreter(Evaluator evaluator, ResultSink sink) {
    this.evaluator = evaluator;
    this.sink = sink;
    host = evaluator.host;
    reports = new Reports(evaluator);
  }

  /** Yields whether the block has ended with RETURN. */
  Promise<Boolean> runProgram(Procedure.Block block, VariableScope parameters) {
    parameters.addVariable(found);
    return runBlock(block, parameters)
        .map(
            flow -> {
              if (flow.cause instanceof Procedure.Exit) {
                throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "EXIT or CONTINUE is not inside a loop or block that it can name");
              }
              return flow.cause != null;
            });
  }

  private Promise<Flow> runStatements(List<Procedure> statements, VariableScope scope) {
    Iterator<Procedure> remaining = statements.iterator();
    return Promise.repeatUntilPresent(
        () ->
            host.recordProgress()
                .then(
                    _ ->
                        remaining.hasNext()
                            ? runStatement(remaining.next(), scope)
                                .map(
                                    flow ->
                                        flow.cause == null && remaining.hasNext()
                                            ? Optional.empty()
                                            : Optional.of(flow))
                            : Promise.of(Optional.of(Flow.NORMAL))));
  }

  private Promise<Flow> runStatement(Procedure statement, VariableScope scope) {
    return switch (statement) {
      case Procedure.Block block -> runBlock(block, scope);
      case Procedure.Choice choice -> runChoice(choice, scope);
      case Procedure.Loop loop -> runLoop(loop, scope);
      case Procedure.Exit exit ->
          evaluator
              .testCondition(exit.condition(), scope)
              .map(holds -> holds ? new Flow(exit) : Flow.NORMAL);
      case Procedure.Return(boolean isNext, Procedure.Sql value) ->
          (value == null
                  ? Promise.of(Optional.<Value>empty())
                  : evaluator.evaluate(value, scope).map(Optional::of))
              .map(
                  result -> {
                    sink.acceptResult(result.orElse(null), isNext);
                    return isNext ? Flow.NORMAL : new Flow(statement);
                  });
      case Procedure.ReturnQuery(Procedure.Source source) ->
          evaluator
              .runSource(source, scope, RowRequest.ALL)
              .map(
                  result -> {
                    sink.acceptRows(result);
                    return recordRowCount(result.rowCount(), true);
                  });
      case Procedure.Assignment(Procedure.Target target, Procedure.Sql value) ->
          evaluator
              .evaluate(value, scope)
              .map(result -> evaluator.assignValue(target, scope, result))
              .map(_ -> Flow.NORMAL);
      case Procedure.Run run ->
          evaluator
              .runSource(run.source(), scope, selectRequest(run))
              .map(result -> acceptResult(run, scope, result));
      case Procedure.Raise raise -> reports.raiseReport(raise, scope).map(_ -> Flow.NORMAL);
      case Procedure.Diagnostic diagnostic -> {
        evaluator.assignValue(diagnostic.target(), scope, reports.getDiagnostic(diagnostic));
        yield Promise.of(Flow.NORMAL);
      }
    };
  }

  private static RowRequest selectRequest(Procedure.Run run) {
    if (run.targets().isEmpty()) {
      return RowRequest.NONE;
    }
    if (run.source() instanceof Procedure.Dynamic) {
      return RowRequest.FIRST_OF_ALL;
    }
    return run.isStrict() ? RowRequest.FIRST_TWO : RowRequest.FIRST;
  }

  private Flow acceptResult(Procedure.Run run, VariableScope scope, Result result) {
    boolean isStatic = run.source() instanceof Procedure.Sql;
    if (run.targets().isEmpty()) {
      if (result.columns() != null && !run.discardsRows()) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "query has no destination for result data")
            .withField(
                SqlException.Field.HINT,
                "If you want to discard the results of a SELECT, use PERFORM instead.");
      }
      return recordRowCount(result.rowCount(), isStatic && !result.isUtility());
    }
    var shape = Evaluator.RowShape.of(result, "INTO");
    if (result.rows().isEmpty()
        ? run.isStrict()
        : result.rowCount() > 1 && (run.isStrict() || (isStatic && result.isModification()))) {
      throw new RaisedException(
          RaisedException.resolveCode(result.rows().isEmpty() ? "no_data_found" : "too_many_rows"),
          result.rows().isEmpty() ? "query returned no rows" : "query returned more than one row");
    }
    evaluator.assignRow(
        run.targets(),
        scope,
        shape,
        result.rows().isEmpty() ? shape.createNullRow() : result.rows().getFirst());
    return recordRowCount(isStatic ? Math.min(1, result.rowCount()) : result.rowCount(), isStatic);
  }

  private Flow recordRowCount(long rowCount, boolean setsFound) {
    reports.rowCount = rowCount;
    if (setsFound) {
      evaluator.assignValue(found, new Value(SqlType.BOOLEAN, rowCount > 0));
    }
    return Flow.NORMAL;
  }

  private Promise<Flow> runBlock(Procedure.Block block, VariableScope enclosing) {
    VariableScope scope = enclosing.openChild(block.label());
    var declared = new ArrayList<Variable>();
    return Batches.forEachSerially(
            block.declarations(),
            declaration -> evaluator.declareVariable(declaration, scope, declared))
        .then(
            _ ->
                block.handlers().isEmpty()
                    ? runStatements(block.statements(), scope)
                    : runWithHandlers(block, scope))
        .andFinally(
            () -> declared.forEach(variable -> host.reserveMemory(-variable.getSizeBytes())))
        .map(
            flow ->
                flow.cause instanceof Procedure.Exit exit
                        && !exit.continues()
                        && exit.label() != null
                        && exit.label().equals(block.label())
                    ? Flow.NORMAL
                    : flow);
  }

  private Promise<Flow> runWithHandlers(Procedure.Block block, VariableScope scope) {
    return host.createSavepoint()
        .then(
            savepoint ->
                runStatements(block.statements(), scope)
                    .handle(
                        flow -> {
                          savepoint.release();
                          return Promise.of(flow);
                        },
                        failure -> {
                          for (Procedure.Handler handler : block.handlers()) {
                            if (failure instanceof SqlException error
                                && handler.conditions().stream()
                                    .anyMatch(
                                        condition ->
                                            RaisedException.matchesCondition(error, condition))) {
                              return savepoint
                                  .rollback()
                                  .andFinally(savepoint::release)
                                  .then(_ -> runHandler(handler, error, scope));
                            }
                          }
                          savepoint.release();
                          return Promise.failed(failure);
                        }));
  }

  private Promise<Flow> runHandler(
      Procedure.Handler handler, SqlException error, VariableScope enclosing) {
    VariableScope scope = enclosing.openChild(null);
    scope.addVariable(Variable.create("sqlstate", SqlType.TEXT, error.getCode()));
    scope.addVariable(Variable.create("sqlerrm", SqlType.TEXT, error.getMessage()));
    host.hideRowValues(error);
    reports.handledErrors.push(error);
    return runStatements(handler.statements(), scope).andFinally(reports.handledErrors::pop);
  }

  private Promise<Flow> runChoice(Procedure.Choice choice, VariableScope scope) {
    Promise<VariableScope> conditionScope =
        choice.operand() == null
            ? Promise.of(scope)
            : evaluator
                .evaluate(choice.operand(), scope)
                .map(
                    value -> {
                      VariableScope child = scope.openChild(null);
                      child.addVariable(
                          Variable.create(
                              Procedure.Choice.OPERAND_NAME, value.type(), value.value()));
                      return child;
                    });
    Iterator<Procedure.Branch> remaining = choice.branches().iterator();
    return conditionScope
        .then(child -> Promise.repeatUntilPresent(() -> selectBranch(choice, remaining, child)))
        .then(statements -> runStatements(statements, scope));
  }

  private Promise<Optional<List<Procedure>>> selectBranch(
      Procedure.Choice choice, Iterator<Procedure.Branch> remaining, VariableScope scope) {
    if (remaining.hasNext()) {
      Procedure.Branch branch = remaining.next();
      return evaluator
          .testCondition(branch.condition(), scope)
          .map(holds -> holds ? Optional.of(branch.statements()) : Optional.empty());
    }
    if (choice.otherwise() == null) {
      throw new RaisedException(RaisedException.resolveCode("case_not_found"), "case not found");
    }
    return Promise.of(Optional.of(choice.otherwise()));
  }

  private Promise<Flow> runLoop(Procedure.Loop loop, VariableScope enclosing) {
    VariableScope scope = enclosing.openChild(loop.label());
    return switch (loop.iteration()) {
      case Iteration.While(Procedure.Sql condition) ->
          repeatBody(loop, scope, () -> evaluator.testCondition(condition, scope));
      case Iteration.Range range -> {
        var bounds = new ArrayList<>(List.of(range.first(), range.last()));
        Optional.ofNullable(range.step()).ifPresent(bounds::add);
        yield evaluator
            .evaluateAll(bounds, enclosing)
            .then(values -> runRange(loop, range, scope, values));
      }
      case Iteration.Rows(List<Procedure.Target> targets, Procedure.Source source) ->
          evaluator
              .runSource(source, scope, RowRequest.ALL)
              .then(
                  result -> {
                    var shape = Evaluator.RowShape.of(result, "FOR");
                    long sizeBytes = HeapSizes.estimateBatchBytes(result.rows());
                    host.reserveMemory(sizeBytes);
                    if (result.rows().isEmpty()) {
                      evaluator.assignRow(targets, scope, shape, shape.createNullRow());
                    }
                    return forEachItem(
                            loop,
                            scope,
                            result.rows().iterator(),
                            row -> evaluator.assignRow(targets, scope, shape, row))
                        .andFinally(() -> host.reserveMemory(-sizeBytes));
                  });
      case Iteration.Elements(List<Procedure.Target> targets, Procedure.Sql array) ->
          evaluator
              .evaluate(array, scope)
              .then(
                  value -> {
                    if (!(value.value() instanceof List<?> elements) || !value.type().isArray()) {
                      throw new SqlException(
                          value.value() == null
                              ? SqlState.NULL_VALUE_NOT_ALLOWED
                              : SqlState.DATATYPE_MISMATCH,
                          "FOREACH expression must yield an array that is not null");
                    }
                    return forEachItem(
                        loop,
                        scope,
                        elements.iterator(),
                        element ->
                            evaluator.assignValue(
                                targets.getFirst(),
                                scope,
                                new Value(value.type().getElementType(), element)));
                  });
    };
  }

  private Promise<Flow> runRange(
      Procedure.Loop loop, Iteration.Range range, VariableScope scope, List<Value> values) {
    long[] bounds = values.stream().mapToLong(this::convertBound).toArray();
    long step = bounds.length > 2 ? bounds[2] : 1;
    if (step <= 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
    }
    Variable counter = scope.addVariable(Variable.create(range.name(), SqlType.INTEGER, null));
    LongStream numbers =
        range.isReverse()
            ? LongStream.iterate(bounds[0], number -> number >= bounds[1], number -> number - step)
            : LongStream.iterate(bounds[0], number -> number <= bounds[1], number -> number + step);
    return forEachItem(
        loop,
        scope,
        numbers.iterator(),
        number -> counter.assignValue(new Value(SqlType.INTEGER, number), evaluator.converter));
  }

  private long convertBound(Value value) {
    if (!(evaluator.converter.convertValue(
            value.value(), value.type(), new ModifiedType(SqlType.INTEGER, -1))
        instanceof Long bound)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "a bound or step of a FOR loop cannot be null");
    }
    return bound;
  }

  private <T extends @Nullable Object> Promise<Flow> forEachItem(
      Procedure.Loop loop, VariableScope scope, Iterator<T> items, Consumer<T> assignment) {
    boolean hasItems = items.hasNext();
    return repeatBody(
            loop,
            scope,
            () -> {
              boolean hasNext = items.hasNext();
              if (hasNext) {
                assignment.accept(items.next());
              }
              return Promise.of(hasNext);
            })
        .map(
            flow -> {
              evaluator.assignValue(found, new Value(SqlType.BOOLEAN, hasItems));
              return flow;
            });
  }

  /** {@code advance} yields whether another iteration follows. */
  private Promise<Flow> repeatBody(
      Procedure.Loop loop, VariableScope scope, Supplier<Promise<Boolean>> advance) {
    return Promise.repeatUntilPresent(
        () ->
            advance
                .get()
                .then(
                    hasNext ->
                        hasNext
                            ? runStatements(loop.statements(), scope)
                                .map(flow -> findLoopEnd(loop, flow))
                            : Promise.of(Optional.of(Flow.NORMAL))));
  }

  private static Optional<Flow> findLoopEnd(Procedure.Loop loop, Flow flow) {
    if (flow.cause instanceof Procedure.Exit exit
        && (exit.label() == null || exit.label().equals(loop.label()))) {
      return exit.continues() ? Optional.empty() : Optional.of(Flow.NORMAL);
    }
    return flow.cause == null ? Optional.empty() : Optional.of(flow);
  }
}
