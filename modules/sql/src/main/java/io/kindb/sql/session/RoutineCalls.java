package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.PostponedActions;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.execution.RoutineRunner;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.execution.TriggerQueue;
import io.kindb.sql.logical.Command;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the functions and triggers of one plan. Each call has a {@link FunctionHost}. */
final class RoutineCalls implements RoutineRunner {
  static final int MAX_DEPTH = 200;

  /** Estimates the heap of a call in progress, with its interpreter and its running statement. */
  private static final long CALL_BYTES = 8 << 10;

  final SessionRoutines session;
  final Cancellation cancellation;

  /** The number of calls that enclose the plan. */
  final int depth;

  /**
   * Whether the outermost plan keeps its result until its end, so that its writes can be undone.
   */
  final boolean allowsWrites;

  /** Those of the statements whose triggers enclose the plan. */
  final List<PostponedActions> enclosingActions;

  private final RoutineUse use;
  private final boolean allowsConcurrentCalls;

  /** Not null during {@link #runWithInsertBatch}. */
  private @Nullable InsertBatch insertBatch;

  /** Creates the runner of an outermost plan. */
  RoutineCalls(SessionRoutines session, Cancellation cancellation, Plan plan) {
    this(
        session,
        cancellation,
        requireNonNull(plan.routines()),
        plan.needsBlock()
            || (plan.command().isWrite() && plan.command() != Command.SELECT_FOR_UPDATE));
  }

  RoutineCalls(
      SessionRoutines session, Cancellation cancellation, RoutineUse use, boolean allowsWrites) {
    this.session = session;
    this.cancellation = cancellation;
    this.use = use;
    this.allowsWrites = allowsWrites;
    depth = 0;
    enclosingActions = List.of();
    allowsConcurrentCalls = true;
  }

  /** Creates the runner of a plan in a function that {@code caller} runs for {@code frame}. */
  RoutineCalls(RoutineCalls caller, Frame frame, RoutineUse use) {
    session = caller.session;
    cancellation = caller.cancellation;
    depth = caller.depth + 1;
    allowsWrites = caller.allowsWrites;
    TriggerQueue queue = frame.getExecution().findTriggerQueue();
    PostponedActions postponed = queue == null ? null : queue.findDueActions();
    enclosingActions =
        postponed == null
            ? caller.enclosingActions
            : Stream.concat(caller.enclosingActions.stream(), Stream.of(postponed)).toList();

    this.use = use;
    allowsConcurrentCalls =
        caller.allowsConcurrentCalls && !frame.getExecution().hasConcurrentRows();
  }

  @Override
  public RoutineUse getUse() {
    return use;
  }

  StatementSettings createStatementSettings() {
    return session.state.createStatementSettings(cancellation);
  }

  @Override
  public boolean allowsConcurrentCalls() {
    return allowsConcurrentCalls;
  }

  @Override
  public Promise<Optional<Object>> callFunction(
      Frame frame, RoutineCall call, @Nullable Object[] arguments) {
    return runCall(
        frame,
        call.routine(),
        host -> {
          for (int index = 0; index < arguments.length; index++) {
            if (call.operands().get(index).createsValue()) {
              host.reserveMemory(HeapSizes.estimateValueBytes(arguments[index]));
            }
          }
          return session.getPrograms().callFunction(call, arguments, host);
        });
  }

  @Override
  public Promise<Optional<Firing>> fireTrigger(Frame frame, Firing firing, Trigger trigger) {
    Routine routine = Routine.getRoutine(frame.getCatalog(), trigger.routineId());
    return runCall(
        frame,
        routine,
        host -> {
          if (insertBatch != null) {
            host.joinBatch(insertBatch, routine);
          }
          return session.getPrograms().fireTrigger(firing, trigger, routine, host);
        });
  }

  @Override
  public Promise<Unit> runWithInsertBatch(Frame frame, Supplier<Promise<Unit>> firings) {
    var batch = new InsertBatch(this, frame);
    insertBatch = batch;
    return Promise.start(firings)
        .handle(_ -> batch.writeRows(), batch::handleFailure)
        .andFinally(() -> insertBatch = null);
  }

  @Override
  public Promise<Unit> writeBatchedRows(@Nullable TableSchema table) {
    return insertBatch != null && (table == null || insertBatch.concernsTable(table))
        ? insertBatch.writeRows()
        : Promise.done();
  }

  @Override
  public Set<Integer> getObservedTableIds() {
    return session.observedTableIds;
  }

  @Override
  public Promise<Boolean> testCondition(Frame frame, Firing firing, Trigger trigger) {
    if (trigger.condition() == null) {
      return Promise.of(true);
    }
    var host = new FunctionHost(this, frame, /* isVolatile= */ false, RoutineEffects.NONE);
    return host.recordProgress()
        .then(_ -> session.getPrograms().testCondition(firing, trigger, host))
        .andFinally(host::close);
  }

  @Override
  public List<Trigger> deferTriggers(Frame frame, Firing firing) {
    return session
        .state
        .getBlock()
        .getDeferredTriggers()
        .deferTriggers(firing, frame.getNestedStatements().createWriteCheck());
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
    var host = new FunctionHost(this, frame, routine.isVolatile(), use.getEffects(routine));
    return unwindStack()
        .then(
            _ -> {
              host.reserveMemory(CALL_BYTES);
              Supplier<Promise<T>> body =
                  () -> runWithSettings(routine.settings(), () -> call.apply(host));
              return routine.isSecurityDefiner()
                  ? session.state.getRole().runDefinerCall(body)
                  : body.get();
            })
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
    SessionSettings.State initial = session.state.getSettings().getState();
    return Promise.start(() -> runWithSettings(settings.subList(2, settings.size()), call))
        .andFinally(
            () -> {
              // As in PostgreSQL, a SET without LOCAL outlasts the call.
              if (!session.state.getSettings().getState().hasLastingChange(name, initial)) {
                session.state.changeSetting(name, previous, /* local= */ true);
              }
            });
  }

  static RuntimeException addContext(RuntimeException failure, Routine routine, Catalog catalog) {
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
