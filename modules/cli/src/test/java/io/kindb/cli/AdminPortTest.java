package io.kindb.cli;

import static io.kindb.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.cli.client.SqlConnections;
import io.kindb.runtime.NodeAddress;
import io.kindb.testing.TestPorts;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.jdbc.SslMode;

/** The HTTP port of real nodes. */
@Timeout(300)
class AdminPortTest {
  private static final String SCHEMA =
      """
      CREATE TABLE "<b>links</b>" (id integer PRIMARY KEY,
        parent_id integer CONSTRAINT "<i>parent</i>" REFERENCES "<b>links</b>" ON DELETE CASCADE);
      INSERT INTO "<b>links</b>" SELECT i, nullif(i - 1, 0) FROM generate_series(1, 10000) i;
      """;

  @TempDir Path directory;

  @Test
  void reportsSchemaCascadesAndFailedNode() throws Exception {
    var cluster = new TestCluster(directory.resolve("cluster"));
    cluster.start();
    try {
      NodeAddress address = cluster.getAddress(0);
      cluster.execute(SCHEMA);
      // On a busy machine, the load can make this node's event loop count as slow for a while.
      TestCluster.waitUntil(() -> fetchPath(address, "/ready", "").statusCode() == 200);
      assertThat(readMetric(address, "kindb_cluster_under_replicated_partitions")).isZero();

      cluster.execute("SET cascade_wait = 0; DELETE FROM \"<b>links</b>\" WHERE id = 1");
      waitUntil(() -> readMetric(address, "kindb_oldest_cascade_age_seconds") > 0);
      waitUntil(() -> fetchPath(address, "/status.json", "").body().contains("\"key\":\"(1)\""));

      cluster.getNode(2).kill();
      waitUntil(() -> readMetric(address, "kindb_cluster_under_replicated_partitions") == 16);
      assertThat(readMetric(address, "kindb_cluster_nodes{state=\"unreachable\"}")).isOne();
    } finally {
      cluster.stop();
    }
  }

  @Test
  void countsAndLogsStatementsWithoutTheirConstants() throws Exception {
    var cluster = new TestCluster(directory);
    cluster.start();
    try {
      NodeAddress address = cluster.getAddress(0);
      TestCluster.runCommand("configure", "--host", address, "--slow-statement", 50);
      cluster.execute("CREATE TABLE notes (body text PRIMARY KEY)");
      cluster.execute("INSERT INTO notes VALUES ('confidential')");
      assertThatThrownBy(() -> cluster.execute("INSERT INTO notes VALUES ('confidential')"))
          .hasMessageContaining("duplicate key");
      cluster.execute("SELECT pg_sleep(0.1) FROM notes WHERE body = 'confidential'");

      assertThat(readMetric(address, "kindb_statement_duration_seconds_count{kind=\"insert\"}"))
          .isEqualTo(2);
      assertThat(readMetric(address, "kindb_statement_duration_seconds_sum{kind=\"select\"}"))
          .isGreaterThan(0.09);
      assertThat(readMetric(address, "kindb_statement_errors_total{sqlstate=\"23505\"}")).isOne();
      checkPackagedQueries(fetchPath(address, "/metrics", "").body());
      assertThat(directory.resolve("node0.log"))
          .content()
          .contains("sqlState=00000: SELECT pg_sleep(?) FROM notes WHERE body = ?")
          .doesNotContain("confidential");
    } finally {
      cluster.stop();
    }
  }

  @Test
  void needsPasswordExceptForProbes() throws Exception {
    Map<String, String> environment = Map.of("KINDB_PASSWORD", "s3cret:word");
    try (var node = TestNode.start(directory, TestPorts.findFreePorts(), environment, List.of())) {
      node.waitForLog("listening on");
      NodeAddress address = node.address();

      assertThat(fetchPath(address, "/health", "").statusCode()).isEqualTo(200);
      assertThat(fetchPath(address, "/ready", "").statusCode()).as("not joined").isEqualTo(503);
      for (String path : List.of("/", "/metrics", "/status.json", "/health/../metrics")) {
        assertThat(fetchPath(address, path, "").statusCode()).isEqualTo(401);
        assertThat(fetchPath(address, path, "s3cret").statusCode()).isEqualTo(401);
      }
      assertThat(fetchPath(address, "/metrics", "s3cret:word").body())
          .contains("kindb_ready 0.0", "kindb_fence_refusals_total 0.0");
      assertThat(fetchPath(address, "/absent", "s3cret:word").statusCode()).isEqualTo(404);
      assertThat(node.logFile()).content().doesNotContain("s3cret");
    }
  }

