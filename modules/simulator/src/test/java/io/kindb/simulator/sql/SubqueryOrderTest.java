package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run of a subquery resolves ties in the same way, whatever memory its scans find free. */
class SubqueryOrderTest {
  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final RecordingClient client =
      new RecordingClient(simulation, cluster.getSessionFactory(0));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE draft AND id <> (SELECT id FROM notes other WHERE other.body = notes.body ORDER BY draft LIMIT 1)",
        "DELETE FROM notes WHERE draft AND id <> (SELECT (array_agg(id))[1] FROM notes other WHERE other.body = notes.body)",
        "DELETE FROM notes WHERE draft AND id <> (ARRAY(SELECT id FROM notes other WHERE other.body = notes.body))[1]",
        """
      WITH keep AS (SELECT DISTINCT ON (left(body, 5)) id FROM notes ORDER BY left(body, 5), draft)
      DELETE FROM notes WHERE draft AND NOT EXISTS (SELECT 1 FROM keep WHERE keep.id = notes.id)""",
        """
      WITH ranked AS (SELECT id, row_number() OVER (PARTITION BY left(body, 5)) n FROM notes)
      DELETE FROM notes WHERE draft AND EXISTS (SELECT 1 FROM ranked WHERE ranked.id = notes.id AND n > 1)"""
      })
  void deleteOfDuplicatesKeepsOneRowOfEachPair(String delete) {
    client.executeQuery("CREATE TABLE notes (id int PRIMARY KEY, draft bool, body text)");
    client.executeQuery(
        "INSERT INTO notes SELECT n, true, rpad((n % 60)::text, 4000, 'x') FROM generate_series(1, 120) n");
    MemoryBudget budget = cluster.getMachine(0).getProcess().getEventLoop(0).getMemoryBudget();
    MemoryAccount otherScans = budget.createConnectionAccount(0).openAccount(MemoryUse.SCANS);

    Promise<Unit> statement = client.session.executeQuery(delete);
    simulation.runUntil(
        () -> {
          otherScans.forceResize(
              simulation.getRandom().nextBoolean() ? 0 : otherScans.getLimitBytes());
          return statement.isDone();
        });
    simulation.await(statement);
    otherScans.close();

    assertThat(client.executeQuery("SELECT count(*), count(DISTINCT body) FROM notes").getFirst())
        .containsExactly("60", "60");
  }
}
