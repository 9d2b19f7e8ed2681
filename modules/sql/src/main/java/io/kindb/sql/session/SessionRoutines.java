package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Batches;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RoutineRunner;
import io.kindb.sql.execution.RowSource;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.logical.Command;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.routine.EmbeddedStatement;
import io.kindb.sql.routine.Programs;
import io.kindb.sql.routine.StatementHost;
import io.kindb.sql.routine.VariableScope;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the functions, triggers and DO blocks of one session share. */
final class SessionRoutines {
  private static final int MAX_HELD_NOTICE_COUNT = 100;

  final SqlEngine engine;
  final SessionState state;

  /** The notices of the current attempt, which a repetition would send again. */
  private final List<Runnable> heldNotices = new ArrayList<>(0);

  SessionRoutines(SqlEngine engine, SessionState state) {
    this.engine = engine;
    this.state = state;
  }

  Programs getPrograms() {
    return engine.getPrograms();
  }

  void holdNotice(boolean isWarning, SqlException notice) {
    heldNotices.add(
        () ->
            state.sendNotice(
                isWarning ? SessionClient.Severity.WARNING : SessionClient.Severity.NOTICE,
                notice));
    if (heldNotices.size() == MAX_HELD_NOTICE_COUNT) {
      sendNotices();
    }
  }

  void sendNotices() {
    heldNotices.forEach(Runnable::run);
    heldNotices.clear();
  }

  void discardNotices() {
    heldNotices.clear();
  }

  /** Fires the block's deferred triggers, and those that they cause. */
  Promise<Unit> fireDeferredTriggers(Cancellation cancellation) {
    DeferredTriggers deferred = state.getBlock().getDeferredTriggers();
    return Promise.repeatWhile(
        () -> {
          List<RoutineRunner.Firing> firings = deferred.takePending();
          if (firings.isEmpty()) {
            return Promise.of(false);
          }
          var checkpoint = new SessionCheckpoint(state);
          return state
              .getBlock()
              .executeStatement(
                  state.createStatementSettings(cancellation),
                  rows -> {
                    checkpoint.beginAttempt();
                    return fireTriggers(firings, rows, cancellation);
                  })
              .andFinally(this::sendNotices)
              .map(_ -> true);
        });
  }

  /** As in PostgreSQL, a trigger that has been dropped meanwhile does not fire. */
  private Promise<Unit> fireTriggers(
      List<RoutineRunner.Firing> firings, RowAccess rows, Cancellation cancellation) {
    var calls = new RoutineCalls(this, cancellation, 0, /* needsBlock= */ true);
    var execution =
        new StatementExecution(
            engine.getServices(),
            new Invocation(state, rows, null, new Object[0], cancellation, null, calls),
            List.of());
    Set<Integer> triggerIds =
        rows.getSchema().getCatalog().tables().stream()
            .flatMap(table -> table.triggers().stream())
            .map(Trigger::id)
            .collect(Collectors.toSet());
    return Batches.forEachSerially(
            firings,
            firing ->
                triggerIds.contains(firing.trigger().id())
                    ? calls.fireTrigger(execution.getRootFrame(), firing).map(_ -> Unit.VALUE)
                    : Promise.done())
        .andFinally(execution::close);
  }

  /**
   * Returns the body of a statement of its own for {@code statement}, which is at {@code depth}.
   */
  StatementBody<StatementHost.Result> createBody(
      EmbeddedStatement statement,
      VariableScope variables,
      long maxRowCount,
      Cancellation cancellation,
      int depth) {
    return new StatementBody<>() {
      @Override
      public TableAccess describeAccess(Schema schema) {
        return bindPlan(statement, variables, () -> schema).plan().describeNestedAccess();
      }

      @Override
      public Promise<StatementHost.Result> run(RowAccess rows) {
        EmbeddedStatement.BoundPlan bound = bindPlan(statement, variables, rows::getSchema);
        return PlanRun.beginPlan(state, bound.plan(), rows)
            .then(_ -> runPlan(bound, rows, maxRowCount, cancellation, depth));
      }
    };
  }

  EmbeddedStatement.BoundPlan bindPlan(
      EmbeddedStatement statement, VariableScope variables, Supplier<Schema> schemaSupplier) {
    if (!(statement.getStatement() instanceof Query
        || statement.getStatement() instanceof DmlStatement)) {
      throw SqlException.createUnsupported("this utility statement in a function or DO");
    }
    return statement.bindPlan(engine.getPlanner(), state.getNameScope(), schemaSupplier, variables);
  }

  /** See {@link StatementHost#runStatement}. */
  Promise<StatementHost.Result> runPlan(
      EmbeddedStatement.BoundPlan bound,
      RowAccess rows,
      long maxRowCount,
      Cancellation cancellation,
      int depth) {
    Plan plan = bound.plan();
    var execution =
        new StatementExecution(
            engine.getServices(),
            new Invocation(
                state,
                rows,
                null,
                bound.parameters(),
                cancellation,
                null,
                new RoutineCalls(this, cancellation, depth, plan.needsBlock())),
            plan.slots());
    execution.setSoleReader(plan.soleReader());
    execution.setSubplans(plan.subplans());
    boolean isQuery =
        plan.command() == Command.SELECT || plan.command() == Command.SELECT_FOR_UPDATE;
    var keptRows = new ArrayList<@Nullable Object[]>(1);
    long[] rowCount = {0};
    return Promise.start(
            () -> {
              RowSource source = plan.root().open(execution.getRootFrame(), Operator.NO_LIMIT);
              return Promise.repeatWhile(
                  () ->
                      source
                          .readBatch()
                          .map(
                              batch -> {
                                rowCount[0] += batch.size();
                                for (int index = 0;
                                    index < batch.size()
                                        && keptRows.size() < maxRowCount
                                        && plan.columns() != null;
                                    index++) {
                                  keptRows.add(
                                      execution.getRootFrame().reserveRow(batch.get(index)));
                                }
                                return !batch.isEmpty()
                                    && !(isQuery
                                        && keptRows.size() == maxRowCount
                                        && maxRowCount > 0);
                              }));
            })
        .then(_ -> execution.finishWrites())
        .andFinally(execution::close)
        .map(_ -> new StatementHost.Result(plan.columns(), keptRows, rowCount[0], !isQuery));
  }
}
