package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.execution.Batches;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.execution.RowSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's cursors. One that is declared WITH HOLD outlives its transaction: outside a block it
 * stays a paused read unless it has side effects, and in a block its rows are read into memory at
 * the commit.
 */
final class SessionCursors {
  private static final int MAX_CURSOR_COUNT = 1000;

  /** The savepoint number of a cursor that no rollback closes. */
  private static final long COMMITTED = -1;

  private record Entry(Cursor cursor, long savepointNumber) {}

  private final Map<String, Entry> entriesByName = new LinkedHashMap<>();

  boolean isEmpty() {
    return entriesByName.isEmpty();
  }

  long measureRetainedBytes() {
    if (isEmpty()) {
      return 0;
    }
    long byteCount = 0;
    for (Entry entry : entriesByName.values()) {
      byteCount += entry.cursor.measureRetainedBytes();
    }
    return byteCount;
  }

  /** Starts the query, which so takes its snapshot. */
  Promise<StatementResult> declareCursor(
      Statement.DeclareCursor declaration,
      ExecutionServices services,
      SessionState state,
      PlanRun.PlanResolver resolver,
      Interruption caller) {
    SessionBlock block = state.getBlock();
    if (block.isAutocommit() && !declaration.holdable()) {
      throw SessionBlock.createOutsideBlockError("DECLARE CURSOR");
    }
    if (entriesByName.containsKey(declaration.name())) {
      throw createDuplicateError(declaration.name());
    }
    NamedObjects.checkCount(entriesByName.size(), MAX_CURSOR_COUNT, "cursors");
    state.getResultMemory().reserveForNextResult();
    long savepointNumber = block.isAutocommit() ? COMMITTED : block.getLastSavepointNumber();
    var interruption = new Interruption();
    var run = new PlanRun(services, state, interruption, resolver);
    return interruption
        .cancelWith(caller, run.start())
        .then(
            result -> {
              var cursor = new Cursor(declaration, result, interruption, state.getAccount());
              entriesByName.put(declaration.name(), new Entry(cursor, savepointNumber));
              return savepointNumber == COMMITTED && run.hasSideEffects()
                  ? holdOrClose(cursor, caller)
                  : cursor.packFinishedRows();
            })
        .map(_ -> StatementResult.ofTag("DECLARE CURSOR"));
  }

  private Promise<Unit> holdOrClose(Cursor cursor, Interruption caller) {
    return cursor
        .holdRows(caller)
        .recover(
            failure -> {
              closeCursor(cursor.getDeclaration().name());
              return Promise.failed(failure);
            });
  }

  Promise<StatementResult> fetchRows(SessionStatement.Fetch fetch, Interruption caller) {
    Cursor cursor = getCursor(fetch.cursorName());
    return createFetchResult(fetch, cursor.getColumns(), cursor.fetchRows(fetch, caller));
  }

  /** Cursors and portals share their names. */
  static SqlException createDuplicateError(String name) {
    return new SqlException(
        SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
  }

  /** Returns the result of an Execute message that names the cursor {@code name}. */
  StatementResult executeCursor(String name, int rowLimit, Interruption caller) {
    Cursor cursor = getCursor(name);
    return new StatementResult(
        cursor.getColumns(),
        null,
        cursor.fetchNextRows(rowLimit == 0 ? Long.MAX_VALUE : rowLimit, caller),
        rowCount -> "SELECT " + rowCount);
  }

  static Promise<StatementResult> createFetchResult(
      SessionStatement.Fetch fetch, @Nullable List<ResultColumn> columns, RowSource rows) {
    if (fetch.returnsRows()) {
      return Promise.of(new StatementResult(columns, null, rows, rowCount -> "FETCH " + rowCount));
    }
    long[] rowCount = {0};
    return rows.forEachRow(_ -> rowCount[0]++)
        .map(_ -> StatementResult.ofTag("MOVE " + rowCount[0]));
  }

  @Nullable List<ResultColumn> findColumns(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null ? null : entry.cursor.getColumns();
  }

  List<Statement.DeclareCursor> listDeclarations() {
    return entriesByName.values().stream().map(entry -> entry.cursor.getDeclaration()).toList();
  }

  /** Ends the reads of all cursors, which would otherwise delay the session's own schema change. */
  Promise<Unit> holdAll(Interruption caller) {
    return holdRows(_ -> true, caller);
  }

  /** Runs {@code commit}, which only the cursors WITH HOLD survive, and only if it succeeds. */
  Promise<Unit> commitTransaction(Interruption caller, Supplier<Promise<Unit>> commit) {

    closeCursors(entry -> !entry.cursor.getDeclaration().holdable());
    return holdRows(entry -> entry.savepointNumber != COMMITTED, caller)
        .then(_ -> commit.get())
        .map(
            unit -> {
              entriesByName.replaceAll((_, entry) -> new Entry(entry.cursor, COMMITTED));
              return unit;
            });
  }

  void closeCursor(String name) {
    getCursor(name).close();
    entriesByName.remove(name);
  }

  void closeAll() {
    closeCursors(_ -> true);
  }

  /**
   * Closes the cursors of the savepoint's subtransaction, or of the transaction if its number is 0.
   */
  void closeDeclaredAfter(long savepointNumber) {
    closeCursors(entry -> entry.savepointNumber >= savepointNumber);
  }

  private Promise<Unit> holdRows(Predicate<Entry> condition, Interruption caller) {
    return Batches.forEachSerially(
        entriesByName.values().stream().filter(condition).toList(),
        entry -> entry.cursor.holdRows(caller));
  }

  private void closeCursors(Predicate<Entry> condition) {
    entriesByName.values().stream()
        .filter(condition)
        .toList()
        .forEach(entry -> closeCursor(entry.cursor.getDeclaration().name()));
  }

  private Cursor getCursor(String name) {
    Entry entry = entriesByName.get(name);
    if (entry == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
    }
    return entry.cursor;
  }
}
