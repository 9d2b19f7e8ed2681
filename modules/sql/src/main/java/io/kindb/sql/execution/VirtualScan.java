package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.system.VirtualTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a system relation. */
public record VirtualScan(VirtualTable table) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (table.isStreamed()) {
      return table.streamRows(frame.getRowAccess(), frame)::get;
    }
    if (table.isDerivedFromCatalog()) {
      Promise<CatalogRows> rows =
          frame
              .getExecution()
              .computeOnce(
                  table,
                  root -> root.readClusterState(() -> Promise.of(new CatalogRows(table, root))));
      return RowSource.defer(rows.map(source -> frame.createSource(source.openScan())));
    }
    Promise<List<@Nullable Object[]>> rows =
        frame
            .getExecution()
            .computeOnce(table, root -> root.readClusterState(() -> table.readRows(root)));
    return RowSource.defer(rows.map(allRows -> frame.createSource(allRows.iterator())));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("System Scan on " + table.getName());
  }
}
