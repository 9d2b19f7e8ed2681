package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified PostgreSQL clients on a cluster of real processes. It needs psql and pgbench. */
@Timeout(300)
class ClientCompatibilityTest {
  private static final String SCHEMA =
      """
      CREATE TABLE projects (id bigserial PRIMARY KEY, name varchar(20) NOT NULL UNIQUE);
      CREATE TABLE tasks (
        project_id bigint REFERENCES projects ON DELETE CASCADE,
        id integer CHECK (id > 0),
        PRIMARY KEY (project_id, id));
      """;

  @TempDir private Path directory;

  private TestCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory.resolve("cluster"));
    // pgbench loads 100,000 rows in one transaction, which exceeds the limit of a 512 MB node.
    cluster.start("1G");
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void describesSchemaToPsqlAndJdbc() throws Exception {
    cluster.execute(SCHEMA);

    assertThat(
            runClient(
                "psql", "-XA", "-c", "\\dt+", "-c", "\\d tasks", "-c", "\\d projects", "-c", "\\l"))
        .contains(
            "public|projects|table|kindb",
            "\"tasks_pkey\" PRIMARY KEY, btree (project_id, id)",
            "\"tasks_id_check\" CHECK (id > 0)",
            "TABLE \"tasks\" CONSTRAINT \"tasks_project_id_fkey\" FOREIGN KEY (project_id) REFERENCES projects(id) ON DELETE CASCADE",
            "id|bigint||not null|nextval('projects_id_seq'::regclass)",
            "kindb|kindb|UTF8")
        .doesNotContain("ERROR");
    try (Connection connection = cluster.connect(1)) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(
              readColumn(
                  metadata.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("projects", "tasks");
      assertThat(readColumn(metadata.getColumns(null, "public", "projects", "%"), "TYPE_NAME"))
          .containsExactly("bigserial", "varchar");
      assertThat(readColumn(metadata.getPrimaryKeys(null, "public", "tasks"), "COLUMN_NAME"))
          .containsExactly("project_id", "id");
      assertThat(readColumn(metadata.getImportedKeys(null, "public", "tasks"), "DELETE_RULE"))
          .containsExactly(String.valueOf(DatabaseMetaData.importedKeyCascade));
      assertThat(
              readColumn(
                  metadata.getIndexInfo(null, "public", "projects", true, true), "COLUMN_NAME"))
          .containsExactly("name", "id");
      assertThat(metadata.getSQLKeywords()).contains("vacuum");
    }
  }

  @Test
  void appliesEachFlywayMigrationOnceFromConcurrentNodes() throws Exception {
    Path migrations = Files.createDirectory(directory.resolve("migrations"));
    Files.writeString(migrations.resolve("V1__schema.sql"), SCHEMA);
    Files.writeString(
        migrations.resolve("V2__seed.sql"),
        "ALTER TABLE tasks ADD due date; INSERT INTO projects (name) VALUES ('a');");

    CompletableFuture<Integer> otherCount =
        CompletableFuture.supplyAsync(
            () -> createFlyway(1, migrations).migrate().migrationsExecuted);
    int migrationCount =
        createFlyway(0, migrations).migrate().migrationsExecuted + otherCount.get();

    assertThat(migrationCount).isEqualTo(2);
    assertThat(cluster.queryNumbers(2, "SELECT count(*) FROM projects")).containsExactly(1L);
    createFlyway(2, migrations).clean();
    assertThat(cluster.queryNumbers(2, "SELECT count(*) FROM pg_tables")).containsExactly(0L);
  }

  @Test
  void runsPgbench() throws Exception {
    runClient("pgbench", "--initialize", "--foreign-keys");

    assertThat(runClient("pgbench", "--transactions=20", "--protocol=prepared"))
        .contains("processed: 20/20");
    assertThat(cluster.queryNumbers(1, "SELECT sum(delta) FROM pgbench_history"))
        .isEqualTo(cluster.queryNumbers(2, "SELECT sum(bbalance) FROM pgbench_branches"));
  }

  private Flyway createFlyway(int nodeIndex, Path migrations) {
    return Flyway.configure()
        .dataSource("jdbc:postgresql://" + cluster.getAddress(nodeIndex) + "/kindb", "kindb", "")
        .locations("filesystem:" + migrations)
        .cleanDisabled(false)
        .load();
  }

  /** Runs a libpq program, which must succeed, against the first node and returns its output. */
  private String runClient(String... command) throws IOException, InterruptedException {
    return Programs.runClient(cluster.getAddress(0), command);
  }

  private static List<String> readColumn(ResultSet rows, String label) throws SQLException {
    try (rows) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(label));
      }
      return values;
    }
  }
}
