package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Column;
import io.kindb.catalog.TableSchema;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.sql.optimize.OptimizerOptions;
import io.kindb.sql.optimize.OptimizerOptions.Rewrite;
import io.kindb.sql.session.SqlEngine;
import io.kindb.sql.statistics.TableStatistics;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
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
    assertThat(expected).filteredOn(outcome -> outcome.startsWith("statement error")).isEmpty();
    assertMatchesCluster(seed, expected, null);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resultsEqualThoseOfPostgres(long seed) throws SQLException {
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      List<String> expected =
          runStatements(
              seed,
              postgres,
              RandomScript.TABLES_WITH_KEYS.stream()
                  .map(sql -> sql.replace("WITH (ordered = true)", ""))
                  .toList());
      assertMatchesCluster(
          seed, expected, new OptimizerOptions(EnumSet.allOf(Rewrite.class), _ -> null));
      var random = new SplittableRandom(seed);
      assertMatchesCluster(
          seed,
          expected,
          new OptimizerOptions(
              EnumSet.allOf(Rewrite.class), table -> generateStatistics(random, table)));
      EnumSet<Rewrite> rewrites = EnumSet.allOf(Rewrite.class);
      rewrites.removeIf(_ -> random.nextBoolean());
      for (Set<Rewrite> subset : List.of(rewrites, EnumSet.complementOf(rewrites))) {
        assertMatchesCluster(
            seed,
            expected,
            new OptimizerOptions(subset, table -> generateStatistics(random, table)));
      }
    }
  }

  /** Each call has a new result, so the estimates within one plan contradict each other too. */
  private static TableStatistics generateStatistics(RandomGenerator random, TableSchema table) {
    return new TableStatistics(
        Math.pow(10, random.nextDouble(2, 7)),
        table.getTable().columns().stream()
            .collect(
                Collectors.toMap(
                    Column::id,
                    _ ->
                        new TableStatistics.Distribution(
                            random.nextDouble(),
                            Math.pow(10, -random.nextDouble(6)),
                            random.nextDouble()))));
  }

  private static void assertMatchesCluster(
      long seed, List<String> expected, @Nullable OptimizerOptions options) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 1, 4);
    cluster.waitUntilLatestVersionIsActive();
    if (options != null) {
      ((SqlEngine) cluster.getSessionFactory(0)).getPlanner().setOptions(options);
    }
    List<String> actual =
        runStatements(
            seed,
            new SimulatedTarget(cluster, SimulatedTarget.Protocol.SIMPLE),
            RandomScript.TABLES_WITH_KEYS);
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < actual.size(); index++) {
      assertThat(actual.get(index)).isEqualTo(expected.get(index));
    }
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
