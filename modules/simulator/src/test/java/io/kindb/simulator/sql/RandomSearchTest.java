package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the functions of text search and {@code pg_trgm} with PostgreSQL's, on random input.
 * {@code -Dsearch.count=N} sets the number of cases of each test, and {@code -Dsearch.seed=N} the
 * seed.
 */
class RandomSearchTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("search.seed", 1));

  /** PostgreSQL drops an unclosed tag's text if that ends just after an escaped character. */
  @Test
  void documentsHaveTheSameLexemes() throws SQLException {
    compareStatements(
        () ->
            "SELECT to_tsvector('english', t), to_tsvector('simple', t), phraseto_tsquery('english', t), plainto_tsquery('english', t) FROM (SELECT %s AS t) AS input"
                .formatted(quoteText(drawDocument().replaceFirst("(?s)\\\\.$", ""))));
  }

  @Test
  void malformedInputHasTheSameOutcome() throws SQLException {
    compareStatements(
        () ->
            drawText(
                    "SELECT websearch_to_tsquery('english', %s)",
                    "SELECT to_tsquery('english', %s)", "SELECT %s::tsquery", "SELECT %s::tsvector")
                .formatted(
                    quoteText(
                        joinDraws(
                            random.nextInt(9),
                            "",
                            () ->
                                drawText(
                                    "cats", "b", "the", "or", " ", " ", " ", " or ", " & ", "|",
                                    "!", "(", ")", "<->", "<2>", "-", "\"", "'", ":", ":*", ":1",
                                    ",2A", "\\", "é", "x-y")))));
  }

  @Test
  void queriesMatchAndRankTheSameDocuments() throws SQLException {
    compareStatements(
        () ->
            """
        SELECT q, numnode(q), v, v @@ q, strip(v) @@ q, ts_rank(v, q, n), ts_rank(strip(v), q), ts_rank_cd(v, q, n), ts_rank('{0.3,-1,0.5,0.9}', v, q)
        FROM (SELECT to_tsquery('english', '%s') AS q, setweight(to_tsvector('english', '%s'), '%s') || to_tsvector('english', '%s') AS v, %d AS n) AS input"""
                .formatted(
                    drawQuery(3),
                    drawWords(),
                    drawText("a", "B", "C"),
                    drawWords(),
                    random.nextInt(64)));
  }

  @Test
  void textsHaveTheSameSimilarity() throws SQLException {
    Supplier<String> text =
        () ->
            quoteText(
                joinDraws(
                    random.nextInt(14),
                    "",
                    () -> drawText("a", "b", "ab", "Abc", "é", "1", " ", " ", "-")));
    compareStatements(
        () ->
            """
        SELECT similarity(a, b), word_similarity(a, b), strict_word_similarity(a, b), a %% b, a <%% b, a %%> b, a <<%% b, a %%>> b,
          a <-> b, a <<-> b, a <->> b, a <<<-> b, a <->>> b, show_trgm(replace(a, 'é', ''))
        FROM (SELECT %s AS a, %s AS b) AS input"""
                .formatted(text.get(), text.get()));
  }

  /** Every placement of entries, under writes, cascades and transactions. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"id | tenant_id,", "id | ''", "tenant_id, id | ''", "tenant_id, id | tenant_id,"})
  void indexesFindTheSameRows(String primaryKey, String scope) throws SQLException {
    var statements =
        new ArrayDeque<>(
            List.of(
                """
        CREATE EXTENSION btree_gin;
        CREATE TABLE tenants (id int PRIMARY KEY);
        CREATE TABLE notes (id int, tenant_id int NOT NULL REFERENCES tenants ON DELETE CASCADE, title varchar(99), body text, tags int[], data jsonb,
          words tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED, PRIMARY KEY (KEY_COLUMNS));
        CREATE INDEX ON notes USING gin (SCOPE to_tsvector('english', body));
        CREATE INDEX ON notes USING gin (SCOPE title gin_trgm_ops, tags, words);
        CREATE INDEX ON notes USING gin (SCOPE data);
        CREATE INDEX ON notes USING gin (SCOPE body gin_trgm_ops) WHERE id > 20;
        INSERT INTO tenants VALUES (1), (2), (3)"""
                    .replace("KEY_COLUMNS", primaryKey)
                    .replace("SCOPE", scope)
                    .split(";")));
    compareStatements(() -> statements.isEmpty() ? drawTableStatement() : statements.remove());
  }

  private String drawTableStatement() {
    int tenantId = 1 + random.nextInt(3);
    return switch (random.nextInt(30)) {
      case 0, 1, 2, 3, 4, 5, 6, 7 ->
          "INSERT INTO notes VALUES (%d, %d, '%s', '%s', %s, %s) ON CONFLICT DO NOTHING"
              .formatted(
                  random.nextInt(200), tenantId, drawWords(), drawWords(), drawArray(), drawJson());
      case 8, 9 ->
          "UPDATE notes SET %s WHERE id %% 5 = %d AND %s"
              .formatted(
                  drawText(
                      "title = NULL",
                      "title = body",
                      "body = title || ' fish'",
                      "tags = " + drawArray(),
                      "data = " + drawJson()),
                  random.nextInt(5),
                  drawCondition());
      case 10 ->
          "DELETE FROM notes WHERE id %% 5 = %d AND tenant_id = %d AND %s"
              .formatted(random.nextInt(5), tenantId, drawCondition());
      case 11 -> drawText("BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK");
      case 12 ->
          random.nextInt(8) > 0
              ? "UPDATE notes SET tenant_id = %d WHERE id = %d AND tenant_id = 2"
                  .formatted(tenantId, random.nextInt(200))
              : "DELETE FROM tenants WHERE id = %1$d; INSERT INTO tenants VALUES (%1$d)"
                  .formatted(tenantId);
      default ->
          "SELECT tenant_id, id FROM notes WHERE %s AND %s ORDER BY 1, 2"
              .formatted(
                  drawText(
                      "true",
                      "tenant_id = " + tenantId,
                      "tenant_id = " + tenantId,
                      "tenant_id IN (1, 3)"),
                  drawText("%s", "%s", "%s AND %s", "(%s OR %s)")
                      .formatted(drawCondition(), drawCondition()));
    };
  }

  private String drawCondition() {
    return switch (random.nextInt(6)) {
      case 0 ->
          drawText(
                  "to_tsvector('english', body) @@ to_tsquery('english', '%s')",
                  "to_tsquery('simple', '%s') @@ words")
              .formatted(drawQuery(2));
      case 1 ->
          "%s %s '%s'"
              .formatted(
                  drawText("title", "id > 20 AND body"),
                  drawText("LIKE", "ILIKE"),
                  joinDraws(
                      1 + random.nextInt(4),
                      "",
                      () -> drawText("%", "%", "%", "_", " ", "cat", "DOG", "ogm", "s", "\\f")));
      case 2 ->
          drawText("title %% '%s'", "'%s' <%% title", "title %%>> '%s'")
              .formatted(drawText("cat", "dogs", "fish cats", ""));
      case 3 ->
          drawText("tags @> %s", "tags && %s", "%s <@ tags", "tags <@ %s").formatted(drawArray());
      case 4 -> drawText("data @> %s", "%s <@ data").formatted(drawJson());
      default ->
          drawText(
              "data ? 'a'", "data ?| '{b,c}'", "data ?& '{a,b}'", "data ?& '{}'", "data ?| '{}'");
    };
  }

  private String drawArray() {
    return "'{%s}'::int[]"
        .formatted(
            joinDraws(
                random.nextInt(4), ",", () -> drawText("1", "2", "3", "4", "1", "2", "NULL")));
  }

  private String drawJson() {
    return "'%s'::jsonb".formatted(drawJsonValue(2));
  }

  private String drawJsonValue(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(4)) {
      case 0 -> drawText("1", "1.0", "\"1\"", "\"a\"", "true", "null");
      case 1 -> "[" + joinDraws(random.nextInt(3), ",", () -> drawJsonValue(depth - 1)) + "]";
      default ->
          "{"
              + joinDraws(
                  random.nextInt(3),
                  ",",
                  () -> drawText("\"a\":", "\"b\":") + drawJsonValue(depth - 1))
              + "}";
    };
  }

  private void compareStatements(Supplier<String> statements) throws SQLException {
    SimulatedCluster cluster = SimulatedCluster.start(1, 1, 4);
    cluster.waitUntilLatestVersionIsActive();
    var kindb = new SimulatedTarget(cluster, SimulatedTarget.Protocol.SIMPLE);
    var differences = new ArrayList<String>();
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl(), "C.UTF-8")) {
      postgres.execute("default", "CREATE EXTENSION pg_trgm", "");
      for (int count = 0;
          count < Integer.getInteger("search.count", 600) && differences.size() < 10;
          count++) {
        String sql = statements.get();
        Outcome expected = postgres.execute("default", sql, "");
        Outcome actual = kindb.execute("default", sql, "");
        if (!actual.equals(expected)
            && !(sql.contains("; ")
                && actual instanceof Outcome.Completion
                && expected instanceof Outcome.Completion)) {
          differences.add("%n%s%nexpected %s%n  actual %s".formatted(sql, expected, actual));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private String drawDocument() {
    return joinDraws(
        1 + random.nextInt(10),
        "",
        () ->
            random.nextInt(3) == 0
                ? drawText(
                    " ", ".", ".", ".", "-", "-", "/", "@", "_", ":", "+", "~", "'", "\"", "<", ">",
                    "&", ";", "#", "?", "=", "\\", "\n")
                : drawText(
                    "a",
                    "e",
                    "x",
                    "com",
                    "Running",
                    "the",
                    "1",
                    "23",
                    "1e5",
                    "1.2",
                    "É",
                    "日本",
                    "́",
                    ".org",
                    "..",
                    "http://",
                    "<b>",
                    "</b>",
                    "<a href='",
                    "<script>",
                    "</script>",
                    "<!--",
                    "-->",
                    "&amp;",
                    "&#x1",
                    " "));
  }

  private String drawWords() {
    return joinDraws(
        random.nextInt(9),
        " ",
        () -> drawText("cats", "cat", "dog", "dogma", "fish", "the", "other"));
  }

  /**
   * No lexeme is both a prefix and a whole word, since PostgreSQL's ranking would keep either one.
   */
  private String drawQuery(int depth) {
    if (depth == 0 || random.nextInt(4) == 0) {
      return drawText(
          "cats", "cat:A", "dog", "do:*", "dogm:*", "fish", "fish:BD", "the", "cat-dog", "bird");
    }
    return random.nextInt(5) == 0
        ? "!" + drawQuery(depth - 1)
        : drawText("(%s %s %s)", "(%s %s %s)", "%s %s %s")
            .formatted(
                drawQuery(depth - 1),
                drawText("&", "|", "<->", "<->", "<2>", "<0>"),
                drawQuery(depth - 1));
  }

  private String drawText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String quoteText(String text) {
    return SqlFormatter.quoteString(text) + "::text";
  }

  private static String joinDraws(int count, String separator, Supplier<String> supplier) {
    return Stream.generate(supplier).limit(count).collect(Collectors.joining(separator));
  }
}
