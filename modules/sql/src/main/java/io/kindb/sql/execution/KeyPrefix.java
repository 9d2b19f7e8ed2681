package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conditions on the leading columns of a key. At most one column has multiple values. */
public record KeyPrefix(List<Column> columns, List<KeyValues> values) {
  /** Returns the distinct prefixes that satisfy the conditions for {@code row}. */
  List<@Nullable Object[]> evaluatePrefixes(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] prefix = new Object[values.size()];
    int multipleIndex = -1;
    for (int index = 0; index < prefix.length; index++) {
      switch (values.get(index)) {
        case KeyValues.Single single -> {
          prefix[index] = single.value().evaluate(row, frame);
          if (prefix[index] == null) {
            return List.of();
          }
        }
        case KeyValues.Null _ -> {}
        case KeyValues.Multiple _ -> multipleIndex = index;
      }
    }
    if (multipleIndex < 0) {
      return Collections.singletonList(prefix);
    }
    return expandPrefix(
        prefix,
        multipleIndex,
        ((KeyValues.Multiple) values.get(multipleIndex)).evaluateCandidates(frame, row));
  }

  private List<@Nullable Object[]> expandPrefix(
      @Nullable Object[] prefix, int index, List<?> candidates) {
    SqlType type = SqlType.of(columns.get(index).type().dataType());
    var seenKeys = new HashSet<Object>();
    var prefixes = new ArrayList<@Nullable Object[]>();
    for (Object candidate : candidates) {
      if (candidate != null && seenKeys.add(ValueOrder.createHashKey(type, candidate))) {
        @Nullable Object[] expanded = prefix.clone();
        expanded[index] = candidate;
        prefixes.add(expanded);
      }
    }
    return prefixes;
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
