package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.sql.system.VirtualTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement's scans of a system relation that derives from its catalog. A scan computes each
 * row when it is read. From the second scan on they share a copy, if its memory is granted.
 */
final class CatalogRows {
  private final VirtualTable table;
  private final Frame rootFrame;
  private long scanCount;
  private @Nullable List<@Nullable Object[]> copy;

  CatalogRows(VirtualTable table, Frame rootFrame) {
    this.table = table;
    this.rootFrame = rootFrame;
  }

  Iterator<@Nullable Object[]> openScan() {
    if (++scanCount == 2) {
      copy = tryCopyRows();
    }
    return copy == null ? table.iterateRows(rootFrame) : copy.iterator();
  }

  private @Nullable List<@Nullable Object[]> tryCopyRows() {
    StatementMemory memory = rootFrame.getExecution().getCatalogRowMemory();
    var rows = new ArrayList<@Nullable Object[]>();
    long reservedBytes = 0;
    for (Iterator<@Nullable Object[]> scan = table.iterateRows(rootFrame); scan.hasNext(); ) {
      @Nullable Object[] row = scan.next();
      long rowBytes = HeapSizes.estimateRowBytes(row);
      if (!memory.tryAddBytes(rowBytes)) {
        memory.addBytes(-reservedBytes);
        return null;
      }
      reservedBytes += rowBytes;
      rows.add(row);
    }
    return rows;
  }
}
