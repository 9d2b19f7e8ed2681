package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.SequenceCall;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.RepeatableUpdate;
import io.kindb.transaction.RowAccess;
import org.jspecify.annotations.Nullable;

/** The UPDATE of an online backfill, with the session's {@code inputs} during its first run. */
record BackfillUpdate(
    ExecutionServices services,
    SessionState state,
    PlanRun.ResolvedPlan resolved,
    SessionInputs inputs)
    implements RepeatableUpdate {
  /** Returns null if the statement returns rows, or has an effect other than {@code nextval}. */
  static @Nullable BackfillUpdate tryCreate(
      ExecutionServices services, SessionState state, PlanRun.ResolvedPlan resolved) {
    Plan plan = resolved.cached().plan();
    return plan.columns() == null
            && plan.lockingClauseCount() == 0
            && !plan.changesSettings()
            && plan.slots().stream().allMatch(BackfillUpdate::isRepeatable)
        ? new BackfillUpdate(services, state, resolved, state.copyInputs(state))
        : null;
  }

  private static boolean isRepeatable(Slot slot) {
    return !slot.hasSideEffects()
        || (slot instanceof SequenceCall call && call.kind() == SequenceCall.Kind.NEXTVAL);
  }

  @Override
  public boolean readsOnlyTargetRow() {
    return !resolved.cached().plan().unlockedReads().hasRelations();
  }

  @Override
  public Promise<Unit> evaluateRows(
      RowAccess rows, ColumnBackfill backfill, Cancellation cancellation) {
    Plan plan = resolved.cached().plan();
    RoutineCalls routines =
        plan.routines() == null ? null : new RoutineCalls(state.getRoutines(), cancellation, plan);
    StatementExecution execution =
        PlanRun.createExecution(
            services,
            plan,
            new Invocation(
                state, rows, backfill, resolved.parameters(), cancellation, null, routines));
    execution.setInputs(inputs);
    execution.setCatalogSchema(requireNonNull(plan.schema()));
    return Promise.start(
            () -> plan.root().open(execution.getRootFrame(), Operator.NO_LIMIT).forEachRow(_ -> {}))
        .andFinally(execution::close);
  }
}
