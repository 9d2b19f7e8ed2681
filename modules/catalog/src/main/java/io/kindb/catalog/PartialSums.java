package io.kindb.catalog;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves the integers of some columns among rows that are otherwise equal, and have NULL in the same
 * ones: the first row gets their sums, and the others get 0 and so become equal. That changes no
 * sum, average or count of those columns, in any group of the other columns.
 */
final class PartialSums {
  private static final int MAX_INTEGER_BYTES = 10;

  private final int[] columnIds;
  private final List<@Nullable Object[]> rows = new ArrayList<>(0);
  private final Map<byte[], @Nullable Object[]> rowsByTuple =
      new Object2ObjectOpenCustomHashMap<>(0, ByteArrays.HASH_STRATEGY);

  PartialSums(int[] columnIds) {
    this.columnIds = columnIds;
  }

  /** Returns by how much the sums can enlarge an encoded row. */
  int getMaxGrowthBytes() {
    return MAX_INTEGER_BYTES * columnIds.length;
  }

  /** Returns a copy of {@code values} with 0 for each summand. */
  @Nullable Object[] clearSummands(@Nullable Object[] values) {
    @Nullable Object[] cleared = values.clone();
    for (int columnId : columnIds) {
      cleared[columnId] = values[columnId] == null ? null : 0L;
    }
    return cleared;
  }

  /**
   * Returns true if an earlier row has taken the summands of {@code values}, so that the caller
   * must emit {@code clearedTuple}. Otherwise {@link #listRows} has the row.
   */
  boolean addRow(byte[] clearedTuple, @Nullable Object[] values) {
    @Nullable Object[] sums = rowsByTuple.get(clearedTuple);
    if (sums == null || wouldOverflow(sums, values)) {
      rows.add(values.clone());
      rowsByTuple.put(clearedTuple, rows.getLast());
      return false;
    }
    for (int columnId : columnIds) {
      if (sums[columnId] instanceof Long sum && values[columnId] instanceof Long summand) {
        sums[columnId] = sum + summand;
      }
    }
    return true;
  }

  List<@Nullable Object[]> listRows() {
    return rows;
  }

  private boolean wouldOverflow(@Nullable Object[] sums, @Nullable Object[] values) {
    for (int columnId : columnIds) {
      if (sums[columnId] instanceof Long sum
          && values[columnId] instanceof Long summand
          && (summand > 0 ? sum > Long.MAX_VALUE - summand : sum < Long.MIN_VALUE - summand)) {
        return true;
      }
    }
    return false;
  }
}
