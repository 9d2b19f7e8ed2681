package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.Lsns;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every table from a replication slot. Each change must find its old row, and the result
 * must be the stored tables. Every commit must leave the foreign keys valid (L6). A second slot in
 * plain commit order, created under the faults, must have exactly the changes after its snapshot,
 * with the same LSNs (L5).
 */
public final class StreamChecker {
  static final String PUBLICATION_NAME = "everything";

  private static final long MAX_SECOND_SLOT_DELAY_MILLIS = 10_000;
  private static final long CATCH_UP_TIMEOUT_MILLIS = 60_000;

  private final SimulatedCluster cluster;
  private final SlotConsumer firstConsumer;
  private final SlotConsumer secondConsumer;
  private final List<DecodedTransaction> firstCommits = new ArrayList<>();
  private final List<DecodedTransaction> secondCommits = new ArrayList<>();

  /** Null for a deleted row. */
  private final NavigableMap<byte[], byte @Nullable []> valuesByKey = new TreeMap<>(Bytes.ORDER);

  /** The rows that rewrites have copied, which no stream carries. */
  private final NavigableMap<byte[], byte[]> copiedValuesByKey = new TreeMap<>(Bytes.ORDER);

  private final NavigableMap<byte[], Long> copyTimestampsByKey = new TreeMap<>(Bytes.ORDER);

  /** After a power loss, a replica can apply a commit before any node has its catalog version. */
  private final Map<Long, List<Effect.Commit>> unclassifiedCommitsByVersion = new TreeMap<>();

  private final StreamReferenceChecker references;

  private EventLoop.@Nullable Timer secondSlotTimer;

