package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import org.junit.jupiter.api.BeforeEach;

/** Three sessions on different nodes, and a small tracker whose rows they lock. */
public abstract class RowLockTestBase extends TwoClientTestBase {
  public static final String LOCK_PROJECT = "SELECT id FROM projects WHERE id = 1 FOR ";

  public final SimulatedConnection thirdClient = cluster.connect(2);

  @BeforeEach
  public void createTracker() {
    client.query("CREATE TABLE projects (id int PRIMARY KEY, code int UNIQUE, counter int)");
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          state int)""");
    client.query(
        "CREATE TABLE holds (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE RESTRICT)");
    client.query("INSERT INTO projects VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0)");
    client.query("INSERT INTO tasks VALUES (11, 1, 0), (12, 1, 0), (13, 1, 0)");
  }

  /** Sends {@code sql}, and asserts that it is still waiting a while later. */
  public Promise<SqlResult> startBlocked(SimulatedConnection connection, String sql) {
    Promise<SqlResult> result = connection.execute(sql);
    simulation.runFor(300);
    assertThat(result.isDone()).as("done without waiting: %s", sql).isFalse();
    return result;
  }

  /** Returns the result of a statement that no lock delays any more. */
  public SqlResult awaitUnblocked(Promise<SqlResult> result) {
    simulation.runFor(300);
    assertThat(result.isDone()).as("done within 300 ms").isTrue();
    return result.getValue();
  }

  public SqlResult runUnblocked(SimulatedConnection connection, String sql) {
    return awaitUnblocked(connection.execute(sql));
  }

  /** Returns the rows of {@code result}, or else its command tag, or the code of its error. */
  public static String format(SqlResult result) {
    if (result.error() != null) {
      return result.getSqlState().getCode();
    }
    return result.rows().isEmpty() ? result.commandTag() : result.rows().toString();
  }
}
