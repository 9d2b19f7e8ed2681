package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import org.junit.jupiter.api.BeforeEach;

/** Three sessions on different nodes, and a small tracker whose rows they lock. */
abstract class RowLockTestBase extends TwoClientTestBase {
  static final String LOCK_PROJECT = "SELECT id FROM projects WHERE id = 1 FOR ";

  final SimulatedConnection thirdClient = cluster.connect(2);

  RowLockTestBase() {}

  private RowLockTestBase(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Returns the same sessions and tables on a new cluster that stays in {@code clusterVersion}. */
  static RowLockTestBase createFixture(int clusterVersion) {
    RowLockTestBase fixture =
        new RowLockTestBase(SimulatedCluster.startInVersion(1, 3, 8, clusterVersion)) {};
    if (clusterVersion == ClusterVersion.LATEST) {
      fixture.cluster.waitUntilLatestVersionIsActive();
    }
    fixture.createTracker();
    return fixture;
  }

  @BeforeEach
  void createTracker() {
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
  Promise<SqlResult> startBlocked(SimulatedConnection connection, String sql) {
    Promise<SqlResult> result = connection.execute(sql);
    simulation.runFor(300);
    assertThat(result.isDone()).as("done without waiting: %s", sql).isFalse();
    return result;
  }

  /** Returns the result of a statement that no lock delays any more. */
  SqlResult awaitUnblocked(Promise<SqlResult> result) {
    simulation.runFor(300);
    assertThat(result.isDone()).as("done within 300 ms").isTrue();
    return result.getValue();
  }

  SqlResult runUnblocked(SimulatedConnection connection, String sql) {
    return awaitUnblocked(connection.execute(sql));
  }

  /** Returns the rows of {@code result}, or else its command tag, or the code of its error. */
  static String format(SqlResult result) {
    if (result.error() != null) {
      return result.getSqlState().getCode();
    }
    return result.rows().isEmpty() ? result.commandTag() : result.rows().toString();
  }
}
