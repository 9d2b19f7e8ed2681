package io.kindb.cli;

import static io.kindb.cli.HibernateEntities.createProject;
import static io.kindb.cli.HibernateEntities.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import io.kindb.cli.HibernateEntities.Project;
import io.kindb.cli.HibernateEntities.Task;
import io.kindb.cli.client.SqlConnections;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.jdbc.SslMode;

/**
 * Unmodified PostgreSQL clients on three real nodes. Each client deletes one of two projects with
 * three tasks, and is then refused a task for it. It needs psql, pgbench, Node.js and npm.
 */
@Timeout(300)
class ClientCompatibilityTest {
  private static final String SCHEMA =
      """
      CREATE TABLE projects (id bigserial PRIMARY KEY, name varchar(20) NOT NULL UNIQUE);
      CREATE TABLE tasks (
        id integer PRIMARY KEY CHECK (id >= 0),
        project_id bigint REFERENCES projects ON DELETE CASCADE);
      """;

  private static final String ROWS =
      """
      INSERT INTO projects VALUES (1, 'kept'), (2, 'deleted');
      INSERT INTO tasks SELECT i, 1 + i % 2 FROM generate_series(1, 6) i;
      """;

  private static final String DELETE_PROJECT = "DELETE FROM projects WHERE id = 2;\n";
  private static final String INSERT_ORPHAN = "INSERT INTO tasks VALUES (0, 2);\n";

  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = new TestCluster(clusterDirectory);
    // pgbench loads 100,000 rows in one transaction, which exceeds the limit of a 512 MB node.
    cluster.start("1G");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @AfterEach
  void dropTables() {
    createFlyway(0).clean();
  }

  @Test
  void runsPsqlScript() throws Exception {
    cluster.execute(SCHEMA);
    Path input = writeFile("tasks.csv", "id,project_id\n1,1\n2,1\n3,1\n4,2\n5,2\n\"6\",2\n");
    Path script =
        writeFile(
            "script.sql",
            """
            \\set VERBOSITY verbose
            INSERT INTO projects VALUES (1, 'kept'), (2, 'deleted');
            \\copy tasks FROM '%s' CSV HEADER
            \\copy (SELECT count(*), 'tasks' FROM tasks) TO STDOUT CSV
            \\copy tasks FROM STDIN
            7\t1
            8\tone
            \\.
            """
                    .formatted(input)
                + DELETE_PROJECT
                + INSERT_ORPHAN);

    assertThat(runClient("psql", "-X", "-f", script.toString()))
        .contains("6,tasks", "COPY tasks, line 2, column project_id", "ERROR:  23503");
    assertCascadeCompleted();
  }

  @Test
  void cancelsStatementWhenPsqlIsInterrupted() throws Exception {
    String url = "postgresql://kindb@" + cluster.getAddress(0);
    Process psql =
        new ProcessBuilder(
                "psql",
                "-X",
                url,
                "-c",
                "SELECT pg_sleep(1000) WHERE pg_advisory_lock(1) IS NOT NULL")
            .redirectErrorStream(true)
            .start();
    try {
      TestCluster.waitUntil(
          () -> cluster.queryNumbers(1, "SELECT 1 WHERE pg_try_advisory_xact_lock(1)").isEmpty());
      Programs.runProgram(List.of("sh", "-c", "kill -INT " + psql.pid()));

      assertThat(psql.getInputStream().readAllBytes())
          .asString(StandardCharsets.UTF_8)
          .contains("canceling statement due to user request");
    } finally {
      psql.destroy();
    }
  }

  @Test
  void describesSchemaToPsqlAndJdbc() throws Exception {
    cluster.execute(SCHEMA);

    assertThat(
            runClient(
                "psql",
                "-XA",
                "-c",
                "\\dt+",
                "-c",
                "\\d tasks",
                "-c",
                "\\d projects",
                "-c",
                "\\di",
                "-c",
                "\\ds",
                "-c",
                "\\dn",
                "-c",
                "\\du",
                "-c",
                "\\d+ tasks",
                "-c",
                "\\l"))
        .contains(
            "public|projects|table|kindb",
            "\"tasks_pkey\" PRIMARY KEY, btree (id)",
            "\"tasks_id_check\" CHECK (id >= 0)",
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
          .containsExactly("id");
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
  void runsJdbcBatchesThroughHikari() throws Exception {
    try (HikariDataSource pool = createPool();
        Connection connection = pool.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA + "INSERT INTO projects VALUES (1, 'kept'), (2, 'deleted')");
      connection.setAutoCommit(false);
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO tasks VALUES (?, ?)")) {
        for (int id = 1; id <= 6; id++) {
          insert.setInt(1, id);
          insert.setLong(2, 1 + id % 2);
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).containsExactly(1, 1, 1, 1, 1, 1);
      }
      connection.commit();
      statement.execute(DELETE_PROJECT);
      connection.commit();

      assertViolation(() -> statement.execute(INSERT_ORPHAN));
    }
    assertCascadeCompleted();
  }

