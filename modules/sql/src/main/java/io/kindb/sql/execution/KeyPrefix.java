package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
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

  /** Returns the distinct prefixes that satisfy the conditions for {@code row}. */
  List<@Nullable Object[]> evaluatePrefixes(Frame frame, @Nullable Object[] row) {
    List<@Nullable Object[]> prefixes = Collections.singletonList(new Object[values.size()]);
    for (int index = 0; index < values.size(); index++) {
      switch (values.get(index)) {
        case KeyValues.Single single ->
            prefixes = assignValue(prefixes, index, single.value().evaluate(row, frame));
        case KeyValues.Multiple multiple ->
            prefixes = expandPrefixes(prefixes, index, multiple.evaluateCandidates(frame, row));
        case KeyValues.Null _ -> {}
      }
    }
    return prefixes;
  }

  private static List<@Nullable Object[]> assignValue(
      List<@Nullable Object[]> prefixes, int index, @Nullable Object value) {
    prefixes.forEach(prefix -> prefix[index] = value);
    return value == null ? List.of() : prefixes;
  }

  private List<@Nullable Object[]> expandPrefixes(
      List<@Nullable Object[]> prefixes, int index, List<?> candidates) {
    SqlType type = SqlType.of(columns.get(index).type());
    var seenKeys = new HashSet<Object>();
    var expanded = new ArrayList<@Nullable Object[]>();
    for (Object candidate : candidates) {
      if (candidate != null && seenKeys.add(ValueOrder.createHashKey(type, candidate))) {
        for (@Nullable Object[] prefix : prefixes) {
          expanded.add(prefix.clone());
          expanded.getLast()[index] = candidate;
        }
      }
    }
    return expanded;
  }

  public boolean hasMultipleValues() {
    return values.stream().anyMatch(KeyValues.Multiple.class::isInstance);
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
}
