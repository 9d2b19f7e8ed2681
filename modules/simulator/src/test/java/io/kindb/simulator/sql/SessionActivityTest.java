package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What pg_stat_activity and kindb.lock_waits report about the sessions of other nodes. */
class SessionActivityTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final RecordingClient holder = connect(0, "holder");
  private final RecordingClient waiter = connect(1, "waiter");
  private final RecordingClient operator = connect(2, "operator");

  @Test
  void listsSessionsOfEveryLoopAndNode() {
    for (int index = 0; index < 12; index++) {
      cluster.connect(index % 3).query("SELECT 1");
    }

    assertThat(
            operator.executeQuery(
                "SELECT count(*), count(DISTINCT pid), count(DISTINCT node_id)"
                    + " FROM pg_stat_activity WHERE query = 'SELECT 1' AND state = 'idle'"))
        .containsExactly(List.of("12", "12", "3"));
  }

  @Test
  void namesTheIdleTransactionThatBlocksAStatement() {
    holder.executeQuery("CREATE TABLE t (id bigint PRIMARY KEY, n int); INSERT INTO t VALUES (1)");
    holder.executeQuery("BEGIN");
    holder.executeQuery("UPDATE t SET n = 1");
    Promise<Unit> update = waiter.session.executeQuery("UPDATE t SET n = 2 WHERE id = 1");
    operator.executeQuery("SELECT pg_sleep(2)");

    assertThat(
            operator.executeQuery(
                """
                SELECT application_name, state, wait_event_type, now() - xact_start > '1 s'
                FROM pg_stat_activity WHERE pid <> pg_backend_pid() ORDER BY 1"""))
        .containsExactly(
            List.of("holder", "idle in transaction", "Client", "t"),
            List.of("waiter", "active", "Lock", "t"));
    assertThat(
            operator.executeQuery(
                "SELECT query, blocking_query, pg_terminate_backend(blocking_pid)"
                    + " FROM kindb.lock_waits"))
        .containsExactly(List.of("UPDATE t SET n = 2 WHERE id = 1", "UPDATE t SET n = 1", "t"));
    simulation.await(update);
    assertThat(operator.executeQuery("TABLE kindb.lock_waits")).isEmpty();
  }

  @Test
  void truncatesLongQueriesAndHidesPasswords() {
    holder.executeQuery("SELECT '" + "x".repeat(5000) + "'");
    waiter.executeQuery("SELECT 'secret' AS password");

    assertThat(
            operator.executeQuery(
                "SELECT length(query), left(query, 20) FROM pg_stat_activity"
                    + " WHERE pid <> pg_backend_pid() ORDER BY application_name"))
        .containsExactly(
            List.of("1024", "SELECT 'xxxxxxxxxxxx"), List.of("20", "SELECT ? AS password"));
  }

  @Test
  void hidesAPasswordWhoseKeywordIsTruncated() {
    holder.executeQuery("SELECT 'secret' %s AS password".formatted(" ".repeat(2000)));

    assertThat(
            operator.executeQuery(
                "SELECT query FROM pg_stat_activity WHERE application_name = 'holder'"))
        .containsExactly(List.of("SELECT ?"));
  }

  @Test
  void warnsOfANodeThatDoesNotAnswer() {
    cluster.killNode(0);

    assertThat(operator.executeQuery("SELECT application_name FROM pg_stat_activity ORDER BY 1"))
        .containsExactly(List.of("operator"), List.of("waiter"));
    assertThat(operator.notices).singleElement().asString().contains("did not answer");
  }

  private RecordingClient connect(int nodeIndex, String applicationName) {
    var client = new RecordingClient(simulation, cluster.getSessionFactory(nodeIndex));
    client.executeQuery("SET application_name = " + applicationName);
    return client;
  }
}
