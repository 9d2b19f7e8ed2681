package io.kindb.transaction;

import io.kindb.catalog.Column;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowConversion} to rows. It is used by one thread. */
public final class RowConverter {
  private final RowConversion conversion;
  private final List<RowEvaluator.RowFunction> functions;
  private final @Nullable Object[] sourceMissingValues;
  private final @Nullable Object[] targetMissingValues;

  public RowConverter(
      RowConversion conversion, Table target, RowEvaluator evaluator, RandomGenerator random) {
    this.conversion = conversion;
    functions =
        conversion.assignments().stream()
            .map(assignment -> evaluator.compileAssignment(conversion, assignment, target, random))
            .toList();
    sourceMissingValues = decodeMissingValues(conversion.sourceColumns());
    targetMissingValues = decodeMissingValues(target.columns());
  }

  /** Yields the results of the calls of {@code nextval} for one row. */
  public Promise<List<Long>> drawSequenceValues(Function<Sequence, Promise<Long>> generator) {
    var values = new ArrayList<Promise<Long>>();
    for (RowConversion.Assignment assignment : conversion.assignments()) {
      assignment.sequences().forEach(sequence -> values.add(generator.apply(sequence)));
    }
    return Promise.all(values);
  }

  /**
   * Returns the values of the new row, by column id.
   *
   * @param storedValues the old row; the columns beyond its length have their missing values
   * @param sequenceValues a result of {@link #drawSequenceValues}
   * @throws SqlException if an expression fails
   */
  public @Nullable Object[] convertRow(@Nullable Object[] storedValues, List<Long> sequenceValues) {
    @Nullable Object[] sourceValues = overlayValues(sourceMissingValues, storedValues);
    @Nullable Object[] targetValues = overlayValues(targetMissingValues, sourceValues);
    int offset = 0;
    for (int index = 0; index < functions.size(); index++) {
      RowConversion.Assignment assignment = conversion.assignments().get(index);
      int end = offset + assignment.sequences().size();
      targetValues[assignment.columnId()] =
          functions.get(index).computeValue(sourceValues, sequenceValues.subList(offset, end));
      offset = end;
    }
    return targetValues;
  }

  private static @Nullable Object[] overlayValues(
      @Nullable Object[] missingValues, @Nullable Object[] values) {
    @Nullable Object[] result = missingValues.clone();
    System.arraycopy(values, 0, result, 0, Math.min(values.length, result.length));
    return result;
  }

  private static @Nullable Object[] decodeMissingValues(List<Column> columns) {
    @Nullable Object[] values = new Object[columns.size()];
    for (Column column : columns) {
      byte[] encoded = column.missingValue();
      if (encoded != null) {
        values[column.id()] =
            ValueCodec.readValue(new ByteReader(encoded), column.type().dataType());
      }
    }
    return values;
  }
}
