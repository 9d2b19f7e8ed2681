package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short read returns what the same query returns in a block, where it runs as any statement. */
class ShortReadTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM items WHERE id = 7",
          "SELECT body, id, id FROM items WHERE id = 7 LIMIT 1",
          "SELECT * FROM items WHERE id = 7 LIMIT 0",
          "SELECT * FROM items WHERE id = 7 OFFSET 1",
          "SELECT * FROM items WHERE id = 7 AND parent_id = 0",
          "SELECT * FROM items WHERE id = -1",
          "SELECT * FROM items WHERE id = NULL",
          "SELECT id FROM items WHERE code = 'code 8'",
          "SELECT id FROM items WHERE code = 'code 80000'",
          "SELECT id, body FROM items WHERE parent_id = 1 ORDER BY id DESC LIMIT 5",
          "SELECT body FROM items WHERE parent_id = 1 ORDER BY id LIMIT 64",
          "SELECT id FROM items WHERE parent_id = 1 ORDER BY id LIMIT 65",
          "SELECT id FROM items WHERE parent_id = 1 ORDER BY id LIMIT 5 OFFSET 2",
          "SELECT id FROM items WHERE parent_id = 1 ORDER BY id LIMIT NULL",
          "SELECT id FROM items WHERE parent_id = 1 AND id < 10 ORDER BY id DESC LIMIT 20",
          "SELECT id FROM items WHERE parent_id = 1 AND id >= 9 AND id <= 15 ORDER BY id LIMIT 3",
          "SELECT id FROM items WHERE parent_id = 1 AND id > 15 AND id < 9 ORDER BY id LIMIT 3",
          "SELECT id FROM items WHERE parent_id = 3 ORDER BY id LIMIT 5",
          "SELECT * FROM lines WHERE item_id = 1 AND number = 2",
          "SELECT number, body FROM lines WHERE item_id = 1 ORDER BY number DESC LIMIT 4");

  private final SimulatedConnection connection = SimulatedCluster.start(1, 3, 16).connect(0);

  @Test
  void returnsTheRowsOfTheGeneralPath() {
    connection.query("CREATE TABLE parents (id bigint PRIMARY KEY)");
    connection.query(
        "CREATE TABLE items (id bigint PRIMARY KEY, parent_id bigint REFERENCES parents, code text UNIQUE, body text)");
    connection.query(
        "CREATE TABLE lines (item_id bigint, number int, body text, PRIMARY KEY (item_id, number))");
    connection.query("INSERT INTO parents VALUES (0), (1)");
    connection.query(
        "INSERT INTO items SELECT n, n % 2, 'code ' || n, 'body ' || n FROM generate_series(1, 140) n");
    connection.query(
        "INSERT INTO lines SELECT n % 2, n / 2, 'line ' || n FROM generate_series(1, 20) n");
    compareQueries();

    // The entries of these rows remain for a while, so a first page has too few rows.
    connection.query("UPDATE items SET parent_id = 0, code = NULL WHERE id IN (8, 9, 137, 139)");
    compareQueries();

    connection.query("UPDATE items SET body = repeat('x', 200000) WHERE id IN (7, 133)");
    connection.query("UPDATE lines SET body = repeat('y', 70000)");
    compareQueries();
  }

  private void compareQueries() {
    var results = QUERIES.stream().map(connection::query).toList();
    connection.query("BEGIN");
    for (int index = 0; index < QUERIES.size(); index++) {
      assertThat(results.get(index))
          .as(QUERIES.get(index))
          .isEqualTo(connection.query(QUERIES.get(index)));
    }
    connection.query("COMMIT");
  }
}
