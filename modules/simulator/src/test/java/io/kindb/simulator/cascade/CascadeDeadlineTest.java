package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.testing.ExpectedFailure;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order, admission and reported progress of cascades (I11). */
class CascadeDeadlineTest {
  private static final int NODE_COUNT = 3;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 6);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);

  @Test
  void burstOfLargeDeletesIsDelayedAndSmallCascadePassesIt() {
    int parentCount = 30;
    int childCount = 5_000;
    connection.query("CREATE TABLE parents (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
    connection.query("INSERT INTO parents SELECT generate_series(0, %d)".formatted(parentCount));
    connection.query("INSERT INTO children SELECT generate_series(1, 10), 0");
    for (int parentId = 1; parentId <= parentCount; parentId++) {
      connection.query(
          "INSERT INTO children SELECT %d + n, %d FROM generate_series(1, %d) n"
              .formatted(parentId * childCount, parentId, childCount));
    }
    var waitingAges = new HashSet<TransactionId>();
    simulation.addCallObserver(
        (_, _, request, response) ->
            response.onComplete(
                (value, _) -> {
                  if (value instanceof PartitionResponse.TimedOut
                      && request instanceof PartitionRequest.Envelope envelope
                      && envelope.request()
                          instanceof PartitionRequest.UpdateCascadePermit update) {
                    waitingAges.add(update.age());
                  }
                }));
    var deletes = IntStream.rangeClosed(1, parentCount).mapToObj(this::startDelete).toList();
    simulation.runUntil(() -> waitingAges.size() >= parentCount / 2, 100);

    long startMillis = simulation.getNowMillis();
    connection.query("DELETE FROM parents WHERE id = 0");
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(30);
    assertThat(deletes).anyMatch(delete -> !delete.isDone());

    simulation.await(Promise.all(deletes));
    simulation.runUntil(this::isIdle, 5_000);
    assertThat(connection.query("SELECT id FROM parents")).isEmpty();
    assertThat(connection.query("SELECT id FROM children")).isEmpty();
  }

  @Test
  void chainReportsProgressAndElapsedTimeAfterAClockStep() {
    int depth = 3_000;
    createChain(depth);
    cluster.getMachine(1).jumpClock(3_600_000);
    simulation.runFor(2_000);
    cluster.getMachine(1).jumpClock(-3_600_000);
    simulation.runFor(2_000);

    simulation.await(startDelete(1));
    simulation.runFor(1_000);
    cluster.getMachine(2).jumpClock(7_200_000);
    simulation.runFor(2_000);
    List<?> status = connection.query("SELECT age_ms, rows_done FROM kindb.cascades").getFirst();
    long deletedCount =
        depth - (Long) connection.query("SELECT count(*) FROM parents").getFirst().getFirst();
    assertThat((Long) status.get(0)).isBetween(2_950L, 3_200L);
    assertThat((Long) status.get(1)).isGreaterThan(100).isBetween(deletedCount - 20, deletedCount);

    simulation.runUntil(this::isIdle, 60_000);
    assertThat(connection.query("SELECT id FROM parents")).isEmpty();
  }

  @Test
  void burstOfDeletesWithManyGrandchildrenIsDelayed() {
    int parentCount = 60;
    connection.query(
        "CREATE TABLE parents (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
    connection.query(
        "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
    connection.query("INSERT INTO parents SELECT generate_series(1, %d)".formatted(parentCount));
    connection.query("INSERT INTO parents SELECT -id, id FROM parents");
    for (int parentId = 1; parentId <= parentCount / 2; parentId++) {
      connection.query(
          "INSERT INTO children SELECT %d * 4000 + n, -%<d FROM generate_series(1, 4000) n"
              .formatted(parentId));
      connection.query("DELETE FROM parents WHERE id = " + (parentCount / 2 + parentId));
    }
    delaySteps(1_000);

    IntStream.rangeClosed(1, parentCount / 2).forEach(this::startDelete);
    simulation.runFor(500);

    // Two permits have room for 65,536 steps.
    assertThat(connection.query("SELECT * FROM kindb.cascades").size()).isEqualTo(17);
  }

  @Test
  @ExpectedFailure("a chain takes two round trips for each row, and a long one is not refused")
  void longChainIsRemovedWithin60Seconds() {
    createChain(2_000);
    // As 100,000 rows at a round trip of 1 ms.
    delaySteps(50);

    simulation.await(startDelete(1));

    assertThat(simulation.tryRunUntil(this::isIdle, 60_000)).isTrue();
  }

  @Test
  @ExpectedFailure("a cascade is admitted even if the cluster cannot apply its steps in 60 s")
  void wideCascadeOnASlowClusterEndsWithin60Seconds() {
    connection.query("CREATE TABLE parents (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE children (id text PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
    connection.query("INSERT INTO parents VALUES (1)");
    for (int firstId = 0; firstId < 28_000; firstId += 250) {
      connection.query(
          "INSERT INTO children SELECT n::text || repeat('x', 2000), 1 FROM generate_series(%d, %<d + 249) n"
              .formatted(firstId));
    }
    // Slow steps and long keys replace the millions of rows that a real cluster needs for 60 s.
    delaySteps(5_000);

    simulation.await(startDelete(1));

    assertThat(simulation.tryRunUntil(this::isIdle, 60_000)).isTrue();
  }

  private void createChain(int depth) {
    connection.query(
        "CREATE TABLE parents (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
    connection.query(
        "INSERT INTO parents SELECT n, nullif(n - 1, 0) FROM generate_series(1, %d) n"
            .formatted(depth));
  }

  private void delaySteps(long delayMillis) {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? delayMillis
                : 0);
  }

  /** The delete is acknowledged at its commit. */
  private Promise<Object> startDelete(int parentId) {
    SimulatedConnection client = cluster.connect(parentId % NODE_COUNT);
    return client
        .execute("SET cascade_wait = 0")
        .then(_ -> client.execute("DELETE FROM parents WHERE id = " + parentId))
        .map(result -> result);
  }

  private boolean isIdle() {
    return cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0);
  }
}
