package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One client changes the children of a parent through many nodes, while clocks jump. Each list must
 * equal a state that the children had during it. Partitions have one replica, so that few messages
 * spread the clocks.
 */
class ListOrderTest {
  private static final int NODE_COUNT = 16;
  private static final int LIMIT = 3;

  private final SimulatedCluster cluster =
      SimulatedCluster.startWithReplicas(
          1, NODE_COUNT, 256, 1, CascadeThresholds.DEFAULT, ClusterVersion.LATEST);
  private final Simulation simulation = cluster.getSimulation();
  private final RandomGenerator random = simulation.getRandom();
  private final List<SimulatedConnection> writers =
      IntStream.range(0, NODE_COUNT).mapToObj(cluster::connect).toList();
  private final TreeMap<Integer, Integer> valuesById = new TreeMap<>();
  private int writeCount;

  /** Few writes let a list succeed without a barrier, and many make it need one. */
  @ParameterizedTest
  @CsvSource({"2, 3000", "10000, 500"})
  void listHasNoWriteWithoutItsPredecessor(int maxWriteCount, int listCount) {
    SimulatedConnection reader = cluster.connect(NODE_COUNT - 1);
    reader.query("CREATE TABLE comments (id int PRIMARY KEY, task_id int, value int)");
    reader.query("CREATE INDEX ON comments (task_id)");
    simulation.getNetwork().setConditions(new NetworkConditions(100, 300, 0, 0, 0, 0));
    simulation.setCallDelay(
        request -> request instanceof ReadBatch && random.nextInt(3) == 0 ? random.nextInt(12) : 0);

    for (int count = 0; count < listCount; count++) {
      var states = new ArrayList<>(List.of(describeNewestChildren()));
      cluster.getMachine(NODE_COUNT - 1).jumpClock(100);
      // The rows of a statement's first scan are forwarded. After another read, they are not.
      String condition = count % 2 == 0 ? "1" : "(SELECT count(*) + 1 FROM comments WHERE id = 0)";
      var result =
          reader.execute(
              "SELECT id, value FROM comments WHERE task_id = %s ORDER BY id DESC LIMIT %d"
                  .formatted(condition, LIMIT));
      while (!result.isDone() && states.size() <= maxWriteCount) {
        writers.get(random.nextInt(NODE_COUNT)).query(createWrite());
        states.add(describeNewestChildren());
        if (maxWriteCount > 2) {
          cluster.getMachine(random.nextInt(NODE_COUNT)).jumpClock(20);
        }
      }

      assertThat(simulation.await(result).requireSuccess().rows().toString()).isIn(states);
    }
  }

  /** Returns a statement, and applies it to {@code valuesById}. */
  private String createWrite() {
    int value = ++writeCount;
    int choice = random.nextInt(10);
    if (choice < 3 || valuesById.size() < LIMIT) {
      valuesById.put(value, value);
      return "INSERT INTO comments VALUES (%1$d, 1, %1$d)".formatted(value);
    }
    int id =
        valuesById.descendingKeySet().stream()
            .skip(random.nextInt(LIMIT))
            .findFirst()
            .orElseThrow();
    if (choice == 3) {
      valuesById.remove(id);
      return "DELETE FROM comments WHERE id = " + id;
    }
    valuesById.put(id, value);
    return "UPDATE comments SET value = %d WHERE id = %d".formatted(value, id);
  }

  private String describeNewestChildren() {
    return valuesById.descendingMap().entrySet().stream()
        .limit(LIMIT)
        .map(entry -> List.of(entry.getKey(), entry.getValue()))
        .toList()
        .toString();
  }
}
