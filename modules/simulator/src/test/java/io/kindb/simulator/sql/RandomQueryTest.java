package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks the planner on random statements. {@code -Dqueries.seeds=N} sets the number of scripts,
 * and {@code -Dqueries.firstSeed=N} the first seed.
 */
class RandomQueryTest {
  private static final int STATEMENT_COUNT = 500;

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keysAndIndexesDoNotChangeResults(long seed) {
    List<String> expected =
        runStatements(
            seed, createCluster(seed, SimulatedTarget.Protocol.EXTENDED), RandomScript.TABLES);
    assertThat(expected).noneMatch(outcome -> outcome.startsWith("statement error"));
    assertMatchesCluster(seed, expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resultsEqualThoseOfPostgres(long seed) throws SQLException {
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      assertMatchesCluster(seed, runStatements(seed, postgres, RandomScript.TABLES_WITH_KEYS));
    }
  }

  private static void assertMatchesCluster(long seed, List<String> expected) {
    List<String> actual =
        runStatements(
            seed,
            createCluster(seed, SimulatedTarget.Protocol.SIMPLE),
            RandomScript.TABLES_WITH_KEYS);
    assertThat(actual)
        .zipSatisfy(
            expected, (outcome, expectedOutcome) -> assertThat(outcome).isEqualTo(expectedOutcome));
  }

  private static ScriptTarget createCluster(long seed, SimulatedTarget.Protocol protocol) {
    return new SimulatedTarget(SimulatedCluster.start(seed, 1, 4), protocol);
  }

  /** Returns each statement with its outcome. */
  private static List<String> runStatements(
      long seed, ScriptTarget target, List<String> definitions) {
    assertThat(SqlScript.runScript(RandomScript.formatScript(definitions), target))
        .doesNotContain("error");
    String script =
        RandomScript.formatScript(new RandomScript(seed).generateStatements(STATEMENT_COUNT));
    return List.of(SqlScript.runScript(script, target).split("\n\n"));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("queries.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("queries.seeds", 3));
  }
}
