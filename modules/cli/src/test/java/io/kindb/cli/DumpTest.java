package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.cli.backup.Dump;
import io.kindb.cli.backup.Restore;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlSession;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jdk.net.ExtendedSocketOptions;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Dumps of unusual databases, and under unusual conditions, from real nodes. */
@Timeout(600)
class DumpTest {
  private static final String LINKS =
      """
      CREATE TABLE roots (id integer PRIMARY KEY);
      CREATE TABLE links (id integer PRIMARY KEY, root_id integer);
      INSERT INTO links VALUES (-1, 7), (-2, 99);
      ALTER TABLE links ADD FOREIGN KEY (root_id) REFERENCES roots ON DELETE CASCADE NOT VALID""";

  private static final String DANGLING_LINKS =
      """
      CREATE TABLE roots (id integer PRIMARY KEY);
      CREATE TABLE links (id integer PRIMARY KEY, root_id integer);
      INSERT INTO links SELECT -i, i FROM generate_series(1, 20) i;
      INSERT INTO links SELECT i, 99 FROM generate_series(1, 10000) i;
      INSERT INTO links SELECT i, 99 FROM generate_series(10001, 20000) i;
      INSERT INTO links SELECT i, 99 FROM generate_series(20001, 30000) i;
      ALTER TABLE links ADD FOREIGN KEY (root_id) REFERENCES roots ON DELETE CASCADE NOT VALID""";

  /** Each step needs the previous one, so the cascade outlasts the first query of a snapshot. */
  private static final String CHAIN =
      """
        INSERT INTO roots VALUES (99999);
        CREATE TABLE chain (id integer PRIMARY KEY, root_id integer REFERENCES roots ON DELETE CASCADE,
          previous_id integer REFERENCES chain ON DELETE CASCADE);
        INSERT INTO chain VALUES (0, 99999, NULL);
        INSERT INTO chain SELECT i, NULL, i - 1 FROM generate_series(1, 3000) i""";

  private static final String START_CASCADE =
      """
      INSERT INTO roots VALUES (99);
      INSERT INTO links SELECT i, 99 FROM generate_series(1, 10000) i;
      INSERT INTO links SELECT i, 99 FROM generate_series(10001, 20000) i;
      INSERT INTO links SELECT i, 99 FROM generate_series(20001, 30000) i;
      SET cascade_wait = 0;
      DELETE FROM roots""";

