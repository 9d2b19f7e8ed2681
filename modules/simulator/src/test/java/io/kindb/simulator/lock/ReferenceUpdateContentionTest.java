package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Continual updates of a row's SET NULL reference starve no statement on or below that row. */
class ReferenceUpdateContentionTest extends RowLockTestBase {
  @BeforeEach
  void startUpdates() {
    client.query("CREATE TABLE users (id int PRIMARY KEY)");
    client.query("INSERT INTO users VALUES (0), (1)");
    client.query("ALTER TABLE tasks ADD user_id int DEFAULT 0 REFERENCES users ON DELETE SET NULL");
    client.query("ALTER TABLE tasks ADD parent_id int REFERENCES tasks ON DELETE CASCADE");
    client.query(
        "INSERT INTO tasks (id, parent_id) SELECT id, id - 1 FROM generate_series(14, 40) id");
    client.query("INSERT INTO holds VALUES (1, 40)");
    for (int index = 0; index < 3; index++) {
      SimulatedConnection updater = cluster.connect(index);
      Promise.repeatWhile(
          () ->
              updater
                  .execute("BEGIN; UPDATE tasks SET user_id = 1 - user_id WHERE id = 40; COMMIT")
                  .map(_ -> true));
    }
    simulation.runFor(50);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO tasks VALUES (40) ON CONFLICT (id) DO UPDATE SET state = 1 | INSERT 0 1
      INSERT INTO holds VALUES (2, 40) | INSERT 0 1
      UPDATE tasks SET parent_id = 40 WHERE id = 11 | UPDATE 1
      INSERT INTO tasks VALUES (40) | 23505
      DELETE FROM projects WHERE id = 1 | 23503
      """)
  void statementEndsWithinOneSecond(String statement, String expectedResult) {
    for (String prefix : List.of("BEGIN; ", "")) {
      var result = client.execute(prefix + statement);

      assertThat(simulation.tryRunUntil(result::isDone, 1_000))
          .as("done: %s", prefix + statement)
          .isTrue();
      assertThat(format(result.getValue())).isEqualTo(expectedResult);
      client.query("ROLLBACK");
    }
  }
}
