package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kindb.cli.backup.Dump;
import io.kindb.runtime.NodeAddress;
import io.kindb.testing.PostgresServer;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dumps and restores between real nodes and PostgreSQL. It needs psql and pg_dump. */
@Timeout(600)
class BackupTest {
  private static final String SCHEMA =
      """
      CREATE SEQUENCE tickets AS integer START 5 INCREMENT -2 MINVALUE -99 MAXVALUE 5;
      CREATE TABLE "Odd; ""name" (
        id serial PRIMARY KEY,
        number bigint GENERATED ALWAYS AS IDENTITY (START WITH 10),
        "order" text DEFAULT E'it''s;\\n--\\r' CHECK ("order" <> ''),
        amount numeric(8, 2) UNIQUE,
        code char(3), data bytea, document jsonb, ratio double precision, created timestamptz);
      CREATE TYPE "Mood" AS ENUM ('it''s', E'b\\\\c');
      ALTER TYPE "Mood" ADD VALUE 'first' BEFORE 'it''s';
      CREATE TABLE moods (mood "Mood" PRIMARY KEY DEFAULT 'first', history "Mood"[], tags varchar(4)[], note json);
      INSERT INTO moods SELECT m, ARRAY[m, NULL], '{"a b",""}', '{ "a" :1}' FROM unnest(enum_range(NULL::"Mood")) m;
      CREATE UNIQUE INDEX recent_moods ON moods ((note ->> 'a'), mood) WHERE mood <> 'first';
      CREATE SCHEMA "Old data";
      CREATE TABLE "Old data".moods (id serial PRIMARY KEY, mood "Mood" REFERENCES moods,
        number integer GENERATED ALWAYS AS IDENTITY, parent integer REFERENCES "Old data".moods);
      CREATE SEQUENCE "Old data".tickets;
      CREATE INDEX recent_moods ON "Old data".moods (mood);
      INSERT INTO "Old data".moods (mood, parent) VALUES ('first', NULL), ('first', 1);
      CREATE TABLE notes (a integer, b integer, ticket integer DEFAULT nextval('tickets'));
      CREATE UNIQUE INDEX pairs ON notes (a, b);
      CREATE TABLE replies (a integer, b integer,
        FOREIGN KEY (a, b) REFERENCES notes (a, b) ON DELETE SET NULL (b) DEFERRABLE);
      INSERT INTO "Odd; ""name" ("order", amount, code, data, document, ratio, created) VALUES
        (E'\\\\.\\n\\t\\\\N é😀', 1.5, 'x', '\\x00ff', '{"a": [1, null]}', 0.1, '2020-01-01 00:00+05'),
        (DEFAULT, NULL, NULL, NULL, NULL, 'NaN', 'infinity');
      INSERT INTO notes VALUES (1, 2, 0), (7, NULL, 0);
      INSERT INTO replies VALUES (1, 2), (3, NULL);
      ALTER TABLE replies ADD CONSTRAINT late FOREIGN KEY (a) REFERENCES "Odd; ""name"
        DEFERRABLE INITIALLY DEFERRED NOT VALID;
      SELECT setval('tickets', -7, false);
      ALTER TABLE notes ADD FOREIGN KEY (a) REFERENCES "Odd; ""name" ON DELETE CASCADE NOT VALID,
        ADD CHECK (a < 5) NOT VALID;
      """;

  private static final String CONTENTS_QUERY =
      """
      SET TimeZone = 'UTC';
      SELECT * FROM "Odd; ""name" ORDER BY 1; SELECT * FROM notes ORDER BY 1; SELECT * FROM replies ORDER BY 1;
      SELECT * FROM moods ORDER BY 1; SELECT * FROM "Old data".moods ORDER BY 1;
      SELECT nextval('"Old data".moods_id_seq'), nextval('"Old data".tickets');
      SELECT conname, convalidated, confdelsetcols FROM pg_constraint
        WHERE connamespace = 'public'::regnamespace ORDER BY 1;
      SELECT nextval('tickets');
      """;

