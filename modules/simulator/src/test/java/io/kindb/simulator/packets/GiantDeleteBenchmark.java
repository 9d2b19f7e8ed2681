package io.kindb.simulator.packets;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;

/**
 * Prints the simulated time of a giant delete, and the latency of the mix before and during it. The
 * arguments are the network of {@link MixLatencyBenchmark}, and the mix's requests per millisecond.
 * The property {@code nodes} scales the 500,000 descendants and 4,096 partitions of 48 nodes.
 */
final class GiantDeleteBenchmark {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 48);
  private static final int FIRST_ID = 10_000_000;
  private static final int USER_COUNT = 35_000 * NODE_COUNT / 48;
  private static final int PROJECT_COUNT = 11_000 * NODE_COUNT / 48;
  private static final int TASK_COUNT = 80_000 * NODE_COUNT / 48;
  private static final int COMMENT_COUNT = 374_000 * NODE_COUNT / 48;
  private static final int ROWS_PER_INSERT = 20_000;
  private static final long MEMORY_BUDGET_BYTES = 1L << 30;
  private static final long SLOW_NODE_JITTER_MICROS = 15_000;
  private static final int WARMUP_MILLIS = 1_200;
  private static final int STEADY_MILLIS = 400;
  private static final int CLEANUP_MILLIS = 2_000;

  private GiantDeleteBenchmark() {}

  static void main(String[] arguments) {
    var cluster = SimulatedCluster.startWithLoops(1, NODE_COUNT, 4_096 * NODE_COUNT / 48, 3);
    Simulation simulation = cluster.getSimulation();
    setMemoryBudget(cluster);
    SimulatedConnection connection = cluster.connect(0);
    var traffic = new MixTraffic(cluster, new TrackerTables(connection, new SplittableRandom(1)));
    insertWorkspace(connection);
    MixLatencyBenchmark.configureNetwork(simulation.getNetwork(), arguments[0]);
    simulation.runFor(40_000);
    // These nodes pass their leaderships on, so the routes of the others become stale.
    for (int index = 1; index <= Integer.getInteger("slowNodes", 0); index++) {
      simulation.getNetwork().setJitterMicros(cluster.getMachine(index), SLOW_NODE_JITTER_MICROS);
      simulation.runFor(2_000);
    }
    int rate = Integer.parseInt(arguments[1]);
    traffic.run(rate, WARMUP_MILLIS);
    var counter = new CascadeCounter(cluster);
    System.out.println("Before: " + traffic.run(rate, STEADY_MILLIS));
    System.out.printf("In %d ms: %s%n", STEADY_MILLIS, counter.takeCounts());
    long startMillis = simulation.getNowMillis();
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Promise<?> delete =
        connection
            .execute("DELETE FROM workspaces WHERE id = " + FIRST_ID)
            .map(result -> result.requireSuccess());
    if (Boolean.getBoolean("timeline")) {
      while (!delete.isDone()) {
        traffic.run(rate, 100);
        System.out.println(simulation.getNowMillis() - startMillis + " " + counter.takeCounts());
      }
    }
    System.out.println("During: " + traffic.runUntil(rate, delete::isDone));
    delete.getValue();
    System.out.printf(
        "Complete after %d ms: %s%n",
        simulation.getNowMillis() - startMillis, counter.takeCounts());
    simulation.runFor(CLEANUP_MILLIS);
    System.out.printf("In the next %d ms: %s%n", CLEANUP_MILLIS, counter.takeCounts());
    System.out.printf(
        "CPU time of the simulator: %d ms%n",
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos)
            / 1_000_000);
  }

  /** The windows of a cascade depend on the budget, which a node reads at its start. */
  private static void setMemoryBudget(SimulatedCluster cluster) {
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).setMemoryBudgetBytes(MEMORY_BUDGET_BYTES);
      cluster.killNode(index);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    cluster.getSimulation().runFor(20_000);
  }

  private static void insertWorkspace(SimulatedConnection connection) {
    connection.query("INSERT INTO workspaces VALUES (%d)".formatted(FIRST_ID));
    String userId = "%d + n %% %d".formatted(FIRST_ID, USER_COUNT);
    insertRows(connection, "users", USER_COUNT, "" + FIRST_ID);
    insertRows(connection, "projects", PROJECT_COUNT, "" + FIRST_ID);
    insertRows(
        connection,
        "tasks",
        TASK_COUNT,
        "%d + n %% %d, %s".formatted(FIRST_ID, PROJECT_COUNT, userId));
    insertRows(
        connection,
        "comments",
        COMMENT_COUNT,
        "%d + n %% %d, %s".formatted(FIRST_ID, TASK_COUNT, userId));
  }

  private static void insertRows(
      SimulatedConnection connection, String table, int rowCount, String references) {
    for (int start = 0; start < rowCount; start += ROWS_PER_INSERT) {
      connection.query(
          "INSERT INTO %s SELECT %d + n, %s FROM generate_series(%d, %d) n"
              .formatted(
                  table,
                  FIRST_ID,
                  references,
                  start,
                  Math.min(start + ROWS_PER_INSERT, rowCount) - 1));
    }
  }
}
