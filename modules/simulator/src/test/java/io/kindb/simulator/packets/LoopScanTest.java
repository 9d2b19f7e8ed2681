package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.replication.NodePhase;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scans of all partitions that the event loops answer, and that skip partitions by their bounds.
 */
class LoopScanTest {
  private static final int NODE_COUNT = 5;

  private final SimulatedCluster cluster = SimulatedCluster.startWithLoops(1, NODE_COUNT, 240, 2);
  private final Simulation simulation = cluster.getSimulation();
  private final RandomGenerator random = simulation.getRandom();
  private final SimulatedConnection reader = cluster.connect(0);
  private final SimulatedConnection writer = cluster.connect(1);
  private int partitionReadCount;

  @BeforeEach
  void createRows() {
    writer.query(
        "CREATE TABLE events (id int PRIMARY KEY, name text); CREATE INDEX ON events (name)");
    writer.query("INSERT INTO events SELECT n, 'event ' || n FROM generate_series(1, 10) n");
    simulation.runFor(10_000);
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof ReadBatch batch) {
            partitionReadCount += batch.items().size();
          } else if (request
              instanceof PartitionRequest.Envelope(_, PartitionRequest.Read<?> _, _)) {
            partitionReadCount++;
          }
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM events",
        "SELECT count(*) FROM events",
        "SELECT * FROM events LIMIT 20",
        "SELECT * FROM events WHERE id % 7 = 0 LIMIT 1",
        "SELECT * FROM events ORDER BY id DESC LIMIT 3",
        "SELECT * FROM events ORDER BY name LIMIT 3",
        "UPDATE events SET name = name WHERE id + 0 < 0",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM events; COMMIT"
      })
  void smallTableNeedsFewReadsOfSinglePartitions(String query) {
    reader.query(query);
    partitionReadCount = 0;
    reader.query(query);
    assertThat(partitionReadCount).isLessThan(query.startsWith("SELECT") ? 20 : 150);
  }

  /** A long prefix makes all bounds of the index equal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void resultsFollowWritesAndLeaderChanges(int prefixLength) {
    writer.query("DELETE FROM events");
    String prefix = "x".repeat(prefixLength);
    var ids = new TreeSet<Long>();
    for (int round = 0; round < 150; round++) {
      long id = random.nextInt(1_000, 9_999);
      if (random.nextInt(3) == 0 && !ids.isEmpty()) {
        writer.query(
            "DELETE FROM events WHERE id = "
                + (random.nextBoolean() ? ids.removeFirst() : ids.removeLast()));
      } else if (ids.add(id)) {
        writer.query("INSERT INTO events VALUES (%d, '%s%d')".formatted(id, prefix, id));
      }
      if (round % 25 == 0) {
        cluster.getNode(2).setPhase(round % 50 == 0 ? NodePhase.WARMING_UP : NodePhase.RUNNING);
      }
      simulation.runFor(random.nextInt(50));
      for (String column : List.of("id", "name")) {
        String bound = column.equals("id") ? "" + id : "'" + prefix + id + "'";
        assertFirstIds("ORDER BY " + column, ids);
        assertFirstIds("ORDER BY %s DESC".formatted(column), ids.descendingSet());
        assertFirstIds(
            "WHERE %1$s >= %2$s ORDER BY %1$s".formatted(column, bound), ids.tailSet(id, true));
        assertFirstIds(
            "WHERE %1$s <= %2$s ORDER BY %1$s DESC".formatted(column, bound),
            ids.headSet(id, true).descendingSet());
      }
      assertThat(listIds("SELECT id FROM events")).containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void earlierSnapshotHasRowsThatWereDeletedBeforeTheBoundsWereRead() {
    reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM events WHERE id = 1");
    writer.query("DELETE FROM events WHERE id IN (9, 10)");
    simulation.runFor(200);
    assertThat(listIds("SELECT id FROM events ORDER BY id DESC LIMIT 3"))
        .containsExactly(10L, 9L, 8L);
    assertThat(listIds("SELECT id FROM events")).hasSize(10);
  }

  @Test
  void boundsIncludeAnInsertWhoseOutcomeIsLate() {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope(_, PartitionRequest.Resolve _, _)
                ? 300
                : 0);
    writer.query("INSERT INTO events VALUES (11, 'x'), (12, 'y')");
    assertThat(listIds("SELECT id FROM events ORDER BY id DESC LIMIT 2")).containsExactly(12L, 11L);
  }

  /** A loop answers with no rows, and one of its leaders has a term that no follower has. */
  @Test
  void answerWithADeposedLeaderIsDiscarded() {
    writer.query("INSERT INTO events SELECT generate_series(11, 200)");
    var answers = new ArrayList<LoopScan.Answer>();
    simulation.addCallObserver(
        (_, _, _, response) ->
            response.onValue(
                value -> {
                  if (value instanceof LoopScan.Answer answer && answer.quorums() != null) {
                    answers.add(answer);
                  }
                }));
    reader.query("SELECT id FROM events");
    LoopScan.Answer real = answers.getLast();
    var quorums = new ArrayList<>(real.quorums());
    ReadQuorum last = quorums.removeLast();
    assertThat(quorums).anyMatch(quorum -> Arrays.equals(quorum.nodeIds(), last.nodeIds()));
    quorums.add(
        new ReadQuorum(
            last.groupId(), last.term() - 1, last.requiredCount(), last.nodeIds(), last.bootIds()));
    var page = new PartitionResponse.Page(0, 0, List.of(), List.of(), false);
    var outdated =
        new LoopScan.Answer(
            real.loopCount(), real.rosterId(), quorums, List.of(), page, real.clock(), 0);
    simulation.setCallOverride(
        request ->
            request instanceof LoopScan scan && scan.knownRosterId() == real.rosterId()
                ? outdated
                : null);
    assertThat(listIds("SELECT id FROM events")).hasSize(200);
  }

  /** The successors of the killed node have delayed no commit for the first barrier. */
  @Test
  void barrierDoesNotOutlastAnElection() {
    String block = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM events WHERE id = 1; COMMIT";
    simulation.setCallDelay(request -> request instanceof LoopScan ? 50 : 0);
    // The reader's loop and the coordinating one each learn that rounds are slow.
    reader.query(block);
    reader.query(block);
    var barriers = new GlobalBarrierCounter(simulation);
    boolean[] isClosing = {false};
    var neededNodeIds = new HashSet<>(List.of(cluster.findClusterView(0).getReplicaNodeIds(1)[0]));
    simulation.setSendDelay(
        request -> {
          if (request instanceof LoopScan scan
              && scan.scan().time() instanceof ReadTime.OpenBarrier open) {
            neededNodeIds.add(open.arbiter().nodeId());
          }
          isClosing[0] |=
              request instanceof LoopScan scan
                  && scan.scan().time() instanceof ReadTime.CloseBarrier;
          return isClosing[0] && request instanceof LoopScan ? 2_000 : 0;
        });
    Promise<SqlResult> result = reader.execute(block);
    simulation.runUntil(() -> isClosing[0]);
    simulation.runFor(1);
    simulation.setSendDelay(_ -> 0);
    barriers.takeCount();

    int index =
        IntStream.range(2, NODE_COUNT)
            .filter(node -> !neededNodeIds.contains(cluster.getNodeId(node)))
            .findFirst()
            .orElseThrow();
    cluster.killNode(index);
    simulation.await(result).requireSuccess();
    assertThat(barriers.takeCount()).isPositive();
  }

  private void assertFirstIds(String clauses, Collection<Long> expectedIds) {
    assertThat(listIds("SELECT id FROM events %s LIMIT 4".formatted(clauses)))
        .as(clauses)
        .isEqualTo(expectedIds.stream().limit(4).toList());
  }

  private List<Long> listIds(String query) {
    return reader.query(query).stream().map(row -> (Long) row.getFirst()).toList();
  }
}
