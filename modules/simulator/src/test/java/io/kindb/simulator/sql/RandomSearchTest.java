package io.kindb.simulator.sql;

import org.junit.jupiter.api.Test;
import java.util.function.Supplier;
import java.util.stream.Stream;
import io.kindb.sql.parser.SqlFormatter;
import java.util.SplittableRandom;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.RegisterExtension;
import io.kindb.testing.PostgresServer;
import java.util.stream.Collectors;
import java.util.ArrayList;
import static org.assertj.core.api.Assertions.assertThat;

/**
 * Compares the functions of text search and {@code pg_trgm} with PostgreSQL's, on random input. {@code -Dsearch.count=N}
 * sets the number of cases of each test, and {@code -Dsearch.seed=N} the seed.
 */
class RandomSearchTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("search.seed", 1));

  /** PostgreSQL drops an unclosed tag's text if that ends just after an escaped character. */
@Test
  void documentsHaveTheSameLexemes() throws SQLException {
    compareStatements(() -> "SELECT to_tsvector('english', t), to_tsvector('simple', t), phraseto_tsquery('english', t), plainto_tsquery('english', t) FROM (SELECT %s AS t) AS input".formatted(quoteText(drawDocument().replaceFirst("(?s)\\\\.$", ""))));
  }

  @Test
  void malformedInputHasTheSameOutcome() throws SQLException {
    compareStatements(() -> drawText("SELECT websearch_to_tsquery('english', %s)", "SELECT to_tsquery('english', %s)", "SELECT %s::tsquery", "SELECT %s::tsvector").formatted(
        quoteText(joinDraws(random.nextInt(9), "", () -> drawText("cats", "b", "the", "or", " ", " ", " ", " or ", " & ", "|", "!", "(", ")", "<->", "<2>", "-", "\"", "'", ":", ":*", ":1", ",2A", "\\", "é", "x-y")))));
  }

  @Test
  void queriesMatchAndRankTheSameDocuments() throws SQLException {
    compareStatements(() -> """
        SELECT q, numnode(q), v, v @@ q, strip(v) @@ q, ts_rank(v, q, n), ts_rank(strip(v), q), ts_rank_cd(v, q, n), ts_rank('{0.3,-1,0.5,0.9}', v, q)
        FROM (SELECT to_tsquery('english', '%s') AS q, setweight(to_tsvector('english', '%s'), '%s') || to_tsvector('english', '%s') AS v, %d AS n) AS input"""
        .formatted(drawQuery(3), drawWords(), drawText("a", "B", "C"), drawWords(), random.nextInt(64)));
  }

  @Test
  void textsHaveTheSameSimilarity() throws SQLException {
    Supplier<String> text = () -> quoteText(joinDraws(random.nextInt(14), "", () -> drawText("a", "b", "ab", "Abc", "é", "1", " ", " ", "-")));
    compareStatements(() -> """
        SELECT similarity(a, b), word_similarity(a, b), strict_word_similarity(a, b), a %% b, a <%% b, a %%> b, a <<%% b, a %%>> b,
          a <-> b, a <<-> b, a <->> b, a <<<-> b, a <->>> b, show_trgm(replace(a, 'é', ''))
        FROM (SELECT %s AS a, %s AS b) AS input""".formatted(text.get(), text.get()));
  }

  private void compareStatements(Supplier<String> statements) throws SQLException {
    var kindb = new SimulatedTarget(SimulatedCluster.start(1, 1, 1), SimulatedTarget.Protocol.SIMPLE);
    var differences = new ArrayList<String>();
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl(), "C.UTF-8")) {
      postgres.execute("default", "CREATE EXTENSION pg_trgm", "");
      for (int count = 0; count < Integer.getInteger("search.count", 1_500) && differences.size() < 10; count++) {
        String sql = statements.get();
        Outcome expected = postgres.execute("default", sql, "");
        Outcome actual = kindb.execute("default", sql, "");
        if (!actual.equals(expected)) {
          differences.add("%n%s%nexpected %s%n  actual %s".formatted(sql, expected, actual));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private String drawDocument() {
    return joinDraws(1 + random.nextInt(10), "", () -> random.nextInt(3) == 0
        ? drawText(" ", ".", ".", ".", "-", "-", "/", "@", "_", ":", "+", "~", "'", "\"", "<", ">", "&", ";", "#", "?", "=", "\\", "\n")
        : drawText("a", "e", "x", "com", "Running", "the", "1", "23", "1e5", "1.2", "É", "日本", "́", ".org", "..", "http://", "<b>", "</b>", "<a href='", "<script>", "</script>", "<!--", "-->", "&amp;", "&#x1", " "));
  }

  private String drawWords() {
    return joinDraws(random.nextInt(9), " ", () -> drawText("cats", "cat", "dog", "dogma", "fish", "the", "other"));
  }

  /** No lexeme is both a prefix and a whole word, since PostgreSQL's ranking would keep either one. */
  private String drawQuery(int depth) {
    if (depth == 0 || random.nextInt(4) == 0) {
      return drawText("cats", "cat:A", "dog", "do:*", "dogm:*", "fish", "fish:BD", "the", "cat-dog", "bird");
    }
    return random.nextInt(5) == 0 ? "!" + drawQuery(depth - 1)
        : drawText("(%s %s %s)", "(%s %s %s)", "%s %s %s").formatted(drawQuery(depth - 1), drawText("&", "|", "<->", "<->", "<2>", "<0>"), drawQuery(depth - 1));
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
