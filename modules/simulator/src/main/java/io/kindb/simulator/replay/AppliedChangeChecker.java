package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every table from the changes that the replicas report, using their timestamps and not
 * their order. The result must be the stored tables at the end, and must contain the rows that a
 * scan has returned at its timestamp. A backup or a change stream depends on both.
 */
public final class AppliedChangeChecker {
  private record Version(long timestamp, int valueHash) {
    static Version of(byte @Nullable [] storedValue) {
      return storedValue == null
          ? ABSENT
          : new Version(RowCodec.getVersion(storedValue), Arrays.hashCode(storedValue));
    }
  }

  private record RangeRemoval(long timestamp, Effect.KeySpan range) {}

  private record ScannedRow(long timestamp, byte[] key, Version version) {}

  private record ChangePage(int partitionId, long afterTimestamp, PartitionResponse.Changes page) {}

  private static final Version ABSENT = new Version(0, 0);

  private final SimulatedCluster cluster;
  private final NavigableMap<byte[], NavigableMap<Long, Version>> versionsByKey =
      new TreeMap<>(Bytes.ORDER);
  private final Map<Integer, NavigableMap<Long, Map<TransactionId, Integer>>>
      rowCountsByPartitionId = new HashMap<>();
  private final List<RangeRemoval> rangeRemovals = new ArrayList<>();
  private final List<ScannedRow> scannedRows = new ArrayList<>();
  private final List<ChangePage> changePages = new ArrayList<>();

