package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Keys;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conditions on the leading columns of a key. */
public record KeyPrefix(List<Column> columns, List<KeyValues> values) {
  private static final long MAX_COMBINATION_COUNT = 10_000;

  /** Returns whether the next column's values can be combined with those of this prefix. */
  public boolean canAppend(KeyValues next) {
    long combinationCount =
        values.stream().mapToLong(KeyPrefix::estimateCount).reduce(1, Math::multiplyExact);
    return combinationCount == 1
        || estimateCount(next) == 1
        || combinationCount * estimateCount(next) <= MAX_COMBINATION_COUNT;
  }

  private static long estimateCount(KeyValues columnValues) {
    return switch (columnValues) {
      case KeyValues.Single _, KeyValues.Null _ -> 1;
      case KeyValues.InList list -> list.values().size();
      case KeyValues.InArray _ -> MAX_COMBINATION_COUNT;
    };
  }

  /**
   * Returns the distinct prefixes that satisfy the conditions for {@code row}. Each is created when
   * it is read. Computed lists of values stay {@linkplain Frame#addOperandBytes retained}.
   */
  List<@Nullable Object[]> evaluatePrefixes(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] singleValues = new Object[values.size()];
    List<@Nullable Object[]> prefixes = Collections.singletonList(singleValues);
    for (int index = 0; index < values.size(); index++) {
      switch (values.get(index)) {
        case KeyValues.Single single -> {
          singleValues[index] = single.value().evaluate(row, frame);
          prefixes = singleValues[index] == null ? List.of() : prefixes;
        }
        case KeyValues.Multiple multiple ->
            prefixes =
                expandPrefixes(
                    prefixes,
                    index,
                    frame
                        .findCandidateCache()
                        .listDistinctValues(
                            multiple,
                            SqlType.of(columns.get(index).type()).getKeyType(),
                            multiple.evaluateCandidates(frame, row),
                            frame));
        case KeyValues.Null _ -> {}
      }
    }
    return prefixes;
  }

  /** As {@link #evaluatePrefixes}, for a whole primary key, which no row has if it is too long. */
  List<@Nullable Object[]> evaluateKeys(Frame frame, @Nullable Object[] row) {
    List<@Nullable Object[]> keys = evaluatePrefixes(frame, row);
    for (int index = 0; index < values.size() && !keys.isEmpty(); index++) {
      if (values.get(index) instanceof KeyValues.Single
          && exceedsKeyLimit(frame, columns.get(index), requireNonNull(keys.getFirst()[index]))) {
        return List.of();
      }
    }
    return keys;
  }

  private static boolean exceedsKeyLimit(Frame frame, Column column, Object value) {
    if (HeapSizes.estimateValueBytes(value) <= Keys.MAX_COLUMNS_LENGTH) {
      return false;
    }
    var writer = new ByteWriter();
    ValueCodec.writeKey(writer, column.type().dataType(), value);
    frame.recordWork(writer.getSize());
    return writer.getSize() > Keys.MAX_COLUMNS_LENGTH;
  }

  private static List<@Nullable Object[]> expandPrefixes(
      List<@Nullable Object[]> prefixes, int columnIndex, List<Object> candidates) {
    int size = Math.multiplyExact(prefixes.size(), candidates.size());
    return new AbstractList<>() {
      @Override
      public @Nullable Object[] get(int index) {
        @Nullable Object[] prefix = prefixes.get(index % prefixes.size()).clone();
        prefix[columnIndex] = candidates.get(index / prefixes.size());
        return prefix;
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  public boolean hasMultipleValues() {
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof KeyValues.Multiple) {
        return true;
      }
    }
    return false;
  }

  List<String> describeConditions() {
    var conditions = new ArrayList<String>();
    for (int index = 0; index < values.size(); index++) {
      conditions.add(
          columns.get(index).name()
              + switch (values.get(index)) {
                case KeyValues.Single _ -> " = ?";
                case KeyValues.Null _ -> " IS NULL";
                case KeyValues.Multiple _ -> " = ANY (?)";
              });
    }
    return conditions;
  }

  /** Returns the expressions that yield sets of values. */
  List<BoundExpression> listArrays() {
    return values.stream()
        .flatMap(
            value ->
                value instanceof KeyValues.InArray set ? Stream.of(set.array()) : Stream.empty())
        .toList();
  }
}
