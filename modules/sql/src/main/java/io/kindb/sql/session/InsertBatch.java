package io.kindb.sql.session;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.Batches;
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
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that successive triggers insert with {@link InsertTemplate}s, and writes those
 * of each template as one nested statement. They then share their round trips. The templates of a
 * batch are independent of each other, so their order does not matter.
 *
 * <p>Invariant: the rows are written before any other statement that uses a table, a sequence or a
 * function, before a SET or a savepoint, before a foreign-key event that {@linkplain #concernsTable
 * concerns} them, and before the triggering statement ends.
 */
final class InsertBatch {
  private static final int MAX_ROW_COUNT = 1024;
  private static final int MAX_SOURCE_COUNT = 8;
  private static final long MAX_BYTES = 256 << 10;

  /** The SQLSTATE classes of the errors that a row's values cause. */
  private static final Pattern ROW_ERROR = Pattern.compile("22|23");

  /** {@code routine} is the function that has the INSERT, and ran it with {@code lockSettings}. */
  private record Source(
      Plan plan, InsertTemplate template, Routine routine, LockSettings lockSettings) {
    TableSchema getTable() {
      return template.constraints().table();
    }

    boolean isIndependentOf(Source other) {
      return lockSettings.equals(other.lockSettings)
          && getTable().getId() != other.getTable().getId()
          && !referencesTable(getTable(), other.getTable())
          && !referencesTable(other.getTable(), getTable())
          && !template.sharesSequence(other.template);
    }
  }

  /** {@code sourceIndex} is an index in {@link #sources}. */
  private record PendingRow(int sourceIndex, @Nullable Object[] values) {}

  private final RoutineCalls caller;
  private final Frame frame;
  private final List<Source> sources = new ArrayList<>(1);

  /** The index in {@link #sources} that {@link #beginRow} has selected. */
  private int sourceIndex;

  private List<PendingRow> pendingRows = new ArrayList<>();
  private long pendingBytes;

