package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A value that most rows share makes one partition large, which the status and the sizes show. */
class BusiestValueTest {
  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 256);
  private final SimulatedConnection connection = cluster.connect(0);

  @Test
  void statusAndSizesShowTheRelationsOfOneLargePartition() {
    connection.query(
        """
        CREATE TABLE statuses (name text PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, status text REFERENCES statuses);
        CREATE TABLE documents (tenant_id int, id int, body text, PRIMARY KEY (tenant_id, id))""");
    connection.query("INSERT INTO statuses VALUES (repeat('x', 2000))");
    connection.query("INSERT INTO tasks SELECT generate_series(1, 100), repeat('x', 2000)");
    assertThat(listExcesses()).isEmpty();

    for (int id = 100; id < 5000; id += 700) {
      connection.query(
          "INSERT INTO tasks SELECT %d + generate_series(1, 700), repeat('x', 2000)".formatted(id));
    }
    connection.query("INSERT INTO documents SELECT 1, generate_series(1, 750), repeat('y', 8000)");
    connection.query(
        "INSERT INTO documents SELECT 1, generate_series(751, 1500), repeat('y', 8000)");
    cluster.getSimulation().runFor(10_000);
    assertThat(listExcesses())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("Uneven: table documents has 11 MB in partition"),
            line ->
                assertThat(line).startsWith("Uneven: the foreign key on tasks (status) has 9 MB"));
    assertThat(connection.query("SELECT pg_relation_size('documents') >= 12000000"))
        .hasToString("[[true]]");
  }

  private List<String> listExcesses() {
    AdminResponse response =
        cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.ListExcesses()));
    return ((AdminResponse.Excesses) response).descriptions();
  }
}
