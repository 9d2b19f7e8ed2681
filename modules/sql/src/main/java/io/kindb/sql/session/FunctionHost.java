package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.InsertTemplate;
import io.kindb.sql.execution.Modifications;
import io.kindb.sql.execution.PostponedActions;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.execution.TriggerQueue;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.routine.EmbeddedStatement;
import io.kindb.sql.routine.RowRequest;
import io.kindb.sql.routine.VariableScope;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one call of a function or trigger.
 *
 * <p>A query shares the caller's snapshot if the function is not volatile, and in a referential
 * action sees the writes before that action. Any other statement is nested, and sees all earlier
 * writes and, under READ COMMITTED, all earlier commits.
 */
final class FunctionHost extends RoutineHost {
  /** A statement costs about as much as this many rows. */
  private static final int ROWS_PER_STATEMENT = 4;

  private static final Result ONE_INSERTED_ROW = new Result(null, List.of(), 1, true);

  private record BatchMembership(InsertBatch batch, Routine routine) {}

  private final RoutineCalls caller;
  private final Frame frame;
  private final boolean isVolatile;

  private final RoutineEffects effects;

  /** Null after a savepoint, since a handler must catch the errors of its own statements. */
  private @Nullable BatchMembership membership;

  private int openSavepointCount;

  FunctionHost(RoutineCalls caller, Frame frame, boolean isVolatile, RoutineEffects effects) {

    super(caller.session, caller.cancellation);
    this.caller = caller;
    this.frame = frame;
    this.isVolatile = isVolatile;
    this.effects = effects;
  }

  /** Lets this call of {@code routine}, a trigger, add its inserts to {@code batch}. */
  void joinBatch(InsertBatch batch, Routine routine) {
    membership = new BatchMembership(batch, routine);
  }

  /**
   * A paused query has the times and settings of its start. One whose calls depend on their order
   * ends before the session continues, so there only those calls change the settings.
   */
  @Override
  SessionInputs getInputs() {
    return effects.dependsOnOrder() ? frame.getInputs().refreshSettings() : frame.getInputs();
  }

  @Override
  RoutineCalls createCalls(Plan plan) {
    return new RoutineCalls(caller, frame, requireNonNull(plan.routines()));
  }

  @Override
  void recordWork(long characterCount) {
    frame.getExecution().recordWork(characterCount);
  }

