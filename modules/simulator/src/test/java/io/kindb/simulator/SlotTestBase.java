package io.kindb.simulator;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Row;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.control.stream.SlotReader;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.spill.SpillDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A cluster with the slot and the publication {@code feed}, which a subclass creates. */
abstract class SlotTestBase {
  final SimulatedCluster cluster;
  final Simulation simulation;
  final SimulatedConnection connection;
  boolean joinsTransactions = true;

  SlotTestBase() {
    this(SimulatedCluster.start(1, 3, 32));
  }

  SlotTestBase(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    connection = cluster.connect(0);
  }

  void createSlot() {
    connection.query("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
  }

  SlotReader openSlot(int nodeIndex) {
    return openSlot(nodeIndex, /* startLsn= */ 0);
  }

  SlotReader openSlot(int nodeIndex, long startLsn) {
    return openSlot(nodeIndex, "feed", startLsn);
  }

  SlotReader openSlot(int nodeIndex, String slotName, long startLsn) {
    return runOnNode(
        nodeIndex,
        slots ->
            slots.openSlot(
                slotName,
                DatabaseEntry.DEFAULT.id(),
                new ReplicationSlot.Owner(0, nodeIndex),
                List.of("feed"),
                startLsn,
                joinsTransactions,
                cluster.getMachine(nodeIndex).getProcess().getDisk(),
                SpillDirectory.NAME,
                /* cancellationCheck= */ () -> {}));
  }

  List<String> readChanges(int nodeIndex, SlotReader reader) {
    return readTransactions(nodeIndex, reader).stream().flatMap(List::stream).toList();
  }

  List<List<String>> readTransactions(int nodeIndex, SlotReader reader) {
    return readDecodedTransactions(nodeIndex, reader).stream()
        .map(transaction -> transaction.changes().stream().map(SlotTestBase::formatChange).toList())
        .toList();
  }

  /** Reads up to the current LSN. */
  List<DecodedTransaction> readDecodedTransactions(int nodeIndex, SlotReader reader) {
    var transactions = new ArrayList<DecodedTransaction>();
    long endLsn = runOnNode(nodeIndex, ReplicationSlots::readCurrentLsn);
    runOnNode(
        nodeIndex,
        _ ->
            Promise.repeatWhile(
                () ->
                    reader
                        .readTransactions(
                            transaction -> {
                              transactions.add(transaction);
                              return Promise.done();
                            })
                        .map(lsn -> lsn < endLsn)));
    return transactions;
  }

  void deleteWithStalledCascade(String delete) {
    stallCascades(/* delayMillis= */ 1_000_000);
    connection.query("SET cascade_wait = 0");
    connection.query(delete);
  }

  void stallCascades(int delayMillis) {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? delayMillis
                : 0);
  }

  void finishCascade() {
    simulation.setCallDelay(_ -> 0);
    while (!connection.query("TABLE kindb.cascades").isEmpty()) {
      simulation.runFor(100);
    }
  }

  private static String formatChange(DecodedTransaction.Change change) {
    Row row = change.newValue() == null ? change.decodeOldRow() : change.decodeNewRow();
    return "%s %s %s"
        .formatted(change.getOperation(), change.table().getTable().name(), row.values()[0]);
  }

  <T> T runOnNode(int nodeIndex, Function<ReplicationSlots, Promise<T>> operation) {
    var result = new Promise<T>();
    EventLoop loop = cluster.getMachine(nodeIndex).getProcess().getEventLoop(0);
    loop.execute(
        () ->
            Promise.start(() -> operation.apply(cluster.getNode(nodeIndex).getSlots(loop)))
                .forwardTo(result));
    return simulation.await(result);
  }
}
