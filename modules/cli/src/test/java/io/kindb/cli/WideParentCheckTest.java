package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideParentCheckTest {
  private static final int ROW_COUNT = 400;

  @Test
  void checksReferencesToUniqueKeysOfRowsThatExceedTheHeap(@TempDir Path directory)
      throws Exception {
    var cluster = new TestCluster(directory);
    try {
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
      cluster.execute(
          "CREATE TABLE files (id int PRIMARY KEY, code int UNIQUE, body text); CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES files (code))");
      cluster.execute(
          "INSERT INTO files SELECT g, g FROM generate_series(0, %d) g; INSERT INTO links SELECT id, id FROM files"
              .formatted(ROW_COUNT - 1));
      for (int id = 0; id < ROW_COUNT; id += 4) {
        cluster.execute(
            "UPDATE files SET body = repeat('x', 1000000) WHERE id BETWEEN %d AND %d"
                .formatted(id, id + 3));
      }

      cluster.assertClean();

      assertThat(cluster.queryNumbers(0, "SELECT count(*) FROM links"))
          .containsExactly((long) ROW_COUNT);
    } finally {
      cluster.stop();
    }
  }
}
