package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers on both sides of the foreign keys of several rows, in any order of those rows. */
class TriggerNameOrderTest extends TwoClientTestBase {
  @Test
  void triggersAroundACascadeFireRowByRow() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1), (2);
        CREATE TABLE tasks (project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE log (id serial, name text);
        CREATE FUNCTION log_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO log (name) SELECT TG_NAME WHERE NOT EXISTS (SELECT FROM tasks); RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION log_name();
        CREATE TRIGGER z AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION log_name()""");

    client.query("DELETE FROM projects");

    assertThat(client.query("SELECT string_agg(name, '' ORDER BY id) FROM log"))
        .containsExactly(List.of("AzAz"));
  }

  @Test
  void laterTriggerCannotRepairAMissingParent() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, size int); INSERT INTO projects VALUES (1, 0);
        CREATE TABLE tasks (project_id int REFERENCES projects);
        CREATE FUNCTION count_task() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE projects SET size = size + 1 WHERE id = NEW.project_id; RETURN NULL; END $$;
        CREATE FUNCTION add_project() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO projects VALUES (NEW.project_id, 0) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION count_task();
        CREATE TRIGGER z AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION add_project()""");

    assertThat(client.awaitResult("INSERT INTO tasks VALUES (2), (1)").getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);

    assertThat(client.query("SELECT count(*) FROM tasks")).containsExactly(List.of(0L));
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM projects, A3 z2 A2 z1 A1 z0",
    "UPDATE projects SET id = id + 10, A3 z2 A2 z1 A1 z0",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM projects; COMMIT, A3 z2 A2 z1 A1 z0",
    "'INSERT INTO projects VALUES (1), (4), (2) ON CONFLICT (id) DO UPDATE SET id = projects.id + 10', A3 z2 A2 z1"
  })
  void eachRowsActionsRunBetweenItsTriggers(String statement, String expected) {
    createTaskCounts();

    client.query(statement);

    assertThat(client.query("SELECT string_agg(entry, ' ' ORDER BY id) FROM log"))
        .containsExactly(List.of(expected));
  }

  @Test
  void actionsOfRowsWithoutTriggersKeepTheirTurn() {
    createTaskCounts();
    client.query(
        """
        DROP TRIGGER "A" ON projects; DROP TRIGGER z ON projects;
        CREATE TRIGGER "A" AFTER DELETE ON projects FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION count_tasks();
        CREATE TRIGGER z AFTER DELETE ON projects FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION count_tasks()""");

    List<?> deletedIds = client.query("DELETE FROM projects RETURNING id");

    int remainingCount = 3 - deletedIds.indexOf(List.of(2L));
    assertThat(client.query("SELECT string_agg(entry, ' ' ORDER BY id) FROM log"))
        .containsExactly(List.of("A%d z%d".formatted(remainingCount, remainingCount - 1)));
  }

  @Test
  void failureOfALaterRowUndoesTheEarlierActions() {
    createTaskCounts();
    client.query("ALTER TABLE log ADD CHECK (entry <> 'z0')");
    client.query("BEGIN; SAVEPOINT start");
    assertThat(client.awaitResult("DELETE FROM projects").getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);

    client.query("ROLLBACK TO start; DELETE FROM projects WHERE id < 3; COMMIT");

    assertThat(client.query("SELECT project_id FROM tasks")).containsExactly(List.of(3L));
  }

  @ParameterizedTest
  @CsvSource({"id - 1, 0 1 2", "id + 1, 2 3 4", "4 - id, 3 2 1"})
  void childrenFollowRowsThatTakeEachOthersKeys(String newId, String expected) {
    createTaskCounts();
    client.query("UPDATE projects SET id = " + newId);
    assertThat(client.query("SELECT string_agg(project_id::text, ' ' ORDER BY id) FROM tasks"))
        .containsExactly(List.of(expected));
  }

  @Test
  void referenceThatALaterRowsCascadeRemovesGivesNoViolation() {
    createTaskCounts();
    client.query(
        """
        CREATE TABLE links (task_id int REFERENCES tasks, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO links VALUES (1, 2), (2, 1)""");

    client.query("DELETE FROM projects");
    assertThat(countRows("links")).isZero();
  }

  @Test
  void earlyTriggerCannotRepairTheMissingParentOfAnEarlierRow() {
    createTaskCounts();
    client.query(
        """
        CREATE FUNCTION add_project() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO projects SELECT 7 WHERE NEW.id = 5; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION add_project()""");

    client.awaitResult("INSERT INTO tasks VALUES (4, 7), (5, 7)");

    assertThat(client.query("SELECT count(*) FROM tasks")).containsExactly(List.of(3L));
  }

  @Test
  void secondUpdateOfARowWhoseParentAwaitsItsActionFails() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON UPDATE CASCADE, size int);
        INSERT INTO nodes VALUES (1, NULL, 0), (2, 1, 0);
        CREATE FUNCTION grow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.id = OLD.id THEN RETURN NULL; END IF;
          UPDATE nodes SET size = size + 1; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER UPDATE ON nodes FOR EACH ROW EXECUTE FUNCTION grow();
        CREATE TRIGGER z AFTER UPDATE ON nodes FOR EACH ROW EXECUTE FUNCTION grow()""");

    client.awaitResult("UPDATE nodes SET id = id + 4");

    assertThat(client.query("SELECT sum(id) FROM nodes")).containsExactly(List.of(3L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO tasks VALUES (4, 7)", "UPDATE tasks SET project_id = 7"})
  void missingParentOfARowThatItsEarlyTriggerUpdatesIsNoSerializationFailure(String statement) {
    createTaskCounts();
    client.query(
        """
        ALTER TABLE tasks ADD size int;
        CREATE FUNCTION set_size() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE tasks SET size = 1 WHERE id = NEW.id; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER INSERT OR UPDATE OF project_id ON tasks FOR EACH ROW EXECUTE FUNCTION set_size()""");
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ");

    assertThat(client.awaitResult(statement).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  private void createTaskCounts() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1), (2), (3);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO tasks VALUES (1, 1), (2, 2), (3, 3);
        CREATE TABLE log (id serial, entry text);
        CREATE FUNCTION count_tasks() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO log (entry) SELECT TG_NAME || count(*) FROM tasks WHERE project_id < 10; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER UPDATE OR DELETE ON projects FOR EACH ROW EXECUTE FUNCTION count_tasks();
        CREATE TRIGGER z AFTER UPDATE OR DELETE ON projects FOR EACH ROW EXECUTE FUNCTION count_tasks()""");
  }
}
