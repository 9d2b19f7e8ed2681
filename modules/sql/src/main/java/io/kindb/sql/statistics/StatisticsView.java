package io.kindb.sql.statistics;

import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statistics that one plan was chosen with. Each table's are fixed at their first use. */
public final class StatisticsView {
  private record Use(
      int tableId, StatisticsCache.Entry entry, @Nullable TableStatistics statistics) {}

  private final StatisticsCollector collector;
  private final List<Use> uses = new ArrayList<>(1);

  public StatisticsView(StatisticsCollector collector) {
    this.collector = collector;
  }

  public @Nullable TableStatistics findStatistics(TableSchema table) {
    for (Use use : uses) {
      if (use.tableId == table.getId()) {
        return use.statistics;
      }
    }
    StatisticsCache.Entry entry = collector.getEntry(table);
    uses.add(new Use(table.getId(), entry, entry.findStatistics()));
    return uses.getLast().statistics;
  }

  /**
   * Starts to sample the tables whose statistics have expired, and returns false if any have been
   * replaced.
   */
  @SuppressWarnings("ReferenceEquality") // Statistics are replaced only if they differ.
  public boolean validateStatistics() {
    for (Use use : uses) {
      if (use.entry.findStatistics() != use.statistics) {
        return false;
      }
      collector.refreshIfExpired(use.tableId, use.entry);
    }
    return true;
  }
}
