package io.kindb.sql.execution;

import io.kindb.catalog.CopyMark;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.MemoryAccount;
import io.kindb.sql.system.VirtualTable;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * One statement's scans of a system relation that derives from its catalog. A scan computes each
 * row when it is read. From the second scan on they share a copy, if its memory is granted.
 */
final class CatalogRows {
  private static final int WHOLE_ROW_COUNT = 2_048;

  private final VirtualTable table;
  private final Frame rootFrame;
  private long scanCount;
  private @Nullable DeltaEncodedRows copy;

  CatalogRows(VirtualTable table, Frame rootFrame) {
    this.table = table;
    this.rootFrame = rootFrame;
    if (CopyMark.precedesPublication(rootFrame.getCatalog())) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  Iterator<@Nullable Object[]> openScan() {
    if (++scanCount == 2) {
      copy = tryCopyRows();
    }
    return copy == null ? table.iterateRows(rootFrame) : copy.iterateRows();
  }

  private @Nullable DeltaEncodedRows tryCopyRows() {
    MemoryAccount memory = rootFrame.getExecution().getCatalogRowMemory();
    var rows = new DeltaEncodedRows(table.getColumns().size(), WHOLE_ROW_COUNT);
    long reservedBytes = 0;
    for (Iterator<@Nullable Object[]> scan = table.iterateRows(rootFrame); scan.hasNext(); ) {
      long rowBytes = rows.addRow(scan.next());
      if (!memory.tryResize(memory.getSizeBytes() + rowBytes)) {
        memory.forceResize(memory.getSizeBytes() - reservedBytes);
        return null;
      }
      reservedBytes += rowBytes;
    }
    return rows;
  }
}
