package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void afterTriggerWithAnEarlyNameKeepsTheChildren() {
    client.query(
        "ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE");
    client.query(
        "CREATE TRIGGER \"Detach\" AFTER DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertThat(client.awaitResult("DELETE FROM tasks WHERE id = 1").getSqlState())
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);

    assertThat(client.query("SELECT count(*) FROM comments")).containsExactly(List.of(1L));
  }

  @Test
  @ExpectedFailure("the triggers of a row that ON UPDATE CASCADE changes follow all actions")
  void beforeTriggerOfARekeyedRowMovesItsChildrenOrIsRefused() {
    client.query(
        """
        CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE boards (id int PRIMARY KEY, team_id int UNIQUE REFERENCES teams ON UPDATE CASCADE);
        CREATE TABLE cards (team_id int REFERENCES boards (team_id) ON UPDATE CASCADE);
        CREATE FUNCTION move_cards() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE cards SET team_id = 3 WHERE team_id = OLD.team_id; RETURN NEW; END $$;
        CREATE TRIGGER move_cards BEFORE UPDATE ON boards FOR EACH ROW EXECUTE FUNCTION move_cards()""");
    client.query(
        "INSERT INTO teams VALUES (1), (3); INSERT INTO boards VALUES (1, 1), (3, 3); INSERT INTO cards VALUES (1)");

    boolean isRefused = client.awaitResult("UPDATE teams SET id = 5 WHERE id = 1").error() != null;

    assertThat(client.query("TABLE cards")).containsExactly(List.of(isRefused ? 1L : 3L));
  }

  @Test
  void beforeTriggerOfTheDeletedTableGivesNoViolation() {
    client.query("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    client.query(
        "CREATE TRIGGER detach BEFORE DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertThat(client.awaitResult("DELETE FROM tasks WHERE id = 1").getSqlState())
        .isNotEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"detach BEFORE", "\"Detach\" AFTER"})
  void triggerThatRemovesReferencesToADescendantIsRefused(String trigger) {
    createProjects();
    client.query("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    client.query(
        "CREATE TRIGGER %s DELETE ON projects FOR EACH ROW EXECUTE FUNCTION detach()"
            .formatted(trigger));

    assertThat(client.awaitResult("DELETE FROM teams").getSqlState())
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void earlyTriggerThatUsesOnlyAParentRuns() {
    createProjects();
    client.query(
        """
        CREATE FUNCTION count_projects() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE teams SET size = size - 1 WHERE id = OLD.team_id; RETURN OLD; END $$;
        CREATE TRIGGER "Count" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION count_projects();
        ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks""");
    assertThat(client.awaitResult("DELETE FROM teams").getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);

    client.query("DELETE FROM comments; DELETE FROM teams");

    assertThat(client.query("SELECT count(*) FROM tasks")).containsExactly(List.of(0L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE 'INSERT INTO audit VALUES ($1)' USING OLD.id",
        "INSERT INTO audit SELECT OLD.id AS tasks",
        "INSERT INTO audit VALUES (OLD.id); DELETE FROM teams WHERE size = 0",
        "INSERT INTO audit VALUES (OLD.id); IF TG_OP = 'UPDATE' THEN DELETE FROM tasks; END IF"
      })
  void earlyTriggerThatRunsNoStatementOnADescendantRuns(String body) {
    createProjectTrigger(body);

    client.query("DELETE FROM teams");

    assertThat(client.query("SELECT sum(id) FROM audit")).containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE 'UPDATE tasks SET project_id = NULL'",
        "BEGIN PERFORM count_tasks(); EXCEPTION WHEN OTHERS THEN NULL; END",
        "IF count_tasks() = 0 THEN RAISE 'no tasks'; END IF"
      })
  void earlyTriggerThatReachesADescendantIndirectlyIsRefused(String body) {
    client.query(
        "CREATE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tasks'");
    createProjectTrigger(body);

    assertThat(client.awaitResult("DELETE FROM teams").getSqlState())
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void earlyCounterOnAParentKeepsTheOrderOfADeletesTriggers() {
    createProjectTrigger("UPDATE teams SET size = size - 1");
    client.query(
        """
        CREATE FUNCTION record_size() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit SELECT size FROM teams; RETURN OLD; END $$;
        CREATE TRIGGER record_size AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION record_size();
        INSERT INTO projects VALUES (3, 1); UPDATE teams SET size = 2""");

    client.query("DELETE FROM projects");

    assertThat(client.query("SELECT sum(id) FROM audit")).containsExactly(List.of(1L));
  }

  private void createProjectTrigger(String body) {
    createProjects();
    client.query(
        """
        CREATE TABLE audit (id int);
        CREATE FUNCTION audit_project() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN OLD; END $$;
        CREATE TRIGGER "Audit" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION audit_project()"""
            .formatted(body));
  }

  private void createProjects() {
    client.query(
        """
        CREATE TABLE teams (id int PRIMARY KEY, size int);
        CREATE TABLE projects (id int PRIMARY KEY, team_id int REFERENCES teams ON DELETE CASCADE);
        INSERT INTO teams VALUES (1, 1); INSERT INTO projects VALUES (2, 1)""");
    client.query("ALTER TABLE tasks ADD project_id int REFERENCES projects ON DELETE CASCADE");
    client.query("UPDATE tasks SET project_id = 2");
  }
}