  public StreamChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    references = new StreamReferenceChecker(this::listRows);
    firstConsumer =
        new SlotConsumer(cluster, "first", /* delaysDeletes= */ true, this::applyTransaction);
    secondConsumer =
        new SlotConsumer(cluster, "second", /* delaysDeletes= */ false, secondCommits::add);
  }

  /** Must precede the first write. */
  public void start(SimulatedConnection connection) {
    connection.query("CREATE PUBLICATION %s FOR ALL TABLES".formatted(PUBLICATION_NAME));
    cluster.addEffectListener(this::recordEffect);
    Simulation simulation = cluster.getSimulation();
    firstConsumer.connect();
    simulation.runUntil(() -> firstConsumer.findSlot() != null);
    secondSlotTimer =
        simulation.schedule(
            simulation.getRandom().nextLong(MAX_SECOND_SLOT_DELAY_MILLIS), secondConsumer::connect);
  }

  /** Stops the writes of the slots' positions, so that the cluster can become idle. */
  public void pause() {
    requireNonNull(secondSlotTimer).cancel();
    firstConsumer.disconnect();
    secondConsumer.disconnect();
  }

  /** Reads both slots to their end. Must follow the last write. */
  public void readRemainingChanges(SimulatedConnection connection) {
    firstConsumer.connect();
    secondConsumer.connect();
    long endLsn =
        Lsns.parseLsn(
            (String)
                requireNonNull(
                    connection.query("SELECT pg_current_wal_lsn()").getFirst().getFirst()));
    cluster
        .getSimulation()
        .runUntil(
            () -> firstConsumer.hasReached(endLsn) && secondConsumer.hasReached(endLsn),
            CATCH_UP_TIMEOUT_MILLIS);
    // No change may follow endLsn.
    pause();
  }

  /**
   * Returns the number of transactions that were checked, or 0 if a full disk has invalidated the
   * slot.
   */
  public int checkTables(AppliedChangeChecker replicas) {
    if (firstConsumer.isLost()) {
      return 0;
    }
    Schema schema = cluster.getLatestSchema();
    for (int partitionId = 1; partitionId <= schema.getPartitionCount(); partitionId++) {
      for (TableSchema table : schema.getTables()) {
        checkRows(
            replicas.getReplicaStorage(partitionId),
            Keys.createRelationPrefix(partitionId, table.getId()));
      }
    }
    if (!secondConsumer.isLost()) {
      compareSlots();
    }
    return firstCommits.size();
  }

  public boolean hasLostSlot() {
    return firstConsumer.isLost() || secondConsumer.isLost();
  }

  public long countDelayedDeletes() {
    return firstCommits.stream()
        .mapToLong(commit -> commit.changes().stream().filter(change -> change.lsn() != 0).count())
        .sum();
  }

  /** A delayed delete has an LSN of the transaction in which the second slot must have it. */
  private void compareSlots() {
    var unmatchedKeysByLsn = new TreeMap<Long, List<String>>();
    for (DecodedTransaction commit : secondCommits) {
      unmatchedKeysByLsn.put(
          commit.source().commitLsn(),
          commit.changes().stream()
              .map(StreamChecker::describeChange)
              .collect(Collectors.toCollection(ArrayList::new)));
    }
    long startLsn = requireNonNull(secondConsumer.findSlot()).position().lsn();
    for (DecodedTransaction commit : firstCommits) {
      for (DecodedTransaction.Change change : commit.changes()) {
        long lsn = change.lsn() != 0 ? change.lsn() : commit.source().commitLsn();
        Map.Entry<Long, List<String>> match = unmatchedKeysByLsn.ceilingEntry(lsn);
        checkInvariant(
            lsn <= startLsn
                || (match != null
                    && (change.lsn() != 0 || match.getKey() == lsn)
                    && match.getValue().remove(describeChange(change))),
            "the second slot lacks %s at lsn=%d",
            describeChange(change),
            lsn);
      }
    }
    unmatchedKeysByLsn.values().removeIf(List::isEmpty);
    checkInvariant(unmatchedKeysByLsn.isEmpty(), "only the second slot has %s", unmatchedKeysByLsn);
  }

  private static String describeChange(DecodedTransaction.Change change) {
    return change.getOperation() + " " + Bytes.formatHex(change.key());
  }

  /** Lists the rows that the consumer has of {@code table} at {@code timestamp}. */
  private List<Row> listRows(TableSchema table, long timestamp) {
    var rows = new ArrayList<Row>();
    for (int partitionId = 1;
        partitionId <= cluster.getLatestSchema().getPartitionCount();
        partitionId++) {
      byte[] prefix = Keys.createRelationPrefix(partitionId, table.getId());
      byte[] endKey = Bytes.computePrefixEnd(prefix);
      var values = new TreeMap<byte[], byte @Nullable []>(copiedValuesByKey.subMap(prefix, endKey));
      values.putAll(valuesByKey.subMap(prefix, endKey));
      values.forEach(
          (key, value) -> {
            if (value != null && RowCodec.getVersion(value) <= timestamp) {
              rows.add(table.getRowCodec().decodeRow(key, value));
            }
          });
    }
    return rows;
  }

  private void checkRows(StorageReader storage, byte[] prefix) {
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    valuesByKey.subMap(prefix, endKey).keySet().forEach(key -> checkRow(key, storage.get(key)));
    storage.scan(
        prefix,
        endKey,
        /* descending= */ false,
        (key, storedValue) -> {
          checkRow(key, storedValue);
          return true;
        });
  }

  private void applyTransaction(DecodedTransaction transaction) {
    classifyCommits();
    firstCommits.add(transaction);
    for (DecodedTransaction.Change change : transaction.changes()) {
      checkRow(change.oldKey(), change.oldValue());
      valuesByKey.put(change.oldKey(), null);
      checkRow(change.key(), null);
      valuesByKey.put(change.key(), change.newValue());
    }
    references.checkCommit(transaction);
  }

  private void checkRow(byte[] key, byte @Nullable [] actual) {
    byte[] rebuilt =
        valuesByKey.containsKey(key) ? valuesByKey.get(key) : copiedValuesByKey.get(key);
    if (!Arrays.equals(rebuilt, actual)) {
      throw new AssertionError(
          "the stream gives key=%s version=%d, but it has version=%d"
              .formatted(
                  Bytes.formatHex(key),
                  rebuilt == null ? 0 : RowCodec.getVersion(rebuilt),
                  actual == null ? 0 : RowCodec.getVersion(actual)));
    }
  }

  private void recordEffect(Effect effect) {
    if (effect instanceof Effect.Commit commit && commit.mutation().details() != null) {
      unclassifiedCommitsByVersion
          .computeIfAbsent(commit.mutation().details().catalogVersion(), _ -> new ArrayList<>())
          .add(commit);
    }
    classifyCommits();
  }

  private void classifyCommits() {
    for (long version : List.copyOf(unclassifiedCommitsByVersion.keySet())) {
      Schema schema = cluster.findSchema(version);
      if (schema != null) {
        requireNonNull(unclassifiedCommitsByVersion.remove(version))
            .forEach(commit -> recordCopies(commit, schema));
      }
    }
  }

  private void recordCopies(Effect.Commit commit, Schema schema) {
    for (Write write : commit.mutation().writes()) {
      TableSchema table = schema.findTable(Keys.getRelationId(write.key()));
      // The decision of a migration sorts before its rows, which are not copies.
      if (table == null || table.getTable().isVisible()) {
        return;
      }
      // A replica that is behind reports earlier copies of the row later.
      if (copyTimestampsByKey.merge(write.key(), commit.timestamp(), Math::max)
          > commit.timestamp()) {
        continue;
      }
      if (write instanceof Write.PutRow(byte[] key, byte[] payload)) {
        copiedValuesByKey.put(key, RowCodec.createStoredValue(commit.timestamp(), payload));
      } else {
        copiedValuesByKey.remove(write.key());
      }
    }
  }
}
