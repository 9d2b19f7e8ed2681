package io.kindb.bench.schema;

import java.util.ArrayList;
import java.util.List;

/** The local ids from {@code first} to {@code last}, inclusive: the part of a table in one scan. */
public record IdRange(int first, int last) {
  public static final IdRange ALL = new IdRange(Integer.MIN_VALUE, Integer.MAX_VALUE);

  /** About eight million rows. Below this, one scan for each table is fast enough. */
  private static final int MIN_SPLIT_WORKSPACE_COUNT = 100_000;

  private static final int MAX_SPLIT_ID = 200_000;

  /**
   * Returns ranges that cover all ids. They widen geometrically, as workspace sizes are Pareto.
   * Only the scattered layout is split, because only there is the id the first key column.
   */
  public static List<IdRange> splitTables(Dataset dataset) {
    if (dataset.layout() != Layout.SCATTERED
        || dataset.workspaceCount() < MIN_SPLIT_WORKSPACE_COUNT) {
      return List.of(ALL);
    }
    var ranges = new ArrayList<IdRange>();
    int first = ALL.first;
    for (int last = 1; last < MAX_SPLIT_ID; last += 1 + last / 4) {
      ranges.add(new IdRange(first, last));
      first = last + 1;
    }
    ranges.add(new IdRange(first, ALL.last));
    return ranges;
  }

  public boolean containsId(int localId) {
    return first <= localId && localId <= last;
  }

  /** Returns the SQL condition on a bigint id, in the format of {@link WorkspaceKey}. */
  String buildCondition() {
    return "id >= %d AND id <= %d"
        .formatted((long) first << Integer.SIZE, (long) last << Integer.SIZE | 0xFFFF_FFFFL);
  }
}
