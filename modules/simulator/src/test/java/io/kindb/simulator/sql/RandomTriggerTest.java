package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the cases of each {@link TriggerScript}. {@code -Dtriggers.seeds=N} sets the number of
 * scripts, and {@code -Dtriggers.firstSeed=N} the first seed.
 */
class RandomTriggerTest {
  private static final int CASE_COUNT = 25;

  /** If a statement has several of these errors, either system may report any of them. */
  private static final Set<String> DATA_ERROR_CODES =
      Set.of("21000", "23502", "23503", "23505", "23514", "27000", "P0001");

  /** Matches a trigger that can prevent an action, for which PostgreSQL stores an orphan. */
  private static final Pattern KEPT_REFERENCE = Pattern.compile("RETURN NULL|NEW.a := ");

  /**
   * PostgreSQL can check a reference to an initial row, whose id ends in 1 to 4, before that row's
   * action reaches it.
   */
  private static final Pattern TRANSIENT_VIOLATION =
      Pattern.compile("=\\(\\d*[1-4](, \\d*[1-4])?\\) is not present");

  private static final Map<String, Integer> CASE_COUNTS_BY_RESULT = new TreeMap<>();

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  /** {@code outcomes} end with the first error. {@code state} follows the transaction. */
  private record CaseResult(List<Outcome> outcomes, List<String> state) {
    String getErrorCode() {
      return outcomes.getLast() instanceof Outcome.Failure(String code) ? code : "";
    }

    boolean hasOrphans() {
      return !state.getLast().equals("0");
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void triggersAndForeignKeysRunInPostgresOrder(long seed) throws SQLException {
    var script = new TriggerScript(seed, /* avoidsDifferences= */ true);
    var definitions = new ArrayList<>(script.generateTables());
    definitions.addAll(script.generateTriggers());
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      ScriptTarget kindb = startCluster(seed, 1);
      execute(
          postgres,
          "SET enable_seqscan = off; SET enable_bitmapscan = off; SET statement_timeout = '3s'");
      definitions.forEach(sql -> execute(postgres, sql));
      definitions.forEach(sql -> execute(kindb, sql));
      compareCases(script, definitions, postgres, kindb);
    }
  }

  /** Covers what PostgreSQL cannot: exchanged keys, and blocking references beside actions. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void emptyTriggersChangeNoResult(long seed) {
    var script = new TriggerScript(seed, /* avoidsDifferences= */ false);
    ScriptTarget withoutTriggers = startCluster(seed, 4);
    ScriptTarget withTriggers = startCluster(seed, 4);
    var definitions = new ArrayList<>(script.generateTables());
    definitions.forEach(sql -> execute(withoutTriggers, sql));
    definitions.addAll(script.generateEmptyTriggers());
    definitions.forEach(sql -> execute(withTriggers, sql));
    compareCases(script, definitions, withoutTriggers, withTriggers);
  }

  private static void compareCases(
      TriggerScript script, List<String> definitions, ScriptTarget reference, ScriptTarget tested) {
    for (int index = 0; index < CASE_COUNT; index++) {
      String reset = script.generateReset();
      List<String> statements = script.generateCase();
      CaseResult expected = runCase(script, reference, reset, statements);
      // A trigger that changes keys can make a cycle of actions endless.
      if (expected.getErrorCode().equals("57014")) {
        continue;
      }
      CaseResult actual = runCase(script, tested, reset, statements);
      String result =
          classifyResult(
              expected,
              actual,
              reference instanceof PostgresTarget postgres ? postgres.getLastErrorMessage() : "",
              definitions.stream().anyMatch(KEPT_REFERENCE.asPredicate()));
      CASE_COUNTS_BY_RESULT.merge(
          reference.getClass().getSimpleName() + ": " + result, 1, Integer::sum);
      if (result.equals("different")) {
        assertThat(actual)
            .as(
                "%s;\n%s;\nSET test.budget = 'x';\n%s;\n",
                String.join(";\n", definitions), reset, String.join(";\n", statements))
            .isEqualTo(expected);
      }
    }
  }

  private static String classifyResult(
      CaseResult expected, CaseResult actual, String expectedMessage, boolean mayKeepReference) {
    if (actual.hasOrphans()) {
      return "different";
    }
    if (actual.equals(expected)) {
      return actual.getErrorCode().isEmpty() ? "same result" : "same error";
    }
    if (mayKeepReference && actual.getErrorCode().equals("0A000")) {
      return "orphan refused";
    }
    if (expected.outcomes.size() == actual.outcomes.size()
        && DATA_ERROR_CODES.contains(expected.getErrorCode())
        && DATA_ERROR_CODES.contains(actual.getErrorCode())) {
      return "other error";
    }
    return expected.getErrorCode().equals("23503")
            && TRANSIENT_VIOLATION.matcher(expectedMessage).find()
            && actual.outcomes.size() >= expected.outcomes.size()
        ? "transient violation"
        : "different";
  }

  private static CaseResult runCase(
      TriggerScript script, ScriptTarget target, String reset, List<String> statements) {
    execute(target, reset);
    execute(target, "SET test.budget = 'x'");
    var outcomes = new ArrayList<Outcome>();
    for (String sql : statements) {
      outcomes.add(sortRows(target.execute("", sql, "")));
      if (outcomes.getLast() instanceof Outcome.Failure) {
        execute(target, "ROLLBACK");
        break;
      }
    }
    var state = (Outcome.Rows) execute(target, script.createStateQuery());
    return new CaseResult(outcomes, state.rows().getFirst());
  }

  private static Outcome sortRows(Outcome outcome) {
    return outcome instanceof Outcome.Rows(List<Integer> typeOids, List<List<String>> rows)
        ? new Outcome.Rows(
            typeOids, rows.stream().sorted(Comparator.comparing(Object::toString)).toList())
        : outcome;
  }

  private static Outcome execute(ScriptTarget target, String sql) {
    Outcome outcome = target.execute("", sql, "");
    assertThat(outcome).as(sql).isNotInstanceOf(Outcome.Failure.class);
    return outcome;
  }

  private static ScriptTarget startCluster(long seed, int partitionCount) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 1, partitionCount);
    cluster.waitUntilLatestVersionIsActive();
    return new SimulatedTarget(cluster, SimulatedTarget.Protocol.SIMPLE);
  }

  @AfterAll
  static void printCaseCounts() {
    System.out.println("cases: " + CASE_COUNTS_BY_RESULT);
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("triggers.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("triggers.seeds", 10));
  }
}
