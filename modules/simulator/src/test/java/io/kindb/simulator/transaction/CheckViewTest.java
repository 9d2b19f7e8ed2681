package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckViewTest {
  @Test
  void reportsReplicasThatWereNotCompared() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
    SimulatedConnection connection = cluster.connect(0);
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();

    cluster.killNode(2);
    cluster.getSimulation().runFor(5_000);
    assertThat(connection.query("SELECT kind, detail FROM kindb.check"))
        .containsExactly(
            List.of(
                "unchecked_replicas",
                "4 replicas were not compared, because they are down, behind or moving."));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void checksReferencesToWideParents(String parentColumn) {
    SimulatedConnection connection = SimulatedCluster.start(1, 3, 1).connect(0);
    connection.query("CREATE TABLE files (id int PRIMARY KEY, code int UNIQUE, body text)");
    connection.query(
        "CREATE TABLE links (id int PRIMARY KEY, file int REFERENCES files (%s))"
            .formatted(parentColumn));
    connection.query("INSERT INTO files SELECT i, i FROM generate_series(1, 200) i");
    connection.query("INSERT INTO links SELECT id, id FROM files");
    for (int id = 1; id <= 200; id++) {
      connection.query("UPDATE files SET body = repeat('x', 250000) WHERE id = " + id);
    }

    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void longCheckSendsItsProgress() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 512);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE files (id int PRIMARY KEY)");
    connection.query("INSERT INTO files SELECT generate_series(1, 1000)");
    cluster
        .getSimulation()
        .getNetwork()
        .setConditions(new NetworkConditions(40_000, 40_000, 0, 0, 0, 0));

    SqlResult result = connection.awaitResult("SELECT * FROM kindb.check").requireSuccess();

    assertThat(result.rows()).isEmpty();
    Matcher progress =
        Pattern.compile(
                "read 1000 rows and 512 of 512 partitions, and compared the replicas of (\\d+)$")
            .matcher(result.notices().getFirst().toString());
    assertThat(progress.find()).as("%s", result.notices()).isTrue();
    assertThat(Integer.parseInt(progress.group(1))).isBetween(1, 511);
  }

  @Test
  void statementTimeoutEndsTheCheck() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("SET statement_timeout = 200");
    cluster.getMachine(1).pause();
    cluster.getMachine(2).pause();

    var result = connection.execute("SELECT * FROM kindb.check");
    cluster.getSimulation().runFor(1_000);

    assertThat(result.isDone()).isTrue();
    assertThat(cluster.getSimulation().await(result).toString()).contains("statement timeout");
  }
}
