package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    assertRefusedWithoutEffect("DELETE FROM tasks WHERE id = 1", "tasks", "comments");
  }

  @ParameterizedTest
  @CsvSource({
    "CASCADE, CASCADE, move_cards BEFORE",
    "CASCADE, SET NULL, move_cards BEFORE",
    "CASCADE, NO ACTION, move_cards BEFORE",
    "CASCADE, RESTRICT, \"Move\" AFTER",
    "SET NULL, CASCADE, move_cards BEFORE",
    "SET NULL, NO ACTION, \"Move\" AFTER"
  })
  void triggerOfARekeyedRowThatMovesItsChildrenIsRefused(
      String boardAction, String cardAction, String trigger) {
    createBoards(
        boardAction,
        cardAction,
        trigger,
        "UPDATE cards SET team_id = 3 WHERE team_id = OLD.team_id");

    assertRefusedWithoutEffect("UPDATE teams SET id = 5 WHERE id = 1", "teams", "boards", "cards");
  }

  @Test
  void beforeTriggerOfARekeyedRowThatUsesOnlyUnaffectedTablesRuns() {
    createBoards(
        "CASCADE",
        "CASCADE",
        "count_lists BEFORE",
        "NEW.size := (SELECT count(*) FROM lists); INSERT INTO cards (team_id) VALUES (NULL)");

    client.query("UPDATE teams SET id = 5 WHERE id = 1");

    assertThat(client.query("SELECT size FROM boards WHERE team_id = 5"))
        .containsExactly(List.of(1L));
    assertThat(client.query("SELECT count(*), sum(team_id) FROM cards"))
        .containsExactly(List.of(2L, 5L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"teams", "owners"})
  void beforeTriggerOfANulledAndDeletedRowThatMovesItsChildrenIsRefused(String ownerTable) {
    client.query(
        """
        CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE owners (id int PRIMARY KEY REFERENCES teams ON DELETE CASCADE);
        INSERT INTO teams VALUES (1); INSERT INTO owners VALUES (1)""");
    client.query("ALTER TABLE tasks ADD team_id int DEFAULT 1 REFERENCES teams ON DELETE SET NULL");
    client.query(
        "ALTER TABLE tasks ADD owner_id int DEFAULT 1 REFERENCES %s ON DELETE CASCADE"
            .formatted(ownerTable));
    client.query(
        "ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE");
    client.query(
        "CREATE TRIGGER detach BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertRefusedWithoutEffect("DELETE FROM teams", "teams", "tasks", "comments");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM owners", "INSERT INTO tasks VALUES (1)"})
  void earlyTriggerThatReachesADescendantThroughAKeyIsRefused(String body) {
    client.query("CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1)");
    client.query("ALTER TABLE tasks ADD owner_id int DEFAULT 1 REFERENCES owners");
    createProjectTrigger(body);

    assertRefusedWithoutEffect("DELETE FROM teams", "owners", "tasks");
  }

  @Test
  void beforeTriggerOfTheDeletedTableGivesNoViolation() {
    client.query("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    client.query(
        "CREATE TRIGGER detach BEFORE DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertRefusedWithoutEffect("DELETE FROM tasks WHERE id = 1", "tasks", "comments");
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

  @ParameterizedTest
  @CsvSource({"owners, projects, 20", "projects, owners, 0"})
  void parentWithTheOlderForeignKeyActsFirst(String olderTable, String newerTable, long expected) {
    createDiamond(olderTable, newerTable, "");

    client.query("DELETE FROM teams");

    assertThat(client.query("SELECT count(*) FROM history")).containsExactly(List.of(expected));
  }

  @Test
  void referenceThatALateTriggerAddsToItsDeletedRowGivesNoViolation() {
    createDiamond("owners", "projects", "REFERENCES tasks ON DELETE CASCADE");

    assertRefusedWithoutEffect("DELETE FROM teams", "teams", "tasks", "history");
  }

  @Test
  @ExpectedFailure("the BEFORE triggers of an action's rows follow all actions")
  void beforeTriggerOfANulledAndDeletedRowAddsAReferenceToIt() {
    createDiamond("owners", "projects", "REFERENCES tasks ON DELETE CASCADE");

    assertThat(client.awaitResult("DELETE FROM teams").getSqlState()).isNull();
  }

  @Test
  @ExpectedFailure("the BEFORE triggers of an action's rows follow all actions")
  void beforeTriggerOfARekeyedRowReadsItsOldVersion() {
    createBoards(
        "CASCADE",
        "CASCADE",
        "count_boards BEFORE",
        "NEW.size := (SELECT count(*) FROM boards WHERE team_id = OLD.team_id)");

    client.query("UPDATE teams SET id = 5 WHERE id = 1");

    assertThat(client.query("SELECT size FROM boards WHERE team_id = 5"))
        .containsExactly(List.of(1L));
  }

  @Test
  @ExpectedFailure("the actions of a table's rows all have the rank of its oldest foreign key")
  void parentThatOnlyANewerForeignKeyReachesActsLast() {
    createDiamond("owners", "projects", "");
    client.query("ALTER TABLE owners ADD guest_team_id int REFERENCES teams ON DELETE CASCADE");
    client.query("UPDATE owners SET team_id = NULL, guest_team_id = 1 WHERE id > 5");

    client.query("DELETE FROM teams");

    assertThat(client.query("SELECT count(*) FROM history")).containsExactly(List.of(5L));
  }

  @Test
  @ExpectedFailure("the triggers of an action's rows follow all actions")
  void deferredReferenceThatALateTriggerAddsToItsDeletedRowGivesNoViolation() {
    createDiamond(
        "owners", "projects", "REFERENCES tasks ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED");

    assertThat(client.awaitResult("DELETE FROM teams").getSqlState())
        .isNotEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  @ExpectedFailure("the BEFORE triggers of an action's rows follow all actions")
  void handlerOfALateTriggerCatchesNoViolationOfItsDeletedRow() {
    createDiamond("owners", "projects", "REFERENCES tasks ON DELETE SET NULL");
    client.query(
        """
        CREATE OR REPLACE FUNCTION add_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO history (task_id) VALUES (NEW.id); RETURN NEW;
          EXCEPTION WHEN foreign_key_violation THEN RETURN NEW; END $$""");

    client.query("DELETE FROM teams");

    assertThat(client.query("SELECT count(*) FROM history")).containsExactly(List.of(20L));
  }

  /** A delete of the team reaches each task through a SET NULL and a CASCADE of the same depth. */
  private void createDiamond(String olderTable, String newerTable, String historyConstraint) {
    client.query("CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1)");
    for (String table : List.of(olderTable, newerTable)) {
      client.query(
          "CREATE TABLE %s (id int PRIMARY KEY, team_id int REFERENCES teams ON DELETE CASCADE)"
              .formatted(table));
      client.query("INSERT INTO %s SELECT generate_series(1, 20), 1".formatted(table));
    }
    client.query("ALTER TABLE tasks ADD project_id int REFERENCES projects ON DELETE CASCADE");
    client.query("ALTER TABLE tasks ADD owner_id int REFERENCES owners ON DELETE SET NULL");
    client.query("INSERT INTO tasks SELECT 10 + n, NULL, n, 21 - n FROM generate_series(1, 20) n");
    client.query(
        """
        CREATE TABLE history (id serial PRIMARY KEY, task_id int %s);
        CREATE FUNCTION add_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO history (task_id) VALUES (NEW.id); RETURN NEW; END $$;
        CREATE TRIGGER add_history BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION add_history()"""
            .formatted(historyConstraint));
  }

  private void assertRefusedWithoutEffect(String statement, String... tableNames) {
    List<?> expected = readTables(tableNames);

    assertThat(client.awaitResult(statement).getSqlState())
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);

    assertThat(readTables(tableNames)).isEqualTo(expected);
  }

  private List<?> readTables(String... tableNames) {
    return Stream.of(tableNames)
        .map(name -> client.query("TABLE " + name + " ORDER BY 1"))
        .toList();
  }

  private void createBoards(String boardAction, String cardAction, String trigger, String body) {
    client.query(
        """
        CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE boards (id int PRIMARY KEY, size int,
          team_id int UNIQUE REFERENCES teams ON UPDATE %s);
        CREATE TABLE cards (id serial PRIMARY KEY, team_id int REFERENCES boards (team_id) ON UPDATE %s);
        CREATE TABLE lists (board_id int REFERENCES boards ON DELETE CASCADE);
        CREATE FUNCTION change_board() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER %s UPDATE ON boards FOR EACH ROW EXECUTE FUNCTION change_board()"""
            .formatted(boardAction, cardAction, body, trigger));
    client.query(
        """
        INSERT INTO teams VALUES (1), (3); INSERT INTO boards VALUES (1, 0, 1), (3, 0, 3);
        INSERT INTO cards (team_id) VALUES (1); INSERT INTO lists VALUES (1)""");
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
