package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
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
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every table from a replication slot. Each change must find its old row, and the result
 * must be the stored tables. A second slot, created under the faults, must have exactly the
 * transactions after its snapshot, with the same LSNs (L5).
 */
public final class StreamChecker {
  static final String PUBLICATION_NAME = "everything";

  private static final long MAX_SECOND_SLOT_DELAY_MILLIS = 10_000;
  private static final long CATCH_UP_TIMEOUT_MILLIS = 60_000;

  private record Commit(long timestamp, long lsn, int changeCount) {
    static Commit of(DecodedTransaction transaction) {
      return new Commit(
          transaction.source().timestamp(),
          transaction.source().commitLsn(),
          transaction.changes().size());
    }
  }

  private final SimulatedCluster cluster;
  private final SlotConsumer firstConsumer;
  private final SlotConsumer secondConsumer;
  private final List<Commit> firstCommits = new ArrayList<>();
  private final List<Commit> secondCommits = new ArrayList<>();

  /** Null for a deleted row. */
  private final NavigableMap<byte[], byte @Nullable []> valuesByKey = new TreeMap<>(Bytes.ORDER);

  /** The rows that rewrites have copied, which no stream carries. */
  private final NavigableMap<byte[], byte[]> copiedValuesByKey = new TreeMap<>(Bytes.ORDER);

  private EventLoop.@Nullable Timer secondSlotTimer;

  public StreamChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    firstConsumer = new SlotConsumer(cluster, "first", this::applyTransaction);
    secondConsumer =
        new SlotConsumer(
            cluster, "second", transaction -> secondCommits.add(Commit.of(transaction)));
  }

  /** Must precede the first write. */
  public void start(SimulatedConnection connection) {
    connection.query("CREATE PUBLICATION %s FOR ALL TABLES".formatted(PUBLICATION_NAME));
    cluster.addEffectListener(this::recordCopies);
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

  /**
   * Must follow the last write. Returns the number of transactions that were checked, or 0 if a
   * full disk has invalidated the slot.
   */
  public int checkTables(SimulatedConnection connection, AppliedChangeChecker replicas) {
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
    long snapshotTimestamp = requireNonNull(secondConsumer.findSlot()).position().timestamp();
    List<Commit> expected =
        firstCommits.stream().filter(commit -> commit.timestamp > snapshotTimestamp).toList();
    checkInvariant(
        secondConsumer.isLost() || expected.equals(secondCommits),
        "the second slot has %s instead of %s",
        secondCommits,
        expected);
    return firstCommits.size();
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
    firstCommits.add(Commit.of(transaction));
    for (DecodedTransaction.Change change : transaction.changes()) {
      checkRow(change.key(), change.oldValue());
      valuesByKey.put(change.key(), change.newValue());
    }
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

  private void recordCopies(Effect effect) {
    if (!(effect instanceof Effect.Commit commit) || commit.mutation().details() == null) {
      return;
    }
    Schema schema = cluster.findSchema(commit.mutation().details().catalogVersion());
    for (Write write : commit.mutation().writes()) {
      TableSchema table = schema == null ? null : schema.findTable(Keys.getRelationId(write.key()));
      // The decision of a migration sorts before its rows, which are not copies.
      if (table == null || table.getTable().isVisible() || !(write instanceof Write.PutRow put)) {
        return;
      }
      copiedValuesByKey.put(
          put.key(), RowCodec.createStoredValue(commit.timestamp(), put.payload()));
    }
  }
}
