package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.TlsFiles;
import io.kindb.testing.TestPorts;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes with a password, a cluster secret and a certificate. It needs openssl. */
@Timeout(300)
class SecurityTest {
  @TempDir private Path directory;
  private final int basePort = TestPorts.findFreePorts();
  private final List<TestNode> nodes = new ArrayList<>();

  @BeforeEach
  void startCluster() throws Exception {
    createCertificate("node");
    replaceFile("password", "hidden-password");
    replaceFile("secret", "hidden-secret");
    for (int index = 0; index < 3; index++) {
      startNode("secret");
    }
    for (TestNode node : nodes) {
      node.waitForLog("listening on");
    }
    runAdminCommand("init", "--partitions=8");
    for (TestNode node : nodes) {
      node.waitForLog("accepts SQL");
    }
  }

  @AfterEach
  void stopClusterAndCheckDisclosure() {
    List<String> commandLines =
        nodes.stream().map(node -> node.process().info().commandLine().orElse("")).toList();
    nodes.forEach(TestNode::close);
    assertThat(commandLines).noneMatch(line -> line.contains("hidden"));
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.logFile()).content().doesNotContain("hidden"));
  }

  @Test
  void encryptsAllPortsAndRefusesWrongSecrets() throws Exception {
    replaceFile("wrong-secret", "hidden-guess");
    startNode("wrong-secret").waitForLog("the cluster secrets differ");
    assertPasswordRefused("hidden-guess");
    assertThat(TestCluster.runCommand("check", "--host", nodes.getFirst().address()).output())
        .contains("needs a password");
    Programs.runProgram(
        List.of("openssl", "genpkey", "-algorithm", "RSA", "-out", getPath("other.key")));
    assertThatThrownBy(
            new TlsFiles(directory.resolve("node.crt"), directory.resolve("other.key"))
                ::createContext)
        .hasMessageContaining("other.key is not the key of");

    executeSql(0, "hidden-password", "CREATE TABLE notes (id integer PRIMARY KEY, body text)");
    executeSql(
        1,
        "hidden-password",
        "INSERT INTO notes SELECT i, repeat('x', 50000) FROM generate_series(1, 50) i");
    assertThat(runAdminCommand("status")).doesNotContain(nodes.get(3).address().toString());
    SSLContext verifier =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .trustManager(Path.of(getPath("node.crt")).toFile())
                    .build())
            .context();
    NodeAddress address = nodes.getFirst().address();
    assertThat(negotiatePeerProtocol(verifier, address)).isEqualTo("TLSv1.3");
    try (HttpClient client = HttpClient.newBuilder().sslContext(verifier).build()) {
      URI uri = URI.create("https://127.0.0.1:%d/ready".formatted(address.getAdminPort()));
      assertThat(
              client
                  .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
                  .statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void changesPasswordAndClusterSecretWithoutRestart() throws Exception {
    replaceFile("password", "hidden-password\nhidden-password-2");
    waitForReload("password", 2);
    executeSql(0, "hidden-password", "SELECT 1");
    executeSql(0, "hidden-password-2", "SELECT 1");
    replaceFile("password", "hidden-password-2");
    waitForReload("password", 1);
    assertPasswordRefused("hidden-password");

    replaceFile("password", "");
    nodes.getFirst().waitForLog("keeping the previous secret");
    assertPasswordRefused("hidden-password");

    replaceFile("password", "hidden-password-2");
    replaceFile("secret", "hidden-secret\nhidden-secret-2");
    waitForReload("secret", 2);
    replaceFile("new-secret", "hidden-secret-2");
    startNode("new-secret");
    replaceFile("secret", "hidden-secret-2");
    nodes.getLast().waitForLog("accepts SQL");
    executeSql(3, "hidden-password-2", "CREATE TABLE notes (id integer PRIMARY KEY)");
  }

  @Test
  void acceptsChannelBindingDirectTlsAndEachClientsPasswordPreparation() throws Exception {
    // SASLprep changes the first password in two ways, and leaves nothing of the second.
    String ambiguousPassword = "hidden\u200B\u2168";
    String emptiedPassword = "\u00AD";
    replaceFile("password", ambiguousPassword + "\n" + emptiedPassword);
    waitForReload("password", 2);

    for (String option :
        List.of("channelBinding=require", "channelBinding=disable", "sslNegotiation=direct")) {
      executeSql(0, "&" + option, ambiguousPassword, "SELECT 1");
    }
    for (String password : List.of(ambiguousPassword, emptiedPassword)) {
      replaceFile("pgpass", "*:*:*:*:" + password);
      Files.setPosixFilePermissions(
          directory.resolve("pgpass"), PosixFilePermissions.fromString("rw-------"));
      String target =
          "host=127.0.0.1 port=%d user=kindb channel_binding=require passfile=%s"
              .formatted(basePort, getPath("pgpass"));
      assertThat(Programs.runProgram(List.of("psql", "-XAtw", "-c", "SELECT 1", target)))
          .isEqualTo("1\n");
    }
    assertPasswordRefused("hidden");
  }

  @Test
  void sqlCommandsVerifyTheCertificate() throws Exception {
    createCertificate("other");
    String trusted = "--sslrootcert=" + getPath("node.crt");
    String untrusted = "--sslrootcert=" + getPath("other.crt");
    String file = "--file=" + getPath("dump.sql");
    assertThat(runSqlCommand("dump", file, trusted).exitStatus()).isZero();
    assertThat(runSqlCommand("restore", file, trusted).exitStatus()).isZero();
    assertThat(runSqlCommand("dump", file, "--sslmode=require").exitStatus()).isZero();
    assertThat(
            List.of(
                runSqlCommand("dump", file, untrusted),
                runSqlCommand("restore", file, untrusted),
                runSqlCommand("check", untrusted),
                runSqlCommand("check", untrusted, "--sslmode=require")))
        .allSatisfy(
            result -> {
              assertThat(result.exitStatus()).isOne();
              assertThat(result.output()).contains("SSL error");
            });
    assertThat(runSqlCommand("check", "--sslmode=verify").exitStatus()).isEqualTo(2);
  }

  private TestCluster.Result runSqlCommand(String name, String... options) {
    return runCommand(name, "--password-file=" + getPath("password"), options);
  }

  private TestCluster.Result runCommand(String name, String secretOption, String... options) {
    var arguments = new ArrayList<>(List.of(name, "--host=127.0.0.1:" + basePort, secretOption));
    arguments.addAll(List.of(options));
    return TestCluster.runCommand(arguments.toArray());
  }

  private void createCertificate(String name) throws Exception {
    Programs.runProgram(
        List.of(
            "openssl",
            "req",
            "-x509",
            "-nodes",
            "-newkey",
            "rsa:2048",
            "-subj",
            "/CN=kindb",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-out",
            getPath(name + ".crt"),
            "-keyout",
            getPath(name + ".key")));
  }

  private TestNode startNode(String secretFileName) throws IOException {
    TestNode node =
        TestNode.start(
            directory,
            basePort + nodes.size(),
            Map.of(),
            List.of(
                "--join=127.0.0.1:" + basePort,
                "--password-file=" + getPath("password"),
                "--cluster-secret-file=" + getPath(secretFileName),
                "--tls-cert-file=" + getPath("node.crt"),
                "--tls-key-file=" + getPath("node.key")));
    nodes.add(node);
    return node;
  }

  private String runAdminCommand(String name, String... options) {
    TestCluster.Result result =
        runCommand(name, "--cluster-secret-file=" + getPath("secret"), options);
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }

  private void executeSql(int nodeIndex, String password, String sql) throws SQLException {
    executeSql(nodeIndex, "", password, sql);
  }

  private void executeSql(int nodeIndex, String urlOptions, String password, String sql)
      throws SQLException {
    String url =
        "jdbc:postgresql://%s/kindb?sslmode=verify-full&sslrootcert=%s%s"
            .formatted(nodes.get(nodeIndex).address(), getPath("node.crt"), urlOptions);
    try (Connection connection = DriverManager.getConnection(url, "kindb", password);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void assertPasswordRefused(String password) {
    assertThatThrownBy(() -> executeSql(0, password, "SELECT 1"))
        .hasFieldOrPropertyWithValue("SQLState", "28P01");
  }

  /** Skips the unencrypted challenge, whose frame header holds its length and two checksums. */
  private static String negotiatePeerProtocol(SSLContext context, NodeAddress address)
      throws IOException {
    try (var socket = new Socket(address.host(), address.getPeerPort())) {
      var input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(input.readInt() + 2L * Integer.BYTES);
      try (var tlsSocket =
          (SSLSocket)
              context
                  .getSocketFactory()
                  .createSocket(socket, address.host(), socket.getPort(), true)) {
        tlsSocket.startHandshake();
        return tlsSocket.getSession().getProtocol();
      }
    }
  }

  private void waitForReload(String fileName, int valueCount) throws Exception {
    for (TestNode node : nodes) {
      node.waitForLog("reloaded %s: valueCount=%d".formatted(getPath(fileName), valueCount));
    }
  }

  private void replaceFile(String name, String content) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("new"), content),
        directory.resolve(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private String getPath(String fileName) {
    return directory.resolve(fileName).toString();
  }
}
