package io.kindb.sql.statistics;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Optional;

/** Samples tables for one event loop, one at a time, into the node's {@link StatisticsCache}. */
public final class StatisticsCollector {
  private final Gateway gateway;
  private final StatisticsCache cache;
  private Promise<Unit> lastSample = Promise.done();

  public StatisticsCollector(Gateway gateway, StatisticsCache cache) {
    this.gateway = gateway;
    this.cache = cache;
  }

  /**
   * Implements ANALYZE for a statement that runs under {@code schema}. A block that has changed the
   * schema may hold a lock that the sample would wait for, so it only expires the statistics.
   */
  public Promise<Unit> analyzeTable(Schema schema, TableSchema table) {
    StatisticsCache.Entry entry = getEntry(table);
    entry.expire();
    return schema.equals(gateway.getLatestSchema())
        ? sampleTable(table.getId(), entry)
        : Promise.done();
  }

  StatisticsCache.Entry getEntry(TableSchema table) {
    cache.evictDroppedTables(gateway.getLatestSchema());
    StatisticsCache.Entry entry = cache.getEntry(table.getId());
    entry.recordNewestIndex(
        table.getTable().indexes().stream()
            .filter(index -> index.state() == ElementState.PUBLIC)
            .mapToInt(Index::id)
            .max()
            .orElse(0));
    return entry;
  }

  void refreshIfExpired(int tableId, StatisticsCache.Entry entry) {
    if (entry.tryBeginSample(gateway.loop().getMonotonicMillis())) {
      // The statement that has asked does not wait for the sample's first requests.
      lastSample =
          lastSample.then(_ -> gateway.loop().sleep(1)).then(_ -> sampleTable(tableId, entry));
    }
  }

  /** Keeps the old statistics if a partition or a schema change refuses a read. */
  private Promise<Unit> sampleTable(int tableId, StatisticsCache.Entry entry) {
    Schema schema = gateway.getLatestSchema();
    TableSchema table = schema.findTable(tableId);
    Promise<Optional<TableStatistics>> sample =
        table == null
            ? Promise.of(Optional.empty())
            : Promise.start(new TableSampler(gateway, schema, table)::sampleTable);
    return sample
        .recover(
            failure -> {
              if (!(failure instanceof SqlException || failure instanceof RetryException)) {
                gateway.loop().reportDefect("sampling tableId=" + tableId, failure);
              }
              return Promise.of(Optional.ofNullable(entry.findStatistics()));
            })
        .map(
            statistics -> {
              entry.recordSample(statistics.orElse(null), gateway.loop().getMonotonicMillis());
              return Unit.VALUE;
            });
  }
}
