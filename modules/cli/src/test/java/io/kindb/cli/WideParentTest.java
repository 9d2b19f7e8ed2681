package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parent rows that each test reads exceed the node's heap together. */
class WideParentTest {
  private TestCluster cluster;

  @BeforeEach
  void startNode(@TempDir Path directory) throws SQLException {
    cluster = new TestCluster(directory);
    cluster.runClusterCommand(
        "start",
        "--port",
        cluster.getAddress(0).port(),
        "--nodes",
        1,
        "--partitions",
        1,
        "--memory",
        "512M",
        "--loops",
        1);
    cluster.execute("CREATE TABLE files (id int PRIMARY KEY, code int UNIQUE, body text)");
  }

  @AfterEach
  void stopNode() {
    cluster.stop();
  }

  @Test
  void checksReferencesToUniqueKeys() throws Exception {
    cluster.execute("CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES files (code))");
    cluster.execute(
        "INSERT INTO files SELECT g, g FROM generate_series(0, 399) g; INSERT INTO links SELECT id, id FROM files");
    for (int id = 0; id < 400; id += 4) {
      cluster.execute(
          "UPDATE files SET body = repeat('x', 1000000) WHERE id BETWEEN %d AND %d"
              .formatted(id, id + 3));
    }

    cluster.assertClean();

    assertThat(cluster.queryNumbers(0, "SELECT count(*) FROM links")).containsExactly(400L);
  }

  @Test
  void failedStatementsRetainNoRow() throws Exception {
    cluster.execute("INSERT INTO files VALUES (1, 1, repeat('x', 3000000))");
    var connections = new ArrayList<Connection>();
    for (int index = 0; index < 120; index++) {
      Connection connection = cluster.connect(0);
      connections.add(connection);
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        statement.execute("SAVEPOINT a");
        assertThatThrownBy(
                () -> statement.execute("UPDATE files SET code = 1 / (code - 1) WHERE id = 1"))
            .hasMessageContaining("division by zero");
      }
    }

    for (Connection connection : connections) {
      connection.close();
    }
  }

  @Test
  void openTransactionsRetainNoLockedParent() throws Exception {
    cluster.execute("CREATE TABLE links (file_id int REFERENCES files)");
    cluster.execute("INSERT INTO files VALUES (1, 1, repeat('x', 3000000))");
    var connections = new ArrayList<Connection>();
    for (int index = 0; index < 120; index++) {
      Connection connection = cluster.connect(0);
      connections.add(connection);
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        statement.execute("INSERT INTO links VALUES (1)");
      }
    }

    for (Connection connection : connections) {
      connection.commit();
      connection.close();
    }

    assertThat(cluster.queryNumbers(0, "SELECT count(*) FROM links")).containsExactly(120L);
  }
}
