package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deep cascades, whose steps do not wait for the tombstones that they create. */
class DetachedCascadeTest {
  private static final int THREAD_LENGTH = 40;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 24);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection client = cluster.connect(0);
  private int detachedRequestCount;
  private int maxHeapDepth;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteIsAcknowledgedOnlyWhenAllThreadsAreGone(boolean crashesNode) {
    createThreads(100);

    Promise<SqlResult> delete = client.execute("DELETE FROM posts WHERE id = 1");
    simulation.runUntil(() -> detachedRequestCount > 100);
    if (crashesNode) {
      cluster.crashNode(1);
    }

    assertThat(simulation.await(delete).notices()).isEmpty();
    simulation.await(delete).requireSuccess();
    assertThat(client.query("SELECT count(*) FROM replies"))
        .hasToString("[[" + THREAD_LENGTH + "]]");
    assertThat(maxHeapDepth).isEqualTo(7);
    client.query("INSERT INTO replies VALUES (2010, 2, NULL)");
    if (!crashesNode) {
      simulation.runUntil(
          () -> cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0));
      assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
    }
  }

  @Test
  void singleThreadIsNotDetached() {
    createThreads(1);

    client.query("DELETE FROM posts WHERE id = 1");

    assertThat(detachedRequestCount).isZero();
    assertThat(maxHeapDepth).isEqualTo(THREAD_LENGTH - 1);
  }

  /** Post 1 has {@code threadCount} threads, and post 2 has one. */
  private void createThreads(int threadCount) {
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    client.query(
        """
        CREATE TABLE posts (id int PRIMARY KEY);
        CREATE TABLE replies (id int PRIMARY KEY, post_id int REFERENCES posts ON DELETE CASCADE,
          parent_id int REFERENCES replies ON DELETE CASCADE)
        """);
    client.query("INSERT INTO posts VALUES (1), (2)");
    client.query(
        """
        INSERT INTO replies
        SELECT 100 * t + d, CASE WHEN d > 0 THEN NULL WHEN t = 0 THEN 2 ELSE 1 END,
          CASE WHEN d > 0 THEN 100 * t + d - 1 END
        FROM generate_series(0, %d) t, generate_series(0, %d) d"""
            .formatted(threadCount, THREAD_LENGTH - 1));
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ApplySteps steps
              && steps.depth() == Tombstone.DETACHED_DEPTH) {
            detachedRequestCount++;
          }
        });
    cluster.addEffectListener(
        effect -> {
          if (effect instanceof Effect.Mutate mutate) {
            for (Tombstone tombstone : mutate.mutation().tombstones()) {
              maxHeapDepth = Math.max(maxHeapDepth, tombstone.depth());
            }
          }
        });
  }
}
