package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Backs up and restores real nodes. It needs the SeaweedFS that .ci/run installs. */
@Timeout(300)
class ContinuousBackupTest {
  private static final String ACCESS_KEY = "test-access-key";
  private static final String SECRET_KEY = "test-secret-key";
  private static final String SCHEMA =
      """
      CREATE TABLE projects (id serial PRIMARY KEY);
      CREATE TABLE tasks (id bigint PRIMARY KEY, project_id integer REFERENCES projects ON DELETE CASCADE)
      """;

  @TempDir Path directory;
  private TestCluster source;
  private TestCluster restored;

  @BeforeEach
  void createClusters() {
    source = new TestCluster(directory.resolve("source"));
    restored = new TestCluster(directory.resolve("restored"));
  }

  @AfterEach
  void stopClusters() {
    source.stop();
    restored.stop();
  }

  @Test
  void directoryRestoresTheTimeBeforeADeleteAndRefusesDamage() throws Exception {
    String url = "file://" + directory.resolve("archive");
    assertCommand(0, "is running", listStartArguments("source", source, 1, "--partitions", 4));
    loadRows();
    assertCommand(
        0, "Restorable from", "backup", "start", "--host", source.getAddress(0), "--to", url);
    assertThat(AdminPortTest.fetchPath(source.getAddress(0), "/metrics", "").body())
        .contains(
            "kindb_backup_running 1.0",
            "kindb_backup_problems 0.0",
            "\nkindb_backup_latest_time_seconds 1.");
    assertThat(
            new ObjectMapper()
                .readTree(AdminPortTest.fetchPath(source.getAddress(0), "/status.json", "").body())
                .at("/backup/ranges/0/earliestTime"))
        .isEqualTo(
            new ObjectMapper()
                .readTree(
                    TestCluster.runCommand("backup", "status", "--from", url, "--json").output())
                .required("earliest_time"));
    // A restart resumes the hybrid clock from a bound that is ahead of the wall clock.
    source.getNode(0).kill();
    source.runClusterCommand("start-node", "--node", 0);
    source.execute("INSERT INTO tasks VALUES (0, 1)");
    Instant time = Instant.now();
    source.execute("DELETE FROM projects");
    source.execute("DROP TABLE tasks");
    assertCommand(0, "is stopped", "backup", "stop", "--host", source.getAddress(0));
    source.stop();

    assertCommand(
        1,
        "it covers",
        listStartArguments(
            "restored", restored, 2, "--from", url, "--time", "2001-01-01T00:00:00Z"));
    Path object;
    try (Stream<Path> files = Files.walk(directory.resolve("archive/base"))) {
      object =
          files
              .filter(file -> Files.isRegularFile(file) && !file.endsWith("manifest"))
              .findFirst()
              .orElseThrow();
    }
    byte[] content = Files.readAllBytes(object);
    Files.write(object, Arrays.copyOf(content, content.length - 1));
    assertCommand(1, "is corrupt", "backup", "verify", "--from", url);
    Object[] restore = listStartArguments("restored", restored, 2, "--from", url, "--time", time);
    assertCommand(1, "is corrupt", restore);

    Files.write(object, content);
    assertCommand(0, "are intact", "backup", "verify", "--from", url);
    assertCommand(0, "is running", restore);
    assertThat(restored.queryNumbers(1, "SELECT count(*) FROM tasks")).containsExactly(1_001L);
    assertThat(
            restored.queryNumbers(1, "INSERT INTO projects DEFAULT VALUES RETURNING id").getFirst())
        .isGreaterThan(1);
    restored.assertClean();
    assertCommand(
        1, "another cluster", "backup", "start", "--host", restored.getAddress(0), "--to", url);
  }

