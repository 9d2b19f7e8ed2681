package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.List;

/**
 * What the delete of one row would do.
 *
 * @param ids the row and its descendants
 * @param blockers the rows that refuse the delete, through a RESTRICT or a NO ACTION edge
 */
public record Subtree(IntSet ids, List<Row> blockers) {
  public static Subtree computeFor(RowStore rows, Row root) {
    IntSet ids = root.table().hasChildren() ? collectIds(rows, root) : IntSets.singleton(root.id());
    var blockers = new ArrayList<Row>();
    for (int index = 0; index < rows.getRowCount(); index++) {
      Table table = rows.getTable(index);
      boolean restricts = table.restrictsParent() && ids.contains(rows.getParentId(index));
      boolean survivesReferencedRow =
          table.hasBlockingReference()
              && ids.contains(rows.getReferenceId(index))
              && !ids.contains(rows.getId(index));
      if (restricts || survivesReferencedRow) {
        blockers.add(rows.getRow(index));
      }
    }
    return new Subtree(ids, blockers);
  }

  /** Scans until no row is added, since a moved task can precede its project in id order. */
  private static IntSet collectIds(RowStore rows, Row root) {
    var ids = new IntOpenHashSet();
    ids.add(root.id());
    for (int previousCount = 0; previousCount < ids.size(); ) {
      previousCount = ids.size();
      for (int index = 0; index < rows.getRowCount(); index++) {
        if (ids.contains(rows.getParentId(index))) {
          ids.add(rows.getId(index));
        }
      }
    }
    return ids;
  }
}
