package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Indexes that were created at cluster version 3, through a rolling upgrade. */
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
    assertFailure(insert, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    assertFailure(insert + " ON CONFLICT DO NOTHING", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    assertFailure("UPDATE items SET label = 'item 1'", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    runQuery("UPDATE items SET ratio = 1; DELETE FROM items WHERE id = 2");

    upgradeNodes();

    assertThat(runQuery(explain)).contains("items_number");
    assertFailure(insert, SqlState.UNIQUE_VIOLATION);
    runQuery("INSERT INTO items VALUES (3, 'item 2')");
  }

  @Test
  void indexThatOlderNodesReadGetsNoEntryOfTheNewRules() {
    runQuery("CREATE INDEX ON items (%s)".formatted(KEY));
    String insert = "INSERT INTO items VALUES (3, 'item 34')";
    assertFailure(insert, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    upgradeNodes();
    runQuery(insert);
  }

  @Test
  @ExpectedFailure("an upgraded node cannot compute the entries that older nodes expect")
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
