package io.kindb.sql.execution;

import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.statistics.StatisticsCollector;
import io.kindb.transaction.RowAccess;
import java.util.List;

/** Samples {@code tables}, and emits no row. */
public record Analyze(StatisticsCollector collector, List<TableSchema> tables) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.ofBatch(
        Batches.forEachSerially(tables, table -> analyzeTable(frame.getRowAccess(), table))
            .map(_ -> List.of()));
  }

  private Promise<Unit> analyzeTable(RowAccess rows, TableSchema table) {
    return rows.interruptOnCancel(collector.analyzeTable(rows.getSchema(), table));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Analyze");
  }
}
