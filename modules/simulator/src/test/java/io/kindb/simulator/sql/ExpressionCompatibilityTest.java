package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlState;
import io.kindb.sql.session.ResultColumn;
import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions with extreme values or unusual syntax give the results of PostgreSQL 15. */
class ExpressionCompatibilityTest extends TwoSessionTestBase {
  @Test
  void rightWithTheMinimumCountReturnsTheWholeString() {
    assertThat(client.queryValue("SELECT right('abc', (-2147483648)::int)")).isEqualTo("abc");
  }

  @Test
  @ExpectedFailure("a difference above 2^63 microseconds gives 22008 instead of wrapping around")
  void timestampDifferenceWrapsAround() {
    assertThatCode(
            () ->
                client.executeQuery("SELECT timestamp '294276-12-31 23:59:59' - date '0001-01-01'"))
        .doesNotThrowAnyException();
  }

  @Test
  void wholeRowOfATableKeepsItsColumnNames() {
    client.executeQuery("CREATE TABLE points (a int); INSERT INTO points VALUES (1)");

    assertThat(client.queryValue("SELECT row_to_json(p) FROM points p (x)")).isEqualTo("{\"a\":1}");
  }

  @Test
  void abbreviationHasItsNewOffsetInASkippedHour() {
    assertThat(client.queryValue("SELECT timestamptz '2011-03-27 02:00 MSK' AT TIME ZONE 'UTC'"))
        .isEqualTo("2011-03-26 22:00:00");
  }

  @Test
  void groupingWithALocalColumnBelongsToTheSubquery() {
    assertThat(
            client.queryValue(
                """
                SELECT (SELECT max(g) FROM (
                  SELECT grouping(a + b) FROM (VALUES (2)) w (b) GROUP BY ROLLUP (a + b)) s (g))
                FROM (VALUES (1)) v (a)"""))
        .isEqualTo("1");
  }

  @Test
  void viewWithGroupingOfAnEnclosingQueryStaysValid() {
    client.executeQuery(
        """
        CREATE TABLE points (a int); INSERT INTO points VALUES (1);
        CREATE VIEW masks AS
          SELECT (SELECT grouping(p.a) FROM points q GROUP BY p.a) FROM points p
          GROUP BY a""");

    assertThat(client.queryValue("SELECT * FROM masks")).isEqualTo("0");
  }

  @Test
  void groupingInASubqueryOfAViewRefersToTheEnclosingQuery() {
    client.executeQuery(
        """
        CREATE TABLE points (a int); INSERT INTO points VALUES (1);
        CREATE VIEW masks (mask) AS
          SELECT (SELECT grouping(p.a) FROM points q GROUP BY p.a) FROM points p
          GROUP BY ROLLUP (a)""");

    assertThat(client.queryValue("SELECT max(mask) FROM masks")).isEqualTo("1");
  }

  @Test
  void groupByMatchesAParameterByNameAndNumber() {
    client.executeQuery(
        """
        CREATE FUNCTION divide(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          RETURN (SELECT a / $1 FROM (VALUES (4)) v (a) GROUP BY a / n); END $$""");

    assertThatCode(() -> client.executeQuery("SELECT divide(2)")).doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure("avg computes no sum of squares, which overflows in PostgreSQL")
  void averageOfDistantFloatsOverflows() {
    assertFails(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        () -> client.executeQuery("SELECT avg(x) FROM (VALUES (0), (1e308::float8)) v (x)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 2 IN (a, 1 / 0) FROM (VALUES (2)) v (a)",
        "SELECT NULL::timestamptz - timestamp '294276-12-31 23:59:59'"
      })
  @ExpectedFailure("an operand that PostgreSQL's constant folding removes is evaluated")
  void skipsAFailingOperandBesideADecisiveConstant(String sql) {
    client.executeQuery("SET TimeZone = 'America/New_York'");

    assertThatCode(() -> client.executeQuery(sql)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'a' LIKE 't' IN (true, false)::text",
        "SELECT true IS DISTINCT FROM 1 IS NULL < true",
        "SELECT 'a' ILIKE 0 IS NULL::text ESCAPE '!'"
      })
  @ExpectedFailure("a cast or operator after a chain of predicates hides the chain from the parser")
  void refusesChainedPredicatesBeforeACastOrOperator(String sql) {
    assertFails(SqlState.SYNTAX_ERROR, () -> client.executeQuery(sql));
  }

  @Test
  @ExpectedFailure("OVER clauses are compared after binding, and in PostgreSQL by their syntax")
  void refusesDistinctWithADifferentlySpelledWindowInOrderBy() {
    assertFails(
        SqlState.INVALID_COLUMN_REFERENCE,
        () ->
            client.executeQuery(
                """
            SELECT DISTINCT rank() OVER (ORDER BY id) FROM (VALUES (1)) v (id)
            ORDER BY rank() OVER (ORDER BY v.id)"""));
  }

  @Test
  void skipsTheSubqueryOfAnUnusedColumn() {
    client.executeQuery(
        "CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES (1), (2)");

    assertThatCode(
            () ->
                client.executeQuery(
                    """
            SELECT count(*) FROM (SELECT id, (SELECT id FROM tasks b WHERE b.id >= a.id) FROM tasks a) s"""))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT coalesce(title, title) FROM tasks",
        "SELECT greatest(title, title) FROM tasks",
        "SELECT CASE WHEN id = 1 THEN title ELSE title END FROM tasks",
        "SELECT title FROM tasks UNION SELECT title FROM tasks"
      })
  void keepsACommonTypeModifier(String sql) {
    client.executeQuery("CREATE TABLE tasks (id int PRIMARY KEY, title varchar(8))");
    client.prepare("", sql);

    assertThat(client.session.describeStatement("").columns())
        .extracting(ResultColumn::typeModifier)
        .containsExactly(12);
  }

  @Test
  void reportsTheRowTypeOfATableAsUnsupported() {
    client.executeQuery("CREATE TABLE tasks (id int PRIMARY KEY)");

    assertFails(SqlState.FEATURE_NOT_SUPPORTED, () -> client.executeQuery("SELECT NULL::tasks"));
  }

  @Test
  void equalityOfSearchQueriesIgnoresWeightsAndPrefixes() {
    assertThat(client.queryValue("SELECT 'rat'::tsquery = 'rat:*D'::tsquery")).isEqualTo("t");
  }

  @Test
  void refusesAUniqueKeyOfSearchQueries() {
    assertFails(
        SqlState.FEATURE_NOT_SUPPORTED,
        () -> client.executeQuery("CREATE TABLE alerts (query tsquery UNIQUE)"));
  }

  @Test
  void splitsAddressesThatAnUnderscoreJoins() {
    assertThat(client.queryValue("SELECT to_tsvector('simple', 'a@b.com_a@b.com')"))
        .isEqualTo("'a@b.com':1,2");
  }

  @Test
  void ranksALexemeThatOccursWithAndWithoutAPrefixFlag() {
    String rank =
        "ts_rank(strip(to_tsvector('dog dog dog foo-bar. ')), to_tsquery('!((foo-bar:A <0> foo-bar:*D) <2> (cat <2> a:AB))'), 2)";

    assertThat(client.queryValue("SELECT round(%s::numeric, 4)".formatted(rank)))
        .isEqualTo("0.0114");
  }

  @Test
  void readsOnlyAsciiEscapesAsInternalChar() {
    assertThat(client.queryValue("SELECT '\\000'::\"char\"")).isEmpty();
    assertFails(
        SqlState.FEATURE_NOT_SUPPORTED, () -> client.executeQuery("SELECT '\\377'::\"char\""));
  }
}
