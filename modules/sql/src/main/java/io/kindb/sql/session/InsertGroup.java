package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.execution.Insert;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.Values;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs pipelined executions of one INSERT as a single statement of the transaction, so that they
 * share the round trip of the constraint checks. Rows that are valid together are valid one by one,
 * unless they can reference each other. If the group fails, it has changed nothing, and the
 * executions run separately, which gives each error to the right one.
 */
final class InsertGroup {
  /** A longer wait belongs to one execution, which then has the session's timeouts. */
  private static final long LOCK_TIMEOUT_MILLIS = 20;

  private final ExecutionServices services;
  private final SessionState state;

  /** The results of the executions that have run but have not been requested yet. */
  private final ArrayDeque<Promise<StatementResult>> results = new ArrayDeque<>(0);

  /** The size of the group's results, until the last has been requested. */
  private long resultBytes;

  InsertGroup(ExecutionServices services, SessionState state) {
    this.services = services;
    this.state = state;
  }

  long getResultBytes() {
    return resultBytes;
  }

  Promise<Unit> executeAll(
      PreparedStatement statement,
      CachedStatement source,
      List<@Nullable Object[]> parameterRows,
      Interruption interruption) {
    List<PlanRun> runs =
        parameterRows.stream()
            .map(
                parameters ->
                    new PlanRun(
                        services,
                        state,
                        interruption,
                        (scope, schema) ->
                            statement.resolvePlan(source, scope, schema, parameters)))
            .toList();
    state.getBlock().beginImplicit();
    var lockSettings =
        new LockSettings(
            state.getProcessId(),
            LOCK_TIMEOUT_MILLIS,
            state.getLockSettings().deadlockTimeoutMillis());
    var checkpoint = new SessionCheckpoint(state);
    var body =
        new StatementBody<Boolean>() {
          @Override
          public TableAccess describeAccess(Schema schema) {
            return runs.getFirst().describeAccess(schema);
          }

          @Override
          public Promise<Boolean> run(RowAccess rows) {
            checkpoint.beginAttempt();
            return runBodies(
                statement.getPlan(source, state.getNameScope(), rows::getSchema).plan(),
                runs,
                rows);
          }
        };
    return state
        .getBlock()
        .executeStatement(
            state.createStatementSettings(interruption.getCancellation(), lockSettings), body)
        .handle(
            succeeded -> {
              if (succeeded) {
                runs.forEach(run -> results.add(run.awaitResult(Promise.done())));
              }
              return Promise.done();
            },
            failure -> {
              checkpoint.undoAttempt();
              resultBytes = 0;
              return failure instanceof SqlException error
                      && error.getSqlState() != SqlState.QUERY_CANCELED
                  ? Promise.done()
                  : Promise.failed(failure);
            });
  }

  /** Returns the result of the next execution, or null if it has not run. */
  @Nullable Promise<StatementResult> pollResult() {
    if (results.size() == 1) {
      resultBytes = 0;
    }
    return results.poll();
  }

  void discardResults() {
    results.clear();
    resultBytes = 0;
  }

  /** Yields false if the statement does not qualify. */
  private Promise<Boolean> runBodies(Plan plan, List<PlanRun> runs, RowAccess rows) {
    resultBytes = 0;
    if (!isIndependent(plan)) {
      return Promise.of(false);
    }
    Iterator<PlanRun> remaining = runs.iterator();
    return Promise.repeatWhile(() -> runBody(remaining.next(), rows).map(_ -> remaining.hasNext()))
        .map(_ -> true);
  }

  private Promise<Unit> runBody(PlanRun run, RowAccess rows) {
    // Each execution has its own statement_timestamp(), as if it ran separately.
    state.startStatement(
        Math.max(services.wallClockMicros().getAsLong(), state.getStatementStartMicros() + 1));
    return run.runPlan(rows, null)
        .map(
            unit -> {
              resultBytes += run.getBufferedBytes();
              state.getResultMemory().reserveForNextResult();
              return unit;
            });
  }

  /**
   * Returns whether an execution reads no rows, and draws no sequence value, which a failure would
   * skip.
   */
  private static boolean isIndependent(Plan plan) {
    Operator root = plan.root() instanceof Project returning ? returning.input() : plan.root();
    if (!(root instanceof Insert insert) || !(insert.input() instanceof Values)) {
      return false;
    }
    TableSchema table = insert.constraints().table();
    return table.getParentEdges().stream()
            .noneMatch(edge -> edge.getParent().getId() == table.getId())
        && plan.slots().isEmpty()
        && plan.routines() == null;
  }
}
