package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.sql.ddl.OutdatedDefinitions;
import io.kindb.testing.ExpectedFailure;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions that 0.2.0 stored, and that the current rules refuse or evaluate differently. */
class OutdatedDefinitionTest extends TwoSessionTestBase {
  private static final String DEFAULT_QUERY = "SELECT adbin FROM pg_attrdef";
  private static final String LARGE_ARRAY = "'{" + "1e131071,".repeat(8) + "0}'";

  static Stream<String> listConditions() {
    return Stream.of(
        "amount <> ALL ('{" + "1e131071,".repeat(8) + "0}'::numeric[])",
        "amount < 1e131071 AND ".repeat(44) + "amount > 0",
        "amount < length('[" + "1e131071,".repeat(8) + "0]'::jsonb::text)",
        "amount::text ~ '\\Q1\\E'",
        "amount::text ~ ANY (ARRAY['\\Q1\\E'])",
        "amount::text ~ ALL ('{\"\\\\Q1\\\\E\"}')",
        "amount::text ~ ALL (ARRAY['\\Q1\\E', amount::text])",
        "'1' ~ ('\\Q' || amount || '\\E')",
        "regexp_replace(amount::text, '\\Q.' || '\\E', '') <> ''");
  }

  @ParameterizedTest
  @MethodSource("listConditions")
  void bindsUnderTheOlderRules(String condition) {
    client.executeQuery("SET kindb.outdated_expressions = on");
    client.executeQuery("CREATE TABLE t (amount numeric CHECK (%s))".formatted(condition));
    client.executeQuery("CREATE INDEX ON t (amount) WHERE " + condition);
    simulation.runFor(10_000); // The cluster tries to rebuild the index.

    assertThat(other.queryValue("INSERT INTO t VALUES (1) RETURNING amount")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nextval('s')", "'s'::regclass::oid"})
  void dumpMarksADefaultThatNamesARelationOnlyIfItIsOutdated(String number) {
    client.executeQuery("SET kindb.outdated_expressions = on; SET kindb.dumping = on");
    client.executeQuery("CREATE SEQUENCE s");
    client.executeQuery("CREATE TABLE t (code text DEFAULT 'order ' || %s)".formatted(number));
    assertThat(client.queryValue(DEFAULT_QUERY)).doesNotEndWith(OutdatedDefinitions.MARKER);

    client.executeQuery(
        "ALTER TABLE t ALTER code SET DEFAULT substring('order ' || %s FROM '^.*?(\\d+)')"
            .formatted(number));

    assertThat(client.queryValue(DEFAULT_QUERY)).endsWith(OutdatedDefinitions.MARKER);
  }

  @Test
  @ExpectedFailure("each computed value of an assignment has the limits of input")
  void defaultRoundsATimestampBeyondItsRange() {
    assertOlderDefaultInserts("timestamp(0) DEFAULT '294276-12-31 23:59:59.999999'");
  }

  @Test
  @ExpectedFailure("each computed value of an assignment has the limits of input")
  void defaultComputesJsonBeyondTheNestingLimit() {
    assertOlderDefaultInserts(
        "json DEFAULT json_build_array('%s%s'::json)".formatted("[".repeat(500), "]".repeat(500)));
  }

  @Test
  @ExpectedFailure("each computed value of an assignment has the limits of input")
  void defaultConvertsAnArrayBeyondTheDigitLimit() {
    assertOlderDefaultInserts("text[] DEFAULT %s::numeric[]".formatted(LARGE_ARRAY));
  }

  @Test
  @ExpectedFailure("the digit limit also applies to the output of a stored array")
  void storedArrayBeyondTheDigitLimitIsPrinted() {
    client.executeQuery("SET kindb.outdated_expressions = on");
    client.executeQuery("CREATE TABLE t (a numeric[] DEFAULT %s)".formatted(LARGE_ARRAY));
    other.executeQuery("INSERT INTO t DEFAULT VALUES");

    assertThatCode(() -> other.queryValue("SELECT a::text FROM t")).doesNotThrowAnyException();
  }

  private void assertOlderDefaultInserts(String definition) {
    client.executeQuery("SET kindb.outdated_expressions = on");
    client.executeQuery("CREATE TABLE t (a %s)".formatted(definition));

    assertThatCode(() -> other.executeQuery("INSERT INTO t DEFAULT VALUES"))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "::numeric[]"})
  void defaultBeyondTheLimitsOfInputIsListedAndRestored(String cast) {
    client.executeQuery("SET kindb.outdated_expressions = on; SET kindb.dumping = on");
    client.executeQuery("CREATE TABLE t (a numeric[] DEFAULT %s%s)".formatted(LARGE_ARRAY, cast));

    assertThat(
            other.queryValue(
                "SELECT column_default FROM information_schema.columns WHERE table_name = 't'"))
        .contains(LARGE_ARRAY);
    String dumpedText = client.queryValue(DEFAULT_QUERY);
    assertThat(dumpedText).contains(LARGE_ARRAY).endsWith(OutdatedDefinitions.MARKER);
    client.executeQuery("ALTER TABLE t ALTER a SET DEFAULT " + dumpedText);
    assertThat(other.queryValue("INSERT INTO t DEFAULT VALUES RETURNING cardinality(a)"))
        .isEqualTo("9");
  }

  @ParameterizedTest
  @CsvSource({"text, [%s], jsonb", "json, [%s], jsonb", "text[], {%s}, numeric[]"})
  void oversizedDefaultOfAnotherTypeIsListedAndRestored(
      String columnType, String literalFormat, String castType) {
    String literal = literalFormat.formatted("1e131071,".repeat(8) + "0");
    client.executeQuery("SET kindb.outdated_expressions = on; SET kindb.dumping = on");
    client.executeQuery(
        "CREATE TABLE t (a %s DEFAULT '%s'::%s)".formatted(columnType, literal, castType));

    assertThat(other.queryValue(DEFAULT_QUERY)).contains(literal);
    String dumpedText = client.queryValue(DEFAULT_QUERY);
    assertThat(dumpedText).contains(literal).endsWith(OutdatedDefinitions.MARKER);
    client.executeQuery("ALTER TABLE t ALTER a SET DEFAULT " + dumpedText);
    assertThat(client.queryValue(DEFAULT_QUERY)).isEqualTo(dumpedText);
  }

  @Test
  @ExpectedFailure("only existing rows test a pattern that is computed from a row")
  void indexWithAComputedPatternKeepsTheOlderRules() {
    client.executeQuery("SET kindb.outdated_expressions = on");
    client.executeQuery("CREATE TABLE t (code text)");
    client.executeQuery("CREATE INDEX ON t (code) WHERE code ~ ('\\Q#' || code || '\\E')");
    other.executeQuery("BEGIN; INSERT INTO t VALUES ('1'); ROLLBACK");
    simulation.runFor(10_000); // The cluster rebuilds the index.

    assertThatCode(() -> other.executeQuery("INSERT INTO t VALUES ('1')"))
        .doesNotThrowAnyException();
  }
}
