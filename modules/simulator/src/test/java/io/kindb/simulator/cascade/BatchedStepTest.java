package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wide levels in which a loop has about one step for each partition. */
class BatchedStepTest {
  private static final int NODE_COUNT = 12;
  private static final int PARTITION_COUNT = 384;
  private static final int TASK_COUNT = 2_000;
  private static final int COMMENT_COUNT = 10_000;

  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedConnection client;
  private int batchCount;
  private int singleRequestCount;
  private int pacedRequestCount;
  private int stepCount;
  private int redirectCount;
  private int refusalCount;
  private int mutationCount;

  @Test
  void stepsShareCallsAndLogEntries() {
    loadProjects(SimulatedCluster.startWithOneLoop(1, NODE_COUNT, PARTITION_COUNT));

    awaitDelete(startDelete());

    assertThat(batchCount + singleRequestCount).isLessThan(COMMENT_COUNT / 5);
    assertThat(mutationCount / SimulatedCluster.REPLICA_COUNT).isLessThan(COMMENT_COUNT / 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsOfAnUnansweredBatchAreRepeated(boolean closesConnections) {
    loadProjects(SimulatedCluster.startWithOneLoop(1, NODE_COUNT, PARTITION_COUNT));

    Promise<SqlResult> delete = startDelete();
    simulation.runUntil(() -> pacedRequestCount > PARTITION_COUNT + 500);
    if (closesConnections) {
      cluster.killNode(5);
    } else {
      simulation.getNetwork().isolate(cluster.getMachine(5));
    }

    awaitDelete(delete);
    assertThat(stepCount).isGreaterThan(TASK_COUNT + COMMENT_COUNT);
  }

  @Test
  void recipientForwardsTheStepsOfPartitionsThatItNoLongerLeads() {
    loadProjects(SimulatedCluster.startWithOneLoop(1, NODE_COUNT, PARTITION_COUNT));
    // The node reports high latency and transfers its leaderships, which makes the routes stale.
    simulation.getNetwork().setJitterMicros(cluster.getMachine(5), 15_000);
    simulation.runFor(8_000);

    awaitDelete(startDelete());

    assertThat(redirectCount).isPositive();
    assertThat(singleRequestCount).isZero();
  }

  @Test
  void stepsThatExceedTheRecipientsMemoryAreSentAlone() {
    loadProjects(
        SimulatedCluster.startWithOneLoop(
            1, NODE_COUNT, PARTITION_COUNT, CascadeThresholds.DEFAULT.limitMemory(200_000)));

    awaitDelete(startDelete());

    assertThat(refusalCount).isPositive();
  }

  /** Project 2 has one task with one comment. */
  private void loadProjects(SimulatedCluster newCluster) {
    cluster = newCluster;
    simulation = cluster.getSimulation();
    client = cluster.connect(0);
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE)
        """);
    client.query("INSERT INTO projects VALUES (1), (2)");
    client.query("INSERT INTO tasks SELECT generate_series(1, %d), 1".formatted(TASK_COUNT));
    client.query(
        "INSERT INTO comments SELECT n, 1 + n %% %d FROM generate_series(1, %d) n"
            .formatted(TASK_COUNT, COMMENT_COUNT));
    client.query("INSERT INTO tasks VALUES (0, 2); INSERT INTO comments VALUES (0, 0)");
    simulation.runFor(10_000);
    simulation.addCallObserver((_, _, request, response) -> countCall(request, response));
    cluster.addEffectListener(effect -> mutationCount += effect instanceof Effect.Mutate ? 1 : 0);
  }

  private void countCall(Object request, Promise<?> response) {
    if (request instanceof RequestBatch) {
      batchCount++;
    } else if (request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.ApplySteps steps) {
      pacedRequestCount += steps.paced() ? 1 : 0;
      singleRequestCount += steps.paced() ? 0 : 1;
      stepCount += steps.steps().count();
      response.onComplete(
          (value, _) -> {
            refusalCount += value instanceof PartitionResponse.Overloaded ? 1 : 0;
            redirectCount += value instanceof PartitionResponse.NotLeader ? 1 : 0;
          });
    }
  }

  private Promise<SqlResult> startDelete() {
    return client.execute("DELETE FROM projects WHERE id = 1");
  }

  private void awaitDelete(Promise<SqlResult> delete) {
    simulation.await(delete).requireSuccess();
    assertThat(delete.getValue().notices()).isEmpty();
    assertThat(client.query("SELECT id FROM comments")).hasToString("[[0]]");
    assertThat(client.query("SELECT id FROM tasks")).hasToString("[[0]]");
  }
}