  /** The tables that one of {@link #pendingRows} references. */
  private final Set<Integer> referencedTableIds = new HashSet<>(0);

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
    for (Source source : sources) {
      if (isSource(source, plan)) {
        return source.template;
      }
    }
    return plan.routines() == null && plan.columns() == null
        ? InsertTemplate.findTemplate(plan.root(), plan.slots())
        : null;
  }

  /** Must precede the computation of a row. Writes the pending rows if it may depend on them. */
  Promise<Unit> beginRow(Plan plan, InsertTemplate template, Routine routine) {
    LockSettings lockSettings = caller.session.state.getLockSettings();
    for (sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      Source source = sources.get(sourceIndex);
      if (isSource(source, plan) && source.lockSettings.equals(lockSettings)) {
        return Promise.done();
      }
    }
    var added = new Source(plan, template, routine, lockSettings);
    if (sources.size() < MAX_SOURCE_COUNT && sources.stream().allMatch(added::isIndependentOf)) {
      sources.add(added);
      return Promise.done();
    }
    return writeRows()
        .map(
            unit -> {
              sources.clear();
              sources.add(added);
              sourceIndex = 0;
              return unit;
            });
  }

  Promise<Unit> addRow(@Nullable Object[] row) {
    pendingRows.add(new PendingRow(sourceIndex, row));
    InsertTemplate template = sources.get(sourceIndex).template;
    for (Edge edge : template.constraints().table().getParentEdges()) {
      if (edge.getForeignKey().childColumnIds().stream()
          .allMatch(columnId -> row[columnId] != null || template.hasSequenceValue(columnId))) {
        referencedTableIds.add(edge.getParent().getId());
      }
    }
    pendingBytes += HeapSizes.estimateRowBytes(row);
    return pendingRows.size() < MAX_ROW_COUNT && pendingBytes < MAX_BYTES
        ? Promise.done()
        : writeRows();
  }

  /**
   * Returns whether a pending row references {@code table}, may be a parent of its rows, or may
   * conflict with one of them.
   */
  boolean concernsTable(TableSchema table) {
    if (pendingRows.isEmpty()) {
      return false;
    }
    for (Source source : sources) {
      if (referencesTable(table, source.getTable())
          || (table.getId() == source.getTable().getId() && hasKeyWithoutDefault(table))) {
        return true;
      }
    }
    return referencedTableIds.contains(table.getId());
  }

  private static boolean referencesTable(TableSchema child, TableSchema parent) {
    for (Edge edge : child.getParentEdges()) {
      if (edge.getParent().getId() == parent.getId()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasKeyWithoutDefault(TableSchema table) {
    List<Column> columns = table.getTable().columns();
    return Stream.concat(
            Stream.of(table.getTable().primaryKeyColumnIds()),
            table.getIndexes().stream()
                .filter(IndexSchema::isUnique)
                .map(index -> index.getIndex().columnIds()))
        .anyMatch(key -> key.stream().map(columns::get).allMatch(InsertBatch::lacksDefault));
  }

  private static boolean lacksDefault(Column column) {
    return !column.hidden()
        && column.identity() == Column.Identity.NONE
        && column.findEffectiveDefault() == null;
  }

  /** Fails with the error of a pending row, which has occurred first, or with {@code failure}. */
  Promise<Unit> handleFailure(RuntimeException failure) {
    return failure instanceof SqlException error && error.getSqlState() != SqlState.QUERY_CANCELED
        ? writeRows().then(_ -> Promise.failed(failure))
        : Promise.failed(failure);
  }

  Promise<Unit> writeRows() {
    if (pendingRows.isEmpty()) {
      return Promise.done();
    }
    List<PendingRow> rows = pendingRows;
    pendingRows = new ArrayList<>();
    pendingBytes = 0;
    referencedTableIds.clear();
    return rows.size() == 1 ? insertSeparately(rows) : insertTogether(rows);
  }

  /**
   * An INSERT validates all its rows before it checks a key, but a caller's handler needs the error
   * of the first row that has one. So the rows are inserted separately after a violation.
   */
  private Promise<Unit> insertTogether(List<PendingRow> rows) {
    // The source of the last row comes last, which decides lastval().
    var rowsBySourceIndex = new LinkedHashMap<Integer, List<@Nullable Object[]>>();
    for (PendingRow row : rows) {
      List<@Nullable Object[]> group =
          rowsBySourceIndex.computeIfAbsent(row.sourceIndex, _ -> new ArrayList<>());
      group.add(row.values);
      rowsBySourceIndex.putLast(row.sourceIndex, group);
    }
    var tableIds = new HashSet<Integer>();
    sources.forEach(source -> tableIds.addAll(listAffectedTableIds(source.plan)));
    return frame
        .getNestedStatements()
        .createSavepoint(tableIds)
        .then(
            savepoint ->
                Batches.forEachSerially(
                        List.copyOf(rowsBySourceIndex.entrySet()),
                        group -> insertRows(sources.get(group.getKey()), group.getValue()))
                    .recover(
                        failure ->
                            isRowError(failure)
                                ? savepoint
                                    .rollback()
                                    .then(_ -> insertSeparately(rows))
                                    .then(_ -> Promise.failed(failure))
                                : Promise.failed(failure))
                    .andFinally(savepoint::release));
  }

  private Promise<Unit> insertSeparately(List<PendingRow> rows) {
    return Batches.forEachSerially(
        rows,
        row -> insertRows(sources.get(row.sourceIndex), Collections.singletonList(row.values)));
  }

  private static boolean isRowError(RuntimeException failure) {
    return failure instanceof SqlException error
        && ROW_ERROR.matcher(error.getSqlState().getCode()).lookingAt();
  }

  private Promise<Unit> insertRows(Source written, List<@Nullable Object[]> rows) {
    return frame
        .getNestedStatements()
        .executeStatement(
            caller.session.state.createStatementSettings(caller.cancellation, written.lockSettings),
            createBody(written, rows),
            written.plan.describeAccess().listReachableTableIds(),
            listAffectedTableIds(written.plan))
        .recover(
            failure ->
                Promise.failed(
                    RoutineCalls.addContext(failure, written.routine, frame.getCatalog())));
  }

  private Set<Integer> listAffectedTableIds(Plan plan) {
    return AffectedTables.listTableIds(
        plan, plan.describeAccess().listReachableTableIds(), frame.getRowAccess().getSchema());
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
