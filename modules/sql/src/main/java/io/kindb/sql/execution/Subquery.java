package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A subquery in an expression. One without {@code operands} runs once for the whole statement.
 *
 * @param planIndex the index of the query among its statement's subplans
 * @param type the type of the value; for {@link Kind#SET}, that of its elements
 * @param operands the values of the enclosing row that the query reads as its arguments
 * @param effects those of one run of the query
 */
public record Subquery(
    Kind kind, int planIndex, SqlType type, List<BoundExpression> operands, Effects effects)
    implements Slot.Deferred {
  /** How the value is derived from the first column of the rows. */
  public enum Kind {
    EXISTS,
    SCALAR,
    ARRAY,
    /** A {@link ValueSet}. */
    SET
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (operands.isEmpty()) {
      return frame.getExecution().computeOnce(this, this::runQuery);
    }
    Frame child = frame.openChild(operandValues);
    return runQuery(child).andFinally(child::close);
  }

  private Promise<Optional<Object>> runQuery(Frame frame) {
    Operator query = frame.getExecution().getSubplan(planIndex);
    return switch (kind) {
      case EXISTS ->
          query.openMeasured(frame, 1).readBatch().map(batch -> Optional.of(!batch.isEmpty()));
      case SCALAR ->
          Limit.truncateSource(query.openMeasured(frame, 2), 2)
              .readAll(frame)
              .map(Subquery::getSingleValue);
      case SET -> computeSet(frame, Long.MAX_VALUE);
      case ARRAY -> {
        frame.requireStableOrder();
        yield query
            .openMeasured(frame, Operator.NO_LIMIT)
            .readAll(frame)
            .map(rows -> Optional.of(rows.stream().map(row -> row[0]).toList()));
      }
    };
  }

  /**
   * Computes this uncorrelated set for the statement. Yields false if it exceeds {@code maxBytes},
   * or if one of its rows raises an error that the statement as written might not. The slot must
   * then not be read.
   */
  Promise<Boolean> tryComputeSet(StatementExecution execution, long maxBytes) {
    return execution
        .computeOnce(
            this,
            root -> {
              Frame frame = root.openMemoryScope();
              return Promise.start(() -> computeSet(frame, maxBytes))
                  .recover(
                      failure ->
                          isRowError(failure)
                              ? Promise.of(Optional.empty())
                              : Promise.failed(failure))
                  .map(
                      values -> {
                        if (values.isEmpty()) {
                          frame.close();
                        }
                        return values;
                      });
            })
        .map(Optional::isPresent);
  }

  private static boolean isRowError(RuntimeException failure) {
    return Filter.isDataException(failure)
        || (failure instanceof SqlException error
            && (error.getSqlState() == SqlState.CARDINALITY_VIOLATION
                || error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  /** Yields nothing if the values exceed {@code maxBytes}. */
  private Promise<Optional<Object>> computeSet(Frame frame, long maxBytes) {
    var values = new ValueSet(type);
    long[] byteCount = {0};
    RowSource rows =
        frame.getExecution().getSubplan(planIndex).openMeasured(frame, Operator.NO_LIMIT);
    RowSource limitedRows = () -> (byteCount[0] > maxBytes ? RowSource.EMPTY : rows).readBatch();
    return limitedRows
        .forEachRow(
            frame,
            row -> {
              frame
                  .getExecution()
                  .recordWork(ValueOrder.estimateComparisonWork(type, row[0], row[0]));
              if (values.addValue(row[0])) {
                long valueBytes = HeapSizes.estimateRowBytes(new Object[] {row[0]});
                frame.reserveMemory(valueBytes);
                byteCount[0] += valueBytes;
              }
            })
        .map(_ -> byteCount[0] > maxBytes ? Optional.empty() : Optional.of(values));
  }

  private static Optional<Object> getSingleValue(List<@Nullable Object[]> rows) {
    if (rows.size() > 1) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return rows.isEmpty() ? Optional.empty() : Optional.ofNullable(rows.getFirst()[0]);
  }
}