  @Test
  void transfersEnumsAndArraysInJdbcBatchAndBinaryCopy() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TYPE mood AS ENUM ('sad', 'happy');
          CREATE TABLE notes (id int PRIMARY KEY, mood mood, history mood[], sizes int[], body json)""");
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO notes VALUES (?, ?, ?, ?, NULL)")) {
        for (int id = 1; id <= 10; id++) {
          insert.setInt(1, id);
          insert.setObject(2, "happy", Types.OTHER);
          insert.setObject(3, "{sad,NULL}", Types.OTHER);
          insert.setObject(4, new int[] {id, 0});
          insert.addBatch();
        }
        insert.executeBatch();
      }
      CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
      var output = new ByteArrayOutputStream();
      copyManager.copyOut("COPY notes TO STDOUT (FORMAT binary)", output);
      statement.execute("DELETE FROM notes");
      byte[] data = output.toByteArray();

      for (int length : new int[] {0, 5, data.length - 3}) {
        assertThatThrownBy(
                () ->
                    copyManager.copyIn(
                        "COPY notes FROM STDIN BINARY", new ByteArrayInputStream(data, 0, length)))
            .hasFieldOrPropertyWithValue("SQLState", "22P04");
      }
      // Chunks of 3 bytes split the header and every field length.
      assertThat(
              copyManager.copyIn("COPY notes FROM STDIN BINARY", new ByteArrayInputStream(data), 3))
          .isEqualTo(10);
      assertThat(
              readColumn(
                  statement.executeQuery("SELECT notes::text FROM notes WHERE id = 7"), "notes"))
          .containsExactly("(7,happy,\"{sad,NULL}\",\"{7,0}\",)");
      statement.execute("DROP TABLE notes; DROP TYPE mood");
    }
  }

  @Test
  void isolatesDatabasesAndDropsThemOnceUnused() throws Exception {
    cluster.execute(SCHEMA + ROWS);
    try (Connection maintenance = connectToDatabase("postgres");
        Statement administration = maintenance.createStatement()) {
      administration.execute(
          "CREATE DATABASE \"test app\" ENCODING = 'unicode' TEMPLATE template0");
      assertSqlState(administration, "CREATE DATABASE \"test app\"", "42P04");
      assertSqlState(administration, "CREATE TABLE t (id int)", "0A000");
      assertSqlState(administration, "DROP DATABASE kindb WITH (FORCE)", "0A000");
      assertSqlState(administration, "SELECT 1; CREATE DATABASE other", "25001");
      try (Connection connection = connectToDatabase("test app");
          Statement statement = connection.createStatement()) {
        assertSqlState(statement, "SELECT * FROM tasks", "42P01");
        statement.execute(
            SCHEMA
                + "CREATE TYPE mood AS ENUM ('sad'); INSERT INTO projects (name) VALUES ('other')");
        statement.execute("TRUNCATE tasks; ALTER TABLE projects ADD mood mood");
        assertThat(
                readColumn(
                    statement.executeQuery("SELECT id || name AS label FROM projects"), "label"))
            .containsExactly("1other");
        assertThat(
                cluster.queryNumbers(
                    0, "SELECT count(*) FROM pg_tables UNION ALL SELECT count(*) FROM pg_enum"))
            .containsExactlyInAnyOrder(2L, 0L);
        assertSqlState(statement, "DROP DATABASE \"test app\"", "55006");
        assertSqlState(administration, "DROP DATABASE \"test app\"", "55006");

        administration.execute("DROP DATABASE \"test app\" WITH (FORCE)");

        assertThat(connection.isValid(10)).isFalse();
      }
    }
    assertThatThrownBy(() -> connectToDatabase("test app"))
        .hasFieldOrPropertyWithValue("SQLState", "3D000");
    cluster.execute(DELETE_PROJECT);
    assertCascadeCompleted();
  }

  @Test
  void reportsKeysAndFailingEntryOfLargeJdbcBatch() throws Exception {
    cluster.execute(SCHEMA);
    try (Connection connection = cluster.connect(0);
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO projects (name) VALUES (?)", new String[] {"id"})) {
      connection.setAutoCommit(false);
      for (int index = 0; index < 600; index++) {
        insert.setString(1, "p" + index);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(600).containsOnly(1);
      List<String> ids = readColumn(insert.getGeneratedKeys(), "id");
      connection.commit();
      assertThat(
              cluster
                  .queryNumbers(1, "SELECT id FROM projects ORDER BY substr(name, 2)::integer")
                  .stream()
                  .map(String::valueOf))
          .containsExactlyElementsOf(ids);

      for (int index = 0; index < 100; index++) {
        insert.setString(1, index == 70 ? "p5" : "q" + index);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch)
          .hasMessageContainingAll("Batch entry 70 ", "(name)=(p5)");
    }
  }

  @Test
  void createsValidatesAndUsesHibernateSchema() throws Exception {
    try (HikariDataSource pool = createPool();
        SessionFactory sessions =
            new Configuration()
                .addAnnotatedClasses(Project.class, Task.class)
                .setProperty("hibernate.hbm2ddl.auto", "update")
                .addProperties(createProperties(pool))
                .buildSessionFactory()) {
      sessions.getSchemaManager().validate();
      Project deleted = createProject("deleted");
      sessions.inTransaction(
          session -> {
            for (Project project : List.of(createProject("kept"), deleted)) {
              session.persist(project);
              Stream.generate(() -> createTask(project)).limit(3).forEach(session::persist);
            }
          });
      sessions.inTransaction(
          session ->
              session
                  .createSelectionQuery(
                      "from Task t where t.project.name = :name order by t.id", Task.class)
                  .setParameter("name", "kept")
                  .setMaxResults(2)
                  .getResultList()
                  .forEach(task -> task.status = HibernateEntities.Status.DONE));
      sessions.inTransaction(session -> session.remove(session.find(Project.class, deleted.id)));

      assertViolation(
          () ->
              sessions.inTransaction(
                  session ->
                      session.persist(
                          createTask(session.getReference(Project.class, deleted.id)))));
    }
    assertThat(cluster.queryNumbers(1, "SELECT sum(version) FROM tasks")).containsExactly(2L);
    assertCascadeCompleted();
  }

  @Test
  void runsNodePostgresScript() throws Exception {
    cluster.execute(SCHEMA);
    Path project = Programs.installNodeProject("node-postgres", directory);

    Programs.runProgram(
        List.of(
            "node",
            project.resolve("client.js").toString(),
            "postgresql://kindb@" + cluster.getAddress(1) + "/kindb"));

    assertCascadeCompleted();
  }

  @Test
  void appliesEachFlywayMigrationOnceFromConcurrentNodes() throws Exception {
    writeFile("V1__schema.sql", SCHEMA);
    writeFile("V2__seed.sql", ROWS + "ALTER TABLE tasks ADD due date;");
    writeFile("V3__delete.sql", DELETE_PROJECT);

    CompletableFuture<Integer> otherCount =
        CompletableFuture.supplyAsync(() -> createFlyway(1).migrate().migrationsExecuted);
    int migrationCount = createFlyway(0).migrate().migrationsExecuted + otherCount.get();

    assertThat(migrationCount).isEqualTo(3);
    writeFile("V4__orphan.sql", INSERT_ORPHAN);
    assertViolation(createFlyway(2)::migrate);
    assertCascadeCompleted();
    createFlyway(2).clean();
    assertThat(cluster.queryNumbers(2, "SELECT count(*) FROM pg_tables")).containsExactly(0L);
  }

  @Test
  void runsPgbench() throws Exception {
    runClient("pgbench", "--initialize", "--foreign-keys");

    assertThat(runClient("pgbench", "--transactions=20", "--protocol=prepared"))
        .contains("processed: 20/20");
    assertThat(cluster.queryNumbers(1, "SELECT sum(delta) FROM pgbench_history"))
        .isEqualTo(cluster.queryNumbers(2, "SELECT sum(bbalance) FROM pgbench_branches"));

    cluster.execute(SCHEMA + ROWS);
    Path script = writeFile("script.sql", DELETE_PROJECT + INSERT_ORPHAN);
    assertThatThrownBy(() -> runClient("pgbench", "--no-vacuum", "--file=" + script))
        .hasMessageContaining("violates foreign key constraint \"tasks_project_id_fkey\"");
    assertCascadeCompleted();
  }

  private static void assertCascadeCompleted() throws Exception {
    TestCluster.waitUntil(() -> cluster.queryNumbers(2, "SELECT 1 FROM kindb.cascades").isEmpty());
    assertThat(cluster.queryNumbers(2, "SELECT project_id FROM tasks"))
        .hasSize(3)
        .hasSameElementsAs(cluster.queryNumbers(2, "SELECT id FROM projects WHERE name = 'kept'"));
  }

  private static void assertViolation(ThrowingCallable action) {
    Throwable failure = catchThrowable(action);
    assertThat(Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList())
        .last()
        .hasFieldOrPropertyWithValue("SQLState", "23503");
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  private static String getJdbcUrl(int nodeIndex) {
    return "jdbc:postgresql://" + cluster.getAddress(nodeIndex) + "/kindb?user=kindb";
  }

  private static HikariDataSource createPool() {
    var pool = new HikariDataSource();
    pool.setJdbcUrl(getJdbcUrl(1));
    return pool;
  }

  private static Properties createProperties(HikariDataSource pool) {
    var properties = new Properties();
    properties.put("jakarta.persistence.nonJtaDataSource", pool);
    return properties;
  }

  private Flyway createFlyway(int nodeIndex) {
    return Flyway.configure()
        .dataSource(getJdbcUrl(nodeIndex), "kindb", "")
        .locations("filesystem:" + directory)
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

  private static Connection connectToDatabase(String databaseName) throws SQLException {
    return SqlConnections.connect(cluster.getAddress(0), databaseName, "", SslMode.PREFER, null);
  }

  private static void assertSqlState(Statement statement, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> statement.execute(sql))
        .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
  }
}
