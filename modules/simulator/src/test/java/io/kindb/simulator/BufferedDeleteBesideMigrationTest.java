package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A foreign key is added while a block holds the delete of a parent that it has inserted. */
class BufferedDeleteBesideMigrationTest extends RowLockTestBase {
  @Test
  @ExpectedFailure("COMMIT reports a violation that no serial order has")
  void newCascadeCausesNoViolation() {
    client.query("CREATE TABLE notes (id int PRIMARY KEY, project_id int)");
    client.query("BEGIN; INSERT INTO projects VALUES (5); INSERT INTO notes VALUES (1, 5)");
    client.query("DELETE FROM projects WHERE id = 5");
    otherClient.query(
        "ALTER TABLE notes ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE CASCADE");

    assertThat(format(simulation.await(client.execute("COMMIT")))).isIn("COMMIT", "40001");
  }
}