  @Test
  void generatedCertificateProtectsThePasswordAndIsOfferedToSqlClients() throws Exception {
    Map<String, String> environment = Map.of("KINDB_PASSWORD", "s3cret");
    try (var node =
        TestNode.start(directory, TestPorts.findFreePorts(), environment, List.of("--tls=on"))) {
      node.waitForLog("listening on");
      NodeAddress address = node.address();
      TestCluster.runCommand("init", "--host", address, "--replicas=1", "--partitions=4");
      waitUntil(() -> fetchPath(address, "/ready", "").statusCode() == 200);
      assertThat(fetchPath(address, "/health", "").statusCode()).isEqualTo(200);
      assertThat(fetchPath(address, "/metrics", "s3cret").statusCode()).isEqualTo(403);
      assertThat(fetchPath(address, "/", "").headers().firstValue("WWW-Authenticate")).isEmpty();

      Path certificate = directory.resolve("node" + address.port(), "tls/generated.crt");
      var verifier =
          (JdkSslContext) SslContextBuilder.forClient().trustManager(certificate.toFile()).build();
      try (HttpClient client = HttpClient.newBuilder().sslContext(verifier.context()).build()) {
        URI uri = createUri("https", address, "/metrics");
        assertThat(fetchUri(client, uri, "").statusCode()).isEqualTo(401);
        assertThat(fetchUri(client, uri, "s3cret").body()).contains("kindb_ready 1.0");
        checkMonitorAccess(client, address, certificate);
      }
      for (SslMode mode : List.of(SslMode.VERIFY_FULL, SslMode.DISABLE)) {
        SqlConnections.connect(address, "kindb", "s3cret", mode, certificate).close();
      }
    }
  }

  private static void checkMonitorAccess(HttpClient client, NodeAddress address, Path certificate)
      throws Exception {
    try (var connection =
            SqlConnections.connect(address, "kindb", "s3cret", SslMode.VERIFY_FULL, certificate);
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE USER monitor PASSWORD 'm' IN ROLE pg_monitor; CREATE USER other PASSWORD 'o'");
      statement.execute(
          "CREATE TABLE notes (id int PRIMARY KEY, body text DEFAULT 'confidential')");
      statement.execute("INSERT INTO notes VALUES (1), (2)");
      assertThatThrownBy(() -> statement.execute("CREATE UNIQUE INDEX ON notes (body)"))
          .hasMessageContaining("confidential");
    }
    URI uri = createUri("https", address, "/status.json");
    waitUntil(() -> fetchUri(client, uri, "s3cret").body().contains("UNIQUE INDEX"));
    assertThat(fetchUri(client, uri, "s3cret").body()).contains("confidential");
    assertThat(fetchUri(client, uri, "monitor", "m").body())
        .contains("UNIQUE INDEX")
        .doesNotContain("confidential");
    assertThat(fetchUri(client, uri, "monitor", "wrong").statusCode()).isEqualTo(401);
    assertThat(fetchUri(client, uri, "other", "o").statusCode()).isEqualTo(401);
  }

  /**
   * Checks that the rules are valid, and that they and the dashboard name only existing metrics.
   */
  private static void checkPackagedQueries(String metrics) throws Exception {
    Path rules = Path.of("../../packaging/prometheus-alerts.yml");
    Programs.runProgram(List.of("promtool", "check", "rules", rules.toString()));
    String dashboard =
        new ObjectMapper()
            .readTree(rules.resolveSibling("grafana-dashboard.json").toFile())
            .toString();
    assertThat(
            Pattern.compile("kindb_\\w+")
                .matcher(Files.readString(rules) + dashboard)
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allMatch(
            name -> metrics.contains("\n" + name + " ") || metrics.contains("\n" + name + "{"));
  }

  /** Returns NaN if the metric is absent. */
  private static double readMetric(NodeAddress address, String name)
      throws IOException, InterruptedException {
    return fetchPath(address, "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElse(Double.NaN);
  }

  static HttpResponse<String> fetchPath(NodeAddress address, String path, String password)
      throws IOException, InterruptedException {
    try (var client = HttpClient.newHttpClient()) {
      return fetchUri(client, createUri("http", address, path), password);
    }
  }

  private static HttpResponse<String> fetchUri(HttpClient client, URI uri, String password)
      throws IOException, InterruptedException {
    return fetchUri(client, uri, "kindb", password);
  }

  private static HttpResponse<String> fetchUri(
      HttpClient client, URI uri, String userName, String password)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (!password.isEmpty()) {
      byte[] credentials = (userName + ":" + password).getBytes(StandardCharsets.UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static URI createUri(String scheme, NodeAddress address, String path) {
    return URI.create(
        "%s://%s:%d%s".formatted(scheme, address.host(), address.getAdminPort(), path));
  }
}
