package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.sql.optimize.OptimizerOptions;
import io.kindb.sql.optimize.OptimizerOptions.Rewrite;
import io.kindb.sql.session.SqlEngine;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link WriteScript} on PostgreSQL, and on KinDB with all rewrites and with none. {@code
 * -Dwrites.seeds=N} sets the number of scripts, and {@code -Dwrites.firstSeed=N} the first seed.
 */
class RandomWriteTest {
  private static final int WRITE_COUNT = 250;

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesChangeTheRowsThatPostgresChanges(long seed) throws SQLException {
    String script =
        RandomScript.formatScript(new WriteScript(seed).generateStatements(WRITE_COUNT));
    List<String> expected;
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      expected = runScript(script, postgres);
    }
    assertThat(expected)
        .filteredOn(outcome -> outcome.startsWith("statement error"))
        .allMatch(outcome -> outcome.startsWith("statement error 23514"));
    for (Set<Rewrite> rewrites :
        List.of(EnumSet.allOf(Rewrite.class), EnumSet.noneOf(Rewrite.class))) {
      SimulatedCluster cluster = SimulatedCluster.start(seed, 1, 4);
      ((SqlEngine) cluster.getSessionFactory(0))
          .getPlanner()
          .setOptions(new OptimizerOptions(rewrites, _ -> null));
      var protocol = SimulatedTarget.Protocol.values()[(int) (seed % 2)];
      List<String> actual = runScript(script, new SimulatedTarget(cluster, protocol));
      for (int index = 0; index < expected.size(); index++) {
        assertThat(actual.get(index)).as("rewrites=%s", rewrites).isEqualTo(expected.get(index));
      }
    }
  }

  /** Returns each statement with its outcome. */
  private static List<String> runScript(String script, ScriptTarget target) {
    return List.of(SqlScript.runScript(script, target).split("\n\n"));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("writes.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("writes.seeds", 12));
  }
}
