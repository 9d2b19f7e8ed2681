package io.kindb.sql.statistics;

import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.control.ClusterInspector;
import io.kindb.control.PartitionLoad;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates the sizes of tables and indexes from samples, for one event loop. */
public final class SizeEstimator {
  /** The calls of one report then agree with each other. */
  private static final long CACHE_LIFETIME_MILLIS = 5_000;

  private final Gateway gateway;
  private final ClusterInspector inspector;
  private final Map<TableSchema, Promise<Map<Integer, Long>>> sizesByTable = new HashMap<>();
  private Promise<Unit> lastSample = Promise.done();
  private @Nullable Promise<Map<Integer, Long>> excessBytes;

  public SizeEstimator(Gateway gateway, ClusterInspector inspector) {
    this.gateway = gateway;
    this.inspector = inspector;
  }

  /** As {@link TableSampler#sampleSizes}. Yields no size for a table that is not published. */
  public Promise<Map<Integer, Long>> estimateSizes(int tableId) {
    Schema schema = gateway.getLatestSchema();
    TableSchema table = schema.findTable(tableId);
    return table == null
        ? Promise.of(Map.of())
        : sizesByTable.computeIfAbsent(table, _ -> queueSample(schema, table));
  }

  /**
   * A sample can miss a huge tenant or most rows, but the leaders measure their large partitions.
   */
  private Promise<Map<Integer, Long>> applyExcesses(Map<Integer, Long> sampledBytes) {
    if (excessBytes == null) {
      excessBytes =
          inspector
              .listPartitions()
              .map(
                  partitions ->
                      partitions.stream()
                          .flatMap(partition -> partition.listExcesses().stream())
                          .collect(
                              Collectors.toMap(
                                  PartitionLoad.Excess::relationId,
                                  PartitionLoad.Excess::dataBytes,
                                  Long::sum)));
      excessBytes.onComplete(
          (_, _) -> gateway.loop().schedule(CACHE_LIFETIME_MILLIS, () -> excessBytes = null));
    }
    return excessBytes.map(
        measuredBytes -> {
          sampledBytes.replaceAll(
              (id, byteCount) -> Math.max(byteCount, measuredBytes.getOrDefault(id, 0L)));
          return sampledBytes;
        });
  }

  private Promise<Map<Integer, Long>> queueSample(Schema schema, TableSchema table) {
    Promise<Map<Integer, Long>> sizes =
        lastSample
            .then(_ -> new TableSampler(gateway, schema, table).sampleSizes())
            .then(this::applyExcesses);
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