  private static final String CHECK_VALIDITY_QUERY =
      "SELECT string_agg(conname || '=' || convalidated, ' ' ORDER BY conname) FROM pg_constraint WHERE contype = 'c'";

  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stop();
  }

  @AfterEach
  void dropTables() throws Exception {
    runSql("DROP SCHEMA IF EXISTS public, app CASCADE;\nCREATE SCHEMA public");
  }

  @Test
  void restoresArrayOfUnboundedCharacterType() throws Exception {
    runSql("CREATE TABLE t (a bpchar[] DEFAULT '{de}');\nINSERT INTO t VALUES (ARRAY['abc'])");
    assertSameAfterRestore("TABLE t");
    assertThat(queryValue("INSERT INTO t DEFAULT VALUES RETURNING a")).isEqualTo("{de}");
  }

  /** The setting stores the values that 0.2.0 accepted from any statement. */
  @Test
  void restoresValuesBeyondTheLimitsOfInput() throws Exception {
    runSql("CREATE TABLE t (a json, b jsonb, c numeric[], d timestamptz(0), e json[])");
    String nested = "[".repeat(501) + "]".repeat(501);
    String row =
        String.join(
            "\t",
            nested,
            "{\"a\": [" + "[], ".repeat(500_000) + "-0.50], \"b\": \"c\"}",
            "{" + "1e131071,".repeat(9) + "1}",
            "294277-01-01 00:00:00+00",
            "{" + nested + "}");
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET kindb.copy_oversized_rows = on; SET TimeZone = 'UTC'");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN", new StringReader(row));
    }
    assertSameAfterRestore("SELECT md5(concat(a, b, c[9], cardinality(c), d, e)) FROM t");
  }

  @Test
  void restoresIdentityWhoseSequenceHasAnotherType() throws Exception {
    runSql(
        """
        CREATE TABLE t (id integer GENERATED ALWAYS AS IDENTITY (MINVALUE 5));
        ALTER SEQUENCE t_id_seq AS bigint""");
    assertSameAfterRestore("SELECT concat_ws(' ', seqtypid, seqmin, seqmax) FROM pg_sequence");
  }

  @Test
  void restoresViewsDomainsAndGeneratedColumns() throws Exception {
    runSql(
        """
        CREATE DOMAIN code AS varchar(3) DEFAULT 'x' NOT NULL CHECK (VALUE <> '') CHECK (VALUE <> 'no');
        CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, code code,
          parent_id int REFERENCES t ON DELETE CASCADE, UNIQUE (twice) INCLUDE (code));
        INSERT INTO t (id, parent_id) VALUES (1, NULL), (2, 1);
        CREATE VIEW a AS SELECT 1 AS n;
        CREATE VIEW "b c" (total) AS SELECT sum(twice)::int FROM t WHERE code <> 'y;'::code;
        CREATE OR REPLACE VIEW a AS SELECT total AS n FROM "b c";
        ALTER VIEW "b c" RENAME total TO sum""");
    assertSameAfterRestore(
        """
        SELECT concat((TABLE a), (SELECT sum FROM "b c"), (SELECT string_agg(t::text, '' ORDER BY id) FROM t),
          (SELECT string_agg(pg_get_constraintdef(oid), '' ORDER BY conname) FROM pg_constraint))""");
    assertThat(queryValue("INSERT INTO t (id) VALUES (3) RETURNING twice || code")).isEqualTo("6x");
  }

  @Test
  void restoresCommentsAndTypesOfOtherSchemas() throws Exception {
    runSql(
        """
        CREATE SCHEMA app;
        CREATE TYPE state AS ENUM ('a', 'b');
        CREATE TYPE app.state AS ENUM ('b', 'a');
        CREATE DOMAIN app.code AS int CONSTRAINT positive CHECK (VALUE > 0);
        CREATE TABLE app.t (id serial PRIMARY KEY, s state DEFAULT 'a'::state, u app.state DEFAULT 'a'::app.state, c app.code UNIQUE);
        INSERT INTO app.t DEFAULT VALUES;
        CREATE FUNCTION app.f(app.state, state) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION g() RETURNS SETOF app.t LANGUAGE sql AS 'SELECT * FROM app.t';
        COMMENT ON SCHEMA app IS 'schema';
        COMMENT ON TYPE app.state IS 'enum';
        COMMENT ON CONSTRAINT positive ON DOMAIN app.code IS 'check';
        COMMENT ON TABLE app.t IS E'it''s\\n\\\\.\\n100%';
        COMMENT ON COLUMN app.t.u IS 'column';
        COMMENT ON SEQUENCE app.t_id_seq IS 'sequence';
        COMMENT ON INDEX app.t_c_key IS 'index';
        COMMENT ON CONSTRAINT t_c_key ON app.t IS 'unique';
        COMMENT ON FUNCTION app.f IS 'function'""");
    assertSameAfterRestore(
        """
        SELECT concat((SELECT concat(s < 'b', u < 'b', pg_typeof(u)) FROM g()),
          (SELECT string_agg(concat(classoid, objsubid, description), '' ORDER BY description) FROM pg_description))""");
    assertThat(queryValue("SELECT count(*) FROM pg_description")).isEqualTo("9");
  }

  @Test
  void restoresExclusionConstraints() throws Exception {
    runSql(
        """
        CREATE TABLE t (id int PRIMARY KEY, name text, active bool, EXCLUDE USING gist (name WITH =, (id % 2) WITH =),
          EXCLUDE (lower(name) WITH =) WHERE (active) DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO t VALUES (1, 'a', true), (2, 'a', false)""");
    assertThat(createDump()).contains("btree_gist").doesNotContain("CREATE INDEX");
    assertSameAfterRestore(
        "SELECT string_agg(pg_get_constraintdef(oid), '' ORDER BY conname) FROM pg_constraint");
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (3, 'A', true)"))
        .hasMessageContaining("t_lower_excl");
  }

  @Test
  void omitsOnlyPendingDeleteRowsOfATableWithAGeneratedColumn() throws Exception {
    runSql(
        """
        CREATE TABLE roots (id integer PRIMARY KEY);
        CREATE TABLE links (id integer PRIMARY KEY, priority integer GENERATED ALWAYS AS (1 + 0 * id) STORED,
          root_id integer REFERENCES roots ON DELETE CASCADE);
        CREATE TABLE notes (link_id integer REFERENCES links ON DELETE CASCADE)""");
    String script =
        """
        INSERT INTO roots VALUES (1), (99);
        INSERT INTO links (id, root_id) VALUES (-1, 1);
        INSERT INTO links (id, root_id) SELECT i, 99 FROM generate_series(1, 30000) i;
        SET cascade_wait = 0;
        DELETE FROM roots WHERE id = 99""";

    restoreDump(createDumpAfterScript("DELETE FROM roots;\n" + script, 1));

    assertThat(queryValue("SELECT array_agg(id) FROM links")).isEqualTo("{-1}");
  }

  @Test
  void restoresGinIndexes() throws Exception {
    runSql(
        """
        CREATE TABLE t (id int PRIMARY KEY, tenant_id int, body text, query tsquery,
          words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
        CREATE INDEX ON t USING gin (tenant_id, words);
        CREATE INDEX ON t USING gin (lower(body) gin_trgm_ops) WHERE id > 0;
        INSERT INTO t VALUES (1, 1, 'It''s raining cats', 'cat:* & !dog'), (2, 1, 'Dogs', NULL)""");
    assertSameAfterRestore(
        """
        SELECT concat((SELECT t FROM t WHERE tenant_id = 1 AND words @@ 'rain'),
          (SELECT id FROM t WHERE lower(body) LIKE '%dog%' AND id > 0),
          (SELECT string_agg(indexdef, '' ORDER BY indexname) FROM pg_indexes WHERE tablename = 't'))""");
  }

  @Test
  void restoresFunctionsAndTriggersWithoutFiringThem() throws Exception {
    runSql(
        """
        CREATE SCHEMA app;
        CREATE FUNCTION app.code(prefix text DEFAULT 'c') RETURNS text LANGUAGE sql SET search_path = '' AS $$ SELECT prefix || '$function$;' -- x $$;
        CREATE TABLE t (id int PRIMARY KEY, code text DEFAULT app.code(), version int DEFAULT 0);
        CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT * FROM public.t';
        CREATE VIEW v AS SELECT * FROM list_rows();
        CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          NEW.version := NEW.version + TG_ARGV[0]::int; -- A new line follows.
          RETURN NEW; END $$;
        CREATE TRIGGER a BEFORE INSERT OR UPDATE OF code ON t FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION bump(1);
        CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION bump(10);
        ALTER TABLE t DISABLE TRIGGER b;
        CREATE TABLE totals (total bigint);
        CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO public.totals SELECT sum(id) FROM "New"; RETURN NULL; END';
        CREATE TRIGGER c AFTER INSERT ON t REFERENCING NEW TABLE "New" EXECUTE FUNCTION add_total();
        CREATE TRIGGER d AFTER DELETE OR TRUNCATE ON t EXECUTE FUNCTION add_total();
        INSERT INTO t (id) VALUES (1)""");
    assertSameAfterRestore(
        "SELECT concat((SELECT v::text FROM v), (SELECT string_agg(pg_get_triggerdef(oid) || tgenabled::text, '' ORDER BY tgname) FROM pg_trigger))");
    assertThat(queryValue("INSERT INTO t (id) VALUES (2) RETURNING code || version"))
        .isEqualTo("c$function$;1");
    assertThat(queryValue("SELECT string_agg(total::text, ' ' ORDER BY total) FROM totals"))
        .isEqualTo("1 2");
  }

  @Test
  void restoresDatabaseWithoutPublicSchema() throws Exception {
    runSql("DROP SCHEMA public");
    assertSameAfterRestore("SELECT count(*) FROM pg_namespace WHERE nspname = 'public'");
  }

  @Test
  void restoresRowWhoseTextIsFourTimesItsSize() throws Exception {
    runSql("CREATE TABLE t (a text[]);\nINSERT INTO t VALUES (ARRAY[repeat('\\', 4300000)])");
    assertSameAfterRestore("SELECT md5(a[1]) FROM t");
  }

  @Test
  void restoresRowThatAnAddedDefaultTakesPastTheRowLimit() throws Exception {
    runSql(
        """
        CREATE TABLE t (a text);
        INSERT INTO t VALUES (repeat('a', 8388000));
        ALTER TABLE t ADD b text DEFAULT repeat('b', 2000)""");
    assertSameAfterRestore("SELECT md5(a) || md5(b) FROM t");
  }

  @Test
  void restoresRowWhoseTextExceedsTheLineLimit() throws Exception {
    runSql(
        """
        CREATE TYPE label AS ENUM ('a');
        CREATE TABLE t (a label[], b label[]);
        INSERT INTO t (a) VALUES (('{' || repeat('a,', 265000) || 'a}')::label[]);
        UPDATE t SET b = a;
        ALTER TYPE label RENAME VALUE 'a' TO '%s'"""
            .formatted("a".repeat(63)));
    assertSameAfterRestore("SELECT cardinality(a) + cardinality(b) FROM t");
  }

  @Test
  void restoresLongArraysWhoseElementsNeedQuotes() throws Exception {
    runSql(
        """
        CREATE TABLE t (a text, b text[], c integer, d text[]);
        INSERT INTO t (a, b) SELECT repeat('a,', 500000),
          array_agg(nullif(repeat(E'a,"b\\\\",\\t}{é', i % 100), '')) FROM generate_series(1, 3000) i;
        UPDATE t SET d = b""");
    assertSameAfterRestore("SELECT md5(a) || md5(b::text) || (c IS NULL) || md5(d::text) FROM t");
  }

  /** Each stored text has the 100 levels of parentheses that an expression may have. */
  @Test
  void restoresExpressionsAtTheNestingLimit() throws Exception {
    runSql(
        "CREATE TABLE t (a integer DEFAULT 1%s CHECK (a%s > 0))"
            .formatted(" + 1".repeat(100), " + a".repeat(99)));
    runSql("CREATE INDEX ON t ((a%s))".formatted(" + a".repeat(100)));
    assertSameAfterRestore("INSERT INTO t DEFAULT VALUES RETURNING a");
  }

  @Test
  void restoresCheckAtTheDepthLimitOfTheParseTree() throws Exception {
    runSql("CREATE TABLE t (a integer)");
    runSql("ALTER TABLE t ADD CHECK (%sa%s > 0)".formatted("abs(".repeat(97), ")".repeat(97)));
    assertSameAfterRestore(
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'");
  }

  @Test
  void restoresCheckThatDependsOnTheTimeZone() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t (a timestamptz, b date, CHECK (b = a::date));
        INSERT INTO t VALUES ('2020-01-01 01:00', '2020-01-01')""");
    assertSameAfterRestore("SELECT b FROM t");
  }

  @Test
  void keepsOnlyTheChecksValidatedThatHoldInUtcAndLater() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t (a timestamptz, b date, c timestamp,
          CONSTRAINT zoned CHECK (extract(hour FROM a) = 1), CONSTRAINT ordered CHECK (a < c),
          CONSTRAINT future CHECK (c > now()), CONSTRAINT future_day CHECK (c::date >= current_date),
          CONSTRAINT past CHECK (a <= now() AND b < current_date AND b::text <> 'now()'));
        INSERT INTO t VALUES ('2020-01-01 01:00', '2020-01-01', localtimestamp + interval '2 days')""");

    restoreDump(createDump());

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("future=false future_day=false ordered=true past=true zoned=false");
  }

  @Test
  void dumpsChecksThatRaiseAnErrorInUtcOrLaterAsNotValid() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t (a timestamptz, b int,
          CONSTRAINT divided CHECK (24 / extract(hour FROM a) > 0), CONSTRAINT past CHECK (a < now()),
          CONSTRAINT narrowed CHECK (b <= (current_date - a::date)::smallint));
        INSERT INTO t VALUES ('2020-01-01 09:00', 0)""");

    assertSameAfterRestore("SELECT count(*) FROM t");

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("divided=false narrowed=false past=true");
  }

  @Test
  void dumpsCheckOfAMaximumAgeAsNotValid() throws Exception {
    runSql(
        """
        CREATE TABLE t (a date, CONSTRAINT young CHECK (extract(year FROM age(a::timestamp(0))) < 18),
          CONSTRAINT born CHECK (age(a) >= '0 days'), CONSTRAINT fixed CHECK (age(a + 1, a) < '2 days'));
        INSERT INTO t VALUES (current_date - 10)""");

    restoreDump(createDump());

    assertThat(queryValue(CHECK_VALIDITY_QUERY)).isEqualTo("born=true fixed=true young=false");
  }

  @Test
  void restoresDomainCheckThatDependsOnTheTimeZone() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE DOMAIN night AS timestamptz CHECK (extract(hour FROM VALUE) = 1);
        CREATE TABLE t (a night);
        INSERT INTO t VALUES ('2020-01-01 01:00')""");
    assertSameAfterRestore("SELECT count(*) FROM t");
  }

  @Test
  void keepsOnlyTheDomainChecksValidatedThatAllRowsSatisfy() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE DOMAIN "Night" AS timestamptz CONSTRAINT zoned CHECK (VALUE::time < '12:00')
          CONSTRAINT past CHECK (VALUE < now());
        CREATE DOMAIN deadline AS date CONSTRAINT future CHECK (VALUE > current_date);
        CREATE DOMAIN unused AS date CONSTRAINT unused CHECK (VALUE > current_date);
        CREATE DOMAIN amount AS int;
        CREATE TABLE t (a "Night", "B" "Night", c deadline, d amount, CONSTRAINT dated CHECK ("B"::date > '2019-12-31'));
        CREATE VIEW v AS SELECT * FROM t;
        INSERT INTO t VALUES (NULL, '2020-01-01 01:00', current_date + 2, -1);
        ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID""");

    restoreDump(createDump());
    assertSameAfterRestore("SELECT t::text FROM t");

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("dated=false future=false past=true positive=false unused=true zoned=false");
    assertThatThrownBy(() -> runSql("INSERT INTO t (c) VALUES ('2020-01-01')"))
        .hasMessageContaining("future");
  }

  @Test
  void dumpsChecksThatReadTheUserOrASettingAsNotValid() throws Exception {
    runSql(
        """
        SET app.tenant = 'a';
        CREATE DOMAIN tenant AS text CONSTRAINT own_tenant CHECK (VALUE = current_setting('app.tenant'));
        CREATE TABLE t (a tenant, "user" text, CONSTRAINT own_row CHECK ("user" = current_user),
          CONSTRAINT configured CHECK (a = current_setting('app.tenant')), CONSTRAINT named CHECK ("user" <> 'user'));
        INSERT INTO t VALUES ('a', current_user)""");

    assertSameAfterRestore("SELECT t::text FROM t");

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("configured=false named=true own_row=false own_tenant=false");
  }

  @Test
  void dumpsChecksThatReadAPeriodicFieldOfTheClockAsNotValid() throws Exception {
    runSql(
        """
        CREATE TABLE t (a time, b int, c date, CONSTRAINT time_of_day CHECK (a >= localtime),
          CONSTRAINT cast_clock CHECK (a >= now()::time), CONSTRAINT weekday CHECK (b > extract(dow FROM current_date)),
          CONSTRAINT past_year CHECK (b <= extract(year FROM now())), CONSTRAINT stored CHECK (extract(day FROM c) = 1));
        INSERT INTO t VALUES ('24:00', 7, '2020-01-01')""");

    restoreDump(createDump());

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("cast_clock=false past_year=true stored=true time_of_day=false weekday=false");
  }

  @Test
  void testsSessionDependentChecksThatNameARelation() throws Exception {
    runSql(
        """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t (a timestamptz, b oid, CONSTRAINT zoned CHECK (a::date = '2020-01-02' OR b = 'public.t'::regclass),
          CONSTRAINT absolute CHECK (a > '2020-01-01' OR b = 'public.t'::regclass),
          CONSTRAINT unresolved CHECK (a > '2020-01-01' AND b <> 't'::text::regclass));
        INSERT INTO t VALUES ('2020-01-02 01:00', 0)""");

    restoreDump(createDump());

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("absolute=true unresolved=false zoned=false");
  }

  @Test
  void dumpsACheckThatDependsOnTheIntervalStyleAsNotValid() throws Exception {
    runSql(
        """
        CREATE TABLE t (a interval CONSTRAINT iso_style CHECK (a::text LIKE 'P%'), CONSTRAINT positive CHECK (a > '0'));
        SET IntervalStyle = iso_8601;
        INSERT INTO t VALUES ('1 day')""");

    String dump = createDump();
    restoreDump(dump);

    assertThat(dump).contains("\nP1D\n");
    assertThat(queryValue(CHECK_VALIDITY_QUERY)).isEqualTo("iso_style=false positive=true");
  }

  @Test
  void dumpsACheckOnTheTextOfAComputedIntervalAsNotValid() throws Exception {
    runSql(
        """
        CREATE TABLE t (a timestamp, b timestamp, c int, CONSTRAINT difference CHECK ((b - a)::text LIKE 'P%'),
          CONSTRAINT product CHECK ((c * interval '1 day')::text LIKE 'P%'), CONSTRAINT sorted CHECK (a < b));
        SET IntervalStyle = iso_8601;
        INSERT INTO t VALUES ('2020-01-01', '2020-01-03', 1)""");

    restoreDump(createDump());

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("difference=false product=false sorted=true");
  }

  /** {@code released_rows} has a row that satisfied all checks of {@code t} in release 0.4.0. */
  @Test
  void dumpsSearchChecksThatRowsOfTheLastReleaseFailAsNotValid() throws Exception {
    runSql(
        """
        CREATE TABLE t (p tsquery, q tsquery, body text, CONSTRAINT different CHECK (p <> q),
          CONSTRAINT has_name CHECK (to_tsvector('simple', body) @@ 'ann'), CONSTRAINT present CHECK (p IS NOT NULL));
        CREATE TABLE released_rows (p tsquery, q tsquery, body text);
        INSERT INTO released_rows VALUES ('a', 'a:*', 'ann@one.org_bob@two.org')""");
    var output = new StringWriter();

    Dump.writeDump(() -> redirectReads(Connection.class, cluster.connect(0)), output, _ -> {});
    restoreDump(output.toString());

    assertThat(queryValue(CHECK_VALIDITY_QUERY))
        .isEqualTo("different=false has_name=false present=true");
  }

  /**
   * Returns a proxy of a connection or statement that reads {@code released_rows} for {@code t}.
   */
  private static <T> T redirectReads(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("executeQuery")) {
            arguments[0] =
                arguments[0].toString().replaceAll("FROM public\\.t$", "FROM public.released_rows");
          }
          Object result = invokeMethod(target, method, arguments);
          return result instanceof Statement statement
              ? redirectReads(Statement.class, statement)
              : result;
        };
    return createProxy(type, handler);
  }

  @Test
  void omitsTheTablesOfAnImportThatFollows() throws Exception {
    String dump;
    try (var session = new SqlSession(cluster.connect(0))) {
      var lock = new LockSession(session);
      lock.replaceLock("following", /* allowsReads= */ true);
      session.execute(
          """
          CREATE SCHEMA kindb_import; CREATE TABLE kindb_import.status (id int PRIMARY KEY);
          CREATE TABLE t (id int PRIMARY KEY)""");
      try {
        dump = createDump();
      } finally {
        lock.discardAndUnlock();
      }
    }
    assertThat(dump).contains("COPY public.t").doesNotContain("kindb_import");
  }

  @Test
  void restoresDefaultsThatCallFunctions() throws Exception {
    runSql(
        """
        CREATE FUNCTION create_token() RETURNS text LANGUAGE sql AS $$SELECT 'a'$$;
        CREATE FUNCTION create_token(a int, OUT b int, OUT c int) LANGUAGE sql AS 'SELECT 1, 2';
        CREATE DOMAIN token AS text DEFAULT create_token();
        CREATE TABLE t (a token, b text DEFAULT create_token())""");
    assertSameAfterRestore("INSERT INTO t DEFAULT VALUES RETURNING a || b");
  }

  @Test
  void runsTheTimestampTriggersOfTheReferencesThatItClears() throws Exception {
    runSql(
        """
        CREATE TABLE roots (id integer PRIMARY KEY);
        CREATE TABLE links (id integer PRIMARY KEY, root_id integer REFERENCES roots ON DELETE CASCADE);
        CREATE TABLE notes (link_id integer REFERENCES links ON DELETE SET NULL, updated_at timestamptz(3));
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION touch()""");
    String script =
        START_CASCADE.replace(
            "SET cascade_wait",
            "INSERT INTO notes SELECT id, '2000-01-01' FROM links WHERE id % 10 = 0;\nSET cascade_wait");

    restoreDump(createDumpAfterScript(script, 1));

    assertThat(
            queryValue("SELECT bool_and(link_id IS NULL AND updated_at > '2001-01-01') FROM notes"))
        .isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "NO ACTION"})
  void restoresRowsWhoseParentsAreLost(String action) throws Exception {
    runSql(LINKS.replace("CASCADE", action));
    runSql("ALTER TABLE roots RENAME TO \"incomplete_Roots\"");
    var output = new StringWriter();
    Dump.writeDump(
        () -> emulateValidatedKeys(Connection.class, cluster.connect(0)),
        output,
        (ThrowingConsumer<String>)
            message -> {
              if (message.contains("drop the foreign keys to it")) {
                runSql("ALTER TABLE links DROP CONSTRAINT links_root_id_fkey");
              }
            });

    restoreDump(output.toString());

    assertThat(queryValue("SELECT array_agg(root_id ORDER BY id) FROM links")).isEqualTo("{99,7}");
  }

  @Test
  void keepsKeyToAnIncompleteTableValidatedIfNoParentIsLost() throws Exception {
    runSql(
        """
        CREATE TABLE incomplete_t (id integer PRIMARY KEY, a integer REFERENCES incomplete_t);
        INSERT INTO incomplete_t VALUES (1, NULL), (2, 1)""");
    assertSameAfterRestore("SELECT convalidated FROM pg_constraint WHERE contype = 'f'");
  }

  @Test
  void omitsPendingDeleteRowsOfAKeyToAnIncompleteTable() throws Exception {
    runSql(
        """
        CREATE TABLE incomplete_roots (id integer PRIMARY KEY);
        CREATE TABLE links (id integer PRIMARY KEY,
          root_id integer REFERENCES incomplete_roots ON DELETE CASCADE)""");
    restoreDump(createDumpAfterScript(START_CASCADE.replace("roots", "incomplete_roots"), 1));
    assertThat(queryValue("SELECT count(*) FROM links")).isEqualTo("0");
    assertThat(queryValue("SELECT convalidated FROM pg_constraint WHERE contype = 'f'"))
        .isEqualTo("t");
  }

  @Test
  void restoresRegclassCheckAfterARename() throws Exception {
    runSql("CREATE TABLE p (id integer)");
    runSql("CREATE TABLE a (source text CHECK (source <> 'p'::regclass::text))");
    runSql("INSERT INTO a VALUES ('other');\nALTER TABLE p RENAME TO q");
    assertSameAfterRestore(
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'");
  }

  /** Release 0.2.0 stored no schema in such a constant, even if the relation existed. */
  @ParameterizedTest
  @ValueSource(strings = {"p", "pg_search_documents"})
  void restoresCheckThatNamesARelationWithoutItsSchema(String name) throws Exception {
    runSql(
        """
        CREATE TABLE t (a text CHECK (a <> '%1$s'::regclass::text));
        CREATE SCHEMA other;
        CREATE TABLE other.%1$s (id integer);
        SET search_path = public, other;
        INSERT INTO t VALUES ('a');
        DROP SCHEMA other CASCADE"""
            .formatted(name));
    assertSameAfterRestore("SELECT a || conname FROM t, pg_constraint WHERE contype = 'c'");
  }

  @Test
  void restoresCheckThatNamesASystemRelation() throws Exception {
    runSql("CREATE TABLE t (a text CHECK (a <> 'pg_class'::regclass::text))");
    assertSameAfterRestore(
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'");
  }

  @Test
  void restoresCheckThatNamesAnIndex() throws Exception {
    runSql("CREATE TABLE p (id integer UNIQUE)");
    runSql("CREATE TABLE a (source text CHECK (source <> 'p_id_key'::regclass::text))");
    runSql("INSERT INTO a VALUES ('other')");
    assertSameAfterRestore("SELECT source, conname FROM a, pg_constraint WHERE contype = 'c'");
  }

  /** The program that reads a dump's output may pause for any time. */
  @Test
  void disablesTheStallTimeout() throws Exception {
    createInterceptedDump(
        (statement, beginSql, _) -> {
          try (ResultSet rows = statement.executeQuery("SHOW client_stall_timeout")) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo("0");
          }
          statement.execute(beginSql);
        });
  }

  @Test
  void dumpsMoreColumnsThanTheServerCanSort() throws Exception {
    String columns =
        IntStream.range(0, 1_500)
            .mapToObj("column%d text DEFAULT ''"::formatted)
            .collect(Collectors.joining(", "));
    for (int index = 0; index < 24; index++) {
      runSql("CREATE TABLE t%d (%s)".formatted(index, columns));
    }
    assertThat(createDump().lines().filter(line -> line.contains(" text DEFAULT ")).count())
        .isEqualTo(36_000);
  }

  @Test
  void omitsPendingDeleteRowsOfAKeyWhoseParentIsAbsentAtTwoSnapshots() throws Exception {
    runSql(LINKS);
    assertThat(countLinksDumpedDuringCascades(2)).isEqualTo(1);
  }

  @Test
  void omitsPendingDeleteRowsOfAKeyThatIsCreatedAndDeletedBeforeEverySnapshot() throws Exception {
    runSql(LINKS);
    assertThat(countLinksDumpedDuringCascades(Integer.MAX_VALUE)).isEqualTo(1);
  }

  @Test
  void dumpsWhileDanglingRowsAreDeleted() throws Exception {
    runSql(DANGLING_LINKS);
    String dump = createInterceptedDump(DumpTest::beginAfterDanglingRowDelete);
    assertThat(dump.lines().filter(line -> line.startsWith("-")))
        .contains("-20\t20")
        .doesNotContain("-1\t1");
  }

  @Test
  void omitsPendingDeleteRowsOfAKeyThatGrowsJustBeforeTheSnapshot() throws Exception {
    runSql(DANGLING_LINKS);
    runSql("DELETE FROM links WHERE id > 15000;\nDELETE FROM links WHERE id > 0");
    String dump =
        createInterceptedDump(
            (statement, beginSql, snapshotNumber) -> {
              if (snapshotNumber == 1) {
                runSql(START_CASCADE.replace("99", "20"));
              }
              beginAfterDanglingRowDelete(statement, beginSql, snapshotNumber);
            });
    assertThat(dump.lines().filter(line -> line.endsWith("\t20")).count()).isZero();
  }

  @Test
  void omitsPendingDeleteRowsOfAConfirmedKeyWhoseCascadeIsRunning() throws Exception {
    runSql(DANGLING_LINKS);
    runSql(CHAIN);
    assertThat(countRowsDumpedAfterLateCascade("SELECT 1")).isZero();
  }

  @Test
  void omitsPendingDeleteRowsOfAConfirmedKeyWhoseCascadeEndsJustAfterTheSnapshot()
      throws Exception {
    for (int index = 0; index < 5; index++) {
      runSql(DANGLING_LINKS);
      // The INSERT waits for the end of the key's cascade.
      assertThat(countRowsDumpedAfterLateCascade("INSERT INTO roots VALUES (99)")).isZero();
      dropTables();
    }
  }

  @Test
  void keepsSnapshotDuringUnrelatedCascadeWhileDanglingRowsAreDeleted() throws Exception {
    runSql(DANGLING_LINKS);
    runSql(CHAIN);
    String dump =
        createInterceptedDump(
            (statement, beginSql, snapshotNumber) -> {
              if (snapshotNumber == 1) {
                runSql("SET cascade_wait = 0;\nDELETE FROM roots");
              }
              beginAfterDanglingRowDelete(statement, beginSql, snapshotNumber);
            });
    assertThat(dump.lines().filter(line -> line.startsWith("-"))).contains("-2\t2");
  }

  @Test
  void storesEachDanglingKeyOnce() throws Exception {
    runSql("CREATE TABLE roots (id integer PRIMARY KEY);\nCREATE TABLE t (id integer PRIMARY KEY)");
    for (int start = 0; start < 300_000; start += 10_000) {
      runSql("INSERT INTO t SELECT generate_series(%d, %d)".formatted(start, start + 9_999));
    }
    runSql("ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES roots ON DELETE CASCADE NOT VALID");
    assertThat(runDumpProcess("-Xmx48m", "--file " + directory.resolve("dump.sql")))
        .contains("Dumped 300,000 rows");
  }

  /** The two keys have the same 64-bit komihash. */
  @Test
  void omitsPendingDeleteRowsWhoseKeyHasTheHashOfAnotherParent() throws Exception {
    runSql(
        """
        CREATE TABLE roots (id text PRIMARY KEY);
        CREATE TABLE links (id integer PRIMARY KEY, root_id text REFERENCES roots ON DELETE CASCADE);
        INSERT INTO roots VALUES ('lhccfkgnnikmlnbl')""");
    String script =
        """
        INSERT INTO roots VALUES ('gbgbiehbaiihkegk');
        INSERT INTO links SELECT i, 'gbgbiehbaiihkegk' FROM generate_series(1, 10000) i;
        INSERT INTO links SELECT i, 'gbgbiehbaiihkegk' FROM generate_series(10001, 20000) i;
        SET cascade_wait = 0;
        DELETE FROM roots WHERE id < 'h'""";
    assertThat(
            createDumpAfterScript(script, 1)
                .lines()
                .filter(line -> line.contains("gbgbiehbaiihkegk"))
                .count())
        .isZero();
  }

  /** Without probes, a command never learns that its node's machine has failed. */
  @Test
  void connectionProbesAnIdleNodeWithinSeconds() throws Exception {
    try (Connection connection = cluster.connect(0)) {
      assertThat(connection)
          .extracting("queryExecutor.pgStream.socket")
          .isInstanceOfSatisfying(
              Socket.class,
              (ThrowingConsumer<Socket>)
                  socket -> {
                    assertThat(socket.getKeepAlive()).isTrue();
                    assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)).isEqualTo(10);
                  });
    }
  }

  @Test
  void removesItsPartialFileAfterSigterm(@TempDir Path outputDirectory) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Process process =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "dump",
                  "--host",
                  "localhost:" + server.getLocalPort(),
                  "--file",
                  outputDirectory.resolve("dump.sql").toString())
              .start();
      try (Socket _ = server.accept()) {
        process.destroy();
        process.waitFor();
      }
    }
    assertThat(outputDirectory).isEmptyDirectory();
  }

  @Test
  void restoreRepeatsItsCheckAfterASerializationFailure() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("script.sql"),
            "CREATE TABLE t (a integer);\nALTER TABLE t ADD CHECK (random() > a);\n");
    var callCount = new AtomicInteger();
    StatementInterceptor failOnce =
        (statement, sql, callNumber) -> {
          if (callNumber == 1) {
            throw new SQLException("injected failure", "40001");
          }
          statement.execute(sql);
        };

    assertThatThrownBy(
            () ->
                Restore.runScript(
                    () ->
                        interceptStatements(
                            Connection.class,
                            cluster.connect(0),
                            "CREATE TABLE",
                            failOnce,
                            callCount),
                    file,
                    1,
                    _ -> {}))
        .hasMessageContaining("nothing was restored");
  }

  @Test
  void readsPasswordFromAPipe() throws Exception {
    assertThat(runDumpProcess("-Duser.language=en", "--password-file <(echo secret)"))
        .contains("Dumped 0 rows");
  }

  @Test
  void dumpsInALocaleWithOtherDigits() throws Exception {
    runSql("CREATE TABLE t (id integer PRIMARY KEY, a integer REFERENCES t ON DELETE CASCADE)");
    assertThat(runDumpProcess("-Duser.language=fa", "")).contains("Dumped 0 rows");
  }

  private static String runDumpProcess(String jvmOptions, String options) throws Exception {
    return Programs.runProgram(
        List.of(
            "bash",
            "-c",
            "\"$0/bin/java\" -cp \"$1\" %s %s dump --host %s %s"
                .formatted(jvmOptions, Main.class.getName(), cluster.getAddress(0), options),
            System.getProperty("java.home"),
            System.getProperty("java.class.path")));
  }

  /** Starts a cascade just before each of the first {@code cascadeCount} snapshots. */
  private static long countLinksDumpedDuringCascades(int cascadeCount) throws Exception {
    return createDumpAfterScript(START_CASCADE, cascadeCount)
        .lines()
        .filter(line -> line.contains("\t"))
        .count();
  }

  /** Runs {@code script} just before each of the dump's first {@code runCount} snapshots. */
  private static String createDumpAfterScript(String script, int runCount) throws Exception {
    return createInterceptedDump(
        (statement, beginSql, snapshotNumber) -> {
          if (snapshotNumber <= runCount) {
            beginDuringCascade(statement, beginSql, script);
          } else {
            statement.execute(beginSql);
          }
        });
  }

  /** Counts the links of a root that is created and deleted just before the first snapshot. */
  private static long countRowsDumpedAfterLateCascade(String afterSnapshotScript) throws Exception {
    String script = "INSERT INTO roots VALUES (99);\nSET cascade_wait = 0;\nDELETE FROM roots";
    return createInterceptedDump(
            (statement, beginSql, snapshotNumber) -> {
              if (snapshotNumber == 1) {
                runSql(script);
                statement.execute(beginSql);
                statement.execute("SELECT 1");
                runSql(afterSnapshotScript);
              } else {
                beginAfterDanglingRowDelete(statement, beginSql, snapshotNumber);
              }
            })
        .lines()
        .filter(line -> line.endsWith("\t99"))
        .count();
  }

  private static void beginAfterDanglingRowDelete(
      Statement statement, String beginSql, int snapshotNumber) throws SQLException {
    runSql("DELETE FROM links WHERE id = " + -snapshotNumber);
    statement.execute(beginSql);
  }

  private interface StatementInterceptor {
    void runStatement(Statement statement, String beginSql, int snapshotNumber) throws SQLException;
  }

  private static String createInterceptedDump(StatementInterceptor interceptor) throws Exception {
    var snapshotCount = new AtomicInteger();
    var output = new StringWriter();
    Dump.writeDump(
        () ->
            interceptStatements(
                Connection.class, cluster.connect(0), "BEGIN", interceptor, snapshotCount),
        output,
        _ -> {});
    return output.toString();
  }

  /**
   * Runs {@code script} and {@code beginSql} until the snapshot precedes the end of the script's
   * cascade, which removes the links with positive ids.
   */
  private static void beginDuringCascade(Statement statement, String beginSql, String script)
      throws SQLException {
    while (true) {
      runSql(script);
      statement.execute(beginSql);
      try (ResultSet rows =
          statement.executeQuery("SELECT FROM public.links WHERE id > 0 LIMIT 1")) {
        if (rows.next()) {
          return;
        }
      }
      statement.execute("ROLLBACK");
    }
  }

  /**
   * Returns a proxy of a connection or statement that passes SQL with {@code prefix} to {@code
   * interceptor}.
   */
  private static <T> T interceptStatements(
      Class<T> type,
      T target,
      String prefix,
      StatementInterceptor interceptor,
      AtomicInteger snapshotCount) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("execute") && arguments[0].toString().startsWith(prefix)) {
            interceptor.runStatement(
                (Statement) target, (String) arguments[0], snapshotCount.incrementAndGet());
            return false;
          }
          Object result = invokeMethod(target, method, arguments);
          return result instanceof Statement statement
              ? interceptStatements(Statement.class, statement, prefix, interceptor, snapshotCount)
              : result;
        };
    return createProxy(type, handler);
  }

  @Test
  void cascadeFromATableWithThePrefixIncompleteNeedsOneSnapshot() throws Exception {
    runSql("CREATE TABLE incomplete_roots (id integer PRIMARY KEY)");
    runSql(
        "CREATE TABLE links (id integer PRIMARY KEY, root_id integer REFERENCES incomplete_roots ON DELETE CASCADE)");

    restoreDump(
        createInterceptedDump(
            (statement, beginSql, snapshotNumber) -> {
              assertThat(snapshotNumber).isEqualTo(1);
              beginDuringCascade(
                  statement, beginSql, START_CASCADE.replace("roots", "incomplete_roots"));
            }));

    assertThat(queryValue("SELECT count(*) FROM links")).isEqualTo("0");
  }

  /**
   * Returns a proxy of a connection or statement that reports each key as validated. Its dangling
   * rows then look like those whose parents a partition has lost.
   */
  private static <T> T emulateValidatedKeys(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().startsWith("execute")) {
            arguments[0] =
                arguments[0]
                    .toString()
                    .replace("convalidated,", "true AS convalidated,")
                    .replace(
                        "pg_get_constraintdef(oid)",
                        "replace(pg_get_constraintdef(oid), ' NOT VALID', '')");
          }
          Object result = invokeMethod(target, method, arguments);
          return result instanceof Statement statement
              ? emulateValidatedKeys(Statement.class, statement)
              : result;
        };
    return createProxy(type, handler);
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(DumpTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static String createDump() throws Exception {
    var output = new StringWriter();
    Dump.writeDump(() -> cluster.connect(0), output, _ -> {});
    return output.toString();
  }

  private void assertSameAfterRestore(String query) throws Exception {
    String expected = queryValue(query);
    restoreDump(createDump());
    assertThat(queryValue(query)).isEqualTo(expected);
  }

  private void restoreDump(String dump) throws Exception {
    Path file = Files.writeString(directory.resolve("dump.sql"), dump);
    dropTables();
    TestCluster.Result result =
        TestCluster.runCommand("restore", "--host", cluster.getAddress(0), "--file", file);
    assertThat(result.exitStatus()).as(result.output()).isZero();
  }

  private static String queryValue(String query) throws SQLException {
    try (Connection connection = cluster.connect(0);
        ResultSet rows = connection.createStatement().executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }

  /** Runs each statement of {@code script} in its own transaction. */
  private static void runSql(String script) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      for (String sql : script.split(";\n", -1)) {
        statement.execute(sql);
      }
    }
  }
}
