package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegclassDefaultTest extends TwoClientTestBase {
  @ParameterizedTest
  @CsvSource({
    "tasks, ALTER TABLE app.tasks RENAME TO",
    "tasks_pkey, ALTER INDEX app.tasks_pkey RENAME TO",
    "tasks_pkey, ALTER TABLE app.tasks RENAME CONSTRAINT tasks_pkey TO",
    "tasks_id_seq, ALTER SEQUENCE app.tasks_id_seq RENAME TO"
  })
  void followsARenamedRelation(String name, String rename) {
    client.query(
        "CREATE SCHEMA app; CREATE TABLE app.tasks (id serial PRIMARY KEY); CREATE TABLE tasks (id serial PRIMARY KEY)");
    client.query(
        "CREATE TABLE events (renamed text DEFAULT 'app.%1$s'::regclass::text, kept text DEFAULT '%1$s'::regclass::text)"
            .formatted(name));

    client.query(rename + " \"New name\"");

    assertThat(otherClient.query("INSERT INTO events DEFAULT VALUES RETURNING *"))
        .containsExactly(List.of("app.\"New name\"", name));
    otherClient.query("INSERT INTO tasks DEFAULT VALUES");
  }

  @Test
  void checkFollowsARenamedRelation() {
    client.query("CREATE TABLE tasks (source text CHECK (source = 'tasks'::regclass::text))");
    client.query("CREATE TABLE events (source text CHECK (source = 'tasks'::regclass::text))");

    client.query("ALTER TABLE tasks RENAME TO issues");

    for (String table : List.of("issues", "events")) {
      assertThat(otherClient.query("INSERT INTO %s VALUES ('issues') RETURNING *".formatted(table)))
          .containsExactly(List.of("issues"));
    }
    // As in PostgreSQL, a rename does not validate the existing rows again.
    client.query("ALTER TABLE issues RENAME TO tickets");
  }

  @ParameterizedTest
  @CsvSource({
    "tasks, DROP TABLE tasks",
    "tasks_pkey, DROP TABLE tasks",
    "tasks_pkey, ALTER TABLE tasks DROP CONSTRAINT tasks_pkey",
    "tasks_rank_idx, ALTER TABLE tasks DROP rank",
    "tasks_rank_idx, DROP INDEX tasks_rank_idx",
    "tasks_id_seq, DROP SEQUENCE tasks_id_seq"
  })
  void dropCascadesToDefaultsAndChecks(String name, String drop) {
    client.query(
        "CREATE TABLE tasks (id serial PRIMARY KEY, rank int); CREATE INDEX ON tasks (rank)");
    client.query(
        "CREATE TABLE events (source text DEFAULT '%1$s'::regclass::text, target text CHECK (target = '%1$s'::regclass::text))"
            .formatted(name));

    assertThat(client.awaitResult(drop).getSqlState())
        .isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
    client.query(drop + " CASCADE");

    assertThat(
            otherClient.query(
                "INSERT INTO events (target) VALUES ('other') RETURNING source IS NULL"))
        .containsExactly(List.of(true));
  }

  @Test
  void dependencyAmongDroppedTablesDoesNotCount() {
    client.query("CREATE TABLE tasks (source text DEFAULT 'tasks'::regclass::text)");
    client.query("CREATE TABLE events (source text DEFAULT 'tasks'::regclass::text)");

    assertThat(client.awaitResult("DROP TABLE tasks, events").error()).isNull();
  }

  @Test
  void preventsTheDropOfItsRelation() {
    client.query("CREATE TABLE tasks (id int)");
    client.query("CREATE TABLE events (source text DEFAULT 'tasks'::regclass::text)");

    assertThat(client.awaitResult("DROP TABLE tasks").getSqlState())
        .isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
  }
}