  @Override
  public Promise<Result> runStatement(
      EmbeddedStatement statement, VariableScope variables, RowRequest request) {
    RowAccess rows = frame.getRowAccess();
    BatchMembership member = membership;
    if (statement.getStatement() instanceof SessionStatement.SetParameter set) {
      return (member == null ? Promise.done() : member.batch.writeRows())
          .map(
              _ -> {
                SessionCommands.setParameter(session.state, set);
                return Result.EMPTY;
              });
    }
    EmbeddedStatement.BoundPlan bound = bindPlan(statement, variables, rows::getSchema);
    Plan plan = bound.plan();
    if (plan.command().isWrite() && !isVolatile) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          plan.command().getOperationName() + " is not allowed in a non-volatile function");
    }
    if (plan.command().isWrite() && !caller.allowsWrites) {
      throw SqlException.createUnsupported(
          "a write that a non-volatile function reaches through EXECUTE");
    }
    return runObservedActions(plan).then(_ -> runOrBatchPlan(statement, variables, bound, request));
  }

  /**
   * Runs the {@link PostponedActions} that {@code plan} can observe, or restarts their statement.
   */
  private Promise<Unit> runObservedActions(Plan plan) {
    PostponedActions own = findDueActions();
    if (own == null && caller.enclosingActions.isEmpty()) {
      return Promise.done();
    }
    TableAccess access = plan.describeAccess();
    TableSchema insertTarget = Modifications.findInsertTarget(plan.root());
    for (PostponedActions enclosing : caller.enclosingActions) {
      if (enclosing.isObservedBy(access, insertTarget)) {
        throw enclosing.createRestart();
      }
    }
    boolean isObserved = own != null && own.isObservedBy(access, insertTarget);
    if (own != null && openSavepointCount > 0) {
      return isObserved ? Promise.failed(own.createRestart()) : Promise.done();
    }
    return own != null
            && (isObserved || (plan.routines() != null && own.isNamedBy(plan.routines().effects())))
        ? own.runActions()
        : Promise.done();
  }

  private @Nullable PostponedActions findDueActions() {
    TriggerQueue queue = frame.getExecution().findTriggerQueue();
    return queue == null ? null : queue.findDueActions();
  }

  private Promise<Result> runOrBatchPlan(
      EmbeddedStatement statement,
      VariableScope variables,
      EmbeddedStatement.BoundPlan bound,
      RowRequest request) {
    BatchMembership member = membership;
    Plan plan = bound.plan();
    if (member == null || InsertBatch.isIndependent(plan)) {
      return runBoundPlan(statement, variables, bound, request);
    }
    InsertTemplate template = member.batch.findTemplate(plan);
    return template == null
        ? member.batch.writeRows().then(_ -> runBoundPlan(statement, variables, bound, request))
        : member
            .batch
            .beginRow(plan, template, member.routine)
            .then(_ -> computeRow(template, bound))
            .then(member.batch::addRow)
            .map(_ -> ONE_INSERTED_ROW);
  }

  private Promise<@Nullable Object[]> computeRow(
      InsertTemplate template, EmbeddedStatement.BoundPlan bound) {
    session.state.checkAccess(bound.plan());
    session.state.checkWritable(bound.plan().command().getOperationName());
    StatementExecution execution = createExecution(bound, frame.getRowAccess());
    return Promise.start(() -> template.computeRow(execution.getRootFrame()))
        .andFinally(() -> closeExecution(execution));
  }

  private Promise<Result> runBoundPlan(
      EmbeddedStatement statement,
      VariableScope variables,
      EmbeddedStatement.BoundPlan bound,
      RowRequest request) {
    RowAccess rows = frame.getRowAccess();
    Plan plan = bound.plan();
    TriggerQueue queue = frame.getExecution().findTriggerQueue();
    Integer actionMark =
        queue == null || isVolatile || !readsSnapshot(plan) ? null : queue.findActionMark();
    if (actionMark == null && !needsOwnSnapshot(plan)) {
      session.state.checkAccess(plan);
      return runPlan(bound, rows, request);
    }

    Set<Integer> tableIds = plan.describeAccess().listReachableTableIds();
    if (plan.routines() != null) {
      tableIds.addAll(plan.routines().effects().listTableIds(rows.getSchema()));
    }
    Set<Integer> affectedTableIds = AffectedTables.listTableIds(plan, tableIds, rows.getSchema());
    StatementBody<Result> body = createBody(statement, variables, request);
    StatementSettings settings = caller.createStatementSettings();
    if (actionMark != null) {
      return frame.getNestedStatements().executeQuery(settings, body, tableIds, actionMark);
    }
    return (plan.hasIrreversibleEffects() ? rows.disableRetry() : Promise.done())
        .then(
            _ ->
                caller.allowsWrites
                    ? frame
                        .getNestedStatements()
                        .executeStatement(settings, body, tableIds, affectedTableIds)
                    : rows.executeQuery(settings, body, tableIds));
  }

  private boolean needsOwnSnapshot(Plan plan) {
    return plan.command().isWrite() || (isVolatile && readsSnapshot(plan));
  }

  /** The volatile functions that {@code plan} calls have snapshots of their own. */
  private static boolean readsSnapshot(Plan plan) {
    return !plan.tables().isEmpty()
        || plan.slots().stream()
            .anyMatch(
                slot ->
                    slot instanceof RoutineCall call
                        && !call.routine().isVolatile()
                        && call.effects().access() != Routine.Access.NONE);
  }

  /** Only a function that may write needs more than its settings restored. */
  @Override
  public Promise<NestedStatements.Savepoint> createSavepoint() {
    PostponedActions actions = openSavepointCount == 0 ? findDueActions() : null;
    return actions != null && actions.isNamedBy(effects)
        ? actions.runActions().then(_ -> openSavepoint())
        : openSavepoint();
  }

  private Promise<NestedStatements.Savepoint> openSavepoint() {
    BatchMembership member = membership;
    if (member != null) {
      membership = null;
      return member.batch.writeRows().then(_ -> openSavepoint());
    }
    openSavepointCount++;
    SessionSettings.State settings = session.state.getSettings().getState();
    NestedStatements nested = frame.getRowAccess().findNestedStatements();
    Promise<Optional<NestedStatements.Savepoint>> created =
        caller.allowsWrites && nested != null && effects.access() == Routine.Access.EFFECTS
            ? nested
                .createSavepoint(
                    AffectedTables.listTableIds(effects, frame.getRowAccess().getSchema()))
                .map(Optional::of)
            : Promise.of(Optional.empty());
    return created.map(
        savepoint ->
            new NestedStatements.Savepoint() {
              @Override
              public Promise<Unit> rollback() {
                session.state.getSettings().rollbackToSavepoint(settings);
                return savepoint.map(NestedStatements.Savepoint::rollback).orElse(Promise.done());
              }

              @Override
              public void release() {
                openSavepointCount--;
                savepoint.ifPresent(NestedStatements.Savepoint::release);
              }
            });
  }

  @Override
  public EvaluationContext getContext() {
    return frame;
  }

  @Override
  void acceptNotice(boolean isWarning, SqlException notice) {
    session.holdNotice(isWarning, notice);
  }

  @Override
  Promise<Unit> interruptOnCancel(Promise<Unit> wait) {
    return frame.getRowAccess().interruptOnCancel(wait).map(frame::checkRunning);
  }

  @Override
  public Promise<Unit> recordProgress() {
    return frame.getExecution().recordProgress(ROWS_PER_STATEMENT);
  }
}
