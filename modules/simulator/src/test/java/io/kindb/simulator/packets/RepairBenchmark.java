package io.kindb.simulator.packets;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Prints the simulated time, the frames and the calls of the statements that examine and repair a
 * workspace of 500,000 rows, on 48 nodes with round trips of 5 to 15 ms. Their gateway also serves
 * 1,000 requests/s of the mix. The arguments are some of {@code count}, {@code scan}, {@code
 * refuse}, {@code check} and {@code undo}. The property {@code divisor} divides the rows.
 */
final class RepairBenchmark {
  private static final int NODE_COUNT = 48;
  private static final long MEMORY_BUDGET_BYTES = 1 << 30;
  private static final int DIVISOR = Integer.getInteger("divisor", 1);
  private static final int FIRST_ID = 10_000_000;
  private static final int USER_COUNT = 35_000 / DIVISOR;
  private static final int PROJECT_COUNT = 11_000 / DIVISOR;
  private static final int TASK_COUNT = 80_000 / DIVISOR;
  private static final int COMMENT_COUNT = 374_000 / DIVISOR;
  private static final int ROWS_PER_INSERT = 20_000;

  private final SimulatedCluster cluster = startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);
  private final MixTraffic traffic =
      new MixTraffic(cluster, new TrackerTables(connection, new SplittableRandom(1)), List.of(0));
  private final Map<String, Integer> callCountsByType = new TreeMap<>();

  private RepairBenchmark() {
    connection.query("INSERT INTO workspaces VALUES (%d)".formatted(FIRST_ID));
    insertRows("users", USER_COUNT, "" + FIRST_ID);
    insertRows("projects", PROJECT_COUNT, "" + FIRST_ID);
    insertRows("tasks", TASK_COUNT, formatId(PROJECT_COUNT) + ", " + formatId(USER_COUNT));
    insertRows("comments", COMMENT_COUNT, formatId(TASK_COUNT) + ", " + formatId(USER_COUNT));
    simulation.getNetwork().setConditions(new NetworkConditions(2_500, 7_500, 0, 0, 0, 0));
    simulation.getNetwork().setFrameCostMicros(27);
    simulation.runFor(10_000);
    simulation.setCallObserver(
        (_, _, request, _) -> {
          Object content =
              request instanceof PartitionRequest.Envelope envelope ? envelope.request() : request;
          callCountsByType.merge(content.getClass().getSimpleName(), 1, Integer::sum);
        });
  }

  static void main(String[] arguments) {
    Arrays.stream(arguments).forEach(new RepairBenchmark()::runCase);
  }

  private static SimulatedCluster startCluster() {
    var cluster = SimulatedCluster.startWithLoops(1, NODE_COUNT, 4_096, 3);
    IntStream.range(0, NODE_COUNT).forEach(cluster::killNode);
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).setMemoryBudgetBytes(MEMORY_BUDGET_BYTES);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    cluster.getSimulation().runFor(60_000);
    return cluster;
  }

  private void runCase(String name) {
    switch (name) {
      case "count" ->
          measureStatement(
              "SELECT count(*) FROM tasks JOIN projects ON project_id = projects.id WHERE workspace_id = "
                  + FIRST_ID);
      case "scan" -> measureStatement("SELECT count(*), sum(id), sum(task_id) FROM comments");
      case "refuse" -> {
        connection.query("INSERT INTO invoices VALUES (1, 1)");
        measureStatement("DELETE FROM workspaces WHERE id = 1");
      }
      case "check" -> measureStatement("SELECT * FROM kindb.check");
      case "undo" -> {
        connection.query("DELETE FROM workspaces WHERE id = " + FIRST_ID);
        simulation.runFor(10_000);
        String query = "SELECT delete_id FROM kindb.deletes WHERE row_count > " + COMMENT_COUNT;
        measureStatement(query);
        Object deleteId = connection.query(query).getFirst().getFirst();
        measureStatement("SELECT kindb.undo_delete('%s', false)".formatted(deleteId));
        measureStatement("SELECT kindb.undo_delete('%s', true)".formatted(deleteId));
      }
      default -> throw new IllegalArgumentException("unknown case=" + name);
    }
  }

  private void measureStatement(String sql) {
    traffic.run(/* requestsPerMilli= */ 1, /* durationMillis= */ 500);
    callCountsByType.clear();
    long startMillis = simulation.getNowMillis();
    long firstFrameCount = simulation.getNetwork().getFrameCount();
    var result = connection.execute(sql);
    MixTraffic.Report report = traffic.runUntil(/* requestsPerMilli= */ 1, result::isDone);
    System.out.printf(
        "%s%n  %.200s%n  %d ms, %d frames, %s%n  The mix: %s%n",
        sql,
        result.getValue(),
        simulation.getNowMillis() - startMillis,
        simulation.getNetwork().getFrameCount() - firstFrameCount,
        callCountsByType,
        report);
  }

  private static String formatId(int rowCount) {
    return "%d + n %% %d".formatted(FIRST_ID, rowCount);
  }

  private void insertRows(String table, int rowCount, String references) {
    for (int start = 0; start < rowCount; start += ROWS_PER_INSERT) {
      int last = Math.min(start + ROWS_PER_INSERT, rowCount) - 1;
      connection.query(
          "INSERT INTO %s SELECT %d + n, %s FROM generate_series(%d, %d) n"
              .formatted(table, FIRST_ID, references, start, last));
    }
  }
}
