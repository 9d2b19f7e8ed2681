package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.testing.ExpectedFailure;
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

  @Test
  @ExpectedFailure("the table is dropped, and each INSERT that uses the default gives 42P01")
  void preventsTheDropOfItsRelation() {
    client.query("CREATE TABLE tasks (id int)");
    client.query("CREATE TABLE events (source text DEFAULT 'tasks'::regclass::text)");

    assertThat(client.awaitResult("DROP TABLE tasks").getSqlState())
        .isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
  }
}
