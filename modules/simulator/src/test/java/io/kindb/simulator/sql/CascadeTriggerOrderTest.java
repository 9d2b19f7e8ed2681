package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Triggers of cascaded rows that PostgreSQL fires before those rows' own foreign keys. */
class CascadeTriggerOrderTest extends TwoClientTestBase {
  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, parent_id int REFERENCES tasks ON DELETE CASCADE);
        CREATE TABLE comments (task_id int);
        CREATE FUNCTION detach() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE comments SET task_id = NULL WHERE task_id = OLD.id; RETURN OLD; END $$;
        INSERT INTO tasks VALUES (1, NULL), (2, 1);
        INSERT INTO comments VALUES (2)""");
  }

  @Test
  @ExpectedFailure("the triggers of cascaded rows follow all actions")
  void afterTriggerWithAnEarlyNameKeepsTheChildren() {
    client.query(
        "ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE");
    client.query(
        "CREATE TRIGGER \"Detach\" AFTER DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    client.query("DELETE FROM tasks WHERE id = 1");

    assertThat(client.query("SELECT count(*) FROM comments")).containsExactly(List.of(1L));
  }

  @Test
  @ExpectedFailure("the violation does not show whether the cascade has deleted its parent")
  void beforeTriggerOfTheDeletedTableGivesNoViolation() {
    client.query("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    client.query(
        "CREATE TRIGGER detach BEFORE DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertThat(client.awaitResult("DELETE FROM tasks WHERE id = 1").getSqlState())
        .isNotEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }
}
