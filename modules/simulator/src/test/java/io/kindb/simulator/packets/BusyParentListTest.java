package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lists the newest children of a parent, while writers insert, update and delete such children. */
class BusyParentListTest {
  private static final int NODE_COUNT = Integer.getInteger("kindb.nodeCount", 9);
  private static final int PARTITION_COUNT = Integer.getInteger("kindb.partitionCount", 512);
  private static final int LIST_COUNT = 30;
  private static final long PAUSE_MILLIS = 180;

  private final SimulatedCluster cluster =
      SimulatedCluster.startWithOneLoop(1, NODE_COUNT, PARTITION_COUNT);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection reader = cluster.connect(0);
  private int nextCommentId = 100;
  private int writeCount;
  private int globalRequestCount;
  private boolean isPauseRequested;

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 4", "2, 32", "20, 4"})
  void listNeedsABoundedNumberOfAttempts(int roundTripMillis, int writerCount) {
    startWriters(roundTripMillis, writerCount);
    simulation.addCallObserver(
        (_, _, request, _) -> globalRequestCount += request instanceof LoopScan ? 1 : 0);

    var latenciesMillis = new ArrayList<Long>();
    long maxRestartCount = 0;
    long firstMillis = simulation.getNowMillis();
    writeCount = 0;
    for (int count = 0; count < LIST_COUNT; count++) {
      long startMillis = simulation.getNowMillis();
      long earlierRestartCount = countRestarts();
      listComments();
      latenciesMillis.add(simulation.getNowMillis() - startMillis);
      maxRestartCount = Math.max(maxRestartCount, countRestarts() - earlierRestartCount);
    }

    Collections.sort(latenciesMillis);
    System.out.printf(
        "round trip %d ms, %d writes/s: list p50 %d ms, max %d ms, at most %d restarts%n",
        roundTripMillis,
        1_000L * writeCount / (simulation.getNowMillis() - firstMillis),
        latenciesMillis.get(LIST_COUNT / 2),
        latenciesMillis.getLast(),
        maxRestartCount);
    assertThat(maxRestartCount).isLessThanOrEqualTo(2);
    assertThat(globalRequestCount).isZero();
  }

  @Test
  void shortPauseDuringTheBarrierDelaysAListByLittleMore() {
    startWriters(2, 4);
    simulation.addCallObserver(
        (server, _, request, _) -> {
          if (isPauseRequested && server.getIndex() != 0 && opensRanges(request)) {
            isPauseRequested = false;
            server.pause();
            simulation.schedule(PAUSE_MILLIS, server::resume);
          }
        });

    for (int count = 0; count < 10; count++) {
      isPauseRequested = true;
      while (isPauseRequested) {
        long startMillis = simulation.getNowMillis();
        listComments();
        assertThat(simulation.getNowMillis() - startMillis).isLessThan(3 * PAUSE_MILLIS);
      }
    }
  }

  /** The close would reach the first leader, which has delayed no commit of the later keys. */
  @Test
  void barrierIsRepeatedIfAnotherLeaderAnswersItsSecondOpening() {
    startWriters(2, 4);
    var openings = new HashSet<List<Object>>();
    var laterTimeoutsMillis = new ArrayList<Long>();
    boolean[] isAnswered = {false};
    simulation.setCallOverride(
        request -> {
          if (request
              instanceof
              PartitionRequest.Envelope(int id, PartitionRequest.OpenRanges opening, _)) {
            if (isAnswered[0]) {
              laterTimeoutsMillis.add(opening.timeoutMillis());
            } else if (!openings.add(List.of(id, opening.id()))) {
              isAnswered[0] = true;
              return new PartitionResponse.RangesOpened(/* token= */ 1, new int[0], List.of());
            }
          }
          return null;
        });

    for (int count = 0; count < LIST_COUNT && !isAnswered[0]; count++) {
      listComments();
    }

    assertThat(laterTimeoutsMillis).contains(1_000L);
  }

  private static boolean opensRanges(Object request) {
    return request instanceof PartitionRequest.Envelope(_, PartitionRequest.OpenRanges _, _);
  }

  private void startWriters(int roundTripMillis, int writerCount) {
    reader.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks, edit_count int)
        """);
    reader.query("INSERT INTO tasks VALUES (1)");
    reader.query("INSERT INTO comments SELECT generate_series(1, 99), 1, 0");
    simulation.runFor(20_000);
    simulation
        .getNetwork()
        .setConditions(
            new NetworkConditions(300L * roundTripMillis, 700L * roundTripMillis, 0, 0, 0, 0));
    for (int index = 0; index < writerCount; index++) {
      writeComments(cluster.connect(index % NODE_COUNT));
    }
    simulation.runFor(50L * roundTripMillis);
  }

  private void listComments() {
    List<?> rows =
        reader.query("SELECT * FROM comments WHERE task_id = 1 ORDER BY id DESC LIMIT 20");
    assertThat(rows).hasSize(20);
  }

  private long countRestarts() {
    return cluster.countRetries(0, RetryException.Reason.READ_RESTART);
  }

  /** Inserts a comment, edits it, and edits it again or deletes it, without end. */
  private void writeComments(SimulatedConnection writer) {
    int id = nextCommentId++;
    String update = "UPDATE comments SET edit_count = edit_count + 1 WHERE id = " + id;
    runStatements(
        writer,
        List.of(
            "INSERT INTO comments VALUES (%d, 1, 0)".formatted(id),
            update,
            id % 8 == 0 ? "DELETE FROM comments WHERE id = " + id : update));
  }

  private void runStatements(SimulatedConnection writer, List<String> statements) {
    if (statements.isEmpty()) {
      writeComments(writer);
      return;
    }
    writer
        .execute(statements.getFirst())
        .onValue(
            result -> {
              result.requireSuccess();
              writeCount++;
              simulation.schedule(
                  0, () -> runStatements(writer, statements.subList(1, statements.size())));
            });
  }
}