  /** Each row of the chain needs the previous step, so its cascade outlasts taking a snapshot. */
  private static final String CHAIN =
      """
      CREATE TABLE links (id integer PRIMARY KEY,
        parent_id integer REFERENCES links ON DELETE CASCADE, tag text UNIQUE, rank numeric UNIQUE);
      CREATE TABLE leaves (tag text REFERENCES links (tag) ON DELETE CASCADE);
      CREATE TABLE watchers (id integer PRIMARY KEY,
        rank numeric REFERENCES links (rank) ON DELETE SET NULL);
      INSERT INTO links SELECT i, nullif(i - 1, 0), E'\\t''\\\\' || i, i FROM generate_series(1, 3000) i;
      INSERT INTO leaves SELECT tag FROM links;
      INSERT INTO watchers SELECT id, rank * 1.00 FROM links;
      """;

  private static final String LATER_CHANGES =
      """
      CREATE TABLE numbers (number integer);
      DROP TABLE replies;
      ALTER TABLE notes ALTER ticket TYPE text, ADD COLUMN extra integer DEFAULT 1;
      TRUNCATE "Odd; ""name" RESTART IDENTITY CASCADE;
      ALTER TABLE notes RENAME TO replies;
      """;

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir private static Path directory;

  private static TestCluster cluster;
  private static NodeAddress postgres;
  private static NodeAddress kindb;
  private static Path dumpFile;

