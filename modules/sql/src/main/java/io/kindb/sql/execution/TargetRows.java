package io.kindb.sql.execution;

import io.kindb.catalog.Row;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.transaction.WaitPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes each target of a locking UPDATE or DELETE to its writer once. If a join has several rows
 * for a target that has changed, the first that still qualifies is used, as in PostgreSQL.
 */
final class TargetRows {
  /** Locks and writes the targets of distinct rows, and emits those that still qualify. */
  interface Writer {
    RowSource writeRows(List<@Nullable Object[]> rows);
  }

  /** One target may have moved to the primary key at which another was read. */
  private record RowId(ByteBuffer key, long creationStamp) {}

  private final Frame frame;
  private final RowLocker locker;
  private final RowLockMode mode;
  private final Writer writer;
  private final Set<RowId> writtenIds = new HashSet<>();

  private TargetRows(Frame frame, RowLocker locker, RowLockMode mode, Writer writer) {
    this.frame = frame;
    this.locker = locker;
    this.mode = mode;
    this.writer = writer;
  }

  /** {@code input} is a {@link Distinct} on the target's key if the statement has a join. */
  static RowSource open(
      Frame frame, Operator input, RowLocker locker, RowLockMode mode, Writer writer) {
    return input instanceof Distinct join
        ? openTargets(frame, join.input(), locker, mode, /* hasJoin= */ true)
            .flatMapBatches(new TargetRows(frame, locker, mode, writer)::writeJoinRows)
        : openTargets(frame, input, locker, mode, /* hasJoin= */ false)
            .flatMapBatches(writer::writeRows);
  }

  private static RowSource openTargets(
      Frame frame, Operator input, RowLocker locker, RowLockMode mode, boolean hasJoin) {
    RowSource rows = locker.openInKeyOrder(frame, input, mode, hasJoin);
    if (locker.lateConjuncts().isEmpty()) {
      return rows;
    }
    BoundExpression predicate = BoundAnd.combine(locker.lateConjuncts());
    return RowWindow.splitBatches(rows, 1)
        .mapBatches(row -> Filter.filterBatch(frame, row, predicate));
  }

  private RowSource writeJoinRows(List<@Nullable Object[]> rows) {
    var otherRows = new ArrayList<@Nullable Object[]>();
    return ConcatenatedSource.of(
        List.<Supplier<RowSource>>of(
            () -> writeFirstRows(rows, otherRows), () -> writeOtherRows(otherRows)),
        Supplier::get);
  }

  private RowSource writeOtherRows(List<@Nullable Object[]> rows) {
    rows.removeIf(row -> writtenIds.contains(getRowId(row)));
    return RowSource.defer(
        locker
            .lockRows(frame, rows, mode, WaitPolicy.WAIT)
            .map(qualifyingRows -> writeFirstRows(qualifyingRows, new ArrayList<>())));
  }

  /** Writes the first row of each unwritten target, and adds the rest to {@code otherRows}. */
  private RowSource writeFirstRows(
      List<@Nullable Object[]> rows, List<@Nullable Object[]> otherRows) {
    var firstRows = new ArrayList<@Nullable Object[]>();
    var seenIds = new HashSet<RowId>();
    for (@Nullable Object[] row : rows) {
      RowId id = getRowId(row);
      if (!writtenIds.contains(id)) {
        (seenIds.add(id) ? firstRows : otherRows).add(row);
      }
    }
    return writer
        .writeRows(firstRows)
        .mapRows(
            row -> {
              writtenIds.add(getRowId(row));
              return row;
            });
  }

  private RowId getRowId(@Nullable Object[] row) {
    Row handle = locker.tables().getFirst().getHandle(row);
    return new RowId(ByteBuffer.wrap(handle.key()), handle.creationStamp());
  }
}
