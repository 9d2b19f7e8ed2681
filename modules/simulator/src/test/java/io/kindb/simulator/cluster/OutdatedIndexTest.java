package io.kindb.simulator.cluster;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Indexes, checks and defaults that were created at cluster version 3, through a rolling upgrade.
 */
class OutdatedIndexTest {
  private static final String KEY = "substring(label from '^.*?(\\d+)')";
  private static final List<String> CHANGED_KEYS =
      List.of(
          KEY,
          "label ~* 'a'",
          "label ~ '\\s'",
          "regexp_replace(label, '[a-z]', '', 'gi')",
          "encode(content, 'base64')",
          "id IN (ratio, 16777217)",
          "CASE code WHEN 'a ' THEN 1 WHEN label THEN 2 END",
          "nullif(day, timestamp '2000-01-01')",
          "(id, (id, label)) = (1, (1, 'a'::text))",
          "document #>> '{\" 1\"}'",
          "document[' 1']",
          "label ~ 'a{01}'",
          "code LIKE ANY ('{a}')",
          "ratio::text",
          "(id > 0)::name::text");
  private static final List<String> UNCHANGED_KEYS =
      List.of(
          "lower(label)",
          "substring(label from 1 for 2)",
          "label ~ '^\\d+\\.[a-z]*$'",
          "regexp_replace(label, '\\D'::text, '', 'g')",
          "encode(content, 'hex')",
          "id IN (1, 5000000000)",
          "code IN ('a', 'b')",
          "mood IN ('low', 'high'::mood)",
          "nullif(label, '')",
          "(id, label) > (1, 'a')",
          "document #>> '{a,0}'::text[]",
          "label = ANY (ARRAY[]::text[])",
          "ratio * 2",
          "~id & 4");

  private final SimulatedCluster cluster = SimulatedCluster.startInVersion(1, 3, 8, 3);

  @BeforeEach
  void createTable() {
    runQuery("CREATE TYPE mood AS ENUM ('low', 'high')");
    runQuery(
        "CREATE TABLE items (id int PRIMARY KEY, label text, code char(2), content bytea, ratio real, day date, document jsonb, mood mood)");
    runQuery("INSERT INTO items VALUES (1, 'item 1'), (2, 'item 2')");
  }

  @Test
  void rebuildsExactlyTheIndexesWithChangedExpressions() {
    for (int index = 0; index < CHANGED_KEYS.size(); index++) {
      runQuery(
          "CREATE INDEX changed_%d ON items ((%s)) WHERE mood <> 'low'::mood"
              .formatted(index, CHANGED_KEYS.get(index)));
    }
    for (int index = 0; index < UNCHANGED_KEYS.size(); index++) {
      runQuery(
          "CREATE INDEX unchanged_%d ON items ((%s))".formatted(index, UNCHANGED_KEYS.get(index)));
    }
    List<String> changedIds = listIndexIds("changed");
    List<String> unchangedIds = listIndexIds("unchanged");
    String definitionQuery = "SELECT indexdef FROM pg_indexes ORDER BY 1";
    String definitions = runQuery(definitionQuery);

    upgradeNodes();

    assertThat(listIndexIds("changed"))
        .hasSameSizeAs(CHANGED_KEYS)
        .doesNotContainAnyElementsOf(changedIds);
    assertThat(listIndexIds("unchanged")).containsExactlyElementsOf(unchangedIds);
    assertThat(runQuery(definitionQuery)).isEqualTo(definitions);
  }

  @Test
  void uniqueIndexServesNoLookupUntilItIsRebuilt() {
    runQuery("CREATE UNIQUE INDEX items_number ON items (%s)".formatted(KEY));
    String explain = "EXPLAIN SELECT id FROM items WHERE %s = '1'".formatted(KEY);
    String insert = "INSERT INTO items VALUES (3, 'item 1')";
    assertThat(runQuery(explain)).doesNotContain("items_number");
    assertFailure(insert, SqlState.UNIQUE_VIOLATION);
    assertThat(runQuery(insert + " ON CONFLICT (%s) DO NOTHING RETURNING id".formatted(KEY)))
        .isEqualTo("[]");
    assertFailure("UPDATE items SET label = 'item 1'", SqlState.UNIQUE_VIOLATION);
    runQuery("UPDATE items SET ratio = 1; DELETE FROM items WHERE id = 2");

    upgradeNodes();

    assertThat(runQuery(explain)).contains("items_number");
    assertFailure(insert, SqlState.UNIQUE_VIOLATION);
    runQuery("INSERT INTO items VALUES (3, 'item 2')");
  }

