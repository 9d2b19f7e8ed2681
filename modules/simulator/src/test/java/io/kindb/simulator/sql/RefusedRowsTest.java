package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement counts the values that it retains, and a refusal of memory omits no row. */
class RefusedRowsTest extends MemoryTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT DISTINCT (g || repeat('x', 30000))::bytea FROM generate_series(1, 2000) g) s",
        "SELECT count(*), (SELECT 1) FROM (SELECT DISTINCT left(g || repeat('x', 2000000), 300000) FROM generate_series(1, 60) g) s",
        "SELECT count(*) FROM (SELECT FROM generate_series(1, 2000) g GROUP BY g HAVING max(g || repeat('x', 30000)) > '') t",
        "SELECT count(*) FROM generate_series(1, 2) a LEFT JOIN generate_series(1, 2000) b ON a::text = b || repeat('x', 30000)",
      })
  void refusesRetainedValuesBeyondTheShare(String sql) {
    cluster.getMachine(0).setDiskCapacityBytes(4L << 30); // Too little for a temporary file.

    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
  }

  @Test
  void extremumCountsOnlyItsCurrentValue() {
    assertThat(
            client.queryValue(
                "SELECT length(max((1000 + g) || repeat('x', 30000))) FROM generate_series(1, 2000) g"))
        .isEqualTo("30004");
  }

  @Test
  void setCallsAreEvaluatedForOneRowAtATime() {
    client.executeQuery(
        "SELECT unnest(ARRAY[set_config('app.row', g::text, false)]) FROM generate_series(1, 200) g LIMIT 1");

    assertThat(client.queryValue("SHOW app.row")).isEqualTo("1");
  }

  @Test
  void waitingRowsCountTheResultsOfTheirSubqueries() {
    client.clearResults("");
    var query =
        client.session.executeQuery(
            "SELECT %s, pg_sleep(1) FROM generate_series(1, 4) g"
                .formatted(formatList("length((SELECT repeat('%d', 1000000 + g)))", 4)));
    simulation.runFor(500);

    assertThat(getReservedBytes()).isGreaterThan(4_000_000);
    simulation.await(query);
  }

  @Test
  void rowsWhoseSubqueryResultsDoNotFitTogetherRunAloneWithOneEffectEach() {
    client.executeQuery("CREATE TABLE t (id int PRIMARY KEY); SET app.count = 0");

    assertThat(
            client.queryValue(
                """
                SELECT count(*) FROM generate_series(1, 64) g
                WHERE length(set_config('app.count', (current_setting('app.count')::int + 1)::text, false))
                  + length((SELECT repeat('x', 1000000 + g))) + (SELECT count(*) FROM t WHERE id = g) > 0
                """))
        .isEqualTo("64");
    assertThat(client.queryValue("SHOW app.count")).isEqualTo("64");
  }

  @Test
  void cursorKeepsItsRowsWhenDdlCannotHoldThem() {
    client.executeQuery(
        "DECLARE c CURSOR WITH HOLD FOR SELECT g || repeat('x', 1000) FROM generate_series(1, 40000) g");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertFails(
          SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery("CREATE TABLE t (id int)"));
    }
    client.executeQuery("MOVE 35000 c");
    client.executeQuery("CREATE TABLE t (id int)");

    client.executeQuery("MOVE ALL c");

    assertThat(client.commandTags).containsExactly("MOVE 5000");
  }

  @Test
  void streamingQuerySeesItsOwnSettings() {
    assertThat(
            client
                .executeQuery(
                    "SELECT set_config('app.count', (coalesce(current_setting('app.count', true), '0')::int + 1)::text, false) FROM generate_series(1, 20000)")
                .getLast())
        .containsExactly("20000");
  }
}
