package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A block changes a project's key and then deletes its old workspace, while a task references the
 * old key. The task exists before the block, or another client inserts it before the commit.
 */
class DeferredKeyChangeTest extends TwoClientTestBase {
  @ParameterizedTest
  @CsvSource({
    "NOT DEFERRABLE, true",
    "DEFERRABLE INITIALLY DEFERRED, false",
    "DEFERRABLE INITIALLY DEFERRED, true",
    "DEFERRABLE INITIALLY IMMEDIATE, true"
  })
  void commitThatWouldLeaveAnOrphanIsRefused(String timing, boolean insertsConcurrently) {
    client.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY,
          workspace_id int REFERENCES workspaces ON DELETE CASCADE)""");
    client.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE %s)"
            .formatted(timing));
    client.query("INSERT INTO workspaces VALUES (1), (2); INSERT INTO projects VALUES (11, 1)");
    if (!insertsConcurrently) {
      client.query("INSERT INTO tasks VALUES (111, 11)");
    }

    client.query("BEGIN; UPDATE projects SET id = 21, workspace_id = 2 WHERE id = 11");
    client.query("DELETE FROM workspaces WHERE id = 1");
    Promise<SqlResult> insert =
        otherClient.execute(insertsConcurrently ? "INSERT INTO tasks VALUES (111, 11)" : "");
    simulation.runFor(1_000);

    // A concurrent insert waits for the lock on its parent, and is then the one that is refused.
    SqlResult commit = client.awaitResult("COMMIT");
    assertThat((insertsConcurrently ? simulation.await(insert) : commit).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void setConstraintsAcceptsAReferenceToARestrictedKeyThatWasInsertedAgain() {
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY,
          project_id int REFERENCES projects ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED)""");
    client.query("INSERT INTO projects VALUES (1)");
    client.query("BEGIN; DELETE FROM projects WHERE id = 1; INSERT INTO projects VALUES (1)");
    client.query("INSERT INTO tasks VALUES (11, 1)");

    client.query("SET CONSTRAINTS ALL IMMEDIATE");

    client.query("COMMIT");
    assertThat(countRows("tasks JOIN projects p ON p.id = project_id")).isEqualTo(1);
  }
}