  /** The keys are 12 and 1 in cluster version 3, and both 1 afterwards, so the rebuild fails. */
  @Test
  void indexThatOlderNodesReadGetsNoEntryOfTheNewRules() {
    runQuery("CREATE UNIQUE INDEX ON items (%s)".formatted(KEY));
    runQuery("INSERT INTO items VALUES (3, 'item 12')");
    assertFailure("INSERT INTO items VALUES (4, 'other 12')", SqlState.UNIQUE_VIOLATION);

    upgradeNodes();

    runQuery("INSERT INTO items VALUES (4, 'item 13')");
    assertFailure("INSERT INTO items VALUES (5, 'other 12')", SqlState.UNIQUE_VIOLATION);
    assertThat(runQuery("SELECT count(*) FROM items WHERE %s = '1'".formatted(KEY)))
        .isEqualTo("[[3]]");
  }

  /**
   * The results are those of release 0.2.0. A query gives another result, or an error, for each.
   */
  @Test
  void checksKeepTheResultsOfVersion3() {
    List<Map.Entry<String, String>> expectedResults =
        List.of(
            entry("substring(label from '^.*?(\\d+)')", "12"),
            entry("label ~ '\\Qitem\\E'", "true"),
            entry("label ~ '^*[[:^alpha:]]'", "true"),
            entry("regexp_match(label, '(i|item)(.*?)(\\d+)')", "{i,\"tem \",12}"),
            entry("regexp_replace(label, '^.*?\\d+', '<\\&>')", "<item 12>"),
            entry("length(encode(content, 'base64'))", "76"),
            entry("id IN ('1.5', id * 2.0)", "false"),
            entry("id + 16777215 IN (ratio, 16777217)", "true"),
            entry(
                "CASE id + 9007199254740991 WHEN ratio THEN 1 WHEN 9007199254740993 THEN 2 END",
                "2"),
            entry("nullif(day, timestamp '2000-01-01')", "2024-02-29 00:00:00"),
            entry("(id, (id, NULL::text)) = (1, (1, NULL::text))", "NULL"),
            entry("ROW(ROW(mood)) IS NULL", "true"),
            entry("document #>> '{\" 1\"}'", "NULL"),
            entry("document[' 1']", "NULL"),
            entry("code LIKE ANY ('{\"a \"}')", "false"),
            entry("ratio::text", "3e+10"),
            entry("'x' || ratio", "x3e+10"),
            entry("concat(ratio, ROW(ratio), ARRAY[ratio])", "3e+10(3e+10){3e+10}"),
            entry("to_json(ratio)", "3e+10"),
            entry("(ARRAY[ratio])::text[]", "{3e+10}"),
            entry("(id > 0)::name", "true"),
            entry("'\\101'::\"char\"", "\\"),
            entry("substring(label, '2', '3')", "tem"));
    runQuery("DELETE FROM items");
    runQuery(
        "INSERT INTO items VALUES (1, 'item 12', 'a', decode(repeat('00', 57), 'hex'), 3e10, '2024-02-29', '[1,2]')");
    List<String> statements =
        expectedResults.stream()
            .map(
                expected ->
                    "ALTER TABLE items ADD CHECK (coalesce((%s)::text, 'NULL') = '%s')"
                        .formatted(expected.getKey(), expected.getValue()))
            .toList();
    statements.forEach(this::runQuery);

    upgradeNodes();

    for (String statement : statements) {
      assertThat(cluster.connect(0).awaitResult(statement).error()).as(statement).isNotNull();
    }
    runQuery("UPDATE items SET label = label");
    runQuery("ALTER TYPE mood RENAME VALUE 'low' TO '2'");
    runQuery("ALTER TABLE items RENAME label TO title");
    runQuery("ALTER TABLE items ALTER title TYPE varchar(20)");
    runQuery("UPDATE items SET title = title");
    assertFailure("UPDATE items SET title = 'item 1'", SqlState.CHECK_VIOLATION);
  }

