package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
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
  void windowOrderPrecedesItsPartition() {
    client.prepare(
        "",
        "SELECT rank() OVER (PARTITION BY due_on <= $1 ORDER BY sent_at <= $1::timestamp) FROM tasks");

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.TIMESTAMP);
  }

  @Test
  void selectListPrecedesWhereBesideAWindowParameter() {
    client.prepare(
        "", "SELECT $1::timestamp, rank() OVER (ORDER BY id + $2) FROM tasks WHERE due_on <= $1");

    assertThat(client.session.describeStatement("").parameterTypes()).startsWith(SqlType.TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rank() OVER (ORDER BY due_on <= $1), $1::timestamp FROM tasks",
        "SELECT count(sent_at <= $1) OVER (PARTITION BY due_on <= $1) FROM tasks",
        "SELECT rank() OVER (ORDER BY due_on <= $1) FROM tasks ORDER BY sent_at <= $1",
        "SELECT rank() OVER (ORDER BY max(due_on) <= $1) FROM tasks GROUP BY sent_at <= $1"
      })
  void bindsOverClausesLast(String sql) {
    client.prepare("", sql);

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN id = 1 THEN $1::timestamp WHEN due_on <= $1 THEN sent_at END",
        "CASE sent_at WHEN $1 THEN 1 WHEN $1::date THEN 2 END",
        "CASE sent_at WHEN $1 THEN $1::date END"
      })
  void bindsCaseBranchesInOrder(String expression) {
    client.prepare("", "SELECT " + expression + " FROM tasks");

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.TIMESTAMP);
  }

  @Test
  @ExpectedFailure("LIMIT is bound after the OVER clauses, so the parameter is an integer")
  void limitPrecedesOverClauses() {
    client.prepare("", "SELECT rank() OVER (ORDER BY id + $1) FROM tasks LIMIT $1");

    assertThat(client.session.describeStatement("").parameterTypes())
        .containsExactly(SqlType.BIGINT);
  }

  @Test
  void evaluatesEachWindowWithItsOwnParameter() {
    client.executeQuery("INSERT INTO tasks VALUES (1), (2)");
    client.prepare(
        "",
        """
        SELECT DISTINCT rank() OVER (ORDER BY id * $1), rank() OVER (ORDER BY id * $2),
          sum(id) OVER (PARTITION BY max(id) * $1), count(*) OVER ()
        FROM tasks GROUP BY id ORDER BY rank() OVER (ORDER BY id * $2)""");

    client.executePrepared("", /* syncFollows= */ true, 1L, -1L);

    assertThat(client.rows)
        .containsExactly(List.of("2", "1", "2", "2"), List.of("1", "2", "1", "2"));
  }

  @Test
  void refusesTwoTypesInARowComparison() {
    assertFails(
        SqlState.AMBIGUOUS_PARAMETER,
        () -> client.prepare("", "SELECT FROM tasks WHERE (due_on, sent_at) > ($1, $1)"));
  }

  @Test
  @ExpectedFailure("a bare parameter in the select list takes the type that OVER infers")
  void refusesABareParameterThatAnOverClauseAlsoUses() {
    assertFails(
        SqlState.AMBIGUOUS_PARAMETER,
        () -> client.prepare("", "SELECT $1, rank() OVER (ORDER BY id + $1) FROM tasks"));
  }
}
