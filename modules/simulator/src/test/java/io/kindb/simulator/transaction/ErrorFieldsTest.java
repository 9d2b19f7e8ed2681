package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.Collection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErrorFieldsTest {
  private static final String VALIDATION = "ALTER TABLE tenant.t ADD CHECK (id > 1)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tenant.t VALUES (1)",
        "INSERT INTO tenant.t VALUES (NULL)",
        VALIDATION
      })
  void violationNamesTheSchemaOfItsTable(String statement) {
    assertThat(listErrorFields(SimulatedCluster.start(1, 3, 4), statement)).contains("tenant");
  }

  private static Collection<String> listErrorFields(SimulatedCluster cluster, String statement) {
    // A cluster starts in the oldest version, and then activates that of its nodes.
    cluster.getSimulation().runFor(10_000);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE SCHEMA tenant");
    connection.query("CREATE TABLE tenant.t (id int PRIMARY KEY)");
    connection.query("INSERT INTO tenant.t VALUES (1)");
    return connection.awaitResult(statement).error().getFields().values();
  }
}
