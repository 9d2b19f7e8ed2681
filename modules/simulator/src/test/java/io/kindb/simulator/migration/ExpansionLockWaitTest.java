package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL expands the cascade of its block's delete, and waits for another session's row lock. */
class ExpansionLockWaitTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection writer = cluster.connect(1);

  @BeforeEach
  void lockParentAndChild() {
    migration.query("CREATE TABLE projects (id int PRIMARY KEY)");
    migration.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE)");
    migration.query("INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 1)");
    migration.query("BEGIN; DELETE FROM projects");
    writer.query("BEGIN; SELECT FROM tasks FOR UPDATE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks ADD title text",
        "CREATE INDEX ON tasks (project_id, id)",
        "TRUNCATE tasks",
        "LOCK TABLE tasks"
      })
  void ddlThatClosesACycleIsItsVictim(String ddl) {
    var parentLock = writer.execute("SELECT id FROM projects FOR UPDATE");
    cluster.getSimulation().runFor(500);

    var result = migration.execute(ddl);
    cluster.getSimulation().runFor(10_000);

    assertThat(result.isDone()).isTrue();
    assertThat(result.getValue().getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    assertThat(parentLock.isDone()).isTrue();
    migration.query("ROLLBACK");
    writer.query("COMMIT");
    assertThat(migration.query("SELECT id FROM tasks")).containsExactly(List.of(1L));
  }

  @Test
  void waitObeysTheLockTimeoutOfTheDdl() {
    migration.query("SET lock_timeout = '1s'");

    var result = migration.execute("ALTER TABLE tasks ADD title text");
    cluster.getSimulation().runFor(10_000);

    assertThat(result.isDone()).isTrue();
    assertThat(result.getValue().getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }
}
