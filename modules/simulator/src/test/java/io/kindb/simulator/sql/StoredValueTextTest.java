package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The text of a stored value must be valid input, since a dump consists of it. */
class StoredValueTextTest extends TwoSessionTestBase {
  private static final String DEEPEST_JSON = "(repeat('[', 500) || repeat(']', 500))::json";

  @BeforeEach
  void createTable() {
    client.executeQuery(
        """
        CREATE TABLE documents (id int PRIMARY KEY, body jsonb, source json, sources json[],
          number numeric, numbers numeric[], due timestamp(0));
        INSERT INTO documents VALUES (1)""");
  }

  @Test
  void textOfALargeJsonbNumberIsValidInput() {
    client.executeQuery("UPDATE documents SET body = '{\"a\": 1e1500}'");

    assertThat(client.queryValue("SELECT body::text::jsonb -> 'a' = '1e1500' FROM documents"))
        .isEqualTo("t");
  }

  @Test
  void textOfTheLongestNumberAndOfALongKeyIsValidInput() {
    client.executeQuery(
        "UPDATE documents SET number = -1e131071 - 1e-16383, source = json_build_object(repeat('k', 70000), 1)");

    assertThat(
            client.queryValue(
                "SELECT number::text::numeric = number AND json_typeof(source::text::json) = 'object' FROM documents"))
        .isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE documents SET source = json_build_array(" + DEEPEST_JSON + ") WHERE id = 1",
        "UPDATE documents SET sources = ARRAY[json_build_array(" + DEEPEST_JSON + ")]",
        "UPDATE documents SET body = jsonb_set('[0]', '{0}', " + DEEPEST_JSON + "::jsonb)",
        "UPDATE documents SET body = b || b FROM (SELECT ('[' || repeat('1,', 500000) || '1]')::jsonb b) s",
        "INSERT INTO documents (id, source) SELECT 2, json_agg(" + DEEPEST_JSON + ")",
        "INSERT INTO documents (id, numbers) SELECT 2, array_agg(1e131071) FROM generate_series(1, 10)",
        "ALTER TABLE documents ALTER source TYPE json USING json_build_array(" + DEEPEST_JSON + ")",
        "ALTER TABLE documents ADD extra json DEFAULT json_build_array(" + DEEPEST_JSON + ")",
        "DELETE FROM documents RETURNING (SELECT array_agg(1e131071) FROM generate_series(1, 10))"
      })
  void refusesToStoreAValueBeyondTheLimitsOfInput(String sql) {
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));

    assertThat(client.queryValue("SELECT concat(d) FROM documents d")).isEqualTo("(1,,,,,,)");
  }

  @Test
  void returnsAComputedValueBeyondTheLimitsOfInput() {
    assertThat(client.queryValue("SELECT json_build_array(" + DEEPEST_JSON + ")")).hasSize(1002);
  }

  @Test
  void refusesToStoreATimestampThatRoundsOutOfRange() {
    assertFails(
        SqlState.DATETIME_FIELD_OVERFLOW,
        () -> client.executeQuery("UPDATE documents SET due = '294276-12-31 23:59:59.5'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2",
        "1e1",
        "-0.0",
        "\"\\\\u0061\"",
        "{\"b\": 1, \"a\": 2}",
        "{\"a\": 1, \"a\": 2}"
      })
  void restoreRefusesJsonbBeyondTheLimitsUnlessItIsNormalized(String element) {
    client.executeQuery("SET kindb.copy_oversized_rows = on");
    client.clearResults("2\t" + "[".repeat(501) + element + "]".repeat(501) + "\n");

    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () ->
            simulation.await(client.session.executeQuery("COPY documents (id, body) FROM STDIN")));
  }
}
