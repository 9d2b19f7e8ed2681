package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlState;
import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions with extreme values or unusual syntax give the results of PostgreSQL 15. */
class ExpressionCompatibilityTest extends TwoSessionTestBase {
  @Test
  @ExpectedFailure("PostgreSQL's negation of the count overflows, and KinDB's does not")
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
}
