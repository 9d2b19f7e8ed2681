package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
