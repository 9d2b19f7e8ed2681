package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The undo of a transaction that writes or alters tables besides its delete. */
class UndoOfBlockTest extends UndoTestBase {
  private static final List<String> TABLES = List.of("projects", "tasks", "comments", "invoices");

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, code text UNIQUE,
          project_id int REFERENCES projects ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE, body text,
          project_id int REFERENCES projects ON DELETE SET NULL ON UPDATE CASCADE);
        CREATE TABLE invoices (id int PRIMARY KEY,
          project_id int REFERENCES projects ON DELETE SET NULL ON UPDATE CASCADE,
          task_code text REFERENCES tasks (code), amount int);
        INSERT INTO projects VALUES (1), (2);
        INSERT INTO tasks VALUES (1, 'a', 1), (2, 'b', 2);
        INSERT INTO comments VALUES (1, 1, 'first', 1), (2, 2, 'second', 2);
        INSERT INTO invoices VALUES (1, 1, NULL, 10), (2, 2, 'b', 20)""");
  }

  @AfterEach
  void checkIndexes() {
    simulation.runFor(2_000);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE invoices SET project_id = 1                                        | 1 1,2 1 b
          INSERT INTO invoices VALUES (3, 1)                                        | 1 1,2 2 b,3 1
          UPDATE invoices SET id = 3 WHERE id = 1                                   | 2 2 b,3 1
          UPDATE invoices SET project_id = NULL; UPDATE invoices SET id = id + 2    | 3 1,4 b
          UPDATE invoices SET project_id = 1; UPDATE invoices SET project_id = NULL | 1 1,2 1 b
          UPDATE invoices SET project_id = NULL; UPDATE invoices SET project_id = 2 | 1 2,2 2 b
          UPDATE invoices SET project_id = 1, task_code = NULL                      | 1 1,2 1
          UPDATE invoices SET task_code = 'a'; UPDATE invoices SET task_code = NULL | 1 1 a,2 2 a
          SAVEPOINT s; UPDATE invoices SET project_id = 1; ROLLBACK TO s; UPDATE invoices SET project_id = NULL | 1 1,2 b
          UPDATE invoices SET amount = 0; SAVEPOINT s; ALTER TABLE invoices ADD x int REFERENCES projects; ROLLBACK TO s | 1 1,2 2 b
          """)
  void restoresExactlyTheReferencesToDeletedRows(String writes, String expectedInvoices) {
    client.query("BEGIN; %s; DELETE FROM projects WHERE id = 1; COMMIT".formatted(writes));

    assertThat(planAndUndo()).allMatch(line -> line.startsWith("restored"));
    assertThat(readInvoices()).isEqualTo(expectedInvoices);
  }

  @Test
  void clearedReferenceIsRestoredOnlyIfTheCascadeHasRemovedItsParent() {
    client.query("UPDATE invoices SET task_code = 'a', project_id = 2 WHERE id = 1");
    client.query(
        "BEGIN; UPDATE invoices SET task_code = NULL; DELETE FROM projects WHERE id = 1; COMMIT");

    assertThat(planAndUndo()).allMatch(line -> line.startsWith("restored"));
    assertThat(readInvoices()).isEqualTo("1 2 a,2 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET code = 'deleted-' || code WHERE project_id = 1",
        "UPDATE tasks SET code = 'z' WHERE id = 1; UPDATE tasks SET code = 'a' WHERE id = 3",
        "UPDATE tasks SET code = 'z' WHERE id = 1; UPDATE bookmarks SET task_code = NULL WHERE id = 1",
        "UPDATE bookmarks SET task_code = 'b'; UPDATE bookmarks SET task_code = NULL",
        "INSERT INTO tasks VALUES (4, 'd', 1); UPDATE bookmarks SET task_code = 'd'"
      })
  void referenceReturnsToItsCommittedParentInTheCascade(String writes) {
    createBookmarks();
    List<String> tables = List.of("tasks", "bookmarks");
    List<Object> expectedRows = readTables(tables);
    client.query("BEGIN; %s; DELETE FROM workspaces; COMMIT".formatted(writes));

    assertThat(planAndUndo()).allMatch(line -> line.startsWith("restored"));
    assertThat(readTables(tables)).isEqualTo(expectedRows);
  }

  @Test
  void reassignmentToARemainingParentStays() {
    createBookmarks();
    client.query("BEGIN; UPDATE bookmarks SET task_code = 'b'; DELETE FROM workspaces; COMMIT");

    assertThat(planAndUndo()).allMatch(line -> line.startsWith("restored"));
    assertThat(countRows("bookmarks WHERE task_code = 'b'")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"projects", "workspaces"})
  void newReferenceToAChangedKeyIsReported(String rootTable) {
    createBookmarks();
    client.query("INSERT INTO bookmarks VALUES (3, 'b')");
    client.query(
        """
        BEGIN; UPDATE tasks SET code = 'z' WHERE id = 1; UPDATE tasks SET code = 'a' WHERE id = 3;
        UPDATE bookmarks SET task_code = 'a' WHERE id = 3; DELETE FROM %s WHERE id = 1; COMMIT"""
            .formatted(rootTable));

    assertThat(planAndUndo())
        .contains("skipped 1 reference bookmarks: the referenced row no longer exists (3)");
    assertThat(countRows("bookmarks WHERE id = 3 AND task_code IS NULL")).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NEW.project_id := NULL; RETURN NEW                                        | 1
          SELECT id INTO NEW.project_id FROM projects WHERE false; RETURN NEW       | 1
          copy := NEW; copy.project_id := NULL; RETURN copy                         | 1
          OLD.project_id := NULL; RETURN OLD                                        | 1
          NEW := ROW(NEW.id, NULL, NEW.task_code, NEW.amount); RETURN NEW           | 1
          RETURN ROW(NEW.id, NULL::int, NEW.task_code, NEW.amount)                  | 1
          NEW.amount := 5; RETURN NEW                                               | 1 1
          NEW.amount := 5; RETURN coalesce(NEW, OLD)                                | 1 1
          IF false THEN NEW.project_id := NULL; END IF; RETURN NEW                  | 1 1
          copy := NEW; copy.amount := 5; NEW := copy; RETURN NEW                    | 1 1
          copy := NEW; copy.project_id := NULL; RETURN NEW                          | 1 1
          NEW.project_id := NULL; RETURN OLD                                        | 1 1
          """)
  void onlyAnAssignmentOfATriggerPreventsTheUndoOfAReference(String body, String expectedInvoice) {
    client.query("DELETE FROM projects WHERE id = 1");
    createInvoiceTrigger(body);
    client.query("UPDATE invoices SET amount = 0 WHERE id = 1; DROP TRIGGER assign ON invoices");
    planAndUndo();

    assertThat(readInvoices()).isEqualTo(expectedInvoice + ",2 2 b");
  }

  private void createInvoiceTrigger(String body) {
    client.query(
        """
        CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE copy record; BEGIN %s; END';
        CREATE TRIGGER assign BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION assign()"""
            .formatted(body));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE invoices SET amount = 0 WHERE id = 1",
        "INSERT INTO invoices VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0",
        "UPDATE invoices SET id = 1 WHERE id = 1",
        "UPDATE payers SET id = 2"
      })
  void laterNullOfATriggerIsNotOverwritten(String write) {
    client.query(
        """
        CREATE TABLE payers (id int PRIMARY KEY); INSERT INTO payers VALUES (1);
        ALTER TABLE invoices ADD payer_id int REFERENCES payers ON UPDATE SET NULL""");
    client.query("UPDATE invoices SET payer_id = 1 WHERE id = 1");
    client.query("DELETE FROM projects WHERE id = 1");
    createInvoiceTrigger("NEW.project_id := NULL; RETURN NEW");
    client.query(write);
    planAndUndo();

    assertThat(readInvoices()).isEqualTo("1,2 2 b");
  }

  @Test
  void deleteBelowAnInsertedRowIsListedByIt() {
    client.query("TRUNCATE comments");
    client.query(
        """
        BEGIN; INSERT INTO projects VALUES (3); UPDATE tasks SET project_id = 3 WHERE id = 1;
        DELETE FROM projects WHERE id = 3; COMMIT""");

    assertThat(client.query("SELECT table_name, key FROM kindb.deletes"))
        .containsExactly(List.of("projects", "(3)"));
    assertThat(planAndUndo()).containsExactly("restored 1 row tasks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE comments SET body = 'removed' WHERE id = 1; INSERT INTO comments VALUES (3, 1); DELETE FROM projects WHERE id = 1",
        "UPDATE comments SET task_id = 1; DELETE FROM projects WHERE id = 1",
        "UPDATE comments SET id = 7, project_id = NULL WHERE id = 1; DELETE FROM projects WHERE id = 1",
        "DELETE FROM comments WHERE id = 1; INSERT INTO comments VALUES (1, 1, 'new'); DELETE FROM projects WHERE id = 1",
        "UPDATE projects SET id = 5 WHERE id = 1; DELETE FROM projects WHERE id = 5",
        "INSERT INTO projects VALUES (3); UPDATE tasks SET project_id = 3 WHERE id = 1; DELETE FROM projects WHERE id = 3"
      })
  void rowsReturnAsTheyWereBeforeTheTransaction(String statements) {
    List<Object> original = readTables(TABLES);
    client.query("BEGIN; %s; COMMIT".formatted(statements));

    assertThat(planAndUndo()).allMatch(line -> line.startsWith("restored"));
    assertThat(readTables(TABLES)).isEqualTo(original);
    assertThat(undoDelete(findNewestId(), true)).allMatch(line -> line.startsWith("already"));
  }

  @Test
  void writesOfRowsThatSurviveTheCascadeStay() {
    client.query(
        "BEGIN; UPDATE comments SET body = 'new'; DELETE FROM projects WHERE id = 1; COMMIT");
    planAndUndo();

    assertThat(client.query("SELECT body FROM comments ORDER BY id"))
        .containsExactly(List.of("first"), List.of("new"));
  }

  @Test
  void referenceToAnInsertedParentIsReported() {
    client.query(
        """
        BEGIN; INSERT INTO projects VALUES (3); UPDATE invoices SET project_id = 3 WHERE id = 2;
        DELETE FROM projects WHERE id <> 2; COMMIT; INSERT INTO projects VALUES (3)""");

    assertThat(planAndUndo())
        .contains("skipped 1 reference invoices: the referenced row no longer exists (2)");
    assertThat(readInvoices()).isEqualTo("1 1,2 b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE invoices DROP CONSTRAINT invoices_project_id_fkey | restored 1 reference invoices
          ALTER TABLE invoices ALTER amount TYPE text | skipped 1 reference : the table was dropped, truncated or rewritten
          ALTER TABLE comments ALTER id TYPE text     | skipped 1 row : the table was dropped, truncated or rewritten
          TRUNCATE comments                           | skipped 1 row : the table was dropped, truncated or rewritten
          ALTER TABLE projects ADD x serial           | skipped 1 row : the table was dropped, truncated or rewritten
          DROP TABLE comments                         | skipped 1 row : the table was dropped, truncated or rewritten
          """)
  void laterDdlOfTheBlockHidesNoChange(String ddl, String expectedLine) {
    client.query("BEGIN; DELETE FROM projects WHERE id = 1; %s; COMMIT".formatted(ddl));

    assertThat(planAndUndo()).contains(expectedLine);
  }

  @Test
  void largeTransactionRecordsEachReference() {
    client.query("INSERT INTO invoices SELECT n, 2 FROM generate_series(3, 3000) n");
    client.query(
        "BEGIN; UPDATE invoices SET project_id = 1; DELETE FROM projects WHERE id = 1; COMMIT");

    assertThat(planAndUndo()).contains("restored 3000 reference invoices");
    assertThat(countRows("invoices WHERE project_id = 1")).isEqualTo(3_000);
  }

  @Test
  void deleteIsListedAfterALaterMigrationHasReplacedItsTable() {
    client.query("INSERT INTO projects VALUES (3), (4); INSERT INTO invoices VALUES (3, 3)");
    client.query("DELETE FROM projects WHERE id = 1");
    client.query("DELETE FROM projects WHERE id = 3");
    client.query("DELETE FROM projects WHERE id = 4");
    client.query("ALTER TABLE projects ADD x serial");

    // No change of the last delete is in a table that remains.
    assertThat(
            client.query(
                "SELECT concat(table_name, key, role_name, ' ', row_count) FROM kindb.deletes"))
        .containsExactly(List.of("kindb 1"), List.of("kindb 3"));
    assertThat(planAndUndo())
        .contains(
            "skipped 1 reference invoices: its parent in \"projects\" is missing or was skipped (3)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE projects ADD x serial", "DROP TABLE projects CASCADE"})
  void deleteIsListedIfOnlyItsReferencesAreInRemainingTables(String ddl) {
    client.query("INSERT INTO projects VALUES (3); INSERT INTO invoices VALUES (3, 3)");
    client.query("BEGIN; DELETE FROM projects WHERE id = 3; %s; COMMIT".formatted(ddl));

    assertThat(countRows("kindb.deletes")).isOne();
    assertThat(planAndUndo()).anyMatch(line -> line.contains(" 1 reference invoices"));
  }

  @Test
  void deleteIsListedBeforeTheDropOfItsTableIsPublished() {
    client.query("INSERT INTO projects VALUES (3); INSERT INTO invoices VALUES (3, 3)");
    client.query("BEGIN; DELETE FROM projects WHERE id = 3; DROP TABLE projects CASCADE");

    var commit = client.execute("COMMIT");
    while (!commit.isDone()) {
      assertThat(otherClient.query("SELECT key FROM kindb.deletes WHERE key IS NOT NULL"))
          .isEmpty();
    }

    commit.getValue().requireSuccess();
    assertThat(countRows("kindb.deletes")).isOne();
  }

  private void createBookmarks() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        ALTER TABLE projects ADD workspace_id int REFERENCES workspaces ON DELETE CASCADE;
        INSERT INTO workspaces VALUES (1);
        UPDATE projects SET workspace_id = 1 WHERE id = 1;
        CREATE TABLE bookmarks (id int PRIMARY KEY,
          task_code text REFERENCES tasks (code) ON DELETE SET NULL ON UPDATE CASCADE);
        INSERT INTO tasks VALUES (3, 'c', 1);
        INSERT INTO bookmarks VALUES (1, 'a'), (2, 'c')""");
  }

  private List<String> planAndUndo() {
    String id = findNewestId();
    List<String> plan = undoDelete(id, false);
    assertThat(undoDelete(id, true)).isEqualTo(plan);
    return plan;
  }

  private Object readInvoices() {
    return client
        .query(
            "SELECT string_agg(concat_ws(' ', id, project_id, task_code), ',' ORDER BY id) FROM invoices")
        .getFirst()
        .getFirst();
  }
}