  @Test
  void defaultKeepsTheResultOfVersion3UntilItIsSetAgain() {
    String setDefault =
        "ALTER TABLE items ALTER label SET DEFAULT " + KEY.replace("label", "'item 12'");
    runQuery(setDefault);
    upgradeNodes();
    runQuery("ALTER TABLE items ALTER label SET NOT NULL");
    assertThat(runQuery("INSERT INTO items VALUES (3) RETURNING label")).isEqualTo("[[12]]");
    runQuery(setDefault);
    runQuery("ALTER TABLE items ALTER label TYPE varchar(20)");
    assertThat(runQuery("INSERT INTO items VALUES (4) RETURNING label")).isEqualTo("[[1]]");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void checkAcceptsPatternsThatRe2NeverFinishesCompiling() {
    for (String condition :
        List.of(
            "~* '^[ -zÀ-῿]+$'",
            "~ '(?i)[a-\\x{2000}]'",
            "!~* '\\x{1c88}'",
            "~* '[a-\\…]'",
            "|| chr(7296) ~* 'в|[а-я]|m.*$'")) {
      runQuery("ALTER TABLE items ADD CHECK (label %s)".formatted(condition));
    }
    assertFailure("INSERT INTO items VALUES (3, '€')", SqlState.CHECK_VIOLATION);
  }

  @Test
  void checkRefusesAColumnsPatternThatWouldExhaustTheHeap() {
    runQuery("ALTER TABLE items ADD CHECK ('a' !~ label)");
    for (String pattern :
        List.of("(a{1000}b{1000}c{1000}){300}", "a{1000}\\Q\\E{1000}\\Q\\E{1000}")) {
      assertFailure(
          "INSERT INTO items VALUES (3, '%s')".formatted(pattern),
          SqlState.INVALID_REGULAR_EXPRESSION);
    }
  }

  @Test
  void acceptsInsertsDuringTheUpgrade() {
    runQuery("CREATE INDEX ON items (%s)".formatted(KEY));
    assertThat(cluster.connect(0).awaitResult("INSERT INTO items VALUES (3, 'item 34')").error())
        .isNull();
  }

  @Test
  void acceptsUnicodeEscapesOfStoredPatterns() {
    assertThat(
            runQuery(
                "SELECT 'Zoë' ~ '^\\p{Lu}\\pL+\\z', 'σ' ~ '[\\p{Greek}]', '1€' ~ '^\\P{L}\\p{Sc}', 'é' ~ '\\x{e9}', 'a' ~* '\\p{Lu}'"))
        .isEqualTo("[[true, true, true, true, true]]");
    assertThat(runQuery("SELECT 'a' ~ '\\p{Lu}', 'a' ~ '\\p{^L}', 'ab' ~ 'a\\z'"))
        .isEqualTo("[[false, false, false]]");
    for (String pattern : List.of("\\p", "\\p{L", "\\p{Missing}", "\\x{41")) {
      assertFailure("SELECT 'a' ~ '%s'".formatted(pattern), SqlState.INVALID_REGULAR_EXPRESSION);
    }
  }

  /** The second round of restarts interrupts the rebuilds. */
  private void upgradeNodes() {
    for (int restartIndex = 0; restartIndex < 2 * cluster.getNodeCount(); restartIndex++) {
      int nodeIndex = restartIndex % cluster.getNodeCount();
      cluster.killNode(nodeIndex);
      cluster.getMachine(nodeIndex).setMaxClusterVersion(4);
      cluster.startNode(nodeIndex);
      cluster.waitUntilReady();
      cluster.getSimulation().runFor(700);
    }
    cluster.getSimulation().runFor(60_000);
  }

  private List<String> listIndexIds(String namePrefix) {
    return cluster
        .connect(0)
        .query(
            "SELECT relname, oid FROM pg_class WHERE relname LIKE '%s%%' ORDER BY 1"
                .formatted(namePrefix))
        .stream()
        .map(Object::toString)
        .toList();
  }

  private void assertFailure(String sql, SqlState expectedState) {
    assertThat(cluster.connect(0).awaitResult(sql).getSqlState()).as(sql).isEqualTo(expectedState);
  }

  private String runQuery(String sql) {
    return cluster.connect(0).query(sql).toString();
  }
}
