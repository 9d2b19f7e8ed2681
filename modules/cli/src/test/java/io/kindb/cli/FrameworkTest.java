package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the programs under {@code frameworks} on PostgreSQL and on three real nodes. Each migrates a
 * schema and asserts the results of CRUD, a cascade, a refused delete and concurrent transactions
 * through all nodes. It prints the schema that it introspects, which must be the same on both.
 */
@Timeout(300)
class FrameworkTest {
  /** The environment that {@code .ci/run} creates. */
  private static final Path PYTHON_DIRECTORY =
      Path.of(System.getProperty("user.home"), ".cache/kindb/python/bin");

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static TestCluster cluster;
  private static Path nodeProject;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path classDirectory) throws Exception {
    nodeProject = Programs.installNodeProject("frameworks/node", classDirectory);
    cluster = new TestCluster(classDirectory.resolve("cluster"));
    cluster.start();
  }

  @AfterAll
  static void auditAndStopCluster() {
    try {
      cluster.assertClean();
    } finally {
      cluster.stop();
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "rails, ruby tracker_test.rb",
    "django, python3 run.py",
    "sqlalchemy, python3 run.py",
    "prisma, node prisma.js",
    "drizzle, node drizzle.js",
    "sequelize, node sequelize.js",
    "pgx, env GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0 go run main.go"
  })
  void behavesAsOnPostgres(String framework, String command) throws Exception {
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + framework);
    }
    cluster.execute("CREATE DATABASE " + framework);

    String expectedSchema =
        runProgram(framework, command, Collections.nCopies(3, POSTGRES.getHost()));
    String actualSchema =
        runProgram(
            framework,
            command,
            IntStream.range(0, 3).mapToObj(index -> cluster.getAddress(index).toString()).toList());

    assertThat(actualSchema).containsIgnoringCase("receipt").isEqualTo(expectedSchema);
  }

  /** Runs a fresh copy of the program on the database {@code framework}, and returns its stdout. */
  private String runProgram(String framework, String command, List<String> hosts)
      throws IOException, InterruptedException {
    Path runDirectory = Files.createTempDirectory(directory, framework);
    Path errorLog = runDirectory.resolve("stderr.log");
    var arguments = new ArrayList<>(List.of("env"));
    arguments.addAll(List.of(command.split(" ")));
    hosts.forEach(host -> arguments.add("postgresql://kindb@" + host + "/" + framework));
    Path project =
        command.startsWith("node")
            ? nodeProject
            : Programs.copyProject("frameworks/" + framework, runDirectory);
    var builder =
        new ProcessBuilder(arguments).directory(project.toFile()).redirectError(errorLog.toFile());
    builder.environment().compute("PATH", (_, path) -> PYTHON_DIRECTORY + ":" + path);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", hosts, Files.readString(errorLog)).isZero();
    return output;
  }
}
