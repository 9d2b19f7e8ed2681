package io.kindb.simulator.packets;

import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Prints the simulated latency of lists and writes of one parent's children, on 24 nodes of which a
 * quarter have slow links. The arguments are rates of both, per second. The property {@code
 * retransmissions} is the share of frames that take 200 ms longer, and {@code children} is the
 * initial number of children. With {@code blocks}, that many global snapshots a second run beside
 * other writes, while nodes pause and pass on their leaderships.
 */
final class BusyParentBenchmark {
  private static final int NODE_COUNT = 24;
  private static final int CHILD_COUNT = Integer.getInteger("children", 30);
  private static final int BLOCK_RATE = Integer.getInteger("blocks", 0);
  private static final int DURATION_MILLIS = 8_000;
  private static final String LIST =
      "SELECT * FROM comments WHERE task_id = 1 ORDER BY id DESC LIMIT 20";

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 1_024);
  private final Simulation simulation = cluster.getSimulation();
  private final RandomGenerator random = simulation.getRandom();
  private final List<Integer> liveIds = new ArrayList<>();
  private int nextId;

  static void main(String[] arguments) {
    var benchmark = new BusyParentBenchmark();
    benchmark.createRows();
    for (String rate : arguments) {
      benchmark.runTraffic(Integer.parseInt(rate));
    }
  }

  private void createRows() {
    SimulatedConnection connection = cluster.connect(0);
    connection.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, edit_count int);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks, edit_count int)
        """);
    connection.query("INSERT INTO tasks SELECT generate_series(1, 2000)");
    for (; nextId < CHILD_COUNT; nextId++) {
      connection.query("INSERT INTO comments VALUES (%d, 1, 0)".formatted(nextId));
      liveIds.add(nextId);
    }
    MixLatencyBenchmark.configureNetwork(simulation.getNetwork(), "tunnelled");
    for (int index = 0; index < NODE_COUNT; index += 4) {
      simulation.getNetwork().setJitterMicros(cluster.getMachine(index), 5_000);
    }
    double probability = Double.parseDouble(System.getProperty("retransmissions", "0"));
    for (int index = 0; index < NODE_COUNT; index++) {
      simulation.getNetwork().setRetransmissionProbability(cluster.getMachine(index), probability);
    }
    simulation.runFor(40_000);
  }

  private void runTraffic(int rate) {
    var listMillis = new ArrayList<Long>();
    var writeMillis = new ArrayList<Long>();
    var blockMillis = new ArrayList<Long>();
    var otherWriteMillis = new ArrayList<Long>();
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      if (BLOCK_RATE > 0) {
        sendBlocksAndFaults(millis, blockMillis, otherWriteMillis);
      }
      if (random.nextInt(1_000) < rate) {
        sendStatement(LIST, listMillis, () -> {});
      }
      if (random.nextInt(1_000) < rate) {
        sendWrite(writeMillis);
      }
      simulation.runFor(1);
    }
    simulation.runFor(20_000);
    System.out.printf(
        "%d/s: p50, p99 and maximum in ms: lists %s, writes %s%n",
        rate, formatLatencies(listMillis), formatLatencies(writeMillis));
    if (BLOCK_RATE > 0) {
      System.out.printf(
          "blocks %s, other writes %s%n",
          formatLatencies(blockMillis), formatLatencies(otherWriteMillis));
    }
  }

  private void sendBlocksAndFaults(int millis, List<Long> blockMillis, List<Long> writeMillis) {
    sendStatement(
        "UPDATE tasks SET edit_count = 1 WHERE id = " + random.nextInt(2, 2_000),
        writeMillis,
        () -> {});
    if (random.nextInt(1_000) < BLOCK_RATE) {
      sendStatement(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks WHERE id = 2; COMMIT",
          blockMillis,
          () -> {});
    }
    int nodeIndex = random.nextInt(NODE_COUNT);
    if (millis % 1_000 == 0) {
      cluster.getNode(nodeIndex).setPhase(NodePhase.WARMING_UP);
      simulation.schedule(2_000, () -> cluster.getNode(nodeIndex).setPhase(NodePhase.RUNNING));
    } else if (millis % 200 == 0) {
      cluster.getMachine(nodeIndex).pause();
      simulation.schedule(random.nextInt(180), cluster.getMachine(nodeIndex)::resume);
    }
  }

  /** Inserts, updates and deletes are equally likely. */
  private void sendWrite(List<Long> latenciesMillis) {
    int kind = liveIds.size() < CHILD_COUNT * 5 / 6 ? 0 : random.nextInt(3);
    int index = random.nextInt(liveIds.size());
    int id =
        kind == 0 ? nextId++ : kind == 1 ? liveIds.get(index) : liveIds.remove(/* index */ index);
    String statement =
        switch (kind) {
          case 0 -> "INSERT INTO comments VALUES (%d, 1, 0)";
          case 1 -> "UPDATE comments SET edit_count = edit_count + 1 WHERE id = %d";
          default -> "DELETE FROM comments WHERE id = %d";
        };
    sendStatement(
        statement.formatted(id), latenciesMillis, kind == 0 ? () -> liveIds.add(id) : () -> {});
  }

  private void sendStatement(String statement, List<Long> latenciesMillis, Runnable onSuccess) {
    SimulatedConnection connection = cluster.connect(random.nextInt(NODE_COUNT - 1));
    long startMillis = simulation.getNowMillis();
    connection
        .execute(statement)
        .onValue(
            result -> {
              result.requireSuccess();
              connection.close();
              latenciesMillis.add(simulation.getNowMillis() - startMillis);
              onSuccess.run();
            });
  }

  private static String formatLatencies(List<Long> latenciesMillis) {
    List<Long> sorted = latenciesMillis.stream().sorted().toList();
    return "%d, %d, %d"
        .formatted(
            sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100), sorted.getLast());
  }
}
