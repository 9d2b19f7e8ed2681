package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.sql.copy.CopyDecoder;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the rows that the client sends, and emits them.
 *
 * @param columns the columns that each line lists
 * @param fieldValues for each of those, the conversion of the row of a line's texts
 * @param columnValues for each column id, an expression over the row of converted fields
 */
public record CopyFrom(
    CopyFormat format,
    List<Column> columns,
    List<BoundExpression> fieldValues,
    List<BoundExpression> columnValues,
    RowConstraints constraints)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.getRowAccess().disableRetry();
    CopyInput input = frame.getExecution().getInvocation().copyInput();
    input.beginCopyIn(columns.size());
    var decoder =
        new CopyDecoder(
            format,
            constraints.table().getTable().name(),
            columns.stream().map(Column::name).toList());
    RowSource lines = () -> readLines(frame, input, decoder);
    return lines.mapBatches(
        batch -> frame.evaluateRows(batch, line -> insertLine(frame, decoder, line)));
  }

  private Promise<List<@Nullable Object[]>> readLines(
      Frame frame, CopyInput input, CopyDecoder decoder) {
    var lines = new ArrayList<@Nullable Object[]>();
    return Promise.repeatWhile(
            () -> {
              while (lines.size() < RowSource.BATCH_SIZE && decoder.readRow()) {
                lines.add(convertFields(frame, decoder));
              }
              if (!lines.isEmpty() || decoder.isInputEnded()) {
                return Promise.of(false);
              }
              return input
                  .readCopyData()
                  .map(
                      chunk -> {
                        decoder.append(chunk);
                        return true;
                      });
            })
        .then(_ -> frame.emitBatch(lines));
  }

  /** Returns the values of the decoder's current line, followed by its number. */
  private @Nullable Object[] convertFields(Frame frame, CopyDecoder decoder) {
    @Nullable Object[] line = new Object[columns.size() + 1];
    for (int index = 0; index < columns.size(); index++) {
      line[index] = decoder.getField(index);
      try {
        line[index] = fieldValues.get(index).evaluate(line, frame);
      } catch (SqlException exception) {
        throw decoder.addColumnContext(exception, index);
      }
    }
    line[columns.size()] = decoder.getLineNumber();
    return line;
  }

  private @Nullable Object[] insertLine(Frame frame, CopyDecoder decoder, @Nullable Object[] line) {
    try {
      return Insert.insertRow(frame, constraints, frame.evaluateAll(columnValues, line));
    } catch (SqlException exception) {
      throw decoder.addLineNumber(exception, (Long) line[columns.size()]);
    }
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Copy into " + constraints.table().getTable().name());
  }
}
