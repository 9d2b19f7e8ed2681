package io.kindb.sql.statistics;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.statistics.TableStatistics.Distribution;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the statistics of one table from some of its partitions. It takes no snapshot and no
 * lock.
 */
final class TableSampler {
  private static final int PARTITIONS_PER_ROUND = 32;
  private static final int MAX_ROUND_COUNT = 4;

  /** A value with fewer sampled rows may be an average one. */
  private static final int MIN_COMMON_ROW_COUNT = 8;

  private static final int TARGET_ROW_COUNT = 200;
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  /** For how many values of a column the keys are counted. */
  private static final int COUNTED_VALUE_COUNT = 16;

  private static final int WALKS_PER_COLUMN = 48;

  private final EventLoop loop;
  private final TableSchema table;
  private final int partitionCount;
  private final RandomGenerator random;
  private final RangeSampler ranges;
  private final Map<byte[], Row> rowsByKey = new TreeMap<>(Bytes.ORDER);
  private int sampledRangeCount;
  private double sampledKeyCount;
  private long sampledRowBytes;

  TableSampler(Gateway gateway, Schema schema, TableSchema table) {
    loop = gateway.loop();
    this.table = table;
    partitionCount = schema.getPartitionCount();
    random = gateway.loop().getRandom();
    ranges = new RangeSampler(new KeyReader(gateway, schema, null, () -> {}), random);
  }

  /** Yields nothing if no row was found, since an empty table is probably about to be filled. */
  Promise<Optional<TableStatistics>> sampleTable() {
    int firstIndex = random.nextInt(partitionCount);
    var distributions = new HashMap<Integer, Distribution>();
    return Promise.repeatWhile(() -> samplePartitions(firstIndex + sampledRangeCount))
        .then(
            _ ->
                Parallel.forEach(
                    table.getTable().columns(),
                    1,
                    column ->
                        estimateDistribution(column)
                            .map(
                                distribution -> {
                                  distribution.ifPresent(
                                      found -> distributions.put(column.id(), found));
                                  return Unit.VALUE;
                                })))
        .map(
            _ ->
                sampledKeyCount == 0
                    ? Optional.empty()
                    : Optional.of(new TableStatistics(getRowCount(), distributions)));
  }

  /** Yields the uncompressed bytes of one copy of the rows and of each index, by relation id. */
  Promise<Map<Integer, Long>> sampleSizes() {
    int firstIndex = random.nextInt(partitionCount);
    return Promise.repeatWhile(() -> samplePartitions(firstIndex + sampledRangeCount))
        .then(
            _ ->
                IndexWork.computeResult(
                    loop,
                    IndexWork.sumWork(List.copyOf(rowsByKey.values()), table::estimateKeyWork),
                    this::sumSampledBytes))
        .map(
            sizes -> {
              sizes.replaceAll(
                  (_, byteCount) ->
                      Math.round(
                          (double) byteCount * getRowCount() / Math.max(1, rowsByKey.size())));
              return sizes;
            });
  }

  private Map<Integer, Long> sumSampledBytes() {
    var sizes = new TreeMap<>(Map.of(table.getId(), sampledRowBytes));
    for (IndexSchema index : table.getIndexes()) {
      sizes.put(
          index.getIndex().id(),
          rowsByKey.values().stream()
              .flatMap(row -> index.computeEntryKeys(row).stream())
              .mapToLong(key -> key.length)
              .sum());
    }
    return sizes;
  }

  private double getRowCount() {
    return sampledKeyCount / sampledRangeCount * partitionCount;
  }

  /** Yields whether another round is needed. */
  private Promise<Boolean> samplePartitions(int firstIndex) {
    List<KeyRange> partitions =
        IntStream.range(firstIndex, firstIndex + PARTITIONS_PER_ROUND)
            .mapToObj(
                index ->
                    KeyRange.forPrefix(
                        Keys.createRelationPrefix(1 + index % partitionCount, table.getId()), 0))
            .toList();
    return Parallel.forEach(
            partitions,
            MAX_CONCURRENT_READ_COUNT,
            range -> ranges.sampleRange(range).map(this::addSample))
        .map(
            _ ->
                rowsByKey.size() < TARGET_ROW_COUNT
                    && sampledRangeCount
                        < Math.min(partitionCount, MAX_ROUND_COUNT * PARTITIONS_PER_ROUND));
  }