  @Test
  void verifyNamesEveryDamagedObjectAndTheIntactBases() throws Exception {
    Path archive = directory.resolve("archive");
    String url = "file://" + archive;
    assertCommand(0, "is running", listStartArguments("source", source, 1, "--partitions", 4));
    Object host = source.getAddress(0);
    loadRows();
    assertCommand(0, "is running", "backup", "start", "--host", host, "--to", url);
    assertCommand(0, "is stopped", "backup", "stop", "--host", host);
    List<Path> chunks;
    try (Stream<Path> files = Files.walk(archive.resolve("base"))) {
      chunks =
          files.filter(file -> Files.isRegularFile(file) && !file.endsWith("manifest")).toList();
    }
    assertCommand(0, "is running", "backup", "start", "--host", host, "--to", url);
    Files.delete(chunks.getFirst());
    Files.writeString(chunks.getLast(), "damaged");

    TestCluster.Result result = TestCluster.runCommand("backup", "verify", "--from", url);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output())
        .contains(
            archive.relativize(chunks.getFirst()).toString(),
            archive.relativize(chunks.getLast()).toString())
        .containsOnlyOnce("A base and its log are intact from");
  }

  @Test
  void stopFailsWithoutTheLatestWritesUnlessItIsForced() throws Exception {
    Path archive = directory.resolve("archive");
    Path moved = directory.resolve("moved");
    String url = "file://" + archive;
    assertCommand(0, "is running", listStartArguments("source", source, 1, "--partitions", 4));
    Object host = source.getAddress(0);
    assertCommand(0, "90d", "backup", "start", "--host", host, "--to", url, "--retention", "90d");
    Files.move(archive, moved);
    loadRows();

    assertCommand(1, "the backup continues", "backup", "stop", "--host", host);
    assertCommand(0, "without the latest writes", "backup", "stop", "--host", host, "--force");

    assertThat(archive).doesNotExist();
    Files.move(moved, archive);
    assertCommand(0, "90d", "backup", "start", "--host", host, "--to", url);
  }

  @Test
  void s3RestoresTheLatestState() throws Exception {
    int port = TestPorts.findFreePorts();
    String endpoint = "http://127.0.0.1:" + port;
    Process server = startS3Server(port);
    try {
      createBucket(endpoint);
      String url = "s3://backups/tracker";
      runWithS3(endpoint, listStartArguments("source", source, 1, "--partitions", 4));
      loadRows();
      assertCommand(
          0, "Restorable from", "backup", "start", "--host", source.getAddress(0), "--to", url);
      source.execute("DELETE FROM tasks WHERE id > 10");
      assertCommand(0, "is stopped", "backup", "stop", "--host", source.getAddress(0));
      runWithS3(endpoint, listStartArguments("restored", restored, 1, "--from", url));
      assertThat(restored.queryNumbers(0, "SELECT count(*) FROM tasks")).containsExactly(10L);
      assertThat(Files.readString(directory.resolve("source/node0.log")))
          .doesNotContain(SECRET_KEY);
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void nodeStopsCleanlyWhileTheDestinationHangs() throws Exception {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String endpoint = "http://127.0.0.1:" + silentServer.getLocalPort();
      runWithS3(endpoint, listStartArguments("source", source, 1, "--partitions", 4));
      Process command =
          startWithS3(
              endpoint, "backup", "start", "--host", source.getAddress(0), "--to", "s3://backups");
      try (var _ = silentServer.accept()) {
        source.stop();
        assertThat(Files.readAllLines(directory.resolve("source/node0.log")).getLast())
            .endsWith("stopped");
      } finally {
        command.destroyForcibly().waitFor();
      }
    }
  }

  private void loadRows() throws SQLException {
    source.execute(SCHEMA);
    source.execute("INSERT INTO projects DEFAULT VALUES");
    source.execute("INSERT INTO tasks SELECT generate_series(1, 1000), 1");
  }

  private Object[] listStartArguments(
      String name, TestCluster cluster, int nodeCount, Object... options) {
    return Stream.concat(
            Stream.<Object>of(
                "cluster",
                "start",
                "--dir",
                directory.resolve(name),
                "--port",
                cluster.getAddress(0).port(),
                "--nodes",
                nodeCount,
                "--memory",
                "512M",
                "--loops",
                2),
            Stream.of(options))
        .toArray();
  }

  private static void assertCommand(int expectedStatus, String expectedText, Object... arguments) {
    TestCluster.Result result = TestCluster.runCommand(arguments);
    assertThat(result.output()).contains(expectedText);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(expectedStatus);
  }

  private Process startS3Server(int firstPort) throws IOException {
    Path data = Files.createDirectory(directory.resolve("s3"));
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("user.home") + "/.cache/kindb/seaweedfs/bin/weed",
                "server",
                "-dir=" + data,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-s3",
                "-s3.port.iceberg=0"));
    int port = firstPort;
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(service, port++));
      command.add("-%s.port.grpc=%d".formatted(service, port++));
    }
    return createProcess("http://127.0.0.1:" + firstPort, command)
        .directory(data.toFile())
        .redirectOutput(directory.resolve("s3.log").toFile())
        .start();
  }

  private static void createBucket(String endpoint) throws Exception {
    try (S3Client client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .endpointOverride(URI.create(endpoint))
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build()) {
      TestCluster.waitUntil(
          () -> {
            try {
              return client.listBuckets().sdkHttpResponse().isSuccessful();
            } catch (SdkException _) {
              return false;
            }
          });
      client.createBucket(request -> request.bucket("backups"));
    }
  }

  private static void runWithS3(String endpoint, Object... arguments) throws Exception {
    Process process = startWithS3(endpoint, arguments);
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Starts a command in a JVM of its own, whose nodes inherit its environment. */
  private static Process startWithS3(String endpoint, Object... arguments) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    return createProcess(endpoint, command).start();
  }

  /** Every setting is explicit, so that no client looks one up on another host. */
  private static ProcessBuilder createProcess(String endpoint, List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    return builder;
  }
}
