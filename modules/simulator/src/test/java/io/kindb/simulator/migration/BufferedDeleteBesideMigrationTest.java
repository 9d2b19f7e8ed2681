package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.RowLockTestBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A foreign key is added while a block holds the delete or key update of a parent that it has
 * inserted.
 */
class BufferedDeleteBesideMigrationTest extends RowLockTestBase {
  @Test
  void newCascadeCausesNoViolation() {
    client.query("CREATE TABLE notes (id int PRIMARY KEY, project_id int)");
    client.query("BEGIN; INSERT INTO projects VALUES (5); INSERT INTO notes VALUES (1, 5)");
    client.query("DELETE FROM projects WHERE id = 5");
    otherClient.query(
        "ALTER TABLE notes ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE CASCADE");

    assertThat(format(simulation.await(client.execute("COMMIT")))).isIn("COMMIT", "40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    DELETE FROM projects WHERE id = 5          | projects ON DELETE SET NULL        | 40001
    DELETE FROM projects WHERE id = 5          | projects (code) ON DELETE CASCADE  | 40001
    INSERT INTO tasks VALUES (5, 5); DELETE FROM projects WHERE id = 5 | tasks ON DELETE CASCADE            | 40001
    UPDATE projects SET id = 6 WHERE id = 5    | projects ON UPDATE CASCADE         | 40001
    UPDATE projects SET code = 6 WHERE id = 5  | projects (code) ON UPDATE SET NULL | 40001
    UPDATE projects SET code = 6 WHERE id = 5  | projects ON UPDATE CASCADE         | COMMIT
    UPDATE projects SET id = 4 WHERE id = 3    | projects ON DELETE CASCADE         | COMMIT
    INSERT INTO projects VALUES (6); DELETE FROM projects WHERE id = 6 | projects   | COMMIT
    """)
  void blockFailsOnlyIfItHasMissedAnAction(String statement, String reference, String expected) {
    client.query("CREATE TABLE notes (id int PRIMARY KEY, parent_id int)");
    client.query("BEGIN; INSERT INTO projects VALUES (5, 5); INSERT INTO notes VALUES (1, 5)");
    client.query(statement);
    otherClient.query("ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES " + reference);

    assertThat(format(simulation.await(client.execute("COMMIT")))).isEqualTo(expected);
  }
}
