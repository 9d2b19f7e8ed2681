package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the cases of {@link BackfillTimestampTest} with indexes on the timestamp. */
class IndexedBackfillTimestampTest extends BackfillTimestampTest {
  @BeforeEach
  void createIndexes() {
    client.query(
        "CREATE INDEX ON tasks (updated_at); CREATE INDEX ON tasks (project_id, updated_at DESC)");
  }

  @AfterEach
  void compareIndexWithRows() {
    client.query("ROLLBACK");
    for (List<Object> group :
        otherClient.query("SELECT updated_at::text, count(*) FROM tasks GROUP BY 1")) {
      assertThat(countRows("tasks WHERE updated_at = '%s'".formatted(group.getFirst())))
          .isEqualTo(group.getLast());
    }
    simulation.runFor(2_000);
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }

  @Test
  void lookupUsesTheIndex() {
    client.query(BACKFILL + "COMMIT");

    assertThat(client.query("EXPLAIN SELECT * FROM tasks WHERE updated_at = now()").toString())
        .contains("tasks_updated_at_idx");
  }

  @Test
  void partialIndexGetsTheTimestamps() {
    client.query("CREATE INDEX ON tasks (hours) WHERE updated_at > '1999-01-01 00:00+00'");
    client.query(BACKFILL + "COMMIT");
    otherClient.query("UPDATE tasks SET hours = 2 WHERE id IN (1, 400)");

    assertThat(countRows("tasks WHERE hours = 2 AND updated_at > '1999-01-01 00:00+00'"))
        .isEqualTo(3);
  }

  /** With a precision of seconds, the writer's timestamp equals the stored one. */
  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void writeThatKeepsTheStoredTimestampReplacesThePendingEntry(String ending) {
    client.query("ALTER TABLE tasks ALTER updated_at TYPE timestamptz(0)");
    otherClient.query("BEGIN");
    Object startTime = otherClient.query("SELECT now()::text").getFirst().getFirst();
    client.query("INSERT INTO tasks (id, updated_at) VALUES (0, '%s')".formatted(startTime));
    simulation.runFor(2_000);
    client.query(
        BACKFILL + "CREATE INDEX ON tasks (updated_at, hours); DROP INDEX tasks_updated_at_idx");
    client.query(ending);
    otherClient.query("UPDATE tasks SET project_id = 2 WHERE id = 0; COMMIT");

    assertThat(countRows("tasks WHERE updated_at = '%s'::timestamptz(0)".formatted(startTime)))
        .isOne();
  }

  @Test
  void writesDuringTheRebuildAreIndexed() {
    client.query(BACKFILL);
    Promise<SqlResult> commit = client.execute("COMMIT");
    for (int id = 1; !commit.isDone(); id += 2) {
      otherClient.query(
          "UPDATE tasks SET hours = 0 WHERE id = %d; DELETE FROM tasks WHERE id = %d"
              .formatted(id, id + 1));
    }

    commit.getValue().requireSuccess();
  }

  @Test
  void backfillHasNoSizeLimit() {
    client.query("ALTER TABLE tasks ADD body text");
    for (int firstId = 1_000; firstId < 4_000; firstId += 300) {
      client.query(
          "INSERT INTO tasks (id, body) SELECT %d + n, repeat('x', 8000) FROM generate_series(1, 300) n"
              .formatted(firstId));
    }

    client.query("BEGIN; ALTER TABLE tasks ADD minutes int; UPDATE tasks SET minutes = 1");
    assertThat(client.query("SELECT id FROM tasks WHERE updated_at = now()")).hasSize(3_400);
    client.query("COMMIT");
  }
}
