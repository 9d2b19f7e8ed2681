package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlState;
import io.kindb.sql.session.ResultColumn;
import io.kindb.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual sequences of a session's messages give PostgreSQL's results. */
class SessionCompatibilityTest extends TwoSessionTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"", "-- ping", ";"})
  void emptyQueryCommitsAPipeline(String sql) {
    client.executeQuery("CREATE TABLE t (id int)");
    client.prepare("", "INSERT INTO t VALUES (1)");
    client.executePrepared("", /* syncFollows= */ false);

    client.executeQuery(sql);

    assertThat(other.queryValue("SELECT count(*) FROM t")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"request.jwt.sub", "request.\"JWT\".claim.role", "local.a.b"})
  void settingNameHasMoreThanTwoParts(String name) {
    client.executeQuery("SET %s = '7'".formatted(name));
    client.executeQuery("BEGIN; SET LOCAL %s TO 8".formatted(name));
    assertThat(client.queryValue("SELECT current_setting('%s')".formatted(name.replace("\"", ""))))
        .isEqualTo("8");
    client.executeQuery("COMMIT");
    assertThat(client.queryValue("SHOW " + name)).isEqualTo("7");

    client.executeQuery("RESET " + name);

    assertThat(client.queryValue("SHOW " + name)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SHOW", "SET LOCAL", "SHOW a.b.", "SHOW a.b.'c'", "CREATE SCHEMA a b"})
  void refusesAMalformedName(String sql) {
    assertFails(SqlState.SYNTAX_ERROR, () -> client.executeQuery(sql));
  }

  @Test
  void reportsSchemaElementsAsUnsupported() {
    assertFails(
        SqlState.FEATURE_NOT_SUPPORTED,
        () -> client.executeQuery("CREATE SCHEMA archive CREATE TABLE notes (id int)"));
  }

  @Test
  void currentSchemasIncludeAnExplicitPgCatalog() {
    client.executeQuery("SET search_path = absent, pg_catalog, public");
    assertThat(client.queryValue("SELECT current_schema")).isEqualTo("pg_catalog");

    client.executeQuery("SET search_path = public, pg_catalog");
    assertThat(client.queryValue("SELECT current_schemas(true)")).isEqualTo("{public,pg_catalog}");
  }

  @Test
  void autocommitQueryCannotLeaveReadOnlyMode() {
    client.executeQuery("SET default_transaction_read_only = on");

    assertFails(
        SqlState.ACTIVE_SQL_TRANSACTION,
        () -> client.executeQuery("SELECT set_config('transaction_read_only', 'off', false)"));

    client.executeQuery("SELECT 1");
    client.executeQuery("BEGIN READ WRITE");
  }

  @Test
  void rowLimitPostponesTheErrorOfALaterRow() {
    assertThatCode(() -> executeWithLimit("SELECT 1 / (3 - g) FROM generate_series(1, 5) g", 1))
        .doesNotThrowAnyException();
  }

  @Test
  void fetchWithARowLimitMovesByItsWholeCount() {
    client.executeQuery("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 10)");

    executeWithLimit("FETCH 5 c", 2);

    assertThat(client.queryValue("FETCH 1 c")).isEqualTo("6");
  }

  @Test
  void preparedLiteralKeepsTheTimeZoneOfItsParse() {
    client.prepare("epoch", "SELECT extract(epoch FROM timestamptz '1970-01-01')::int");
    client.executeQuery("SET TimeZone = 'Asia/Tokyo'");

    client.executePrepared("epoch", /* syncFollows= */ true);

    assertThat(client.rows).containsExactly(List.of("0"));
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, projects",
    "READ COMMITTED, projects ON DELETE CASCADE ON UPDATE CASCADE",
    "READ COMMITTED, projects (code) ON DELETE SET NULL",
    "REPEATABLE READ, projects",
    "REPEATABLE READ, projects (code) ON DELETE CASCADE"
  })
  void primaryKeyUpdateDoesNotLockTheParent(String isolationLevel, String reference) {
    client.executeQuery(
        """
        CREATE TABLE projects (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES %s);
        INSERT INTO projects VALUES (1, 1), (2, 2); INSERT INTO tasks VALUES (1, 1), (2, 1)"""
            .formatted(reference));

    client.executeQuery(
        "BEGIN ISOLATION LEVEL %s; UPDATE tasks SET id = id + 10, project_id = id"
            .formatted(isolationLevel));

    assertThat(other.executeQuery("BEGIN; SELECT id FROM projects FOR UPDATE SKIP LOCKED"))
        .containsExactly(List.of("1"));
    client.executeQuery("COMMIT");
    assertThat(client.executeQuery("UPDATE tasks SET id = 21 WHERE id = 11 RETURNING id"))
        .containsExactly(List.of("21"));
  }

  @Test
  void comparesATimestampWithAnArrayOfLaterDates() {
    assertThatCode(
            () -> client.executeQuery("SELECT localtimestamp = ANY (ARRAY[date '5000000-01-01'])"))
        .doesNotThrowAnyException();
  }

  @Test
  void castOfIndexKeysKeepsTheirLowerBound() {
    client.executeQuery("CREATE TABLE pairs (first int, second int, PRIMARY KEY (first, second))");

    assertThat(
            client.executeQuery(
                """
                SELECT keys[1], keys, array_position(keys, 2::int2), 2 = ANY (indkey::int[])
                FROM (SELECT indkey, indkey::int2[] AS keys FROM pg_index WHERE indrelid = 'pairs'::regclass) AS i
                """))
        .containsExactly(List.of("2", "[0:1]={1,2}", "1", "t"));
    assertFails(
        SqlState.FEATURE_NOT_SUPPORTED,
        () -> client.executeQuery("SELECT indkey::int2[] = '{1,2}'::int2[] FROM pg_index"));
  }

  @Test
  void arrayFunctionsKeepTheLowerBoundOfAVector() {
    client.executeQuery("CREATE TABLE links (a int, b int, PRIMARY KEY (a, b))");

    assertThat(
            client.executeQuery(
                """
                SELECT array_position(indkey, 2), array_position(indkey::int2[], 2), (array_remove(indkey::int[], 0))[1],
                  array_append(indkey::int[], 5), array_prepend(5, indkey::int[]), ARRAY[5] || indkey::int[]
                FROM pg_index WHERE indrelid = 'links'::regclass
                """))
        .containsExactly(List.of("1", "1", "2", "[0:2]={1,2,5}", "[0:2]={5,1,2}", "{5,1,2}"));
  }

  @Test
  void laterArrayElementsSortBetweenTheLastTimestampAndInfinity() {
    assertThat(
            client.executeQuery(
                """
                SELECT t < ALL (dates), t > ANY (dates), t = ANY (dates), t = ANY (dates || NULL::date)
                FROM (VALUES (timestamp '294276-12-31'), ('infinity')) v (t),
                  (VALUES (ARRAY[date '5000000-01-01'])) a (dates)
                ORDER BY t"""))
        .containsExactly(Arrays.asList("t", "f", "f", null), Arrays.asList("f", "t", "f", null));
  }

  @Test
  void userKeywordsNameTheirColumns() {
    client.prepare("", "SELECT current_role, user, current_user");

    assertThat(client.session.describeStatement("").columns())
        .extracting(ResultColumn::name)
        .containsExactly("current_role", "user", "current_user");
    assertThat(client.queryValue("SELECT current_role || user")).isEqualTo("kindbkindb");
  }

  @Test
  void stringArraysHaveTheDefaultCollation() {
    client.executeQuery("CREATE TABLE posts (tags text[], scores int[])");

    assertThat(
            client.executeQuery(
                """
                SELECT attcollation, typcollation FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
                WHERE attrelid = 'posts'::regclass AND attnum > 0 ORDER BY attnum"""))
        .containsExactly(List.of("100", "100"), List.of("0", "0"));
  }

  @Test
  void rangeCatalogHasTheColumnsThatAsyncpgReads() {
    assertThat(client.executeQuery("SELECT rngtypid, rngsubtype, rngmultitypid FROM pg_range"))
        .isEmpty();
  }

  @Test
  @ExpectedFailure("pg_collation has only the default collation")
  void nameTypeHasTheCCollation() {
    assertThat(client.queryValue("SELECT typcollation FROM pg_type WHERE typname = 'name'"))
        .isEqualTo("950");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VACUUM t", "CREATE INDEX CONCURRENTLY ON t (id)"})
  void refusesNontransactionalStatementsAfterAPipelinedWrite(String sql) {
    client.executeQuery("CREATE TABLE t (id int)");
    executeWithoutSync("INSERT INTO t VALUES (1)");

    assertFails(SqlState.ACTIVE_SQL_TRANSACTION, () -> executeWithoutSync(sql));
  }

  @Test
  void concurrentIndexSurvivesALaterErrorInItsPipeline() {
    client.executeQuery("CREATE TABLE t (id int)");
    executeWithoutSync("CREATE INDEX CONCURRENTLY by_id ON t (id)");
    assertThatCode(() -> client.executeQuery("SELECT 1 / 0")).hasMessage("division by zero");

    assertThat(other.executeQuery("SELECT FROM pg_class WHERE relname = 'by_id'")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t ADD CHECK (%s > 0)", "CREATE INDEX ON t ((%s))"})
  void storesAChainOf120Operators(String template) {
    client.executeQuery("CREATE TABLE t (a int)");
    String sql = template.formatted("a" + " + a".repeat(120));

    assertThatCode(() -> client.executeQuery(sql)).doesNotThrowAnyException();
  }

  @Test
  void storedChainKeepsItsAssociation() {
    client.executeQuery(
        "CREATE TABLE t (a int, b int GENERATED ALWAYS AS ((a%s) * 2 - (a - 1)) STORED)"
            .formatted(" - a * 2 + -1".repeat(60)));
    client.executeQuery("ALTER TABLE t RENAME a TO c");

    assertThat(client.queryValue("INSERT INTO t VALUES (3) RETURNING b")).isEqualTo("-836");
  }

  @Test
  void serialColumnBecomesAnIdentityOnlyWithoutItsSequence() {
    client.executeQuery("CREATE TABLE t (id serial)");
    client.executeQuery("ALTER TABLE t ALTER id DROP DEFAULT");
    String sql = "ALTER TABLE t ALTER id ADD GENERATED BY DEFAULT AS IDENTITY";

    assertFails(SqlState.FEATURE_NOT_SUPPORTED, () -> client.executeQuery(sql));

    client.executeQuery("DROP SEQUENCE t_id_seq; " + sql + "; DROP TABLE t");
    assertThat(client.executeQuery("SELECT FROM pg_class WHERE relkind = 'S'")).isEmpty();
  }

  @Test
  void altersSeveralSequenceOptionsAtOnce() {
    client.executeQuery("CREATE TABLE t (id serial, wide_id bigint)");

    client.executeQuery("ALTER SEQUENCE t_id_seq AS bigint CACHE 5 OWNED BY t.wide_id");

    assertThat(client.executeQuery("SELECT seqtypid::regtype, seqcache FROM pg_sequence"))
        .containsExactly(List.of("bigint", "5"));
    assertThat(client.queryValue("SELECT pg_get_serial_sequence('t', 'wide_id')"))
        .isEqualTo("public.t_id_seq");
    assertFails(
        SqlState.SYNTAX_ERROR,
        () -> client.executeQuery("ALTER SEQUENCE t_id_seq CACHE 1 CACHE 2"));
  }

  @Test
  void sessionsThatPrepareOneTextKeepTheirOwnTimeZones() {
    String sql = "SELECT extract(epoch FROM timestamptz '1970-01-01')::int";
    client.prepare("utc", sql);
    client.executeQuery("SET TimeZone = 'Asia/Tokyo'");
    client.prepare("tokyo", sql);
    client.executeQuery("RESET TimeZone");

    client.executePrepared("tokyo", /* syncFollows= */ true);

    assertThat(client.rows).containsExactly(List.of("-32400"));
  }

  @Test
  void createsNoTableIfPgCatalogLeadsTheSearchPath() {
    client.executeQuery("SET search_path = pg_catalog, public");

    assertFails(
        SqlState.INSUFFICIENT_PRIVILEGE, () -> client.executeQuery("CREATE TABLE t (id int)"));
  }

  private void executeWithoutSync(String sql) {
    client.prepare("", sql);
    client.executePrepared("", /* syncFollows= */ false);
  }

  private void executeWithLimit(String sql, int rowLimit) {
    client.prepare("", sql);
    client.session.bind("", "", new Object[0], new short[0]);
    simulation.await(client.session.execute("", rowLimit, /* syncFollows= */ true));
    simulation.await(client.session.sync());
  }
}
