package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.Limit;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowSource;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.logical.Command;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.routine.EmbeddedStatement;
import io.kindb.sql.routine.RowRequest;
import io.kindb.sql.routine.StatementHost;
import io.kindb.sql.routine.VariableScope;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a {@link StatementHost} that functions and DO blocks have in common. */
abstract class RoutineHost implements StatementHost {
  final SessionRoutines session;
  final Cancellation cancellation;
  private long heldBytes;

  RoutineHost(SessionRoutines session, Cancellation cancellation) {
    this.session = session;
    this.cancellation = cancellation;
  }

  /** Returns the runner for the functions and triggers of {@code plan}, which has some. */
  abstract RoutineCalls createCalls(Plan plan);

  /** Counts the work, in characters, that a statement has done since it last let other work run. */
  abstract void recordWork(long characterCount);

  abstract SessionInputs getInputs();

  abstract void acceptNotice(boolean isWarning, SqlException notice);

  abstract Promise<Unit> interruptOnCancel(Promise<Unit> wait);

  /** Returns the body of a statement of its own for {@code statement}. */
  final StatementBody<Result> createBody(
      EmbeddedStatement statement, VariableScope variables, RowRequest request) {
    SessionSettings.State settings = session.state.getSettings().getState();
    Runnable noticeCheckpoint = session.createNoticeCheckpoint();
    return new StatementBody<>() {
      @Override
      public TableAccess describeAccess(Schema schema) {
        return bindPlan(statement, variables, () -> schema).plan().describeNestedAccess();
      }

      @Override
      public Promise<Result> run(RowAccess rows) {
        // The functions and triggers of an earlier attempt leave nothing behind.
        noticeCheckpoint.run();
        if (!settings.equals(session.state.getSettings().getState())) {
          session.state.getSettings().restoreState(settings);
        }
        EmbeddedStatement.BoundPlan bound = bindPlan(statement, variables, rows::getSchema);
        return PlanRun.beginPlan(session.state, bound.plan(), rows)
            .then(_ -> runPlan(bound, rows, request));
      }
    };
  }

  final EmbeddedStatement.BoundPlan bindPlan(
      EmbeddedStatement statement, VariableScope variables, Supplier<Schema> schemaSupplier) {
    if (!(statement.getStatement() instanceof Query
        || statement.getStatement() instanceof DmlStatement)) {
      throw SqlException.createUnsupported("this utility statement in a function or DO");
    }
    return statement.bindPlan(
        session.engine.getPlanner(), getInputs().getNameScope(), schemaSupplier, variables);
  }

  final StatementExecution createExecution(EmbeddedStatement.BoundPlan bound, RowAccess rows) {
    Plan plan = bound.plan();
    StatementExecution execution =
        PlanRun.createExecution(
            session.engine.getServices(),
            plan,
            new Invocation(
                session.state,
                rows,
                null,
                bound.parameters(),
                cancellation,
                null,
                plan.routines() == null ? null : createCalls(plan)));
    execution.setInputs(getInputs());
    return execution;
  }

  final void closeExecution(StatementExecution execution) {
    execution.close();
    recordWork(execution.getIterationWork());
  }

  final Promise<Result> runPlan(
      EmbeddedStatement.BoundPlan bound, RowAccess rows, RowRequest request) {
    Plan plan = bound.plan();
    StatementExecution execution = createExecution(bound, rows);
    Frame frame = execution.getRootFrame();
    boolean isQuery =
        plan.command() == Command.SELECT || plan.command() == Command.SELECT_FOR_UPDATE;
    boolean isModification = !isQuery && plan.command() != Command.SELECT_WRITE;
    var keptRows = new ArrayList<@Nullable Object[]>(1);
    long[] rowCount = {0};
    return Promise.start(
            () -> {
              RowSource source =
                  isQuery && !request.readsAll()
                      ? Limit.openFirstRows(frame, plan.root(), request.getKeptCount())
                      : plan.root().open(frame, Operator.NO_LIMIT);
              return source.forEachRow(
                  row -> {
                    if (rowCount[0]++ < request.getKeptCount() && plan.columns() != null) {
                      // An operator may emit further values after those of the result's columns.
                      keptRows.add(frame.reserveRow(Arrays.copyOf(row, plan.columns().size())));
                    }
                  });
            })
        .then(_ -> execution.finishWrites())
        .andFinally(() -> closeExecution(execution))
        .map(_ -> new Result(plan.columns(), keptRows, rowCount[0], isModification));
  }

  @Override
  public final void reserveMemory(long byteCount) {
    heldBytes += byteCount;
    session.reserveMemory(byteCount);
  }

  @Override
  public final Promise<Unit> sendNotice(boolean isWarning, SqlException notice) {
    long length = SessionRoutines.measureNotice(notice);
    reserveMemory(length);
    // A concurrent call may fill the client's buffer again before this one resumes.
    return Promise.repeatWhile(
            () -> {
              Promise<Unit> writable = session.state.getClient().awaitWritable();
              if (!writable.isDone()) {
                return interruptOnCancel(writable).map(_ -> true);
              }
              acceptNotice(isWarning, notice);
              return writable.map(_ -> false);
            })
        .andFinally(() -> reserveMemory(-length));
  }

  @Override
  public final void hideRowValues(SqlException error) {
    session.state.hideRowValues(error);
  }

  final void close() {
    reserveMemory(-heldBytes);
  }
}
