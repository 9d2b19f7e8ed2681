package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Increments counters, and reads them through any node. A read must include every increment that
 * was acknowledged before it began (I6), and no increment may apply twice (I5).
 */
final class CounterWorkload implements Workload {
  private static final int COUNTER_COUNT = 4;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private final long[] minValues = new long[COUNTER_COUNT];
  private final long[] maxValues = new long[COUNTER_COUNT];

  CounterWorkload(SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    random = cluster.getSimulation().getRandom();
    faults.addWakeListener(this::startReads);
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    List.of(
            "CREATE TABLE counters (id integer PRIMARY KEY, value bigint NOT NULL)",
            "INSERT INTO counters SELECT id, 0 FROM generate_series(0, %d) id"
                .formatted(COUNTER_COUNT - 1))
        .forEach(connection::query);
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(1, 400, this::runIncrement));
  }

  /** Some increments race with others of the same counter, which must queue for its row. */
  private Promise<Unit> runIncrement(Client client) {
    int id = random.nextInt(COUNTER_COUNT);
    var increments = new ArrayList<>(List.of(runIncrement(id, false, client::execute)));
    for (int count = random.nextInt(6) == 0 ? random.nextInt(1, 5) : 0; count > 0; count--) {
      SimulatedConnection connection = cluster.connect(random.nextInt(cluster.getSqlNodeCount()));
      increments.add(
          runIncrement(id, random.nextInt(3) == 0, connection::execute)
              .andFinally(connection::close));
    }
    return Promise.all(increments).map(_ -> Unit.VALUE);
  }

  /** The read that follows the increment can arrive before the commit's timestamp does. */
  private Promise<Unit> runIncrement(
      int id, boolean usesBlock, Function<String, Promise<SqlResult>> executor) {
    maxValues[id]++;
    String update = "UPDATE counters SET value = value + 1 WHERE id = " + id;
    return executor
        .apply(usesBlock ? "BEGIN; %s; COMMIT".formatted(update) : update)
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                result.requireSuccess();
                minValues[id]++;
                startRead(
                    random.nextInt(cluster.getSqlNodeCount()),
                    random.nextInt(4) == 0
                        ? "ORDER BY id LIMIT " + (id + 1)
                        : "WHERE id IN (%d, %d)".formatted(id, random.nextInt(COUNTER_COUNT)));
              } else if (!result.isOutcomeUnknown()) {
                maxValues[id]--;
              }
              return Unit.VALUE;
            });
  }

  /**
   * Reads each counter alone, so that a deposed leader on the node needs no other node to answer.
   */
  private void startReads(int nodeIndex) {
    for (int id = 0; id < COUNTER_COUNT; id++) {
      startRead(nodeIndex, "WHERE id IN (%d)".formatted(id));
    }
  }

  private void startRead(int nodeIndex, String clauses) {
    long[] initialMinValues = minValues.clone();
    SimulatedConnection connection = cluster.connect(nodeIndex);
    connection
        .execute("SELECT id, value FROM counters " + clauses)
        .onValue(
            result -> {
              connection.close();
              if (!result.isTransientFailure()) {
                result.requireSuccess().rows().forEach(row -> checkRow(row, initialMinValues));
              }
            });
  }

  private void checkRow(List<@Nullable Object> row, long[] initialMinValues) {
    int id = ((Long) requireNonNull(row.getFirst())).intValue();
    long value = (Long) requireNonNull(row.getLast());
    checkInvariant(
        initialMinValues[id] <= value && value <= maxValues[id],
        "counter id=%d has value=%d outside [%d, %d]",
        id,
        value,
        initialMinValues[id],
        maxValues[id]);
    statistics.countEvent("counter checked");
  }
}
