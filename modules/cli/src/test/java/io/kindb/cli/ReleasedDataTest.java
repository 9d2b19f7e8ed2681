package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directories that scripts/create-release-fixture wrote with released versions. */
@Timeout(300)
class ReleasedDataTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "format-2", "0.2.0", "0.3.0"})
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
      if (version.equals("0.2.0") || version.equals("0.3.0")) {
        checkAdditionsOfVersion3(cluster);
      }
      cluster.assertClean();
      cluster.execute("SET cascade_wait = '60s'; DELETE FROM projects WHERE name = 'kept'");
      assertThat(runQuery(cluster, "SELECT count(*) FROM tasks")).isEqualTo("0");
    } finally {
      cluster.stop();
    }
  }

  /** scripts/create-migration-fixture has the rows and the migration. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void completesAMigrationThatSigkillInterrupted(int formatVersion) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-%d-migration".formatted(formatVersion), cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");
      cluster.execute("CREATE TABLE later (id int)"); // Waits for the interrupted migration.

      assertThat(runQuery(cluster, "SELECT count(*), sum(id + number), sum(priority) FROM tasks"))
          .isEqualTo("5000|0|15000");
      assertThatThrownBy(() -> cluster.execute("INSERT INTO tasks VALUES (0, 0, -4321)"))
          .hasMessageContaining("tasks_number_key");
      cluster.assertClean();
      cluster.execute("SET cascade_wait = '60s'; DELETE FROM projects WHERE id = 1");
      assertThat(runQuery(cluster, "SELECT count(*) FROM tasks")).isEqualTo("4500");
    } finally {
      cluster.stop();
    }
  }

  /** scripts/create-cascade-fixture has the rows and the delete. */
  @Test
  void activatesTheLatestVersionAfterALongCascadeOfFormatVersion1() throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-1-cascade", cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");

      cluster.execute("SET cascade_wait = '60s'; DELETE FROM comments WHERE id = -1");

      assertThat(runQuery(cluster, "SELECT count(*) FROM comments")).isEqualTo("0");
      Path logPath = directory.resolve("node0.log");
      TestCluster.waitUntil(() -> Files.readString(logPath).contains("activating it"));
      assertThat(logPath).content().doesNotContain("internal error");
    } finally {
      cluster.stop();
    }
  }

  /** format-3-expressions.sql has the definitions and rows. */
  @Test
  void rebuildsIndexesWhoseExpressionsHaveOtherResults() throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-3-expressions", cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");
      for (String condition :
          List.of(
              "substring(label from '^.*?(\\d+)') = '1'",
              "encode(content, 'base64') = repeat('A', 76) || chr(10)",
              "nullif(day, timestamp '2000-01-01') = '2024-02-29'",
              "state = 'open' AND regexp_replace(label, '^.*?\\d+', '') = '23'")) {
        String query = "SELECT id FROM orders WHERE " + condition;
        assertThat(runQuery(cluster, query)).as(query).isEqualTo("1");
        TestCluster.waitUntil(() -> runQuery(cluster, "EXPLAIN " + query).contains("orders_"));
        assertThat(runQuery(cluster, query)).as(query).isEqualTo("1");
      }
      assertThatThrownBy(() -> cluster.execute("INSERT INTO orders VALUES (2, 'order 123')"))
          .hasMessageContaining("duplicate key");
      cluster.execute("UPDATE people SET age = 1");
      assertThatThrownBy(() -> cluster.execute("UPDATE people SET name = 'R2'"))
          .hasMessageContaining("people_name_check");
      checkIndexesThatCannotBeRebuilt(cluster);
      cluster.assertClean();
    } finally {
      cluster.stop();
    }
  }

  private static void checkIndexesThatCannotBeRebuilt(TestCluster cluster) throws Exception {
    assertThat(
            runQuery(
                cluster,
                "SELECT count(*) FROM tickets WHERE substring(label from '^.*?(\\d+)') = '1'"))
        .isEqualTo("2");
    assertThatThrownBy(() -> cluster.execute("INSERT INTO tickets VALUES (3, 'other 12')"))
        .hasMessageContaining("duplicate key");
    cluster.execute("INSERT INTO tickets VALUES (4, 'ticket 13')");
    cluster.execute("DELETE FROM quotes WHERE id = 4");
    cluster.execute("SET cascade_wait = '60s'; DELETE FROM owners WHERE id = 1");
    cluster.execute(
        "SET cascade_wait = '60s'; BEGIN; DELETE FROM owners WHERE id = 3; TABLE quotes; COMMIT");
    assertThat(runQuery(cluster, "SELECT count(*), count(editor_id) FROM quotes")).isEqualTo("2|0");
    cluster.execute("DROP INDEX tickets_number, quotes_body");
    cluster.execute("ALTER TABLE quotes DROP CONSTRAINT quotes_check");
    cluster.execute("ALTER TABLE codes DROP CONSTRAINT codes_check");
    cluster.execute(
        "INSERT INTO tickets VALUES (3, 'ticket 3'); INSERT INTO quotes VALUES (5, '')");
  }

  @Test
  void rowsSatisfyTheirValidatedCheck() throws Exception {
    executeOnStoredExpressions("UPDATE codes SET code = code");
  }

  @Test
  void storedPatternWithQuotedTextEvaluates() throws Exception {
    executeOnStoredExpressions("INSERT INTO quotes VALUES (5, 'a.')");
  }

  @Test
  void dumpWithAnIndexThatCannotBeRebuiltRestores() throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-3-expressions", cluster.getAddress(0).port());
    Path file = directory.resolve("dump.sql");
    try {
      cluster.runClusterCommand("start");
      cluster.execute(
          """
          SET kindb.outdated_expressions = on;
          CREATE TABLE notes (id serial, body text DEFAULT regexp_replace('a.b', '\\Q.\\E', ''),
            created_at timestamptz DEFAULT now(), token uuid DEFAULT gen_random_uuid(), state text DEFAULT 'open')""");
      cluster.execute("CREATE DATABASE restored");
      TestCluster.Result dump =
          TestCluster.runCommand("dump", "--host", cluster.getAddress(0), "--file", file);
      assertThat(dump.exitStatus()).as(dump.output()).isZero();
      TestCluster.Result restore =
          TestCluster.runCommand(
              "restore", "--host", cluster.getAddress(0), "--file", file, "--database", "restored");
      assertThat(restore.exitStatus()).as(restore.output()).isZero();
      assertThat(file).content().containsOnlyOnce("= on;\nALTER TABLE public.notes ALTER COLUMN");
      try (Connection connection =
              DriverManager.getConnection(
                  "jdbc:postgresql://%s/restored?user=kindb".formatted(cluster.getAddress(0)));
          Statement statement = connection.createStatement()) {
        assertThat(statement.executeUpdate("UPDATE codes SET code = code")).isOne();
        statement.execute("INSERT INTO quotes VALUES (5, 'a.'); INSERT INTO notes DEFAULT VALUES");
        assertThat(statement.executeUpdate("DELETE FROM notes WHERE body = 'ab'")).isOne();
        assertThatThrownBy(() -> statement.execute("INSERT INTO quotes VALUES (6, 'ab')"))
            .hasMessageContaining("quotes_check");
        assertThatThrownBy(() -> statement.execute("INSERT INTO tickets VALUES (3, 'other 12')"))
            .hasMessageContaining("tickets_number");
      }
    } finally {
      cluster.stop();
    }
  }

  private void executeOnStoredExpressions(String sql) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-3-expressions", cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");
      assertThatCode(() -> cluster.execute(sql)).doesNotThrowAnyException();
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
    // The copy of a sole replica needs the operator's confirmation.
    Files.createFile(directory.resolve("node0/assume-complete"));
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