  private Unit addSample(RangeSampler.Sample sample) {
    sampledRangeCount++;
    sampledKeyCount += sample.keyCount();
    for (KeyValue item : sample.items()) {
      if (item.rowValue() != null && !rowsByKey.containsKey(item.key())) {
        sampledRowBytes += (long) item.key().length + item.rowValue().length;
        rowsByKey.put(item.key(), table.getRowCodec().decodeRow(item.key(), item.rowValue()));
      }
    }
    return Unit.VALUE;
  }

  /** A sample alone tells the number of distinct values only if most of them repeat in it. */
  private Promise<Optional<Distribution>> estimateDistribution(Column column) {
    SqlType type = SqlType.of(column.type());
    if (rowsByKey.isEmpty()
        || !column.isVisible()
        || !type.isComparable()
        || !type.hasOrderedKey()) {
      return Promise.of(Optional.empty());
    }
    var rowsByValue = new LinkedHashMap<Object, List<Row>>();
    for (Row row : rowsByKey.values()) {
      Object value = row.values()[column.id()];
      if (value != null) {
        rowsByValue
            .computeIfAbsent(ValueOrder.createHashKey(type, value), _ -> new ArrayList<>())
            .add(row);
      }
    }
    var groups = new ArrayList<>(rowsByValue.values());
    // Half a row stands for the NULLs that the sample has missed.
    double valuesFraction = groups.stream().mapToInt(List::size).sum() / (rowsByKey.size() + 0.5);
    int maxGroupSize = groups.stream().mapToInt(List::size).max().orElse(0);
    double maxValueFraction =
        maxGroupSize < MIN_COMMON_ROW_COUNT ? 0 : (double) maxGroupSize / rowsByKey.size();
    Function<Double, Optional<Distribution>> createDistribution =
        distinctCount ->
            Optional.of(
                new Distribution(
                    1 - valuesFraction,
                    valuesFraction / Math.max(1, distinctCount),
                    maxValueFraction));
    KeyCodec key = findKeyStartingWith(column);
    if (key != null) {
      return estimateDistinctCount(column, key, groups).map(createDistribution);
    }
    return Promise.of(
        2 * groups.stream().filter(rows -> rows.size() == 1).count() > groups.size()
            ? Optional.empty()
            : createDistribution.apply((double) groups.size()));
  }

  private @Nullable KeyCodec findKeyStartingWith(Column column) {
    if (table.getTable().primaryKeyColumnIds().getFirst() == column.id()) {
      return table.getPrimaryKeyCodec();
    }
    return table.getIndexes().stream()
        .filter(
            index ->
                index.getIndex().state() == ElementState.PUBLIC
                    && index.getIndex().isPlain()
                    && !index.isLocal()
                    && index.getKeyColumns().getFirst().id() == column.id())
        .map(IndexSchema::getKeyCodec)
        .findFirst()
        .orElse(null);
  }

  /** A row whose value n rows share stands for 1/n distinct values, whatever the table's size. */
  private Promise<Double> estimateDistinctCount(
      Column column, KeyCodec key, List<List<Row>> groups) {
    Collections.shuffle(groups, random);
    double rowsPerSampledRow = getRowCount() / rowsByKey.size();
    return Parallel.map(
            groups.subList(0, Math.min(groups.size(), COUNTED_VALUE_COUNT)),
            MAX_CONCURRENT_READ_COUNT,
            rows -> {
              byte[] prefix =
                  requireNonNull(
                      key.encodePrefix(new Object[] {rows.getFirst().values()[column.id()]}));
              // One walk may count far too few keys, but a value in many partitions is common.
              double minRowCount =
                  rowsPerSampledRow
                      * (double)
                          (rows.stream()
                                  .map(row -> Keys.getPartitionId(row.key()))
                                  .distinct()
                                  .count()
                              - 1);
              return ranges
                  .estimateKeyCount(
                      KeyRange.forPrefix(
                          prefix, key.getRelationId() == table.getId() ? 0 : table.getId()),
                      WALKS_PER_COLUMN / Math.min(groups.size(), COUNTED_VALUE_COUNT))
                  .map(
                      keyCount ->
                          rowsPerSampledRow
                              * rows.size()
                              / Math.max(Math.max(1, minRowCount), keyCount));
            })
        .map(
            counts ->
                groups.size()
                    * Math.max(
                        1, counts.stream().mapToDouble(Double::doubleValue).average().orElse(0)));
  }
}
