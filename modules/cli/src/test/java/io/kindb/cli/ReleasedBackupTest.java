package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the backups and the clusters that scripts/create-backup-fixture wrote with releases. */
@ParameterizedClass
@ValueSource(ints = {5, 6})
@Timeout(300)
class ReleasedBackupTest {
  private static final String COUNT_QUERY =
      "SELECT count(*) FROM tasks UNION ALL SELECT count(task_id) FROM notes ORDER BY 1";

  @Parameter int formatVersion;
  @TempDir Path directory;
  @TempDir Path restoredDirectory;
  private TestCluster source;
  private TestCluster restored;
  private String url;

  @BeforeEach
  void extractFixture() throws Exception {
    source = new TestCluster(directory);
    restored = new TestCluster(restoredDirectory);
    url = "file://" + directory.resolve("archive");
    Programs.runProgram(
        List.of(
            "tar",
            "-xzf",
            "src/test/resources/released/format-%d-backup.tar.gz".formatted(formatVersion),
            "-C",
            directory.toString()));
  }

  @AfterEach
  void stopClusters() {
    source.stop();
    restored.stop();
  }

  @Test
  void restoresTheTimeBeforeADelete() throws Exception {
    assertSuccess("backup", "verify", "--from", url);

    restored.restore(1, "--from", url, "--time", readFile("time-before-delete"));

    assertThat(countRows(restored)).containsExactly(10L, 100L);
    restored.assertClean();
  }

  /** The time for which a node was down does not count, so the fixture's delete is retained. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradedClusterUndoesTheDeleteAndContinuesTheBackup(boolean readsArchive) throws Exception {
    startSource();
    Object host = source.getAddress(0);
    TestCluster.waitUntil(
        () -> assertSuccess("status", "--host", host).contains("Its retention is 90d"));
    // The extracted fixture is a copy of its cluster.
    TestCluster.waitUntil(() -> assertSuccess("status", "--host", host).contains("another URL"));
    String startOutput =
        assertSuccess(
            "backup", "start", "--host", host, "--to", "file:///proc/self/cwd/archive", "--force");
    assertThat(startOutput).doesNotContain("another URL");
    assertThat(countRows(source)).containsExactly(5L, 50L);
    assertThat(source.queryNumbers(0, "SELECT row_count FROM kindb.archived_deletes"))
        .containsExactly(51L);
    String retainedQuery = "SELECT row_count + reference_count FROM kindb.deletes";
    assertThat(source.queryNumbers(0, retainedQuery)).containsExactly(56L);
    if (readsArchive) {
      assertSuccess("configure", "--host", host, "--undo-retention", "0");
      TestCluster.waitUntil(() -> source.queryNumbers(0, retainedQuery).isEmpty());
    }

    assertSuccess("undo", "--host", host, "--delete", readFile("delete-id"), "--apply");
    String status = assertSuccess("backup", "stop", "--host", host);

    assertThat(status).containsOnlyOnce("Restorable from");
    restored.restore(1, "--from", url);
    assertThat(countRows(restored)).containsExactly(10L, 100L);
    assertSuccess("backup", "verify", "--from", url);
  }

  /** The backup's URL is relative to the node's working directory. */
  private void startSource() throws Exception {
    Files.createFile(directory.resolve("node0/assume-complete"));
    var mapper = new ObjectMapper();
    var definitionFile = directory.resolve("cluster.json").toFile();
    mapper.writeValue(
        definitionFile,
        ((ObjectNode) mapper.readTree(definitionFile))
            .put("base_port", source.getAddress(0).port()));
    Programs.runProgram(
        List.of(
            "env",
            "--chdir=" + directory,
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "cluster",
            "start",
            "--dir",
            directory.toString()));
  }

  private String readFile(String name) throws Exception {
    return Files.readString(directory.resolve(name)).strip();
  }

  private static List<Long> countRows(TestCluster cluster) throws SQLException {
    return cluster.queryNumbers(0, COUNT_QUERY);
  }

  private static String assertSuccess(Object... arguments) {
    TestCluster.Result result = TestCluster.runCommand(arguments);
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }
}
