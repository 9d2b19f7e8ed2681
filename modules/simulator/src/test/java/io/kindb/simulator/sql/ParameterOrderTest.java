package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated parameter gets its type from the clause that PostgreSQL analyzes first. */
class ParameterOrderTest extends TwoSessionTestBase {
  @BeforeEach
  void createTasks() {
    client.executeQuery(
        "CREATE TABLE tasks (id int PRIMARY KEY, due_on date, sent_at timestamp, title text)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT $1::timestamp FROM tasks WHERE due_on <= $1",
        "INSERT INTO tasks (id, sent_at) SELECT -id, $1::timestamp FROM tasks WHERE due_on <= $1",
        "INSERT INTO tasks VALUES (1) ON CONFLICT (id) DO UPDATE SET sent_at = $1 WHERE tasks.due_on <= $1",
        "UPDATE tasks SET due_on = $1 WHERE sent_at <= $1 RETURNING $1::date",
        "UPDATE tasks SET due_on = $1 RETURNING $1::timestamp",
        "SELECT id FROM tasks GROUP BY id HAVING sent_at <= $1 ORDER BY due_on <= $1",
        "SELECT count(*) OVER (PARTITION BY due_on <= $1) FROM tasks WHERE sent_at <= $1",
        "SELECT count(sent_at <= $1) OVER (PARTITION BY id) FROM tasks WHERE due_on <= $1"
      })
  void infersTimestampInsteadOfDate(String sql) {
    client.prepare("", sql);

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tasks VALUES (1, $1, $1)",
        "INSERT INTO tasks VALUES (1, $1, $1::timestamp)",
        "UPDATE tasks SET due_on = $1, sent_at = $1",
        "UPDATE tasks SET (due_on, sent_at) = ($1, $1)"
      })
  void refusesToStoreATruncatedParameter(String sql) {
    assertFails(SqlState.AMBIGUOUS_PARAMETER, () -> client.prepare("", sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tasks VALUES (1, $1, $1::date)",
        "INSERT INTO tasks VALUES (1, $1, NULL), (2, NULL, $1)",
        "UPDATE tasks SET due_on = $1, sent_at = $1 WHERE due_on < $1",
        "UPDATE tasks SET id = $1, title = $1"
      })
  void convertsAParameterThatIsTypedElsewhereOrExact(String sql) {
    client.prepare("", sql);

    assertThat(client.session.describeStatement("").parameterTypes()).hasSize(1);
  }

  @Test
  void argumentOfTheDateFunctionKeepsItsTime() {
    client.prepare("", "SELECT date($1) FROM tasks WHERE sent_at <= $1");

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.TIMESTAMPTZ);
    assertThat(client.queryValue("SELECT date('2020-01-02 23:30-05')")).isEqualTo("2020-01-02");
  }

  @Test
  @ExpectedFailure("with a parameter in an OVER clause, WHERE is bound before the select list")
  void selectListPrecedesWhereBesideAWindowParameter() {
    client.prepare(
        "", "SELECT $1::timestamp, rank() OVER (ORDER BY id + $2) FROM tasks WHERE due_on <= $1");

    assertThat(client.session.describeStatement("").parameterTypes()).startsWith(SqlType.TIMESTAMP);
  }

  @Test
  @ExpectedFailure("inside an expression, a parameter keeps the first of two inferred types")
  void refusesTwoTypesInARowComparison() {
    assertFails(
        SqlState.AMBIGUOUS_PARAMETER,
        () -> client.prepare("", "SELECT FROM tasks WHERE (due_on, sent_at) > ($1, $1)"));
  }
}
