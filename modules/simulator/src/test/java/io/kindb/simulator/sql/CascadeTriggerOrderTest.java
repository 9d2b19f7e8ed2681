package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers of cascaded rows that precede those rows' own foreign keys, beside PostgreSQL. */
class CascadeTriggerOrderTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private final ScriptTarget kindb = startCluster();
  private PostgresTarget postgres;

  @BeforeEach
  void createTables() throws SQLException {
    postgres = new PostgresTarget(POSTGRES.getJdbcUrl());
    execute(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, parent_id int REFERENCES tasks ON DELETE CASCADE);
        CREATE TABLE comments (task_id int);
        CREATE FUNCTION detach() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE comments SET task_id = NULL WHERE task_id = OLD.id; RETURN OLD; END $$;
        INSERT INTO tasks VALUES (1, NULL), (2, 1);
        INSERT INTO comments VALUES (2)""");
  }

  @AfterEach
  void dropDatabase() throws SQLException {
    postgres.close();
  }

  @Test
  void afterTriggerWithAnEarlyNameKeepsTheChildren() {
    execute("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE");
    execute(
        "CREATE TRIGGER \"Detach\" AFTER DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertPostgresResult("DELETE FROM tasks WHERE id = 1", "tasks", "comments");
  }

  @Test
  void stableTriggerOfAnActionSeesTheWritesBeforeThatAction() {
    createProjects();
    execute(
        """
        CREATE FUNCTION protect() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN
          IF EXISTS (SELECT FROM teams) OR (SELECT count(*) FROM projects) < 2 THEN RAISE 'refused'; END IF;
          RETURN OLD; END $$;
        CREATE TRIGGER protect BEFORE DELETE ON projects FOR EACH ROW EXECUTE FUNCTION protect();
        INSERT INTO projects VALUES (3, 1)""");
    execute("DELETE FROM teams");
    assertThat(queryValue("SELECT count(*) FROM projects")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO audit SELECT count(*) FROM tasks",
        "INSERT INTO audit VALUES (count_rows('tasks'))",
        "BEGIN EXECUTE 'INSERT INTO audit SELECT count(*) FROM ' || 'tasks'; EXCEPTION WHEN OTHERS THEN NULL; END"
      })
  void triggerOfTheDeletedRowSeesItsGrandchildren(String body) {
    createProjects();
    execute(
        """
        CREATE TABLE audit (row_count bigint);
        CREATE FUNCTION count_rows(name text) RETURNS bigint LANGUAGE plpgsql AS $$
          DECLARE result bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || name INTO result; RETURN result; END $$;
        CREATE FUNCTION audit_team() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit VALUES (-1); %s; RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER DELETE ON teams FOR EACH ROW EXECUTE FUNCTION audit_team()"""
            .formatted(body));
    assertPostgresResult("DELETE FROM teams", "audit", "tasks");
    assertThat(queryValue("SELECT sum(row_count) FROM audit")).isEqualTo("1");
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
  void triggerOfARekeyedRowMovesItsChildren(String boardAction, String cardAction, String trigger) {
    createBoards(
        boardAction,
        cardAction,
        trigger,
        "UPDATE cards SET team_id = 3 WHERE team_id = OLD.team_id");

    assertPostgresResult("UPDATE teams SET id = 5 WHERE id = 1", "teams", "boards", "cards");
  }

  @Test
  void beforeTriggerOfARekeyedRowThatUsesOnlyUnaffectedTablesRuns() {
    createBoards(
        "CASCADE",
        "CASCADE",
        "count_lists BEFORE",
        "NEW.size := (SELECT count(*) FROM lists); INSERT INTO cards (team_id) VALUES (NULL)");

    execute("UPDATE teams SET id = 5 WHERE id = 1");

    assertThat(queryValue("SELECT size FROM boards WHERE team_id = 5")).isEqualTo("1");
    compareOutcomes("SELECT count(*), sum(team_id) FROM cards");
  }

  @ParameterizedTest
  @ValueSource(strings = {"teams", "owners"})
  void beforeTriggerOfANulledAndDeletedRowMovesItsChildren(String ownerTable) {
    execute(
        """
        CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE owners (id int PRIMARY KEY REFERENCES teams ON DELETE CASCADE);
        INSERT INTO teams VALUES (1); INSERT INTO owners VALUES (1)""");
    execute("ALTER TABLE tasks ADD team_id int DEFAULT 1 REFERENCES teams ON DELETE SET NULL");
    execute(
        "ALTER TABLE tasks ADD owner_id int DEFAULT 1 REFERENCES %s ON DELETE CASCADE"
            .formatted(ownerTable));
    execute("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks ON DELETE CASCADE");
    execute("CREATE TRIGGER detach BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertPostgresResult("DELETE FROM teams", "teams", "tasks", "comments");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM owners", "INSERT INTO tasks VALUES (1)"})
  void earlyTriggerReachesADescendantThroughAKey(String body) {
    execute("CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1)");
    execute("ALTER TABLE tasks ADD owner_id int DEFAULT 1 REFERENCES owners");
    createProjectTrigger(body);

    assertPostgresResult("DELETE FROM teams", "owners", "tasks");
  }

  @Test
  void beforeTriggerOfTheDeletedTableGivesNoViolation() {
    execute("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    execute("CREATE TRIGGER detach BEFORE DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION detach()");

    assertPostgresResult("DELETE FROM tasks WHERE id = 1", "tasks", "comments");
  }

  @ParameterizedTest
  @ValueSource(strings = {"detach BEFORE", "\"Detach\" AFTER"})
  void triggerRemovesReferencesToADescendant(String trigger) {
    createProjects();
    execute("ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks");
    execute(
        "CREATE TRIGGER %s DELETE ON projects FOR EACH ROW EXECUTE FUNCTION detach()"
            .formatted(trigger));

    assertPostgresResult("DELETE FROM teams", "teams", "projects", "tasks", "comments");
  }

  @Test
  void earlyTriggerThatUsesOnlyAParentRuns() {
    createProjects();
    execute(
        """
        CREATE FUNCTION count_projects() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE teams SET size = size - 1 WHERE id = OLD.team_id; RETURN OLD; END $$;
        CREATE TRIGGER "Count" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION count_projects();
        ALTER TABLE comments ADD FOREIGN KEY (task_id) REFERENCES tasks""");
    assertThat(compareOutcomes("DELETE FROM teams")).isEqualTo(new Outcome.Failure("23503"));

    execute("DELETE FROM comments; DELETE FROM teams");

    assertThat(queryValue("SELECT count(*) FROM tasks")).isEqualTo("0");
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

    execute("DELETE FROM teams");

    assertThat(queryValue("SELECT sum(id) FROM audit")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE 'UPDATE tasks SET project_id = NULL'",
        "BEGIN PERFORM count_tasks(); EXCEPTION WHEN OTHERS THEN NULL; END",
        "IF count_tasks() = 0 THEN RAISE 'no tasks'; END IF"
      })
  void earlyTriggerReachesADescendantIndirectly(String body) {
    execute(
        "CREATE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tasks'");
    createProjectTrigger(body);

    assertPostgresResult("DELETE FROM teams", "teams", "projects", "tasks", "comments");
  }

  @Test
  void earlyCounterOnAParentKeepsTheOrderOfADeletesTriggers() {
    createProjectTrigger("UPDATE teams SET size = size - 1");
    execute(
        """
        CREATE FUNCTION record_size() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit SELECT size FROM teams; RETURN OLD; END $$;
        CREATE TRIGGER record_size AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION record_size();
        INSERT INTO projects VALUES (3, 1); UPDATE teams SET size = 2""");

    execute("DELETE FROM projects");

    assertThat(queryValue("SELECT sum(id) FROM audit")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"owners, projects, 20", "projects, owners, 0"})
  void parentWithTheOlderForeignKeyActsFirst(
      String olderTable, String newerTable, String expected) {
    createDiamond(olderTable, newerTable, "");

    execute("DELETE FROM teams");

    assertThat(queryValue("SELECT count(*) FROM history")).isEqualTo(expected);
  }

  @Test
  void beforeTriggerOfANulledAndDeletedRowAddsAReferenceToIt() {
    createDiamond("owners", "projects", "REFERENCES tasks ON DELETE CASCADE");

    execute("DELETE FROM teams");
    compareOutcomes("SELECT count(*), count(task_id) FROM history");
  }

  @Test
  void beforeTriggerOfARekeyedRowReadsItsOldVersion() {
    createBoards(
        "CASCADE",
        "CASCADE",
        "count_boards BEFORE",
        "NEW.size := (SELECT count(*) FROM boards WHERE team_id = OLD.team_id)");

    execute("UPDATE teams SET id = 5 WHERE id = 1");

    assertThat(queryValue("SELECT size FROM boards WHERE team_id = 5")).isEqualTo("1");
  }

  @Test
  void parentThatOnlyANewerForeignKeyReachesActsLast() {
    createDiamond("owners", "projects", "");
    execute("ALTER TABLE owners ADD guest_team_id int REFERENCES teams ON DELETE CASCADE");
    execute("UPDATE owners SET team_id = NULL, guest_team_id = 1 WHERE id > 5");

    execute("DELETE FROM teams");

    assertThat(queryValue("SELECT count(*) FROM history")).isEqualTo("5");
  }

  @Test
  void deferredReferenceThatATriggerAddsToItsDeletedRowGivesNoViolation() {
    createDiamond(
        "owners", "projects", "REFERENCES tasks ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED");

    execute("DELETE FROM teams");
    compareOutcomes("SELECT count(*), count(task_id) FROM history");
  }

  @Test
  void handlerOfATriggerCatchesNoViolationOfItsDeletedRow() {
    createDiamond("owners", "projects", "REFERENCES tasks ON DELETE SET NULL");
    execute(
        """
        CREATE OR REPLACE FUNCTION add_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO history (task_id) VALUES (NEW.id); RETURN NEW;
          EXCEPTION WHEN foreign_key_violation THEN RETURN NEW; END $$""");

    execute("DELETE FROM teams");

    assertThat(queryValue("SELECT count(*) FROM history")).isEqualTo("20");
  }

  /** A delete of the team reaches each task through a SET NULL and a CASCADE of the same depth. */
  private void createDiamond(String olderTable, String newerTable, String historyConstraint) {
    execute("CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1)");
    for (String table : List.of(olderTable, newerTable)) {
      execute(
          "CREATE TABLE %s (id int PRIMARY KEY, team_id int REFERENCES teams ON DELETE CASCADE)"
              .formatted(table));
      execute("INSERT INTO %s SELECT generate_series(1, 20), 1".formatted(table));
    }
    execute("ALTER TABLE tasks ADD project_id int REFERENCES projects ON DELETE CASCADE");
    execute("ALTER TABLE tasks ADD owner_id int REFERENCES owners ON DELETE SET NULL");
    execute("INSERT INTO tasks SELECT 10 + n, NULL, n, 21 - n FROM generate_series(1, 20) n");
    execute(
        """
        CREATE TABLE history (id serial PRIMARY KEY, task_id int %s);
        CREATE FUNCTION add_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO history (task_id) VALUES (NEW.id); RETURN NEW; END $$;
        CREATE TRIGGER add_history BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION add_history()"""
            .formatted(historyConstraint));
  }

  /** Runs {@code sql} on both systems, and returns their equal outcome. */
  private Outcome compareOutcomes(String sql) {
    Outcome expected = postgres.execute("", sql, "");
    assertThat(kindb.execute("", sql, "")).as(sql).isEqualTo(expected);
    return expected;
  }

  /** Runs {@code sql}, which must succeed, on both systems. */
  private void execute(String sql) {
    for (ScriptTarget target : List.of(postgres, kindb)) {
      assertThat(target.execute("", sql, "")).as(sql).isNotInstanceOf(Outcome.Failure.class);
    }
  }

  private String queryValue(String sql) {
    return ((Outcome.Rows) compareOutcomes(sql)).rows().getFirst().getFirst();
  }

  private void assertPostgresResult(String statement, String... tableNames) {
    compareOutcomes(statement);
    Stream.of(tableNames).forEach(name -> compareOutcomes("TABLE " + name + " ORDER BY 1"));
  }

  private static ScriptTarget startCluster() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
    cluster.waitUntilLatestVersionIsActive();
    return new SimulatedTarget(cluster, SimulatedTarget.Protocol.SIMPLE);
  }

  private void createBoards(String boardAction, String cardAction, String trigger, String body) {
    execute(
        """
        CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE boards (id int PRIMARY KEY, size int,
          team_id int UNIQUE REFERENCES teams ON UPDATE %s);
        CREATE TABLE cards (id serial PRIMARY KEY, team_id int REFERENCES boards (team_id) ON UPDATE %s);
        CREATE TABLE lists (board_id int REFERENCES boards ON DELETE CASCADE);
        CREATE FUNCTION change_board() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER %s UPDATE ON boards FOR EACH ROW EXECUTE FUNCTION change_board()"""
            .formatted(boardAction, cardAction, body, trigger));
    execute(
        """
        INSERT INTO teams VALUES (1), (3); INSERT INTO boards VALUES (1, 0, 1), (3, 0, 3);
        INSERT INTO cards (team_id) VALUES (1); INSERT INTO lists VALUES (1)""");
  }

  private void createProjectTrigger(String body) {
    createProjects();
    execute(
        """
        CREATE TABLE audit (id int);
        CREATE FUNCTION audit_project() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN OLD; END $$;
        CREATE TRIGGER "Audit" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION audit_project()"""
            .formatted(body));
  }

  private void createProjects() {
    execute(
        """
        CREATE TABLE teams (id int PRIMARY KEY, size int);
        CREATE TABLE projects (id int PRIMARY KEY, team_id int REFERENCES teams ON DELETE CASCADE);
        INSERT INTO teams VALUES (1, 1); INSERT INTO projects VALUES (2, 1)""");
    execute("ALTER TABLE tasks ADD project_id int REFERENCES projects ON DELETE CASCADE");
    execute("UPDATE tasks SET project_id = 2");
  }
}