  @BeforeAll
  static void startSystems() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
    kindb = cluster.getAddress(0);
    postgres = new NodeAddress("127.0.0.1", POSTGRES.getPort());
    dumpFile = directory.resolve("dump.sql");
  }

  @AfterAll
  static void stopSystems() throws Exception {
    cluster.stop();
  }

  @AfterEach
  void dropTables() throws Exception {
    for (NodeAddress address : List.of(kindb, postgres)) {
      runSql(
          address,
          """
          DROP SCHEMA IF EXISTS "Old data" CASCADE;
          DROP TABLE IF EXISTS replies, notes, "Odd; ""name", watchers, leaves, links, numbers,
            events, columnless, limits, altered, moods, p;
          DROP TYPE IF EXISTS "Mood";
          DROP SEQUENCE IF EXISTS tickets, extremes;
          """);
    }
  }

  @Test
  void restoresSchemaRowsAndSequencesIntoBothSystems() throws Exception {
    runSql(
        kindb,
        SCHEMA
            + "CREATE INDEX by_ticket ON notes (ticket) WITH (local = true); CREATE INDEX by_sum ON notes ((a + b)) WITH (local = true) WHERE a > 0;"
            + "CREATE INDEX by_a ON notes (a) WITH (ordered = true);");
    runBackupCommand("dump");
    String dump = Files.readString(dumpFile);
    String expectedContents = runSql(kindb, CONTENTS_QUERY);

    loadDumpWithPsql(postgres);
    assertThat(runSql(postgres, CONTENTS_QUERY)).isEqualTo(expectedContents);

    runSql(
        kindb,
        "DROP TABLE replies, notes, \"Odd; \"\"name\"; DROP SCHEMA \"Old data\" CASCADE; DROP SEQUENCE tickets; DROP TABLE moods; DROP TYPE \"Mood\"");
    runBackupCommand("restore");
    runBackupCommand("dump");
    assertThat(Files.readString(dumpFile).lines())
        .containsExactlyInAnyOrderElementsOf(dump.lines().toList());
    assertThat(runSql(kindb, CONTENTS_QUERY)).isEqualTo(expectedContents);
  }

  @Test
  void restoresDumpTakenDuringCascadeAndMovesIntoBothSystems() throws Exception {
    runSql(kindb, CHAIN);
    cluster.runClusterCommand("add-node");
    runSql(kindb, "SET cascade_wait = 0; DELETE FROM links WHERE id = 11");

    assertThat(runBackupCommand("dump")).contains("Dumped 3,020 rows").doesNotContain("without 0");

    loadDumpWithPsql(postgres);
    runSql(kindb, "DROP TABLE watchers, leaves, links");
    runBackupCommand("restore");
    for (NodeAddress address : List.of(postgres, kindb)) {
      assertThat(
              runSql(
                  address,
                  "SELECT (SELECT count(*) FROM links), (SELECT count(*) FROM leaves), count(rank) FROM watchers"))
          .isEqualTo("10|10|10\n");
    }
  }

  @Test
  void restoresUnusualAndAlteredDefinitions() throws Exception {
    runSql(
        kindb,
        """
        CREATE TABLE columnless (a integer);
        INSERT INTO columnless VALUES (1), (2);
        ALTER TABLE columnless DROP COLUMN a;
        CREATE SEQUENCE extremes INCREMENT -1 MINVALUE -9223372036854775808 CACHE 5;
        CREATE TABLE limits (id bigint GENERATED BY DEFAULT AS IDENTITY, kindb_row_id bpchar,
          "select" timestamptz(0) DEFAULT '2020-01-01 00:00', "a\nb" real DEFAULT -1.5,
          note varchar DEFAULT 'nextval(''x'')', number bigint DEFAULT nextval('extremes'),
          CONSTRAINT "1 CHECK" CHECK (NOT (id = -1) AND "a\nb" BETWEEN -2 AND 2), UNIQUE (id, number));
        INSERT INTO limits DEFAULT VALUES;
        SELECT setval('limits_id_seq', 32767);
        ALTER TABLE limits ALTER id TYPE smallint;
        ALTER SEQUENCE limits_id_seq RENAME TO "renamed sequence";
        CREATE TABLE altered (id serial PRIMARY KEY, code char(8) DEFAULT 'unnamed', parent_id integer);
        INSERT INTO altered (code) VALUES ('a');
        ALTER TABLE altered ALTER code TYPE varchar(3), ALTER id TYPE text, DROP CONSTRAINT altered_pkey,
          ADD number serial PRIMARY KEY, ADD FOREIGN KEY (parent_id) REFERENCES altered MATCH FULL
          ON UPDATE CASCADE ON DELETE SET NULL;
        CREATE INDEX ON altered (parent_id);
        CREATE INDEX ON altered (parent_id);
        """);
    runBackupCommand("dump");
    List<String> dump = Files.readAllLines(dumpFile);

    loadDumpWithPsql(postgres);
    runSql(kindb, "DROP TABLE columnless, limits, altered; DROP SEQUENCE extremes");
    runBackupCommand("restore");
    runBackupCommand("dump");
    assertThat(Files.readAllLines(dumpFile)).containsExactlyInAnyOrderElementsOf(dump);
    String query = "SELECT count(*) FROM columnless; SELECT id, note FROM limits; TABLE altered;";
    assertThat(runSql(kindb, query))
        .isEqualTo(runSql(postgres, query))
        .isEqualTo("2\n1|nextval('x')\n1|a||1\n");
  }

  @Test
  void postgresLoadsIdentityWhoseSequenceHasAnotherType() throws Exception {
    assertPostgresLoadsDump(
        "CREATE TABLE altered (a integer GENERATED ALWAYS AS IDENTITY (INCREMENT -1)); ALTER SEQUENCE altered_a_seq AS bigint;");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW report AS SELECT similarity(a, 'b') FROM altered;",
        "CREATE VIEW report AS SELECT a % 'b' FROM altered;",
        "CREATE VIEW report AS SELECT GROUPING(a), '\"grouping\"(' AS b FROM altered GROUP BY ROLLUP (a);"
      })
  void postgresLoadsView(String definition) throws Exception {
    try {
      assertPostgresLoadsDump("CREATE TABLE altered (a text);" + definition);
      assertThat(runSql(postgres, "TABLE report ORDER BY 1"))
          .isEqualTo(runSql(kindb, "TABLE report ORDER BY 1"));
    } finally {
      for (NodeAddress address : List.of(kindb, postgres)) {
        runSql(address, "DROP VIEW IF EXISTS report");
      }
      runSql(postgres, "DROP EXTENSION IF EXISTS pg_trgm");
    }
  }

  @Test
  void postgresLoadsRegclassDefaultOfAnotherSearchPath() throws Exception {
    assertPostgresLoadsDump(
        """
        CREATE SCHEMA "Old data"; SET search_path = "Old data"; CREATE TABLE p (id integer);
        CREATE TABLE public.altered (a text DEFAULT 'p'::regclass::text);
        """);
  }

  @Test
  void postgresLoadsRegclassDefaultOfARelationThatIsDumpedLater() throws Exception {
    assertPostgresLoadsDump(
        """
        CREATE TABLE p (id integer UNIQUE);
        CREATE TABLE altered (a text DEFAULT 'p'::regclass::text || 'p_id_key'::regclass::text);
        """);
  }

  @Test
  void postgresLoadsRegclassCheckOfARelationThatIsDumpedLater() throws Exception {
    assertPostgresLoadsDump(
        """
        CREATE TABLE p (id integer);
        CREATE TABLE altered (a text DEFAULT 'other' CHECK (a <> 'p'::regclass::text));
        """);
  }

  @Test
  void postgresLoadsTheExtremeIntervals() throws Exception {
    assertPostgresLoadsDump(
        """
        CREATE TABLE altered (a interval DEFAULT '-2562047788:00:54.775808', b interval[] DEFAULT
          '{2562047788:00:54.775807, -2147483648 mons -2147483648 days, -1 year 3 days -04:05:06.000007, 0}');
        """);
  }

  private void assertPostgresLoadsDump(String definitions) throws Exception {
    runSql(kindb, definitions + "INSERT INTO public.altered DEFAULT VALUES;");
    runBackupCommand("dump");
    loadDumpWithPsql(postgres);
    assertThat(runSql(postgres, "TABLE altered")).isEqualTo(runSql(kindb, "TABLE altered"));
  }

  /** Each link is nulled by its older key, so its newer one deletes neither it nor its leaves. */
  @Test
  void dumpDuringACascadeAppliesOnlyTheOldestOfTwinKeys() throws Exception {
    runSql(
        kindb,
        CHAIN
            + """
            CREATE TABLE notes (id integer PRIMARY KEY, link_id integer);
            CREATE TABLE replies (note_id integer REFERENCES notes ON DELETE CASCADE);
            ALTER TABLE notes ADD FOREIGN KEY (link_id) REFERENCES links ON DELETE SET NULL NOT VALID;
            ALTER TABLE notes ADD FOREIGN KEY (link_id) REFERENCES links ON DELETE CASCADE;
            INSERT INTO notes VALUES (1, 3000);
            INSERT INTO replies VALUES (1);
            SET cascade_wait = 0;
            DELETE FROM links WHERE id = 1;
            """);
    assertThat(runBackupCommand("dump")).doesNotContain("without 0");

    loadDumpWithPsql(postgres);
    assertThat(runSql(postgres, "TABLE notes; TABLE replies; TABLE links")).isEqualTo("1|\n1\n");
  }

  /**
   * Note 1 is pending deletion through a NOT VALID key, and its other reference is exempted by
   * that. Note 2 never had a parent. A second cascade starts just before the snapshot. Just after
   * it, the root of each cascade is inserted and deleted again, and the rows that the dump must
   * keep are deleted.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO links VALUES (1); DELETE FROM links WHERE id = 1;"})
  void dumpDuringACascadeKeepsOnlyTheDanglingRowsOfANotValidKey(String sqlBetweenCascades)
      throws Exception {
    runSql(
        kindb,
        """
        CREATE TABLE links (id integer PRIMARY KEY, parent_id integer);
        CREATE TABLE notes (id integer PRIMARY KEY, link_id integer, root_id integer REFERENCES links);
        INSERT INTO links SELECT i, nullif(nullif(i - 1, 0), 1500) FROM generate_series(1, 4500) i;
        INSERT INTO links VALUES (-1, -2);
        INSERT INTO notes VALUES (1, 1500, 1), (2, 9999, NULL), (3, 4500, 1501);
        ALTER TABLE links ADD FOREIGN KEY (parent_id) REFERENCES links ON DELETE CASCADE NOT VALID;
        ALTER TABLE notes ADD FOREIGN KEY (link_id) REFERENCES links ON DELETE CASCADE NOT VALID;
        """);
    // The dump opens one connection before its snapshot, and one before it searches the cascades.
    var scripts =
        new ArrayDeque<>(
            List.of(
                "SET cascade_wait = 0; DELETE FROM links WHERE id = 1; %s DELETE FROM links WHERE id = 1501;"
                    .formatted(sqlBetweenCascades),
                """
                INSERT INTO links VALUES (1), (1501), (-2), (9999);
                DELETE FROM links WHERE id IN (1, 1501, -2, 9999);
                """));
    var log = new ArrayList<String>();

    try (Writer output = Files.newBufferedWriter(dumpFile)) {
      Dump.writeDump(
          () -> {
            Connection connection = cluster.connect(0);
            assertThatNoException().isThrownBy(() -> runSql(kindb, scripts.remove()));
            return connection;
          },
          output,
          log::add);
    }

    assertThat(runSql(kindb, "TABLE links; TABLE notes")).isEmpty();
    assertThat(log.getLast()).contains("Dumped 2 rows").doesNotContain("without 0");
    loadDumpWithPsql(postgres);
    assertThat(runSql(postgres, "TABLE links; TABLE notes")).isEqualTo("-1|-2\n2|9999|\n");
  }

  @Test
  void dumpHasTheSchemaAndRowsOfItsSnapshotWhateverDdlFollows() throws Exception {
    runSql(kindb, SCHEMA);
    runBackupCommand("dump");
    var output = new StringWriter();
    Consumer<String> log =
        line -> {
          if (line.contains("Dumping public.\"Odd")) {
            assertThatNoException().isThrownBy(() -> runSql(kindb, LATER_CHANGES));
          }
        };

    Dump.writeDump(() -> cluster.connect(0), output, log);

    assertThat(runSql(kindb, "SELECT count(*) FROM numbers")).isEqualTo("0\n");
    assertThat(output.toString().lines())
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(dumpFile));
  }

  @Test
  void restoresTableThatExceedsTheTransactionLimit() throws Exception {
    runSql(postgres, "CREATE TABLE numbers AS SELECT i FROM generate_series(1, 120000) i");
    Programs.runClient(postgres, "pg_dump", "--file", dumpFile.toString());

    assertThat(runBackupCommand("restore")).contains("Restored 120,000 rows");

    assertThat(runSql(kindb, "SELECT sum(i) FROM numbers")).isEqualTo("7200060000\n");
  }

  @Test
  void restoreListsUnsupportedStatementsBeforeItCreatesOrLoadsAnything() throws Exception {
    Files.writeString(
        dumpFile,
        """
        CREATE TABLE pages (id integer, body text);
        COPY pages FROM stdin;
        1\ttext
        \\.
        CREATE INDEX ON pages USING gist (body);
        ALTER TABLE pages ADD PRIMARY KEY (id);
        CREATE RULE keep AS ON DELETE TO pages DO INSTEAD NOTHING;
        """);

    TestCluster.Result result =
        TestCluster.runCommand("restore", "--host", kindb, "--file", dumpFile);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains("2 statements are unsupported", "line 5:", "line 7:");
    assertThat(runSql(kindb, "SELECT to_regclass('pages') IS NULL")).isEqualTo("t\n");
  }

  @Test
  void restoreAppliesSettingsToRowsAndRefusesLostRows() throws Exception {
    Files.writeString(
        dumpFile,
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE events (created timestamptz);
        COPY events FROM stdin;
        2024-01-01 09:00
        \\.
        """);
    runBackupCommand("restore");
    assertThat(runSql(kindb, "TABLE events")).isEqualTo("2024-01-01 00:00:00+00\n");

    Files.writeString(dumpFile, "COPY events FROM stdin;\n2024-01-02\\.\n2024-01-03\n\\.\n");
    TestCluster.Result result =
        TestCluster.runCommand("restore", "--host", kindb, "--file", dumpFile);
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains("its 2 lines gave 1 rows");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void restoresATreeIntoATableThatHasItsSelfReferencingKey(boolean isRootLast, boolean isInBlock)
      throws Exception {
    runSql(
        kindb, "CREATE TABLE links (id integer PRIMARY KEY, parent_id integer REFERENCES links)");
    String root = "1\t\\N\n";
    String descendants =
        IntStream.rangeClosed(2, 21_000)
            .mapToObj(id -> id + "\t" + id / 2 + "\n")
            .collect(Collectors.joining());
    String copy =
        "COPY public.links (id, parent_id) FROM stdin;\n%s\\.\n"
            .formatted(isRootLast ? descendants + root : root + descendants);
    Files.writeString(dumpFile, isInBlock ? "BEGIN;\n" + copy + "COMMIT;\n" : copy);

    assertThat(runBackupCommand("restore")).contains("Restored 21,000 rows");

    assertThat(runSql(kindb, "SELECT count(*) FROM links")).isEqualTo("21000\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpWritesTheTargetOfASymbolicLink(boolean targetExists, @TempDir Path outputDirectory)
      throws Exception {
    Path target = outputDirectory.resolve("target.sql");
    Path link = Files.createSymbolicLink(outputDirectory.resolve("link.sql"), target.getFileName());
    if (targetExists) {
      Files.writeString(target, "-- previous dump\n");
    }

    TestCluster.Result result = TestCluster.runCommand("dump", "--host", kindb, "--file", link);

    assertThat(result.exitStatus()).as(result.output()).isZero();
    assertThat(link).isSymbolicLink();
    assertThat(target).content().contains("KinDB dump complete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"custom", "tar", "directory"})
  void restoreNamesTheConversionOfAnArchive(String format, @TempDir Path outputDirectory)
      throws Exception {
    Path archive = outputDirectory.resolve("archive");
    Programs.runClient(postgres, "pg_dump", "--format", format, "--file", archive.toString());

    TestCluster.Result result =
        TestCluster.runCommand("restore", "--host", kindb, "--file", archive);

    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).contains("pg_restore --file");
  }

  @Test
  void loadsPgDumpWithOwnersAndCommentsThroughPsql() throws Exception {
    runSql(
        postgres,
        SCHEMA
            + "ALTER SCHEMA public OWNER TO kindb; COMMENT ON TABLE notes IS 'a';"
            + "COMMENT ON COLUMN notes.a IS 'b';");
    Programs.runClient(postgres, "pg_dump", "--file", dumpFile.toString());

    loadDumpWithPsql(kindb);

    assertThat(runSql(kindb, CONTENTS_QUERY)).isEqualTo(runSql(postgres, CONTENTS_QUERY));
  }

  private void loadDumpWithPsql(NodeAddress address) throws Exception {
    Programs.runClient(address, "psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", dumpFile.toString());
  }

  private String runBackupCommand(String name) {
    TestCluster.Result result = TestCluster.runCommand(name, "--host", kindb, "--file", dumpFile);
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }

  private String runSql(NodeAddress address, String sql) throws Exception {
    Path script = Files.writeString(directory.resolve("script.sql"), sql);
    return Programs.runClient(
        address, "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-f", script.toString());
  }
}
