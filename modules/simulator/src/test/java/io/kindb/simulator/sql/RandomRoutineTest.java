package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link RoutineScript} on PostgreSQL and on KinDB, for odd seeds beside unrelated schema
 * changes. {@code -Droutines.seeds=N} sets the number of scripts, and {@code
 * -Droutines.firstSeed=N} the first seed.
 */
class RandomRoutineTest {
  private static final int CASE_COUNT = 50;

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  @ParameterizedTest
  @MethodSource("listSeeds")
  void functionsAndTriggersGivePostgresResults(long seed) throws SQLException {
    String script =
        RandomScript.formatScript(new RoutineScript(seed).generateStatements(CASE_COUNT));
    List<String> expected;
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      expected = runScript(script, postgres);
    }
    assertThat(expected).filteredOn(outcome -> outcome.startsWith("statement error")).isEmpty();

    // One partition returns its rows in key order.
    SimulatedCluster cluster = SimulatedCluster.start(seed, 1, 1);
    cluster.waitUntilLatestVersionIsActive();
    ScriptTarget target = new SimulatedTarget(cluster, SimulatedTarget.Protocol.SIMPLE);
    List<String> actual =
        runScript(script, seed % 2 == 0 ? target : addSchemaChanges(cluster, target));

    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index))
          .as("%s", listDefinitions(expected.subList(0, index)))
          .isEqualTo(expected.get(index));
    }
  }

  /**
   * Returns a target that creates and drops another table for as long as a generated statement
   * runs.
   */
  private static ScriptTarget addSchemaChanges(SimulatedCluster cluster, ScriptTarget target) {
    SimulatedConnection migration = cluster.connect(0);
    return (connectionName, sql, copyData) -> {
      if (!sql.endsWith(RoutineScript.MARKER)) {
        return target.execute(connectionName, sql, copyData);
      }
      var outcome = new Promise<Outcome>();
      Promise<Unit> changes =
          Promise.repeatWhile(
              () ->
                  migration
                      .execute("CREATE TABLE unrelated (id serial PRIMARY KEY)")
                      .then(_ -> migration.execute("DROP TABLE unrelated"))
                      .map(SqlResult::requireSuccess)
                      .map(_ -> !outcome.isDone()));
      outcome.complete(target.execute(connectionName, sql, copyData));
      cluster.getSimulation().await(changes);
      return outcome.getValue();
    };
  }

  /** Returns the records of the last case in {@code records}, without its first. */
  private static String listDefinitions(List<String> records) {
    return String.join(
        "\n",
        records.reversed().stream()
            .takeWhile(record -> !record.contains("TRUNCATE"))
            .toList()
            .reversed());
  }

  /** Returns each statement with its outcome. */
  private static List<String> runScript(String script, ScriptTarget target) {
    return List.of(SqlScript.runScript(script, target).split("\n\n"));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("routines.firstSeed", 1);
    // The first seeds have failed once.
    return LongStream.concat(
        LongStream.of(17, 27, 1243, 1361, 5025, 5039),
        LongStream.range(firstSeed, firstSeed + Long.getLong("routines.seeds", 6)));
  }
}
