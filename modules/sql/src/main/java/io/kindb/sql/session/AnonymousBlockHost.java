package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.routine.EmbeddedStatement;
import io.kindb.sql.routine.RowRequest;
import io.kindb.sql.routine.VariableScope;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.function.Function;

/**
 * Runs the statements of a DO block as statements of the session's transaction block, so they can
 * be DDL.
 */
final class AnonymousBlockHost extends RoutineHost {
  private static final int WORK_PER_STATEMENT = StatementExecution.WORK_PER_ITERATION / 256;

  private final SessionState state;
  private final SessionBlock block;
  private final Interruption interruption;
  private final Function<Statement, Promise<StatementResult>> dispatcher;
  private long turnWork;

  /** {@code dispatcher} runs a statement that has no plan. */
  AnonymousBlockHost(
      SessionRoutines session,
      Interruption interruption,
      Function<Statement, Promise<StatementResult>> dispatcher) {
    super(session, interruption.getCancellation());
    state = session.state;
    block = state.getBlock();
    this.interruption = interruption;
    this.dispatcher = dispatcher;
  }

  @Override
  public Promise<Result> runStatement(
      EmbeddedStatement embedded, VariableScope variables, RowRequest request) {
    Statement statement = embedded.getStatement();
    String command = StatementProperties.of(statement).nontransactionalCommand();
    if (command != null) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot be executed from a function");
    }
    if (statement instanceof DdlStatement ddl
        && ddl.command() instanceof DdlCommand.CreateTableAs create
        && EmbeddedStatement.readsVariable(
            create.query(),
            session.engine.getPlanner(),
            state.getNameScope(),
            getSchema(),
            variables)) {
      throw SqlException.createUnsupported("a variable in CREATE TABLE AS")
          .withField(SqlException.Field.HINT, "Create the table, and then insert its rows.");
    }
    if (statement instanceof DdlStatement
        || statement instanceof SessionStatement.SetParameter
        || statement instanceof SessionStatement.ResetParameter
        || statement instanceof SessionStatement.SetConstraints) {
      return dispatcher.apply(statement).map(_ -> Result.EMPTY);
    }
    var checkpoint = new SessionCheckpoint(state);
    StatementBody<Result> body = createBody(embedded, variables, request);
    return block
        .executeStatement(
            state.createStatementSettings(interruption.getCancellation()),
            new StatementBody<Result>() {
              @Override
              public TableAccess describeAccess(Schema schema) {
                return body.describeAccess(schema);
              }

              @Override
              public Promise<Result> run(RowAccess rows) {
                checkpoint.beginAttempt();
                return body.run(rows);
              }
            })
        .andFinally(session::sendNotices);
  }

  @Override
  public Promise<NestedStatements.Savepoint> createSavepoint() {
    int index = block.addSavepoint("");
    return Promise.of(
        new NestedStatements.Savepoint() {
          @Override
          public Promise<Unit> rollback() {
            return block
                .rollbackToSavepoint(
                    index, state.createStatementSettings(interruption.getCancellation()))
                .then(_ -> block.awaitReversal());
          }

          @Override
          public void release() {
            block.releaseSavepoint(index);
          }
        });
  }

  @Override
  public EvaluationContext getContext() {
    return state.createEvaluationContext();
  }

  private Schema getSchema() {
    Schema staged = block.findStagedSchema();
    return staged != null ? staged : requireNonNull(session.engine.getSchemas().findLatestSchema());
  }

  @Override
  void acceptNotice(boolean isWarning, SqlException notice) {
    session.holdNotice(isWarning, notice);
    session.sendNotices();
  }

  @Override
  Promise<Unit> interruptOnCancel(Promise<Unit> wait) {
    return interruption.interruptOnCancel(() -> wait);
  }

  @Override
  RoutineCalls createCalls(Plan plan) {
    return new RoutineCalls(session, cancellation, plan);
  }

  @Override
  SessionInputs getInputs() {
    return state;
  }

  @Override
  void recordWork(long characterCount) {
    turnWork += characterCount;
  }

  @Override
  public Promise<Unit> recordProgress() {
    cancellation.throwIfCancelled();
    turnWork += WORK_PER_STATEMENT;
    if (turnWork < StatementExecution.WORK_PER_ITERATION) {
      return Promise.done();
    }
    turnWork = 0;
    var resumed = new Promise<Unit>();
    session.engine.getServices().loop().executeNextIteration(() -> resumed.complete(Unit.VALUE));
    return resumed;
  }
}
