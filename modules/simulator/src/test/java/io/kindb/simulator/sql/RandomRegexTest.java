package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares random regular expressions with PostgreSQL in the C collation. {@code -Dregex.count=N}
 * sets the number of patterns, and {@code -Dregex.seed=N} the seed.
 */
class RandomRegexTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("regex.seed", 1));

  @Test
  void matchesAndGroupsEqualThoseOfPostgres() throws SQLException {
    var kindb =
        new SimulatedTarget(SimulatedCluster.start(1, 1, 1), SimulatedTarget.Protocol.SIMPLE);
    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      for (int count = 0; count < Integer.getInteger("regex.count", 2_000); count++) {
        String sql =
            """
            SELECT t ~ p, t ~* p, regexp_match(t, p), regexp_replace(t, p, '<\\&:\\1:\\2>', 'g')
            FROM (SELECT '%s' COLLATE "C" AS p) AS pattern, unnest(ARRAY[%s]) AS t ORDER BY t COLLATE "C"
            """
                .formatted(
                    random.nextInt(4) == 0
                        ? "^(" + drawAlternation(1) + drawAlternation(1) + ")*$"
                        : drawAlternation(2),
                    joinDraws(
                        5,
                        ",",
                        () -> "'" + joinDraws(random.nextInt(8), "", this::drawLetter) + "'"));
        assertThat(kindb.execute("default", sql, ""))
            .as("%s", sql)
            .isInstanceOf(Outcome.Rows.class)
            .isEqualTo(postgres.execute("default", sql, ""));
      }
    }
  }

  private String drawAlternation(int depth) {
    return joinDraws(
        random.nextInt(4) == 0 ? 2 : 1,
        "|",
        () -> joinDraws(random.nextInt(4), "", () -> drawQuantifiedAtom(depth)));
  }

  private String drawQuantifiedAtom(int depth) {
    if (depth > 0 && random.nextInt(12) == 0) {
      return drawText("^", "$", "\\y", "\\Y", "\\A");
    }
    String atom =
        depth > 0 && random.nextBoolean()
            ? drawText("(", "(", "(?:") + drawAlternation(depth - 1) + ")"
            : drawText(drawLetter(), drawLetter(), ".", "[ab]", "[^a]", "[^\\Sb]", "\\w", "\\W");
    String quantifier =
        drawText("*", "+", "?", "*", "+", "{2}", "{0}", "{1,1}", "{0,2}", "{1,3}", "{2,}");
    return atom + drawText("", quantifier, quantifier + "?");
  }

  private String drawLetter() {
    return drawText("a", "a", "a", "b", "b", "A", " ", "😀");
  }

  private String drawText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String joinDraws(int count, String separator, Supplier<String> supplier) {
    return Stream.generate(supplier).limit(count).collect(Collectors.joining(separator));
  }
}
