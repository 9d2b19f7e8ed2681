package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directories that scripts/create-release-fixture wrote with released versions. */
@Timeout(300)
class ReleasedDataTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "format-2", "0.2.0"})
  void opensDataOfRelease(String version) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture(version, cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");
      TestCluster.waitUntil(
          () -> runQuery(cluster, "SELECT count(*) FROM kindb.cascades").equals("0"));
      assertThat(runQuery(cluster, "SELECT count(*), sum(priority) FROM tasks")).isEqualTo("10|28");
      assertThat(runQuery(cluster, "SELECT * FROM samples WHERE amount = 12.5"))
          .isEqualTo(
              "é|t|-7|12.50|0.5|-1e+100|ab |\\x00ff|00000000-0000-0000-0000-00000000000f|2024-02-29"
                  + "|2024-02-29 12:00:00|2024-02-29 11:00:00+00|{\"a\": [1]}|");
      assertThat(
              runQuery(cluster, "INSERT INTO projects (name) VALUES ('deleted') RETURNING id > 2"))
          .isEqualTo("t");
      assertThatThrownBy(() -> cluster.execute("INSERT INTO projects (name) VALUES ('kept')"))
          .hasMessageContaining("projects_name_key");
      if (version.equals("0.2.0")) {
        checkAdditionsOfVersion3(cluster);
      }
      cluster.assertClean();
      cluster.execute("SET cascade_wait = '60s'; DELETE FROM projects WHERE name = 'kept'");
      assertThat(runQuery(cluster, "SELECT count(*) FROM tasks")).isEqualTo("0");
    } finally {
      cluster.stop();
    }
  }

  private static void checkAdditionsOfVersion3(TestCluster cluster) throws Exception {
    assertThat(runQuery(cluster, "TABLE archive.notes"))
        .isEqualTo("First|high|{a,NULL}|{\"a\":  1}|07:30:00|1 mon 2 days 00:00:03");
    assertThatThrownBy(() -> cluster.execute("INSERT INTO archive.notes VALUES ('FIRST', 'high')"))
        .hasMessageContaining("notes_title");
    String url = "jdbc:postgresql://" + cluster.getAddress(0) + "/other";
    DriverManager.getConnection(url, "analyst", "reads").close();
    assertThatThrownBy(() -> DriverManager.getConnection(url, "analyst", "wrong"))
        .hasMessageContaining("password authentication failed");
  }

  private void extractFixture(String version, int port) throws Exception {
    Path archive = Path.of("src/test/resources/released", version + ".tar.gz");
    Programs.runProgram(List.of("tar", "-xzf", archive.toString(), "-C", directory.toString()));
    var mapper = new ObjectMapper();
    var definitionFile = directory.resolve("cluster.json").toFile();
    mapper.writeValue(
        definitionFile, ((ObjectNode) mapper.readTree(definitionFile)).put("base_port", port));
  }

  private static String runQuery(TestCluster cluster, String sql) throws Exception {
    return Programs.runClient(
            cluster.getAddress(0),
            "psql",
            "-XAtq",
            "-c",
            "SET TimeZone = 'UTC'",
            "-c",
            "SET client_encoding = 'UTF8'",
            "-c",
            sql)
        .strip();
  }
}
