package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.SessionStatement.Fetch.Direction;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.execution.RowSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that DECLARE has started, and the position of FETCH in its rows. It moves only forwards.
 */
final class Cursor {
  private final Statement.DeclareCursor declaration;
  private final List<ResultColumn> columns;
  private final Interruption interruption;
  private final ArrayDeque<@Nullable Object[]> bufferedRows = new ArrayDeque<>();
  private final HoldableRows source;
  private final ConnectionAccount account;
  private final long plannedBytes;

  /** The number of rows that have been fetched or skipped. */
  private long position;

  /** {@code interruption} is that of the statement that produces {@code result}. */
  Cursor(
      Statement.DeclareCursor declaration,
      StatementResult result,
      Interruption interruption,
      ConnectionAccount account) {
    this.declaration = declaration;
    this.interruption = interruption;
    columns = requireNonNull(result.columns());
    source = new HoldableRows(result.rows());
    this.account = account;
    plannedBytes = StatementCache.estimatePlannedBytes(declaration.sql());
  }

  /** Returns the cursor's part of its session's {@link ResultMemory}. */
  long measureRetainedBytes() {
    return plannedBytes + source.measureUnreservedBytes();
  }

  Statement.DeclareCursor getDeclaration() {
    return declaration;
  }

  List<ResultColumn> getColumns() {
    return columns;
  }

  /** Returns the rows that {@code fetch} selects. Reading them moves the cursor. */
  RowSource fetchRows(SessionStatement.Fetch fetch, Interruption caller) {
    long distance =
        fetch.direction() == Direction.ABSOLUTE && fetch.count() > 0
            ? fetch.count() - position
            : fetch.count();
    if (distance <= 0) {
      throw declaration.noScroll() && (distance < 0 || position > 0)
          ? new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
          : SqlException.createUnsupported(
              "moving a cursor backwards, to its last row or by no row");
    }
    long end = position + Math.min(distance, Long.MAX_VALUE - position);
    long start = fetch.direction() == Direction.FORWARD ? position : end - 1;
    return () ->
        Promise.repeatWhile(
                () ->
                    position < start
                        ? readRows(start, caller).map(skipped -> !skipped.isEmpty())
                        : Promise.of(false))
            .then(_ -> readRows(end, caller));
  }

  RowSource fetchNextRows(long rowCount, Interruption caller) {
    long end = position + Math.min(rowCount, Long.MAX_VALUE - position);
    return () -> readRows(end, caller);
  }

  Promise<Unit> packFinishedRows() {
    return source.packFinishedRows();
  }

  Promise<Unit> holdRows(Interruption caller) {
    return interruption.cancelWith(caller, source.holdRows(account));
  }

  void close() {
    interruption.cancel("closing its cursor");
    source.close();
  }

  private Promise<List<@Nullable Object[]>> readRows(long endPosition, Interruption caller) {
    Promise<?> filled =
        bufferedRows.isEmpty() && position < endPosition
            ? interruption.cancelWith(caller, source.readBatch()).map(bufferedRows::addAll)
            : Promise.done();
    return filled.map(
        _ -> {
          var rows = new ArrayList<@Nullable Object[]>();
          for (; position < endPosition && !bufferedRows.isEmpty(); position++) {
            rows.add(bufferedRows.remove());
          }
          return rows;
        });
  }
}
