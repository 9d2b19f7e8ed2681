package io.kindb.sql.statistics;

import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.Map;

/** Estimates the sizes of tables and indexes from samples, for one event loop. */
public final class SizeEstimator {
  /** The calls of one report then agree with each other. */
  private static final long CACHE_LIFETIME_MILLIS = 5_000;

  private final Gateway gateway;
  private final Map<TableSchema, Promise<Map<Integer, Long>>> sizesByTable = new HashMap<>();
  private Promise<Unit> lastSample = Promise.done();

  public SizeEstimator(Gateway gateway) {
    this.gateway = gateway;
  }

  /** As {@link TableSampler#sampleSizes}. Yields no size for a table that is not published. */
  public Promise<Map<Integer, Long>> estimateSizes(int tableId) {
    Schema schema = gateway.getLatestSchema();
    TableSchema table = schema.findTable(tableId);
    return table == null
        ? Promise.of(Map.of())
        : sizesByTable.computeIfAbsent(table, _ -> queueSample(schema, table));
  }

  private Promise<Map<Integer, Long>> queueSample(Schema schema, TableSchema table) {
    Promise<Map<Integer, Long>> sizes =
        lastSample.then(_ -> new TableSampler(gateway, schema, table).sampleSizes());
    lastSample = sizes.handle(_ -> Promise.done(), _ -> Promise.done());
    sizes.onComplete(
        (_, failure) ->
            gateway
                .loop()
                .schedule(
                    failure == null ? CACHE_LIFETIME_MILLIS : 0, () -> sizesByTable.remove(table)));
    return sizes;
  }
}
