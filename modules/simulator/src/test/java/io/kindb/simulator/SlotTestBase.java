package io.kindb.simulator;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.control.stream.SlotReader;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A cluster with the slot and the publication {@code feed}, which a subclass creates. */
abstract class SlotTestBase {
  final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 32);
  final Simulation simulation = cluster.getSimulation();
  final SimulatedConnection connection = cluster.connect(0);

  void createSlot() {
    connection.query("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
  }

  SlotReader openSlot(int nodeIndex) {
    return runOnNode(
        nodeIndex,
        slots ->
            slots.openSlot(
                "feed",
                DatabaseEntry.DEFAULT.id(),
                new ReplicationSlot.Owner(0, nodeIndex),
                List.of("feed"),
                0));
  }

  List<String> readChanges(int nodeIndex, SlotReader reader) {
    return readTransactions(nodeIndex, reader).stream().flatMap(List::stream).toList();
  }

  /** Reads up to the current LSN. */
  List<List<String>> readTransactions(int nodeIndex, SlotReader reader) {
    var transactions = new ArrayList<List<String>>();
    long endLsn = runOnNode(nodeIndex, ReplicationSlots::readCurrentLsn);
    runOnNode(
        nodeIndex,
        _ ->
            Promise.repeatWhile(
                () ->
                    reader
                        .readTransactions(
                            transaction -> {
                              var lines = new ArrayList<String>();
                              transactions.add(lines);
                              for (DecodedTransaction.Change change : transaction.changes()) {
                                lines.add(
                                    "%s %s %s"
                                        .formatted(
                                            change.getOperation(),
                                            change.table().getTable().name(),
                                            (change.newValue() == null
                                                    ? change.decodeOldRow().values()
                                                    : change.decodeNewRow().values())
                                                [0]));
                              }
                              return Promise.done();
                            })
                        .map(lsn -> lsn < endLsn)));
    return transactions;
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
