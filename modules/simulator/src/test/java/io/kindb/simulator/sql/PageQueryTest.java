package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the rows that optional filters, pages of groups and catalog queries read. */
class PageQueryTest {
  private static final int MAX_ROW_COUNT = 600;
  private static final Pattern ACTUAL_ROWS = Pattern.compile("rows=(\\d+) loops=(\\d+)");

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 1, 4);
  private final RecordingClient client =
      new RecordingClient(cluster.getSimulation(), cluster.getSessionFactory(0));

  @BeforeEach
  void createTables() {
    client.executeQuery(
        """
        CREATE TABLE boards (id int PRIMARY KEY);
        CREATE TABLE cards (id int PRIMARY KEY, board_id int REFERENCES boards, position int, title text);
        CREATE INDEX ON cards (board_id, position);
        CREATE INDEX ON cards (title);
        INSERT INTO boards SELECT generate_series(0, 999)
        """);
    for (int start = 0; start < 4000; start += 1000) {
      client.executeQuery(
          "INSERT INTO cards SELECT i, i %% 2 * i / 4, i, 't' || i FROM generate_series(%d, %d) i"
              .formatted(start, start + 999));
    }
    client.executeQuery("ANALYZE");
  }

  @Test
  void optionalFilterUsesAnIndexWhenItIsGiven() {
    for (String condition :
        List.of(
            "$1::int IS NULL OR id = $1",
            "id = coalesce($1, id)",
            "$1 = 0 OR NOT (id <> $1)",
            "CASE WHEN $1::int IS NULL THEN true ELSE board_id = $1 END",
            "board_id = 0 AND ($1::int IS NULL OR position < $1)",
            "title LIKE 't' || $1::text || '%'",
            "1 = 0 OR id = $1",
            "id = $1 OR id IS NULL",
            "board_id = 0 AND (position < 17 OR (position = $1 AND id < 20))",
            "$1 = 0")) {
      assertReadsFewRows("SELECT * FROM cards WHERE " + condition, "17");
    }
  }

  @Test
  void indexWithADominantValueLosesToAnEvenOne() {
    assertReadsFewRows(
        "SELECT * FROM cards WHERE board_id = $1 AND title IN ('t2', 't4', 't6')", "0");
  }

  @Test
  void negatedConditionMatchesItsPartialIndex() {
    client.executeQuery("CREATE INDEX open_cards ON cards (position) WHERE NOT (title = 'done')");

    assertThat(
            explainQuery("SELECT * FROM cards WHERE NOT (title = 'done') AND position = $1", "1"))
        .contains("open_cards");
  }

  @Test
  void preparedStatementFollowsEachPatternOfFilters() {
    client.prepare(
        "search",
        """
        SELECT count(*) FROM cards WHERE ($1::int IS NULL OR id <= $1) AND ($2::int IS NULL OR board_id = $2)
          AND position >= coalesce($3::int, position) AND ($4::int IS NULL OR title = 't' || $4::text)
          AND ($5::int IS NULL OR EXISTS (SELECT FROM boards b WHERE b.id = board_id AND b.id < $5))""");
    List<String> conditions =
        List.of("id <= 9", "board_id = 0", "position >= 3", "title = 't2'", "board_id < 1");
    List<Long> values = List.of(9L, 0L, 3L, 2L, 1L);
    // There are more patterns than cached variants.
    for (int pattern = 0; pattern < 64; pattern++) {
      var query = new StringBuilder("SELECT count(*) FROM cards WHERE true");
      var parameters = new Object[5];
      for (int index = 0; index < parameters.length; index++) {
        if ((pattern >> index & 1) == 1) {
          parameters[index] = values.get(index);
          query.append(" AND ").append(conditions.get(index));
        }
      }
      String expected = client.queryValue(query.toString());
      client.clearResults("");
      client.executePrepared("search", true, parameters);
      assertThat(client.rows).as(query.toString()).containsExactly(List.of(expected));
    }
  }

  @Test
  void limitEndsTheScanBelowGroupsWindowsAndSubqueries() {
    for (String query :
        List.of(
            "SELECT position, count(*) FROM cards WHERE board_id = 0 GROUP BY 1 ORDER BY 1 LIMIT $1",
            "SELECT b.id, count(c.id) FROM boards b LEFT JOIN cards c ON c.board_id = b.id GROUP BY b.id ORDER BY b.id DESC LIMIT $1",
            "SELECT id FROM cards WHERE board_id = 0 GROUP BY id ORDER BY position, id LIMIT $1",
            "SELECT * FROM (SELECT id, row_number() OVER (ORDER BY position) n FROM cards WHERE board_id = 0) s WHERE n <= $1",
            "SELECT * FROM (SELECT board_id, rank() OVER (PARTITION BY board_id ORDER BY id) FROM cards) s WHERE board_id = $1",
            "SELECT * FROM (SELECT id, position FROM cards WHERE board_id = 0) s ORDER BY position LIMIT $1",
            "SELECT id FROM cards UNION ALL SELECT id FROM boards ORDER BY id DESC LIMIT $1",
            "SELECT * FROM boards b LEFT JOIN (SELECT board_id, count(*) FROM cards GROUP BY 1) c ON c.board_id = b.id ORDER BY b.id DESC LIMIT $1")) {
      assertReadsFewRows(query, "5");
    }
  }

  @Test
  void catalogQueriesLookTheirRelationUp() {
    for (String query :
        List.of(
            "SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0",
            "SELECT attname, adbin FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid LEFT JOIN pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum WHERE c.relname = $1",
            "SELECT conname FROM pg_constraint WHERE conrelid = $1::regclass",
            "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public' AND table_name IN ($1, 'boards')")) {
      assertThat(explainQuery(query, "cards")).as(query).doesNotContain("System Scan");
    }
  }

  private void assertReadsFewRows(String query, String parameter) {
    String plan = explainQuery(query, parameter);
    assertThat(
            ACTUAL_ROWS
                .matcher(plan)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)) * Long.parseLong(match.group(2)))
                .max()
                .orElseThrow())
        .as("%s%n%s", query, plan)
        .isLessThan(MAX_ROW_COUNT);
  }

  private String explainQuery(String query, String parameter) {
    client.clearResults("");
    cluster
        .getSimulation()
        .await(client.startExtendedQuery("", "EXPLAIN ANALYZE " + query, parameter));
    return client.rows.toString();
  }
}
