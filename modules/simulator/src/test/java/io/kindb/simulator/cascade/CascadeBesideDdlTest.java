package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cascade ends while another table is created and dropped without a pause. */
class CascadeBesideDdlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id) ON DELETE CASCADE",
        "code) ON DELETE CASCADE",
        "id) ON DELETE SET NULL",
        "code) ON DELETE SET NULL"
      })
  void cascadeOvertakesUnrelatedSchemaChanges(String reference) {
    SimulatedCluster cluster = SimulatedCluster.start(1, 1, 1);
    SimulatedConnection client = cluster.connect(0);
    client.query("CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE)");
    client.query(
        "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents (%s, reviewer int REFERENCES parents (%<s)"
            .formatted(reference));
    client.query("INSERT INTO parents SELECT g, g FROM generate_series(1, 20) g");
    client.query(
        "INSERT INTO children SELECT g, 1 + g % 20, 1 + g % 20 FROM generate_series(1, 60) g");
    SimulatedConnection migration = cluster.connect(0);
    var _ =
        Promise.repeatWhile(
            () ->
                migration
                    .execute("CREATE TABLE unrelated (id serial PRIMARY KEY)")
                    .then(_ -> migration.execute("DROP TABLE unrelated"))
                    .map(result -> result.error() == null));

    for (int id = 1; id <= 20; id++) {
      Promise<SqlResult> delete = client.execute("DELETE FROM parents WHERE id = " + id);
      long deadlineMillis = cluster.getSimulation().getNowMillis() + 5_000;
      cluster
          .getSimulation()
          .runUntil(
              () -> delete.isDone() || cluster.getSimulation().getNowMillis() > deadlineMillis);
      assertThat(delete.isDone()).as("id=%d", id).isTrue();
    }
    assertThat(client.query("SELECT id FROM children WHERE parent IS NOT NULL")).isEmpty();
  }

  /** Each level has enough steps for batches. */
  @Test
  void batchedStepsOvertakeUnrelatedSchemaChanges() {
    SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 64);
    SimulatedConnection client = cluster.connect(0);
    client.query(
        """
        CREATE TABLE unrelated (id int);
        CREATE TABLE comments (id int PRIMARY KEY, parent_id int REFERENCES comments ON DELETE CASCADE);
        INSERT INTO comments SELECT n, CASE WHEN n > 1100 THEN n - 1100 WHEN n > 0 THEN 0 END FROM generate_series(0, 3300) n""");
    SimulatedConnection migration = cluster.connect(0);
    var _ =
        Promise.repeatWhile(
            () ->
                migration
                    .execute(
                        "ALTER TABLE unrelated ALTER id SET DEFAULT "
                            + cluster.getSimulation().getNowMillis())
                    .map(result -> result.error() == null));

    SqlResult delete =
        client.awaitResult(
            "SET cascade_wait = '5s'; BEGIN; DELETE FROM comments WHERE id = 0; COMMIT");

    assertThat(delete.requireSuccess().notices()).isEmpty();
    assertThat(client.query("SELECT id FROM comments")).isEmpty();
  }
}
