package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.RowLockTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a lock concludes about the writes since its snapshot, after a delay or a leader change. */
class RecentWritesTest extends RowLockTestBase {
  enum Event {
    NONE,
    UNIQUE_KEY_UPDATES,
    PRIMARY_KEY_UPDATES,
    NODE_STOP,
    MOVES
  }

  /** Enough rows that every partition has one. */
  @BeforeEach
  void addRows() {
    client.query("INSERT INTO projects SELECT id, id, 0 FROM generate_series(100, 163) id");
    client.query("CREATE TABLE users (id int PRIMARY KEY, code int UNIQUE)");
    client.query("INSERT INTO users SELECT id, id FROM generate_series(1, 1000) id");
  }

  @ParameterizedTest
  @EnumSource
  void waiterSkipsDeletedRowsAndKeepsItsSnapshot(Event event) {
    assertWaiterKeepsItsSnapshot(() -> runEvent(event));
  }

  @Test
  void waiterKeepsItsSnapshotAfterKeyUpdatesOfOtherRowsInItsTable() {
    client.query("INSERT INTO projects SELECT generate_series(-1000, -1)");
    assertWaiterKeepsItsSnapshot(
        () -> {
          thirdClient.query("UPDATE projects SET id = id - 1000 WHERE id < 0");
          runEvent(Event.NONE);
        });
  }

  private void assertWaiterKeepsItsSnapshot(Runnable actionDuringWait) {
    client.query("BEGIN; DELETE FROM projects WHERE id >= 100; INSERT INTO projects VALUES (200)");
    var delete = startBlocked(otherClient, "BEGIN; DELETE FROM projects WHERE id >= 100");
    actionDuringWait.run();
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 0");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NODE_STOP")
  void keyShareLockNoticesAnExclusiveWrite(Event event) {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks; SAVEPOINT start");
    otherClient.query("UPDATE projects SET code = -code WHERE id < 132");
    otherClient.query("UPDATE projects SET code = -code WHERE id < 132");
    otherClient.query(
        "SELECT FROM projects WHERE id >= 132 FOR UPDATE; UPDATE projects SET counter = 1");
    runEvent(event);

    assertLockResults("40001", "40001");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NODE_STOP")
  void keyShareLockIgnoresAPlainUpdate(Event event) {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks; SAVEPOINT start");
    otherClient.query("UPDATE projects SET counter = 1");
    runEvent(event);

    assertLockResults("[[0]]", "INSERT 0 1");
  }

  private void assertLockResults(String expectedSelect, String expectedInsert) {
    for (int id = 100; id < 164; id++) {
      assertThat(
              runInSavepoint(
                  "SELECT counter FROM projects WHERE id = %d FOR KEY SHARE".formatted(id)))
          .isEqualTo(expectedSelect);
      assertThat(runInSavepoint("INSERT INTO tasks VALUES (1, %d)".formatted(id)))
          .isEqualTo(expectedInsert);
    }
  }

  private String runInSavepoint(String sql) {
    client.query("ROLLBACK TO start");
    return format(client.awaitResult(sql));
  }

  /** Open snapshots are pinned before {@code event}, and outlast the retention of recent writes. */
  private void runEvent(Event event) {
    simulation.runFor(1_500);
    switch (event) {
      case NONE -> {}
      case UNIQUE_KEY_UPDATES -> thirdClient.query("UPDATE users SET code = -code");
      case PRIMARY_KEY_UPDATES -> thirdClient.query("UPDATE users SET id = -id");
      case NODE_STOP -> cluster.stopNode(2);
      case MOVES -> {
        cluster.addNode();
        cluster.waitUntilReady();
        simulation.runFor(30_000);
      }
    }
    simulation.runFor(11_000);
  }
}
