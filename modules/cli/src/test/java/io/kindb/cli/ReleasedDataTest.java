package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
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
  @ValueSource(strings = {"0.1.0", "format-2", "0.2.0", "0.3.0", "format-4", "0.4.0", "0.5.0"})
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
      if (!version.equals("0.1.0") && !version.equals("format-2")) {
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
  @ValueSource(
      strings = {"format-1", "format-2", "format-3", "format-4", "0.3.0", "format-5", "format-6"})
  void completesAMigrationThatSigkillInterrupted(String version) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture(version + "-migration", cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");
      // DDL on another table would not wait for the interrupted migration.
      cluster.execute("ALTER TABLE tasks ALTER number SET DEFAULT 0");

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
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5, 6})
  void completesALongCascadeAndActivatesTheLatestVersion(int formatVersion) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-%d-cascade".formatted(formatVersion), cluster.getAddress(0).port());
    try {
      cluster.runClusterCommand("start");

      cluster.execute("SET cascade_wait = '60s'; DELETE FROM comments WHERE id = -1");

      // A node serves only after the cascades of format version 1.
      if (formatVersion > 1) {
        TestCluster.waitUntil(
            () -> runQuery(cluster, "SELECT count(*) FROM kindb.cascades").equals("0"));
      }
      assertThat(runQuery(cluster, "SELECT count(*) FROM comments")).isEqualTo("0");
      cluster.assertClean();
      Path logPath = directory.resolve("node0.log");
      TestCluster.waitUntil(() -> Files.readString(logPath).contains("activating it"));
      assertThat(logPath).content().doesNotContain("internal error");
      assertThat(Files.readString(logPath).contains("No node accepts SQL until"))
          .isEqualTo(formatVersion == 1);
    } finally {
      cluster.stop();
    }
  }

  /** format-3-expressions.sql has the definitions and rows. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void convertsDefinitionsWhoseExpressionsHaveOtherResults(int formatVersion) throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-%d-expressions".formatted(formatVersion), cluster.getAddress(0).port());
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
      TestCluster.waitUntil(
          () ->
              runQuery(
                      cluster,
                      "SELECT string_agg(conname, ' ' ORDER BY conname) FROM pg_constraint WHERE NOT convalidated")
                  .equals("codes_check quotes_check"));
      if (formatVersion == 4) {
        checkAccounts(cluster);
        TestCluster.waitUntil(
            () ->
                Files.readString(directory.resolve("node0.log"))
                    .contains("column code of table accounts"));
      }
      checkIndexesThatCannotBeRebuilt(cluster);
      cluster.assertClean();
    } finally {
      cluster.stop();
    }
  }

  /** format-4-expressions.sql has the table. */
  private static void checkAccounts(TestCluster cluster) throws Exception {
    String changeQuery =
        "SELECT statement FROM kindb.schema_changes WHERE state = 'succeeded' AND statement ~ 'public.accounts'";
    TestCluster.waitUntil(() -> !runQuery(cluster, changeQuery).isEmpty());
    assertThat(runQuery(cluster, changeQuery))
        .hasLineCount(1)
        .contains("SET DEFAULT", "'public.owners'");
    assertThat(
            runQuery(
                cluster, "EXPLAIN SELECT id FROM accounts WHERE lower(email) = 'a' AND active"))
        .contains("accounts_email");
    assertThatThrownBy(
            () -> cluster.execute("INSERT INTO accounts VALUES (3, 'ANN@example.com', true)"))
        .hasMessageContaining("duplicate key");
    assertThat(
            runQuery(
                cluster,
                "SET search_path = pg_catalog; INSERT INTO public.accounts VALUES (3) RETURNING origin, code"))
        .isEqualTo("public.owners|1");
  }

  private static void checkIndexesThatCannotBeRebuilt(TestCluster cluster) throws Exception {
    assertThat(
            runQuery(
                cluster,
                "SELECT count(*) FROM tickets WHERE substring(label from '^.*?(\\d+)') = '1'"))
        .isEqualTo("2");
    for (String write :
        List.of(
            "INSERT INTO tickets VALUES (3, 'other 12')",
            "INSERT INTO tickets VALUES (3, 'other 12') ON CONFLICT DO NOTHING",
            "UPDATE tickets SET label = 'other 12' WHERE id = 1")) {
      assertThatThrownBy(() -> cluster.execute(write)).hasMessageContaining("must be rebuilt");
    }
    assertThatThrownBy(() -> cluster.execute("UPDATE codes SET code = code"))
        .hasMessageContaining("codes_check");
    cluster.execute("DELETE FROM quotes WHERE id = 4");
    assertThatThrownBy(() -> cluster.execute("DELETE FROM owners WHERE id = 1"))
        .hasMessageContaining("invalid regular expression");
    cluster.execute("ALTER TABLE quotes DROP CONSTRAINT quotes_check");
    cluster.execute("SET cascade_wait = '60s'; DELETE FROM owners WHERE id = 1");
    cluster.execute(
        "SET cascade_wait = '60s'; BEGIN; DELETE FROM owners WHERE id = 3; TABLE quotes; COMMIT");
    assertThat(runQuery(cluster, "SELECT count(*), count(editor_id) FROM quotes")).isEqualTo("2|0");
    cluster.assertClean();
    cluster.execute("DROP INDEX tickets_number, quotes_body");
    cluster.execute("ALTER TABLE codes DROP CONSTRAINT codes_check");
    cluster.execute(
        "INSERT INTO tickets VALUES (3, 'ticket 3'); INSERT INTO quotes VALUES (5, '')");
  }

  @Test
  void restoresAllOfADumpButTheIndexesThatCannotBeRebuilt() throws Exception {
    var cluster = new TestCluster(directory);
    extractFixture("format-4-expressions", cluster.getAddress(0).port());
    Path file = directory.resolve("dump.sql");
    try {
      cluster.runClusterCommand("start");
      TestCluster.Result dump =
          TestCluster.runCommand("dump", "--host", cluster.getAddress(0), "--file", file);
      assertThat(dump.exitStatus()).as(dump.output()).isZero();

      for (Path script :
          List.of(file, Path.of("src/test/resources/released/format-4-expressions-dump.sql"))) {
        cluster.execute("DROP TABLE accounts, codes, orders, owners, people, quotes, tickets");
        TestCluster.Result restore =
            TestCluster.runCommand("restore", "--host", cluster.getAddress(0), "--file", script);

        assertThat(restore.exitStatus()).isOne();
        assertThat(restore.output())
            .containsSubsequence("except 2 definitions", "tickets_number", "quotes_body");
        assertThat(
                runQuery(cluster, "SELECT count(*) FROM pg_constraint WHERE contype IN ('c', 'f')"))
            .isEqualTo("8");
        assertThat(runQuery(cluster, "SELECT count(*) FROM tickets, quotes")).isEqualTo("8");
        assertThat(runQuery(cluster, "INSERT INTO accounts VALUES (3) RETURNING origin, code"))
            .isEqualTo("owners|1");
      }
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
