package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewObjectsDuringUpgradeTest {
  private static final List<String> STATEMENTS =
      List.of(
          "CREATE TYPE app.state AS ENUM ('a')",
          "CREATE DOMAIN app.code AS int",
          "CREATE FUNCTION app.f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
          "COMMENT ON TABLE t IS 'a'",
          "ALTER TABLE t ADD EXCLUDE (n WITH =)");

  @Test
  void areRefusedUntilEveryNodeIsUpgraded() {
    SimulatedCluster cluster = SimulatedCluster.startInVersion(1, 3, 4, ClusterVersion.LATEST - 1);
    cluster.connect(0).query("CREATE SCHEMA app; CREATE TABLE t (id int PRIMARY KEY, n int)");
    upgradeNode(cluster, 0);
    SimulatedConnection connection = cluster.connect(0);
    for (String sql : STATEMENTS) {
      assertThat(connection.awaitResult(sql).error().getSqlState())
          .as(sql)
          .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }

    upgradeNode(cluster, 1);
    upgradeNode(cluster, 2);
    STATEMENTS.forEach(connection::query);
    assertThat(cluster.connect(1).query("SELECT obj_description('t'::regclass)"))
        .containsExactly(List.of("a"));
  }

  private static void upgradeNode(SimulatedCluster cluster, int index) {
    cluster.stopNode(index);
    cluster.getMachine(index).setMaxClusterVersion(ClusterVersion.LATEST);
    cluster.startNode(index);
    cluster.waitUntilReady();
    cluster.getSimulation().runFor(10_000);
  }
}
