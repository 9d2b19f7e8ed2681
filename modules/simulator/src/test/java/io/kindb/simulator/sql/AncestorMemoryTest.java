package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ancestor walks stay within their share of the memory budget, and are never refused. */
class AncestorMemoryTest extends MemoryTestBase {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO tasks (id) SELECT generate_series(3701, 4000) | UNIQUE_VIOLATION
          INSERT INTO tasks (id, user_id) SELECT -g, g FROM generate_series(1, 300) g | UNIQUE_VIOLATION
          DELETE FROM users | FOREIGN_KEY_VIOLATION
          DELETE FROM teams | FOREIGN_KEY_VIOLATION
          UPDATE users SET id = -id | FOREIGN_KEY_VIOLATION
          """)
  void refusalDoesNotLoadTheAncestorsOfEveryViolation(String sql, SqlState expectedState) {
    createTasks();
    var counter = new ReadCounter(simulation);

    assertFails(expectedState, () -> client.executeQuery(sql));

    assertThat(counter.getReadCount()).isBetween(1_000, 150_000);
  }

  @Test
  void suspendedCheckPrecedesALaterViolation() {
    createTasks();

    assertThatThrownBy(
            () ->
                client.executeQuery(
                    "INSERT INTO tasks (id, user_id) SELECT CASE g WHEN 200 THEN 1 ELSE -g END, g"
                        + " FROM generate_series(1, 200) g"))
        .hasMessageContaining("tasks_user_id_key");
  }

  @Test
  void suspendedWalksAreRepeated() {
    createTasks();
    client.executeQuery(
        """
        CREATE TABLE notes (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          user_id int REFERENCES users);
        UPDATE tasks SET user_id = NULL WHERE user_id > 0;
        UPDATE teams SET task_id = 1;
        INSERT INTO notes SELECT g, 3700 + g, g FROM generate_series(1, 40) g;
        INSERT INTO notes VALUES (0, 2, 20)
        """);
    String delete = "DELETE FROM tasks WHERE id = 1";

    assertFails(SqlState.FOREIGN_KEY_VIOLATION, () -> client.executeQuery(delete));
    client.executeQuery("DELETE FROM notes WHERE id = 0");
    client.executeQuery(delete);

    assertThat(client.commandTags).containsExactly("DELETE 1");
    simulation.runFor(30_000);
    assertThat(client.queryValue("SELECT count(*) FROM notes")).isEqualTo("0");
  }

  @Test
  void onlyALargeWalkWaitsForMemory() {
    createTasks();
    MemoryBudget budget = cluster.getMachine(0).getProcess().getMemoryBudget();
    MemoryReservation overflow = budget.createReservation(MemoryClass.ANCESTORS);
    MemoryReservation share = budget.createReservation(MemoryClass.ANCESTORS);
    assertThat(share.tryResize(budget.getShareBytes(MemoryClass.ANCESTORS))).isTrue();
    assertThat(overflow.tryResize(1 << 20)).isTrue();

    client.executeQuery("INSERT INTO invoices VALUES (1, 300)");
    client.executeQuery("SET statement_timeout = '5s'");
    String insert = "INSERT INTO invoices VALUES (2, 4000)";
    assertFails(SqlState.QUERY_CANCELED, () -> client.executeQuery(insert));
    client.executeQuery("RESET statement_timeout");
    Promise<Unit> result = client.session.executeQuery(insert);
    simulation.runFor(60_000);
    assertThat(result.isDone()).isFalse();

    overflow.close();
    simulation.await(result);
    share.close();
    assertThat(client.queryValue("SELECT count(*) FROM invoices")).isEqualTo("2");
  }

  @Test
  void countsTheAncestorLocksOfAnOpenBlock() {
    createTasks();

    client.executeQuery("BEGIN; INSERT INTO invoices VALUES (1, 4000)");

    assertThat(getReservedBytes()).isGreaterThan(MemoryReservation.UNRESERVED_BYTES);
  }

  @Test
  void waitsForALockedAncestorBetweenAttempts() {
    createTasks();
    other.executeQuery("BEGIN; DELETE FROM tasks WHERE id = 1");

    Promise<Unit> result =
        client.session.executeQuery("BEGIN; INSERT INTO invoices VALUES (1, 4000); COMMIT");
    simulation.runFor(10_000);
    assertThat(result.isDone()).isFalse();
    var counter = new ReadCounter(simulation);
    other.executeQuery("ROLLBACK");
    simulation.await(result);

    assertThat(counter.getReadCount()).as("ancestors that are read again").isGreaterThan(3_000);
    assertThat(client.queryValue("SELECT count(*) FROM invoices")).isEqualTo("1");
  }

  /** Each user has one task with about 3,500 ancestors. */
  private void createTasks() {
    client.executeQuery(
        """
        CREATE TABLE teams (id int PRIMARY KEY, task_id int);
        CREATE TABLE users (id int PRIMARY KEY, team_id int REFERENCES teams ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, parent_id int REFERENCES tasks ON DELETE CASCADE,
          other_id int REFERENCES tasks ON DELETE CASCADE, user_id int UNIQUE REFERENCES users);
        CREATE TABLE invoices (id int PRIMARY KEY, task_id int REFERENCES tasks);
        ALTER TABLE teams ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE
        """);
    client.executeQuery(
        """
        INSERT INTO teams VALUES (1);
        INSERT INTO users SELECT generate_series(1, 300), 1;
        INSERT INTO tasks SELECT g, CASE WHEN g > 20 THEN g - 20 END, CASE WHEN g > 27 THEN g - 27 END,
          CASE WHEN g > 3700 THEN g - 3700 END FROM generate_series(1, 4000) g
        """);
  }
}
