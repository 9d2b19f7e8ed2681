package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link SqlScript} on an empty database. The scripts under {@code compatible} hold
 * PostgreSQL's results, and those under {@code specific} KinDB's deliberate differences.
 *
 * <p>The compatible scripts also run on PostgreSQL. {@code -Dscripts.rewrite=true} stores the
 * actual outcomes as the expected ones: PostgreSQL's in the compatible scripts, and KinDB's in the
 * specific ones. {@code -Dscripts.name=REGEX} selects scripts by their path.
 */
class SqlScriptTest {
  private static final Path ROOT = Path.of("src/test/resources/sql");
  private static final Path COMPATIBLE = ROOT.resolve("compatible");
  private static final boolean REWRITE = Boolean.getBoolean("scripts.rewrite");
  private static final Pattern NAME_PATTERN =
      Pattern.compile(System.getProperty("scripts.name", ""));

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  @ParameterizedTest
  @MethodSource("listAllScripts")
  void passesOnThreeNodesWithSimpleProtocol(Path script) throws IOException {
    var target = new SimulatedTarget(startCluster(1, 3, 8), SimulatedTarget.Protocol.SIMPLE);
    checkScript(script, target, REWRITE && !script.startsWith(COMPATIBLE));
  }

  @ParameterizedTest
  @MethodSource("listAllScripts")
  void passesOnOnePartitionWithExtendedProtocol(Path script) throws IOException {
    checkScript(
        script,
        new SimulatedTarget(startCluster(2, 1, 1), SimulatedTarget.Protocol.EXTENDED),
        false);
  }

  @ParameterizedTest
  @MethodSource("listCompatibleScripts")
  void passesOnPostgres(Path script) throws IOException, SQLException {
    try (var target = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      checkScript(script, target, REWRITE);
    }
  }

  private static SimulatedCluster startCluster(long seed, int nodeCount, int partitionCount) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, nodeCount, partitionCount);
    cluster.waitUntilLatestVersionIsActive();
    return cluster;
  }

  private static void checkScript(Path script, ScriptTarget target, boolean rewrite)
      throws IOException {
    String actual = SqlScript.runScript(Files.readString(script), target);
    if (rewrite) {
      Files.writeString(script, actual);
    }
    assertThat(script).usingCharset(StandardCharsets.UTF_8).hasContent(actual);
  }

  static List<Path> listAllScripts() throws IOException {
    return listScripts(ROOT);
  }

  static List<Path> listCompatibleScripts() throws IOException {
    return listScripts(COMPATIBLE);
  }

  private static List<Path> listScripts(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path -> NAME_PATTERN.matcher(path.toString()).find())
          .sorted()
          .toList();
    }
  }
}
