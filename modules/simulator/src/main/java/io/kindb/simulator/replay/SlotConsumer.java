package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.server.Node;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.spill.SpillDirectory;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replication slot through random nodes, reconnects often, and confirms only some
 * positions.
 */
final class SlotConsumer {
  private static final long MAX_CONNECTION_MILLIS = 8_000;
  private static final long RECONNECT_DELAY_MILLIS = 200;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final String namePrefix;
  private final boolean delaysDeletes;
  private final Consumer<DecodedTransaction> listener;
  private @Nullable ReplicationSlot slot;

  /** An earlier connection may continue on its node, but has no effect on the consumer. */
  private int connectionNumber;

  private long lsn;
  private boolean isLost;

  SlotConsumer(
      SimulatedCluster cluster,
      String namePrefix,
      boolean delaysDeletes,
      Consumer<DecodedTransaction> listener) {
    this.delaysDeletes = delaysDeletes;
    this.cluster = cluster;
    this.namePrefix = namePrefix;
    this.listener = listener;
    simulation = cluster.getSimulation();
  }

  /** Returns the slot as it was created, or null before that. */
  @Nullable ReplicationSlot findSlot() {
    return slot;
  }

  boolean isLost() {
    return isLost;
  }

  boolean hasReached(long endLsn) {
    return isLost || lsn >= endLsn;
  }

  /** Ends the connection, and opens no other until {@link #connect}. */
  void disconnect() {
    connectionNumber++;
  }

  void connect() {
    int number = ++connectionNumber;
    int nodeIndex = simulation.getRandom().nextInt(cluster.getNodeCount());
    if (!cluster.isReady(nodeIndex)) {
      scheduleReconnect(number, RECONNECT_DELAY_MILLIS);
      return;
    }
    long durationMillis = simulation.getRandom().nextLong(MAX_CONNECTION_MILLIS);
    scheduleReconnect(number, durationMillis);
    EventLoop loop = cluster.getMachine(nodeIndex).getProcess().getEventLoop(0);
    Node node = cluster.getNode(nodeIndex);
    Disk disk = cluster.getMachine(nodeIndex).getProcess().getDisk();
    loop.execute(
        () ->
            Promise.start(
                    () ->
                        slot == null
                            ? createSlot(node, loop, number)
                            : readSlot(node, loop, disk, number, durationMillis))
                .onComplete(
                    (_, failure) -> {
                      if (failure instanceof SqlException error) {
                        isLost |=
                            number == connectionNumber
                                && slot != null
                                && error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
                      } else if (failure != null) {
                        loop.reportDefect("a slot's consumer", failure);
                      }
                      scheduleReconnect(number, RECONNECT_DELAY_MILLIS);
                    }));
  }

  private void scheduleReconnect(int number, long delayMillis) {
    simulation.schedule(
        delayMillis,
        () -> {
          if (number == connectionNumber && !isLost) {
            connect();
          }
        });
  }

  private Promise<Unit> createSlot(Node node, EventLoop loop, int number) {
    Transaction transaction =
        node.getDatabase(loop).beginTransaction(IsolationLevel.REPEATABLE_READ);
    var settings = new StatementSettings(0, 0, new Cancellation(), _ -> {});
    var owner = new ReplicationSlot.Owner(0, number);
    return node.getSlots(loop)
        .createSlot(
            namePrefix + number,
            DatabaseEntry.DEFAULT.id(),
            /* isTemporary= */ false,
            delaysDeletes,
            owner,
            () -> transaction.takeSnapshot(settings, /* isShared= */ false),
            () -> checkCurrent(number))
        .andFinally(transaction::rollback)
        .then(
            created -> {
              if (slot != null) {
                return node.getSlots(loop).dropSlot(created.name(), owner);
              }
              slot = created;
              return Promise.done();
            });
  }

  private Promise<Unit> readSlot(
      Node node, EventLoop loop, Disk disk, int number, long durationMillis) {
    return node.getSlots(loop)
        .openSlot(
            requireNonNull(slot).name(),
            DatabaseEntry.DEFAULT.id(),
            new ReplicationSlot.Owner(0, number),
            List.of(StreamChecker.PUBLICATION_NAME),
            lsn,
            /* joinsTransactions= */ true,
            disk,
            SpillDirectory.NAME,
            /* cancellationCheck= */ () -> {})
        .then(
            reader -> {
              loop.schedule(durationMillis, reader::close);
              var parts = new ArrayList<DecodedTransaction>();
              return Promise.repeatWhile(
                  () ->
                      reader
                          .readTransactions(part -> acceptPart(number, part, parts))
                          .then(
                              endLsn -> {
                                checkCurrent(number);
                                lsn = Math.max(lsn, endLsn);
                                if (simulation.getRandom().nextInt(4) == 0) {
                                  reader.confirmLsn(lsn - simulation.getRandom().nextInt(2));
                                  return reader.storePosition().map(_ -> true);
                                }
                                return Promise.of(true);
                              }));
            });
  }

  private Promise<Unit> acceptPart(
      int number, DecodedTransaction part, List<DecodedTransaction> parts) {
    checkCurrent(number);
    parts.add(part);
    if (part.isContinued()) {
      return Promise.done();
    }
    var transaction =
        new DecodedTransaction(
            parts.getFirst().source(),
            parts.stream().flatMap(earlier -> earlier.truncatedTables().stream()).toList(),
            parts.stream().flatMap(earlier -> earlier.changes().stream()).toList(),
            /* isContinued= */ false);
    parts.clear();
    checkInvariant(
        transaction.source().beginLsn() > lsn,
        "beginLsn=%d is not above the consumer's lsn=%d",
        transaction.source().beginLsn(),
        lsn);
    lsn = transaction.source().getEndLsn();
    listener.accept(transaction);
    return Promise.done();
  }

  private void checkCurrent(int number) {
    if (number != connectionNumber) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the consumer has disconnected");
    }
  }
}
