package io.kindb.sql.session;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineRunner;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.transaction.Cancellation;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the functions and triggers of one plan. Each call has a {@link FunctionHost}. */
final class RoutineCalls implements RoutineRunner {
  static final int MAX_DEPTH = 200;

  final SessionRoutines session;
  final Cancellation cancellation;

  /** The number of calls that enclose the plan. */
  final int depth;

  final boolean needsBlock;

  RoutineCalls(SessionRoutines session, Cancellation cancellation, int depth, boolean needsBlock) {
    this.session = session;
    this.cancellation = cancellation;
    this.depth = depth;
    this.needsBlock = needsBlock;
  }

  @Override
  public Promise<Optional<Object>> callFunction(
      Frame frame, RoutineCall call, @Nullable Object[] arguments) {
    return runCall(
        frame, call.routine(), host -> session.getPrograms().callFunction(call, arguments, host));
  }

  @Override
  public Promise<Optional<@Nullable Object[]>> fireTrigger(Frame frame, Firing firing) {
    Routine routine = Routine.getRoutine(frame.getCatalog(), firing.trigger().routineId());
    return runCall(
        frame, routine, host -> session.getPrograms().fireTrigger(firing, routine, host));
  }

  @Override
  public boolean deferTrigger(Frame frame, Firing firing) {
    return session
        .state
        .getBlock()
        .getDeferredTriggers()
        .tryDefer(firing, frame.getNestedStatements().createWriteCheck());
  }

  @Override
  public RowConstraints bindConstraints(Frame frame, TableSchema table) {
    return session
        .engine
        .getPlanner()
        .bindConstraints(table, frame.getNameScope(), frame.getRowAccess().getSchema());
  }

  private <T> Promise<T> runCall(
      Frame frame, Routine routine, Function<FunctionHost, Promise<T>> call) {
    if (depth == MAX_DEPTH) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
          .withField(
              SqlException.Field.HINT,
              "Functions and triggers can nest at most %d levels deep.".formatted(MAX_DEPTH));
    }
    Catalog catalog = frame.getCatalog();
    var host = new FunctionHost(this, frame, routine.isVolatile());
    return unwindStack()
        .then(_ -> runWithSettings(routine.settings(), () -> call.apply(host)))
        .andFinally(host::close)
        .handle(
            result -> unwindStack().map(_ -> result),
            failure ->
                unwindStack().then(_ -> Promise.failed(addContext(failure, routine, catalog))));
  }

  /**
   * Each nested call begins and ends in a task of its own, so the Java stack does not grow with the
   * depth.
   */
  private Promise<Unit> unwindStack() {
    if (depth == 0) {
      return Promise.done();
    }
    var resumed = new Promise<Unit>();
    session.engine.getServices().loop().execute(() -> resumed.complete(Unit.VALUE));
    return resumed;
  }

  /** {@code settings} has names and values in turns. */
  private <T> Promise<T> runWithSettings(List<String> settings, Supplier<Promise<T>> call) {
    if (settings.isEmpty()) {
      return call.get();
    }
    String name = settings.getFirst();
    String previous = session.state.findSetting(name);
    session.state.changeSetting(name, settings.get(1), /* local= */ true);
    return Promise.start(() -> runWithSettings(settings.subList(2, settings.size()), call))
        .andFinally(() -> session.state.changeSetting(name, previous, /* local= */ true));
  }

  private static RuntimeException addContext(
      RuntimeException failure, Routine routine, Catalog catalog) {
    return failure instanceof SqlException error
            && !error.getFields().containsKey(SqlException.Field.CONTEXT)
        ? error
            .withoutField(SqlException.Field.POSITION)
            .withField(
                SqlException.Field.CONTEXT,
                "%s function %s"
                    .formatted(
                        routine.isSql() ? "SQL" : "PL/pgSQL",
                        RoutineTypes.formatSignature(routine, catalog)))
        : failure;
  }
}
