package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.ClockQuery;
import io.kindb.partition.protocol.LeaderQuery;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.state.Effect;
import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of leaders delays only the statements that use their partitions, and only briefly. */
class LeaderChangeTest {
  private final SimulatedCluster cluster = SimulatedCluster.startInZones(1, 6, 96, 3);

  @BeforeEach
  void createTable() {
    cluster.connect(0).query("CREATE TABLE tasks (id int PRIMARY KEY, body text)");
    cluster.connect(0).query("INSERT INTO tasks SELECT generate_series(0, 999)");
    cluster.getSimulation().runFor(10_000);
  }

  @Test
  void smallStatementThatMeetsANewLeaderOpensNoGlobalBarrier() {
    var barriers = new GlobalBarrierCounter(cluster.getSimulation());
    var results =
        IntStream.rangeClosed(1, 30)
            .mapToObj(
                id ->
                    cluster
                        .connect(1)
                        .execute(
                            "WITH delayed AS MATERIALIZED (SELECT id, pg_sleep(1) FROM tasks WHERE id = 0)"
                                + " SELECT (SELECT body FROM tasks WHERE id = delayed.id + %d) FROM delayed"
                                    .formatted(id)))
            .toList();
    cluster.getSimulation().runFor(50);
    for (int id = 1; id <= 30; id++) {
      cluster.connect(2).query("UPDATE tasks SET body = 'edited' WHERE id = " + id);
    }
    cluster.killNode(0);

    for (var result : results) {
      assertThat(cluster.getSimulation().await(result).requireSuccess().rows()).hasSize(1);
    }
    assertThat(barriers.takeCount()).isZero();
  }

  @Test
  void requestsFollowTransfersWithoutSearchingForTheLeader() {
    cluster.stopNode(0);
    cluster.startNode(0);
    updateTasks(800);
    // A transfer then takes longer than all redirects of a request.
    cluster.getMachine(0).setMaxBlockingLatencyMicros(20_000);
    var pingedIds = new ArrayList<Integer>();
    cluster
        .getSimulation()
        .setCallObserver(
            (_, _, request, response) -> {
              if (request instanceof PartitionRequest.Envelope envelope
                  && envelope.request() instanceof PartitionRequest.AwaitRows await
                  && await.keys().isEmpty()) {
                // Only a search pings followers.
                response.onValue(
                    value -> {
                      if (value instanceof PartitionResponse.NotLeader) {
                        pingedIds.add(envelope.partitionId());
                      }
                    });
              }
            });
    updateTasks(6_000);

    assertThat(pingedIds).isEmpty();
  }

  @Test
  void globalBarrierNeedsNoRouteToMovedPartitions() {
    SimulatedConnection connection = cluster.connect(1);
    connection.query("SELECT count(*) FROM tasks");
    // Otherwise a background request's redirect corrects all routes before the barrier.
    cluster.getSimulation().setCallDelay(request -> request instanceof LeaderQuery ? 10_000 : 0);
    cluster.getNode(0).setPhase(NodePhase.WARMING_UP);
    cluster.getSimulation().runFor(3_000);
    var askedIds = new TreeSet<Integer>();
    cluster
        .getSimulation()
        .setCallObserver(
            (_, _, request, _) -> {
              if (request instanceof ReadBatch batch) {
                batch.items().stream()
                    .filter(item -> item.request().time() instanceof ReadTime.OpenBarrier)
                    .forEach(item -> askedIds.add(item.partitionId()));
              }
            });
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM tasks WHERE id = 1");

    assertThat(askedIds).isEmpty();
  }

  @Test
  void slowGlobalBarrierOutlastsTransfersOfWrittenPartitions() {
    Simulation simulation = cluster.getSimulation();
    SimulatedConnection reader = cluster.connect(2);
    String block = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks WHERE id = 1; COMMIT";
    simulation.setCallDelay(request -> request instanceof LoopScan ? 50 : 0);
    reader.query(block);
    var barriers = new GlobalBarrierCounter(simulation);
    var inheritedBarriers = new ArrayList<ReadTime.OpenBarrier>();
    cluster.addEffectListener(
        effect -> {
          if (effect instanceof Effect.HandOverHistory handover) {
            inheritedBarriers.addAll(handover.barriers().openBarriers());
          }
        });
    simulation.setCallDelay(
        request -> request instanceof ClockQuery ? 100 : closesBarrier(request) ? 2_000 : 0);
    var result = reader.execute(block);
    simulation.runUntil(() -> barriers.takeCount() > 0);
    updateTasks(300);
    barriers.takeCount();
    cluster.getNode(3).setPhase(NodePhase.WARMING_UP);
    updateTasks(500);
    simulation.setCallDelay(_ -> 0);

    simulation.await(result).requireSuccess();
    assertThat(inheritedBarriers).isNotEmpty();
    assertThat(barriers.takeCount()).isZero();
  }

  private static boolean closesBarrier(Object request) {
    ReadTime time =
        switch (request) {
          case LoopScan merged -> merged.scan().time();
          case ReadBatch batch when !batch.items().isEmpty() ->
              batch.items().getFirst().request().time();
          case PartitionRequest.Envelope(_, PartitionRequest.Read<?> read, _) -> read.time();
          default -> null;
        };
    return time instanceof ReadTime.CloseBarrier;
  }

  private void updateTasks(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      SimulatedConnection connection = cluster.connect(1);
      connection
          .execute("UPDATE tasks SET body = 'edited' WHERE id = " + millis % 1_000)
          .onValue(
              result -> {
                result.requireSuccess();
                connection.close();
              });
      cluster.getSimulation().runFor(1);
    }
  }
}
