package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** An advisory lock belongs to its database. */
class DatabaseLockScopeTest {
  private static final String TRY_LOCK = "SELECT pg_try_advisory_lock(7)";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);

  @Test
  void keyConflictsOnlyWithinItsDatabase() {
    cluster.waitUntilLatestVersionIsActive();
    RecordingClient holder = connect(0, "kindb");
    holder.executeQuery("CREATE DATABASE other");
    RecordingClient otherHolder = connect(1, "other");

    assertThat(holder.queryValue(TRY_LOCK)).isEqualTo("t");
    assertThat(otherHolder.queryValue(TRY_LOCK)).isEqualTo("t");
    assertThat(connect(2, "kindb").queryValue(TRY_LOCK)).isEqualTo("f");
    assertThat(connect(2, "other").queryValue(TRY_LOCK)).isEqualTo("f");
    holder.executeQuery("SELECT pg_advisory_unlock(7)");
    assertThat(connect(2, "other").queryValue(TRY_LOCK)).isEqualTo("f");
    assertThat(connect(2, "kindb").queryValue(TRY_LOCK)).isEqualTo("t");
  }

  private RecordingClient connect(int nodeIndex, String databaseName) {
    return new RecordingClient(
        cluster.getSimulation(), cluster.getSessionFactory(nodeIndex), null, "kindb", databaseName);
  }
}
