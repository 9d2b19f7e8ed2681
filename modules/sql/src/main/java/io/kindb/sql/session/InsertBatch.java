package io.kindb.sql.session;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.InsertTemplate;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that successive AFTER triggers insert with one {@link InsertTemplate}, and
 * writes them as one nested statement. They then share their round trips.
 *
 * <p>Invariant: the rows are written before any other statement that uses a table, a sequence or a
 * function, before a savepoint, and before the triggering statement ends.
 */
final class InsertBatch {
  private static final int MAX_ROW_COUNT = 1024;
  private static final long MAX_BYTES = 256 << 10;

  /** {@code routine} is the function that has the INSERT. */
  private record Source(Plan plan, InsertTemplate template, Routine routine) {}

  private final RoutineCalls caller;
  private final Frame frame;
  private @Nullable Source source;
  private List<@Nullable Object[]> pendingRows = new ArrayList<>();
  private long pendingBytes;

  InsertBatch(RoutineCalls caller, Frame frame) {
    this.caller = caller;
    this.frame = frame;
  }

  /** Returns whether {@code plan} has the same result before and after a batch's write. */
  static boolean isIndependent(Plan plan) {
    return !plan.command().isWrite()
        && plan.slots().isEmpty()
        && !plan.usesTables()
        && !plan.unlockedReads().hasRelations();
  }

  /** Returns null unless the runs of {@code plan} can join a batch. */
  @Nullable InsertTemplate findTemplate(Plan plan) {
    if (source != null && isSource(source, plan)) {
      return source.template;
    }
    return plan.routines() == null && plan.columns() == null
        ? InsertTemplate.findTemplate(plan.root(), plan.slots())
        : null;
  }

  /** Must precede the computation of a row. Writes the rows of any other plan. */
  Promise<Unit> beginRow(Plan plan, InsertTemplate template, Routine routine) {
    return source != null && isSource(source, plan)
        ? Promise.done()
        : writeRows()
            .map(
                unit -> {
                  source = new Source(plan, template, routine);
                  return unit;
                });
  }

  Promise<Unit> addRow(@Nullable Object[] row) {
    pendingRows.add(row);
    pendingBytes += HeapSizes.estimateRowBytes(row);
    return pendingRows.size() < MAX_ROW_COUNT && pendingBytes < MAX_BYTES
        ? Promise.done()
        : writeRows();
  }

  /** Fails with the error of a pending row, which has occurred first, or with {@code failure}. */
  Promise<Unit> handleFailure(RuntimeException failure) {
    return failure instanceof SqlException error && error.getSqlState() != SqlState.QUERY_CANCELED
        ? writeRows().then(_ -> Promise.failed(failure))
        : Promise.failed(failure);
  }

  Promise<Unit> writeRows() {
    Source written = source;
    if (written == null || pendingRows.isEmpty()) {
      return Promise.done();
    }
    StatementBody<Unit> body = createBody(written, pendingRows);
    pendingRows = new ArrayList<>();
    pendingBytes = 0;
    Set<Integer> tableIds = written.plan.describeAccess().listReachableTableIds();
    return frame
        .getNestedStatements()
        .executeStatement(
            caller.createStatementSettings(),
            body,
            tableIds,
            AffectedTables.listTableIds(written.plan, tableIds, frame.getRowAccess().getSchema()))
        .recover(
            failure ->
                Promise.failed(
                    RoutineCalls.addContext(failure, written.routine, frame.getCatalog())));
  }

  private StatementBody<Unit> createBody(Source written, List<@Nullable Object[]> values) {
    return new StatementBody<>() {
      @Override
      public TableAccess describeAccess(Schema schema) {
        return written.plan.describeNestedAccess();
      }

      @Override
      public Promise<Unit> run(RowAccess rows) {
        SessionRoutines session = caller.session;
        var execution =
            new StatementExecution(
                session.engine.getServices(),
                new Invocation(
                    session.state, rows, null, new Object[0], caller.cancellation, null, null),
                written.template.adaptSlots(rows.getSchema()));
        return PlanRun.beginPlan(session.state, written.plan, rows)
            .then(
                _ ->
                    written
                        .template
                        .createInsert(values, rows.getSchema())
                        .open(execution.getRootFrame(), Operator.NO_LIMIT)
                        .forEachRow(_ -> {}))
            .andFinally(execution::close);
      }
    };
  }

  @SuppressWarnings("ReferenceEquality") // A comparison by value would visit the whole plan.
  private static boolean isSource(Source source, Plan plan) {
    return source.plan == plan;
  }
}
