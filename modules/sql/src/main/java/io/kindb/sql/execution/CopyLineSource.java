package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.sql.copy.RowDecoder;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lines of COPY FROM, each as its converted fields followed by its {@link RowDecoder.Line}. The
 * error of a line is raised only after the lines before it have been consumed, so the client learns
 * of the first bad line. No input is appended while a batch is in use.
 */
final class CopyLineSource implements RowSource {
  /** A batch ends with the line that reaches this size, however long the client's message is. */
  private static final long TARGET_BATCH_BYTES = 1 << 20;

  private final Frame frame;
  private final CopyInput input;
  private final RowDecoder decoder;
  private final List<BoundExpression> fieldValues;

  /** Exceeds the limit of a transaction, and leaves room for the field that crosses it. */
  private final long maxBatchBytes;

  private @Nullable SqlException lineError;

  /** The converted fields of the parts of the current line. */
  private @Nullable Object[] line;

  private long partBytes;

  /** The size of the fields that were converted for the current batch. */
  private long batchBytes;

  CopyLineSource(
      Frame frame, CopyInput input, RowDecoder decoder, List<BoundExpression> fieldValues) {
    this.frame = frame;
    this.input = input;
    this.decoder = decoder;
    this.fieldValues = fieldValues;
    line = new Object[fieldValues.size() + 1];
    maxBatchBytes =
        frame.getExecution().getServices().loop().getMemoryBudget().getAdmissionLimitBytes();
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    var lines = new ArrayList<@Nullable Object[]>();
    return Promise.repeatWhile(() -> fillBatch(lines)).then(_ -> frame.emitBatch(lines));
  }

  /** Yields true if it found no complete line and has appended more input. */
  private Promise<Boolean> fillBatch(List<@Nullable Object[]> lines) {
    batchBytes = 0;
    try {
      while (lineError == null
          && lines.size() < BATCH_SIZE
          && batchBytes < TARGET_BATCH_BYTES
          && decoder.readRow()) {
        lines.add(finishLine());
      }
      if (lineError == null && lines.isEmpty()) {
        convertLinePart();
      }
    } catch (SqlException exception) {
      lineError = exception;
    }
    if (lines.isEmpty() && lineError != null) {
      return Promise.failed(lineError);
    }
    if (!lines.isEmpty() || decoder.isInputEnded()) {
      return Promise.of(false);
    }
    frame.holdBatch(this, null, partBytes + decoder.trimBuffer());
    return input
        .readCopyData()
        .map(
            chunk -> {
              decoder.append(chunk);
              return true;
            });
  }

  private void convertLinePart() {
    int endIndex = decoder.readRowPart();
    if (endIndex > 0) {
      convertFields(endIndex);
      partBytes = HeapSizes.estimateRowBytes(line);
    }
  }

  private @Nullable Object[] finishLine() {
    convertFields(fieldValues.size());
    @Nullable Object[] finishedLine = line;
    finishedLine[fieldValues.size()] = decoder.getLine();
    line = new Object[line.length];
    partBytes = 0;
    return finishedLine;
  }

  private void convertFields(int endIndex) {
    for (int index = decoder.getFirstColumnIndex(); index < endIndex; index++) {
      Object previousPart = line[index];
      line[index] = decoder.getField(index);
      try {
        line[index] = fieldValues.get(index).evaluate(line, frame);
        batchBytes += HeapSizes.estimateValueBytes(line[index]);
        if (batchBytes > maxBatchBytes) {
          throw MemoryRefusals.createLimitError(MemoryUse.SCANS, maxBatchBytes);
        }
      } catch (SqlException exception) {
        throw decoder.addColumnContext(exception, index);
      }
      if (previousPart instanceof List<?> firstElements
          && line[index] instanceof List<?> nextElements) {
        line[index] = Stream.concat(firstElements.stream(), nextElements.stream()).toList();
      }
    }
  }
}