  /** Must be created before the first write. */
  public AppliedChangeChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.setChangeListener(this::recordChange);
    cluster
        .getSimulation()
        .addCallObserver(
            (_, _, request, response) -> {
              if (request instanceof PartitionRequest.Envelope envelope
                  && envelope.request() instanceof PartitionRequest.ScanRows) {
                response.onComplete((value, _) -> recordScan(value));
              }
            });
  }

  /** Must be called when every replica has applied its whole log, and none is moving. */
  public void checkTables() {
    for (RangeRemoval removal : rangeRemovals) {
      versionsByKey
          .subMap(removal.range.startKey(), removal.range.endKey())
          .values()
          .forEach(versions -> versions.put(removal.timestamp, ABSENT));
    }
    for (ScannedRow row : scannedRows) {
      checkVersion(row.key, row.timestamp, row.version);
    }
    changePages.forEach(this::checkPage);
    Schema schema = cluster.getLatestSchema();
    for (int partitionId = 1; partitionId <= schema.getPartitionCount(); partitionId++) {
      StorageReader storage = getReplicaStorage(partitionId);
      for (TableSchema table : schema.getTables()) {
        checkStoredRows(storage, Keys.createRelationPrefix(partitionId, table.getId()));
      }
    }
  }

  /**
   * Returns a checker for a cluster that is about to be restored to {@code timestamp}. That must
   * end with this cluster's changes up to there, and with no others but its own later ones.
   */
  public AppliedChangeChecker createRestoreChecker(SimulatedCluster restored, long timestamp) {
    var checker = new AppliedChangeChecker(restored);
    versionsByKey.forEach(
        (key, versions) ->
            checker.versionsByKey.put(key, new TreeMap<>(versions.headMap(timestamp, true))));
    rangeRemovals.stream()
        .filter(removal -> removal.timestamp <= timestamp)
        .forEach(checker.rangeRemovals::add);
    restored.setChangeListener(
        (changeTimestamp, id, writes, ranges) -> {
          if (changeTimestamp > timestamp) {
            checker.recordChange(changeTimestamp, id, writes, ranges);
          }
        });
    return checker;
  }

  /** Returns the timestamps of all changes from {@code minTimestamp} to {@code maxTimestamp}. */
  public List<Long> listTimestamps(long minTimestamp, long maxTimestamp) {
    return versionsByKey.values().stream()
        .flatMap(versions -> versions.subMap(minTimestamp, maxTimestamp + 1).keySet().stream())
        .distinct()
        .toList();
  }

  /** Returns how many changes the readers of the change log have received. */
  public int countReadChanges() {
    return changePages.stream().mapToInt(read -> read.page.changes().size()).sum();
  }

  void recordPage(int partitionId, long afterTimestamp, PartitionResponse.Changes page) {
    changePages.add(new ChangePage(partitionId, afterTimestamp, page));
  }

  /** A page has every change of its interval once, in order, with the row before and after it. */
  private void checkPage(ChangePage read) {
    int rowCount = 0;
    long previousTimestamp = read.afterTimestamp + 1;
    for (CommittedChange change : read.page.changes()) {
      long timestamp = change.timestamp();
      checkInvariant(
          previousTimestamp <= timestamp && timestamp <= read.page.resolvedTimestamp(),
          "timestamp=%d is out of order in %s",
          timestamp,
          read);
      previousTimestamp = timestamp;
      for (CommittedChange.Row row : change.rows()) {
        checkVersion(row.key(), timestamp - 1, Version.of(row.oldValue()));
        checkVersion(row.key(), timestamp, Version.of(row.newValue()));
        rowCount++;
      }
    }
    int expectedCount =
        getRowCounts(read.partitionId)
            .subMap(read.afterTimestamp, false, read.page.resolvedTimestamp(), true)
            .values()
            .stream()
            .flatMap(counts -> counts.values().stream())
            .mapToInt(count -> count)
            .sum();
    checkInvariant(
        rowCount == expectedCount,
        "%s has rowCount=%d instead of %d",
        read,
        rowCount,
        expectedCount);
  }

  /** Returns the number of rows that each transaction has changed, by commit timestamp. */
  private NavigableMap<Long, Map<TransactionId, Integer>> getRowCounts(int partitionId) {
    return rowCountsByPartitionId.computeIfAbsent(partitionId, _ -> new TreeMap<>());
  }

  private void recordChange(
      long timestamp,
      @Nullable TransactionId transactionId,
      List<Write> writes,
      List<Effect.KeySpan> removedRanges) {
    boolean removesRows = !removedRanges.isEmpty();
    for (Write write : writes) {
      if (write instanceof Write.PutRow(byte[] key, byte[] payload)) {
        addVersion(key, timestamp, Version.of(RowCodec.createStoredValue(timestamp, payload)));
      } else if (write instanceof Write.RemoveRow(byte[] key)) {
        addVersion(key, timestamp, ABSENT);
        removesRows = true;
      }
    }
    List<Write> rowWrites =
        writes.stream()
            .filter(write -> write instanceof Write.PutRow || write instanceof Write.RemoveRow)
            .toList();
    if (transactionId != null && !rowWrites.isEmpty()) {
      getRowCounts(Keys.getPartitionId(rowWrites.getFirst().key()))
          .computeIfAbsent(timestamp, _ -> new TreeMap<>())
          .put(transactionId, rowWrites.size());
    }
    removedRanges.forEach(range -> rangeRemovals.add(new RangeRemoval(timestamp, range)));
    checkInvariant(
        !removesRows || transactionId != null,
        "the removal of rows at timestamp=%d has no transactionId",
        timestamp);
  }

  private void addVersion(byte[] key, long timestamp, Version version) {
    versionsByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(timestamp, version);
  }

  private void recordScan(@Nullable Object response) {
    if (response instanceof PartitionResponse.Page page) {
      for (int index = 0; index < page.keys().size(); index++) {
        byte[] storedValue = page.values().get(index);
        if (storedValue != null) {
          scannedRows.add(
              new ScannedRow(page.timestamp(), page.keys().get(index), Version.of(storedValue)));
        }
      }
    }
  }

  private void checkStoredRows(StorageReader storage, byte[] prefix) {
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    var storedVersions = new TreeMap<byte[], Version>(Bytes.ORDER);
    versionsByKey.subMap(prefix, endKey).keySet().forEach(key -> storedVersions.put(key, ABSENT));
    storage.scan(
        prefix,
        endKey,
        /* descending= */ false,
        (key, storedValue) -> {
          storedVersions.put(key, Version.of(storedValue));
          return true;
        });
    storedVersions.forEach((key, version) -> checkVersion(key, Long.MAX_VALUE, version));
  }

  private void checkVersion(byte[] key, long timestamp, Version actual) {
    Map.Entry<Long, Version> change =
        versionsByKey.getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(timestamp);
    Version expected = change == null ? ABSENT : change.getValue();
    if (!actual.equals(expected)) {
      throw new AssertionError(
          "the applied changes give key=%s %s at timestamp=%d, but it has %s"
              .formatted(Bytes.formatHex(key), expected, timestamp, actual));
    }
  }

  StorageReader getReplicaStorage(int partitionId) {
    int nodeIndex =
        IntStream.range(0, cluster.getNodeCount())
            .filter(index -> cluster.isReady(index) && holdsReplica(index, partitionId))
            .findFirst()
            .orElseThrow();
    SimulatedProcess process = cluster.getMachine(nodeIndex).getProcess();
    return process
        .getStorage()
        .getSession(process.getEventLoop(partitionId % process.getEventLoops().size()));
  }

  /** A node can learn late that its replica has moved away, so the majority's placement counts. */
  private boolean holdsReplica(int nodeIndex, int partitionId) {
    int[] readyIndexes =
        IntStream.range(0, cluster.getNodeCount()).filter(cluster::isReady).toArray();
    long agreeingCount =
        Arrays.stream(readyIndexes)
            .flatMap(
                index ->
                    Arrays.stream(
                        cluster.getNode(index).getClusterView().getReplicaNodeIds(partitionId)))
            .filter(nodeId -> nodeId == cluster.getNodeId(nodeIndex))
            .count();
    return 2 * agreeingCount > readyIndexes.length;
  }
}
