package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code kindb.doomed_keys} shows the cascades of the snapshot, not those at the time of its pin.
 */
class PendingDeleteKeysTest {
  private static final String PENDING_DELETE_KEYS =
      "SELECT key[1]::int FROM kindb.doomed_keys ORDER BY 1";

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, 3, 8, CascadeThresholds.DEFAULT.limitMemory(64 << 10), ClusterVersion.LATEST);
  private final SimulatedConnection writer = cluster.connect(0);
  private final SimulatedConnection reader = cluster.connect(1);

  @BeforeEach
  void configureSessions() {
    cluster.getSimulation().runFor(5_000);
    writer.query("SET cascade_wait = 0");
    reader.query("SET retain_catalog = on");
  }

  @Test
  void listsCascadeThatEndsBeforeThePin() {
    createDanglingLinks();
    writer.query("INSERT INTO roots VALUES (70, 7)");
    delayRequests(400, 2_000);
    writer.query("DELETE FROM roots");

    reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");

    assertThat(writer.query("TABLE kindb.cascades")).isEmpty();
    assertThat(reader.query(PENDING_DELETE_KEYS)).containsExactly(List.of(7L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000})
  void omitsCascadeThatStartsBeforeThePin(long stepDelayMillis) {
    createDanglingLinks();
    delayRequests(stepDelayMillis, 2_000);
    var snapshot = reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");
    cluster.getSimulation().runFor(200);

    writer.query("INSERT INTO roots VALUES (70, 7)");
    writer.query("DELETE FROM roots");
    cluster.getSimulation().await(snapshot).requireSuccess();

    assertThat(reader.query("SELECT count(*) FROM links")).containsExactly(List.of(100L));
    assertThat(reader.query(PENDING_DELETE_KEYS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void listsEveryOrphanOfASpilledCascade(long pinDelayMillis) {
    writer.query("CREATE TABLE nodes (id int PRIMARY KEY, parent_id int)");
    writer.query("INSERT INTO nodes SELECT i, nullif(i / 2, 0) FROM generate_series(1, 4000) i");
    writer.query(
        "ALTER TABLE nodes ADD FOREIGN KEY (parent_id) REFERENCES nodes ON DELETE CASCADE NOT VALID");
    var hasSpilled = new AtomicBoolean();
    cluster.addEffectListener(
        effect -> hasSpilled.compareAndSet(false, effect instanceof Effect.SpillTombstones));
    delayRequests(200, pinDelayMillis);
    writer.query("DELETE FROM nodes WHERE id = 1");

    for (boolean isRunning = true; isRunning; cluster.getSimulation().runFor(300)) {
      reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      var keys = reader.query(PENDING_DELETE_KEYS);
      assertThat(keys)
          .isEqualTo(
              reader.query("SELECT parent_id FROM nodes EXCEPT SELECT id FROM nodes ORDER BY 1"));
      reader.query("COMMIT");
      isRunning = !keys.isEmpty();
    }

    assertThat(hasSpilled).isTrue();
  }

  @Test
  void refusesSnapshotWithoutTombstones() {
    createDanglingLinks();
    assertThat(writer.awaitResult(PENDING_DELETE_KEYS).getSqlState())
        .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  private void createDanglingLinks() {
    writer.query("CREATE TABLE roots (id int PRIMARY KEY, code int UNIQUE)");
    writer.query("CREATE TABLE links (id int PRIMARY KEY, code int)");
    writer.query("INSERT INTO links SELECT i, 7 + i % 2 FROM generate_series(1, 100) i");
    writer.query(
        "ALTER TABLE links ADD FOREIGN KEY (code) REFERENCES roots (code) ON DELETE CASCADE NOT VALID");
  }

  private void delayRequests(long stepDelayMillis, long pinDelayMillis) {
    cluster
        .getSimulation()
        .setCallDelay(
            request ->
                switch (request) {
                  case PartitionRequest.Envelope(_, PartitionRequest.ApplySteps _, _) ->
                      stepDelayMillis;
                  case PartitionRequest.Envelope(_, PartitionRequest.Pin _, _) -> pinDelayMillis;
                  default -> 0;
                });
  }
}
