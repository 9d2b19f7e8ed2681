package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlState;
import io.kindb.sql.session.Session;
import io.kindb.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The lifetime and snapshot of portals and statements. PostgreSQL 15 gives the same results, except
 * that its DDL waits for open portals.
 */
class PortalTest extends TwoSessionTestBase {

  private final Session session = client.session;

  @BeforeEach
  void createTable() {
    client.executeQuery("CREATE TABLE t (id bigint PRIMARY KEY)");
    client.executeQuery("INSERT INTO t VALUES (1), (2), (3)");
    client.prepare("all", "SELECT id FROM t ORDER BY id");
  }

  @Test
  void errorClosesOnlyPortalsOfItsSubtransaction() {
    client.executeQuery("BEGIN; INSERT INTO t SELECT generate_series(4, 6000)");
    bindPortal("outer", "all");
    assertThat(fetchIds("outer", 1)).containsExactly("1");
    client.executeQuery("SAVEPOINT s; DELETE FROM t WHERE id = 6000");
    bindPortal("inner", "all");
    assertFails(SqlState.DIVISION_BY_ZERO, () -> client.executeQuery("SELECT 1 / 0"));
    assertFails(SqlState.IN_FAILED_SQL_TRANSACTION, () -> fetchIds("outer", 1));
    client.executeQuery("ROLLBACK TO s");
    assertThat(fetchIds("outer", 0)).hasSize(5999).startsWith("2").endsWith("6000");
    assertFails(SqlState.INVALID_CURSOR_NAME, () -> fetchIds("inner", 1));
  }

  @Test
  void failedPortalReportsItsErrorAtExecuteAndCannotRunAgain() {
    client.executeQuery("BEGIN");
    client.prepare("", "SELECT 1 / (id - 2) FROM t");
    bindPortal("failing", "");
    client.executeQuery("SAVEPOINT s");
    assertFails(SqlState.DIVISION_BY_ZERO, () -> fetchIds("failing", 0));
    client.executeQuery("ROLLBACK TO s");
    assertFails(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> fetchIds("failing", 0));
  }

  @Test
  void queryIgnoresOwnWritesAfterBind() {
    client.executeQuery("BEGIN");
    bindPortal("cursor", "all");
    client.executeQuery("DELETE FROM t WHERE id = 2");
    assertThat(fetchIds("cursor", 0)).containsExactly("1", "2", "3");
  }

  @Test
  void queryIgnoresCommitsAfterBindIsAcknowledged() {
    bindPortal("flushed", "all");
    simulation.await(session.flush());
    other.executeQuery("INSERT INTO t VALUES (4)");
    assertThat(fetchIds("flushed", 0)).containsExactly("1", "2", "3");

    client.executeQuery("BEGIN");
    bindPortal("synced", "all");
    simulation.await(session.sync());
    other.executeQuery("INSERT INTO t VALUES (5)");
    assertThat(fetchIds("synced", 0)).containsExactly("1", "2", "3", "4");
  }

  @Test
  void lockingQueryReadsTheSnapshotOfItsBindAndLocksAtExecute() {
    client.prepare("lock", "SELECT id FROM t ORDER BY id FOR UPDATE");
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");
    simulation.await(session.sync());
    other.executeQuery("INSERT INTO t VALUES (4)");
    other.executeQuery("DELETE FROM t WHERE id = 2");
    client.executeQuery("INSERT INTO t VALUES (5)");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(3);

    assertThat(fetchIds("cursor", 0)).containsExactly("1", "3");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED"))
        .containsExactly(List.of("4"));
  }

  @Test
  void lockingQueryKeepsItsSnapshotAcrossOwnWritesAndUnrelatedDdl() {
    client.executeQuery(
        "CREATE TABLE b (id bigint PRIMARY KEY, n int); INSERT INTO b SELECT generate_series(1, 4), 10");
    client.prepare("lock", "SELECT b.n FROM t JOIN b USING (id) FOR UPDATE OF t");
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");

    client.executeQuery("UPDATE b SET n = 20");
    other.executeQuery("INSERT INTO t VALUES (4)");
    other.executeQuery("CREATE TABLE unrelated (id int)");

    assertThat(fetchIds("cursor", 0)).containsExactly("10", "10", "10");
  }

  @Test
  void lockingQueryReturnsTheNewestVersionOfARowThatItsBlockHasLockedSinceBind() {
    client.executeQuery("ALTER TABLE t ADD n int DEFAULT 0");
    client.prepare("lock", "SELECT n FROM t WHERE n < 9 ORDER BY id FOR UPDATE");
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");
    simulation.await(session.sync());

    other.executeQuery("UPDATE t SET n = 6 + id");
    client.executeQuery("SELECT id FROM t FOR UPDATE");

    assertThat(fetchIds("cursor", 0)).containsExactly("7", "8");
  }

  @Test
  void suspendedQueryIgnoresLaterWrites() {
    client.executeQuery("BEGIN; INSERT INTO t SELECT generate_series(4, 9000)");
    client.prepare("", "SELECT id FROM generate_series(1, 9000) n JOIN t ON id = n");
    bindPortal("cursor", "");
    fetchIds("cursor", 10);

    client.executeQuery("DELETE FROM t");

    assertThat(fetchIds("cursor", 0)).hasSize(8990);
  }

  @Test
  void lockingLookupIgnoresARowThatIsInsertedAfterBind() {
    client.prepare("lock", "SELECT id FROM t WHERE id = 4 FOR UPDATE");
    bindPortal("cursor", "lock");
    simulation.await(session.flush());
    other.executeQuery("INSERT INTO t VALUES (4)");
    assertThat(fetchIds("cursor", 0)).isEmpty();
  }

  @Test
  void lockingPortalThatIsNeverExecutedLeavesTheOtherLocksOfItsBlock() {
    client.prepare("lock", "SELECT id FROM t FOR UPDATE");
    client.executeQuery("BEGIN; SAVEPOINT s");
    bindPortal("closed", "lock");
    client.executeQuery("ROLLBACK TO s");
    bindPortal("open", "lock");
    client.executeQuery("DELETE FROM t WHERE id = 1");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);

    client.executeQuery("COMMIT");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE NOWAIT")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 3"})
  void executeLocksOnlyTheRowsThatItReturns(String limit) {
    client.prepare("lock", "SELECT id FROM t ORDER BY id " + limit + " FOR UPDATE SKIP LOCKED");
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");

    assertThat(fetchIds("cursor", 1)).containsExactly("1");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);
    other.executeQuery("CREATE TABLE unrelated (id int)");
    assertThat(fetchIds("cursor", 1)).containsExactly("2");
    session.closePortal("cursor");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED"))
        .containsExactly(List.of("3"));
    client.executeQuery("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX CONCURRENTLY ON t (n)",
        "ALTER TABLE t ADD x int DEFAULT 7",
        "ALTER TABLE t ADD CHECK (n >= 0)",
        "ALTER TABLE t ALTER n SET NOT NULL"
      })
  void lockingPortalsOutlastAnAdditiveChangeOfTheirTable(String change) {
    client.executeQuery("ALTER TABLE t ADD n int DEFAULT 0");
    client.prepare(
        "lock", "SELECT id + n FROM t WHERE n IN (0, 10) ORDER BY id LIMIT 9 FOR UPDATE");
    client.executeQuery("BEGIN; INSERT INTO t VALUES (4)");
    bindPortal("suspended", "lock");
    fetchIds("suspended", 1);
    bindPortal("bound", "lock");
    simulation.await(session.sync());
    other.executeQuery(change);
    other.executeQuery("UPDATE t SET n = 10 WHERE id = 3");

    assertThat(fetchIds("suspended", 0)).containsExactly("2", "13", "4");
    assertThat(fetchIds("bound", 0)).containsExactly("1", "2", "13", "4");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).isEmpty();
    client.executeQuery("COMMIT");
  }

  @Test
  void lockingPortalOutlastsAnAddedEnumLabel() {
    client.executeQuery("CREATE TYPE mood AS ENUM ('low'); ALTER TABLE t ADD mood mood");
    suspendPortal("SELECT id FROM t ORDER BY id FOR UPDATE");
    other.executeQuery("ALTER TYPE mood ADD VALUE 'high'");
    other.executeQuery("UPDATE t SET mood = 'low' WHERE id = 3");

    assertThatCode(() -> fetchIds("cursor", 0)).doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure("the plan of a suspended portal lacks a label that was added since")
  void lockingPortalReturnsAnAddedEnumLabel() {
    suspendPortalAndStoreAddedLabel("mood", "high");

    assertThatCode(() -> fetchIds("cursor", 0)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"mood, high", "mood[], {high}"})
  void lockingPortalRefusesOnlyARowVersionWithAnAddedEnumLabel(String type, String value) {
    suspendPortalAndStoreAddedLabel(type, value);

    assertThat(fetchIds("cursor", 1)).hasSize(1);
    assertFails(SqlState.SERIALIZATION_FAILURE, () -> fetchIds("cursor", 1));
  }

  private void suspendPortalAndStoreAddedLabel(String type, String value) {
    client.executeQuery("CREATE TYPE mood AS ENUM ('low'); ALTER TABLE t ADD mood " + type);
    suspendPortal("SELECT mood FROM t ORDER BY id FOR UPDATE");
    other.executeQuery("ALTER TYPE mood ADD VALUE 'high'");
    other.executeQuery("UPDATE t SET mood = '%s' WHERE id = 3".formatted(value));
  }

  @ParameterizedTest
  @CsvSource({"CASCADE, false", "SET NULL, false", "CASCADE, true", "SET NULL, true"})
  void portalKeepsAnEarlierCascadeAcrossARollbackToASavepoint(String action, boolean locks) {
    createChildren(action);
    client.executeQuery("BEGIN; DELETE FROM t WHERE id = 1");
    client.prepare(
        "late",
        locks
            ? "SELECT parent_id FROM c ORDER BY id LIMIT 30000 FOR UPDATE"
            : "SELECT 0, repeat('x', 500) FROM generate_series(1, 2000) UNION ALL SELECT parent_id, repeat('x', 500) FROM c");
    bindPortal("cursor", "late");
    client.executeQuery("SAVEPOINT s");
    fetchIds("cursor", locks ? 100 : 2100);
    client.executeQuery("ROLLBACK TO s");

    List<String> parentIds = fetchIds("cursor", 0);
    assertThat(Collections.frequency(parentIds, "1")).isZero();
    assertThat(parentIds).hasSize(action.equals("CASCADE") ? 9_900 : 19_900);
  }

  @Test
  void portalOutlastsUnrelatedDdlAndALaterCascadeOfItsBlock() {
    createChildren("CASCADE");
    suspendPortal(
        "SELECT repeat('x', 500), parent_id FROM generate_series(1, 5000) n LEFT JOIN c ON id = n");
    other.executeQuery("CREATE ROLE unrelated");
    client.executeQuery("DELETE FROM t WHERE id = 1");

    assertThat(fetchIds("cursor", 0)).hasSize(4999);
    assertThat(client.rows).allMatch(row -> row.getLast() != null);
  }

  private void createChildren(String action) {
    client.executeQuery(
        "CREATE TABLE c (id int PRIMARY KEY, parent_id bigint REFERENCES t ON DELETE %s)"
            .formatted(action));
    client.executeQuery("INSERT INTO c SELECT n, 1 + n % 2 FROM generate_series(1, 20000) n");
  }

  @Test
  void lockingPortalRefusesOnlyARowVersionThatLacksADroppedColumn() {
    client.executeQuery("ALTER TABLE t ADD n int DEFAULT 5");
    suspendPortal("SELECT n FROM t ORDER BY id FOR UPDATE");
    other.executeQuery("ALTER TABLE t DROP n");
    other.executeQuery("UPDATE t SET id = id WHERE id = 3");

    assertThat(fetchIds("cursor", 1)).containsExactly("5");
    assertFails(SqlState.SERIALIZATION_FAILURE, () -> fetchIds("cursor", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void lockingPortalSkipsTheRowsOfItsBlocksLaterCascade(String action) {
    client.executeQuery(
        "CREATE TABLE c (id int PRIMARY KEY, parent_id bigint REFERENCES t ON DELETE "
            + action
            + ")");
    client.executeQuery("INSERT INTO c SELECT id, id FROM t");
    suspendPortal("SELECT id FROM c ORDER BY id FOR UPDATE");
    client.executeQuery("DELETE FROM t WHERE id = 2");

    assertThat(fetchIds("cursor", 0)).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 3"})
  void lockingPortalSkipsARowThatItsBlockDeletesAfterDdl(String limit) {
    suspendPortal("SELECT id FROM t ORDER BY id " + limit + " FOR UPDATE");
    client.executeQuery("CREATE TABLE archive (id int); DELETE FROM t WHERE id = 2");

    assertThat(fetchIds("cursor", 0)).containsExactly("3");
    client.executeQuery("COMMIT");
  }

  /** PostgreSQL refuses the DDL instead. */
  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t", "DROP TABLE b", "TRUNCATE b"})
  void lockingPortalFailsAfterItsBlockRemovesATableThatItReads(String change) {
    client.executeQuery("CREATE TABLE b (id bigint PRIMARY KEY)");
    client.prepare("lock", "SELECT id FROM t JOIN b USING (id) FOR UPDATE OF t");
    client.executeQuery("BEGIN; INSERT INTO b TABLE t");
    bindPortal("cursor", "lock");
    client.executeQuery(change);

    assertFails(SqlState.SERIALIZATION_FAILURE, () -> fetchIds("cursor", 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"WITH q AS (%s) SELECT * FROM q", "SELECT * FROM (%s) q WHERE id > 0"})
  void executeLocksOnlyTheReturnedRowsOfANestedQuery(String format) {
    suspendPortal(format.formatted("SELECT id FROM t ORDER BY id FOR UPDATE"));

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);
    assertThat(fetchIds("cursor", 0)).containsExactly("2", "3");
  }

  @Test
  void executeLocksOnlyTheReturnedRowsOfAJoinedQuery() {
    executeLocksOnlyTheReturnedRowsOfANestedQuery(
        "WITH q AS (%s) SELECT id FROM q LEFT JOIN t USING (id)");
  }

  @Test
  void joinAboveASuspendedLockingQueryKeepsItsSnapshot() {
    client.executeQuery("CREATE TABLE c (id int PRIMARY KEY, parent_id bigint REFERENCES t)");
    client.executeQuery("INSERT INTO c SELECT n, n / 2 FROM generate_series(2, 7) n");
    suspendPortal(
        "SELECT q.id FROM (SELECT id FROM t ORDER BY id FOR UPDATE) q LEFT JOIN c ON parent_id = q.id");

    assertThat(fetchIds("cursor", 3)).containsExactly("1", "2", "2");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED"))
        .containsExactly(List.of("3"));
    other.executeQuery("DELETE FROM c");
    simulation.runFor(6_000);
    assertThat(fetchIds("cursor", 0)).containsExactly("3", "3");
  }

  @Test
  void lockingPortalFollowsAnUpdateOfThePrimaryKey() {
    cluster.waitUntilLatestVersionIsActive();
    suspendPortal("SELECT id FROM t ORDER BY id FOR UPDATE");
    other.executeQuery("UPDATE t SET id = 9 WHERE id = 2");

    assertThatCode(() -> fetchIds("cursor", 0)).doesNotThrowAnyException();
    assertThat(client.rows).containsExactly(List.of("9"), List.of("3"));
  }

  @Test
  @ExpectedFailure("a leader remembers only 32 primary-key updates for more than 5 s")
  void lockingPortalFollowsAKeyUpdateThatItsLeaderHasForgotten() {
    cluster.waitUntilLatestVersionIsActive();
    client.executeQuery("INSERT INTO t SELECT generate_series(4, 500)");
    suspendPortal("SELECT id FROM t ORDER BY id FOR UPDATE");
    other.executeQuery("UPDATE t SET id = -id WHERE id > 1");
    simulation.runFor(10_000);

    assertThatCode(() -> fetchIds("cursor", 0)).doesNotThrowAnyException();
  }

  @Test
  void uncorrelatedLockingSubqueryOutlastsARollbackToASavepointAfterItsBind() {
    rollbackFirstExecute(
        "SELECT id + (SELECT id FROM t WHERE id = 1 FOR UPDATE) FROM t ORDER BY id", 1);

    assertThat(fetchIds("cursor", 0)).containsExactly("3", "4");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE NOWAIT")).hasSize(3);
  }

  @Test
  void lateralSubqueryLocksOnlyTheFetchedRows() {
    suspendPortal(
        "SELECT id FROM generate_series(1, 3) g, LATERAL (SELECT id FROM t WHERE id = g FOR UPDATE) s");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);
  }

  @Test
  void portalResumesInsideTheRowsOfALockingLateralSubquery() {
    suspendPortal(
        "SELECT id FROM generate_series(1, 2) g, LATERAL (SELECT id FROM t WHERE id >= g ORDER BY id FOR UPDATE) s");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);
    other.executeQuery("DELETE FROM t WHERE id = 2");
    assertThat(fetchIds("cursor", 0)).containsExactly("3", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id = g FOR UPDATE SKIP LOCKED LIMIT 1", "id >= g ORDER BY id FOR UPDATE"})
  void limitEndsTheLocksOfALateralSubquery(String clauses) {
    client.executeQuery(
        "BEGIN; SELECT id FROM generate_series(1, 3) g, LATERAL (SELECT id FROM t WHERE %s) s LIMIT 1"
            .formatted(clauses));

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(2);
  }

  @Test
  void portalWhoseUnsentRowsLostTheirLocksIsRefused() {
    rollbackFirstExecute("SELECT DISTINCT id FROM (SELECT id FROM t FOR UPDATE) s", 1);

    assertFails(SqlState.FEATURE_NOT_SUPPORTED, () -> fetchIds("cursor", 0));
  }

  @Test
  void finishedPortalOutlastsARollbackToASavepointAfterItsBind() {
    rollbackFirstExecute("SELECT id FROM t FOR UPDATE", 0);

    assertThat(fetchIds("cursor", 0)).isEmpty();
  }

  @Test
  void sequenceCallsOutlastARollbackToASavepointAfterTheirBind() {
    client.executeQuery("CREATE SEQUENCE q");
    rollbackFirstExecute("SELECT nextval('q') FROM t", 1);

    assertThat(fetchIds("cursor", 0)).containsExactly("2", "3");
  }

  @Test
  void sleepsOfDifferentRowsDoNotOverlap() {
    client.executeQuery("SET statement_timeout = 2500");
    assertFails(
        SqlState.QUERY_CANCELED,
        () -> client.executeQuery("SELECT pg_sleep(1) FROM generate_series(1, 3)"));
  }

  private void rollbackFirstExecute(String sql, int rowLimit) {
    client.prepare("lock", sql);
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");
    client.executeQuery("SAVEPOINT s");
    fetchIds("cursor", rowLimit);
    client.executeQuery("ROLLBACK TO s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t ORDER BY id FOR UPDATE",
        "SELECT (SELECT id FROM t WHERE id = n FOR UPDATE) FROM generate_series(1, 3) n",
        "SELECT (SELECT id FROM t WHERE id = o.id FOR UPDATE) FROM t o ORDER BY -o.id DESC",
        "SELECT id FROM t o WHERE EXISTS (SELECT FROM t WHERE id = o.id FOR UPDATE) ORDER BY id"
      })
  void lockingPortalOutlastsARollbackToASavepointAfterItsBind(String sql) {
    rollbackFirstExecute(sql, 1);

    assertThat(fetchIds("cursor", 0)).containsExactly("2", "3");
    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED"))
        .containsExactly(List.of("1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t FOR UPDATE",
        "DELETE FROM t RETURNING id",
        "SELECT nextval('t_id_seq') - 1"
      })
  void portalResolvesNamesByTheSearchPathOfItsBind(String sql) {
    client.executeQuery(
        "CREATE SCHEMA tenant; SET search_path = tenant; CREATE TABLE t (id bigserial)");
    client.executeQuery("INSERT INTO t DEFAULT VALUES");
    client.executeQuery("BEGIN");
    client.prepare("bound", sql);
    bindPortal("cursor", "bound");
    client.executeQuery("SET search_path = public");

    assertThat(fetchIds("cursor", 0)).containsExactly("1");
  }

  @Test
  void portalWithSideEffectsRunsOnlyAtExecute() {
    client.executeQuery("CREATE SEQUENCE numbers");
    client.prepare("next", "SELECT nextval('numbers')");
    client.executeQuery("BEGIN");
    bindPortal("cursor", "next");
    assertThat(client.executeQuery("SELECT nextval('numbers')")).containsExactly(List.of("1"));
    assertThat(fetchIds("cursor", 0)).containsExactly("2");
  }

  @Test
  void suspendedPortalOutlastsDdlOfItsBlock() {
    client.executeQuery("BEGIN; INSERT INTO t SELECT generate_series(4, 6000)");
    bindPortal("cursor", "all");
    fetchIds("cursor", 1);

    client.executeQuery("CREATE TABLE archive (id int)");

    assertThat(fetchIds("cursor", 0)).hasSize(5999).startsWith("2").endsWith("6000");
  }

  @Test
  void heldCursorKeepsTheTimeSettingsAndSequenceValuesOfItsDeclaration() {
    client.executeQuery("CREATE SEQUENCE numbers; SET app.tenant = 1");
    client.executeQuery(
        """
        DECLARE inputs CURSOR WITH HOLD FOR
        SELECT now()::text, statement_timestamp()::text, current_setting('app.tenant') FROM generate_series(1, 6000)""");
    client.executeQuery(
        "DECLARE effects CURSOR WITH HOLD FOR SELECT nextval('numbers') FROM generate_series(1, 9000)");
    simulation.runFor(1_000);
    client.executeQuery("SET app.tenant = 2; SET TimeZone = 'Asia/Tokyo'");

    assertThat(client.executeQuery("FETCH ALL FROM inputs").stream().distinct()).hasSize(1);
    assertThat(client.queryValue("SELECT nextval('numbers')")).isEqualTo("9001");
  }

  @Test
  void finishedWriteCannotRunAgain() {
    client.prepare("", "INSERT INTO t VALUES (4)");
    bindPortal("", "");
    fetchIds("", 0);
    assertFails(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> fetchIds("", 0));
    assertThat(other.executeQuery("SELECT id FROM t WHERE id = 4")).isEmpty();
  }

  @Test
  void finishedPortalWithRowsReturnsNoMore() {
    client.prepare("", "INSERT INTO t VALUES (4) RETURNING id");
    bindPortal("", "");
    assertThat(fetchIds("", 0)).containsExactly("4");
    assertThat(fetchIds("", 0)).isEmpty();
    assertThat(client.commandTags).containsExactly("INSERT 0 0");
  }

  @Test
  void unnamedStatementSurvivesNamedParseButNotSimpleQuery() {
    client.prepare("", "SELECT 7");
    client.prepare("named", "SELECT 8");
    bindPortal("", "");
    assertThat(fetchIds("", 0)).containsExactly("7");
    client.executeQuery("SELECT 9");
    assertFails(SqlState.INVALID_SQL_STATEMENT_NAME, () -> bindPortal("", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCARD ALL", "CREATE DATABASE d"})
  void standaloneCommandIsRefusedInAnImplicitBlock(String sql) {
    assertFails(
        SqlState.ACTIVE_SQL_TRANSACTION,
        () -> client.executeQuery("INSERT INTO t VALUES (4); " + sql));
    executeWithoutSync("INSERT INTO t VALUES (4)");
    assertFails(SqlState.ACTIVE_SQL_TRANSACTION, () -> executeWithoutSync(sql));
    simulation.await(session.sync());
    assertThat(other.executeQuery("SELECT id FROM t WHERE id = 4")).isEmpty();
  }

  @Test
  void standaloneCommandsCommitBeforeSync() {
    client.executeQuery("SET lock_timeout = '9s'");
    executeWithoutSync("CREATE DATABASE d");
    executeWithoutSync("DISCARD ALL");
    assertFails(SqlState.DIVISION_BY_ZERO, () -> executeWithoutSync("SELECT 1 / 0"));
    simulation.await(session.sync());

    assertThat(client.executeQuery("SHOW lock_timeout")).containsExactly(List.of("0"));
    assertThat(other.executeQuery("SELECT 1 FROM pg_database WHERE datname = 'd'")).hasSize(1);
  }

  private void executeWithoutSync(String sql) {
    client.prepare("", sql);
    bindPortal("", "");
    fetchIds("", 0);
  }

  @Test
  void copyCommitsOnlyAtSyncAfterItsData() {
    client.prepare("", "COPY t FROM STDIN");
    client.clearResults("4\n");
    bindPortal("", "");
    simulation.await(session.execute("", 0, /* syncFollows= */ true));
    assertThat(client.commandTags).containsExactly("COPY 1");
    assertFails(SqlState.SYNTAX_ERROR, () -> client.prepare("", "SELEC"));
    simulation.await(session.sync());
    assertThat(other.executeQuery("SELECT id FROM t WHERE id = 4")).isEmpty();
  }

  @Test
  void countsMemoryOfWritesAndSuspendedSorts() {
    client.executeQuery("BEGIN");
    client.prepare("", "SELECT n FROM generate_series(1, 20000) n ORDER BY -n");
    bindPortal("sorted", "");
    fetchIds("sorted", 1);
    assertThat(session.getReservedBytes()).isGreaterThan(1 << 20);
    session.closePortal("sorted");
    assertThat(session.getReservedBytes()).isZero();
    client.executeQuery("INSERT INTO t SELECT generate_series(4, 6000)");
    assertThat(session.getReservedBytes()).isGreaterThan(1 << 20);
    client.executeQuery("ROLLBACK");
    assertThat(session.getReservedBytes()).isZero();
  }

  /** Begins a block, and fetches one row of {@code sql} from the portal "cursor". */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowLimitTakesOnlyTheAdvisoryLocksOfReturnedRows(boolean syncFollows) {
    client.prepare(
        "",
        """
        WITH jobs AS MATERIALIZED (SELECT id FROM t ORDER BY id)
        SELECT id, set_config('app.job', id::text, false) FROM jobs WHERE pg_try_advisory_lock(id)""");
    bindPortal("", "");
    simulation.await(session.execute("", 1, syncFollows));
    simulation.await(session.sync());

    assertThat(other.executeQuery("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"))
        .containsExactly(List.of("f", "t"));
    assertThat(client.queryValue("SHOW app.job")).isEqualTo("1");
  }

  @Test
  void rowLimitDrawsOnlyTheSequenceValuesOfReturnedRows() {
    client.executeQuery("CREATE SEQUENCE s");
    suspendPortal("SELECT nextval('s') FROM generate_series(1, 3)");

    assertThat(client.queryValue("SELECT currval('s')")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT nextval('s') % 3 FROM generate_series(1, 20)",
        "SELECT nextval('s') % 3 FROM generate_series(1, 20) UNION SELECT 0"
      })
  void rowLimitDrawsAllSequenceValuesBelowDistinct(String query) {
    client.executeQuery("CREATE SEQUENCE s");
    suspendPortal(query);

    assertThat(client.queryValue("SELECT currval('s')")).isEqualTo("20");
    assertThat(fetchIds("cursor", 0)).containsExactly("2", "0");
  }

  @Test
  void limitEndsTheCallsBelowDistinct() {
    client.executeQuery("CREATE SEQUENCE s");
    suspendPortal("SELECT DISTINCT nextval('s') FROM generate_series(1, 10000) LIMIT 3");

    assertThat(fetchIds("cursor", 0)).containsExactly("2", "3");
    assertThat(client.queryValue("SELECT currval('s')")).isEqualTo("3");
  }

  @Test
  void rowLimitAppliesOnlyTheSettingsOfReturnedRows() {
    suspendPortal("SELECT set_config('app.job', g::text, false) FROM generate_series(1, 3) g");

    assertThat(client.queryValue("SHOW app.job")).isEqualTo("1");
  }

  @Test
  void resumedPortalMakesItsRemainingCallsInOrder() {
    client.executeQuery("CREATE SEQUENCE s");
    suspendPortal(
        "SELECT nextval('s') FROM generate_series(1, 4) g WHERE (SELECT set_config('app.job', g::text, false)) <> '3'");
    assertThat(client.queryValue("SHOW app.job")).isEqualTo("1");
    assertThat(client.queryValue("SELECT nextval('s')")).isEqualTo("2");

    assertThat(fetchIds("cursor", 0)).containsExactly("3", "4");
    assertThat(client.queryValue("SHOW app.job")).isEqualTo("4");
  }

  @Test
  void callsOfAPortalThatSyncClosesTakeEffect() {
    client.executeQuery("CREATE SEQUENCE s");
    client.prepare("", "SELECT nextval('s'), set_config('app.job', 'a', false) FROM t");
    bindPortal("", "");
    simulation.await(session.execute("", 1, /* syncFollows= */ true));
    simulation.await(session.sync());

    assertThat(client.executeQuery("SELECT currval('s'), current_setting('app.job')"))
        .containsExactly(List.of("1", "a"));
  }

  @Test
  void resumedPortalTakesItsRemainingAdvisoryLocks() {
    suspendPortal(
        "WITH jobs AS MATERIALIZED (SELECT id FROM t ORDER BY id) SELECT id FROM jobs WHERE pg_try_advisory_lock(id)");
    assertThat(other.queryValue("SELECT pg_try_advisory_lock(2)")).isEqualTo("t");
    client.executeQuery("DELETE FROM t; CREATE TABLE unrelated (id int)");

    assertThat(fetchIds("cursor", 0)).containsExactly("3");
    client.executeQuery("COMMIT");
  }

  @Test
  void fetchReadsAPortal() {
    suspendPortal("SELECT id FROM t ORDER BY id");

    assertThatCode(() -> client.executeQuery("FETCH 1 FROM \"cursor\"")).doesNotThrowAnyException();
    assertThat(client.rows).containsExactly(List.of("2"));
  }

  @Test
  void fetchAndExecuteShareThePositionOfALockingPortal() {
    suspendPortal("SELECT id FROM t ORDER BY id FOR UPDATE");
    client.executeQuery("MOVE 1 FROM \"cursor\"");

    assertThat(other.executeQuery("SELECT id FROM t FOR UPDATE SKIP LOCKED")).hasSize(1);
    assertThat(fetchIds("cursor", 0)).containsExactly("3");
    assertThat(client.executeQuery("FETCH ALL FROM \"cursor\"")).isEmpty();
    client.executeQuery("CLOSE \"cursor\"");
    assertFails(SqlState.INVALID_CURSOR_NAME, () -> fetchIds("cursor", 0));
  }

  @Test
  void executeReadsADeclaredCursor() {
    client.executeQuery("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id");

    assertThat(fetchIds("c", 1)).containsExactly("1");
    assertThat(client.queryValue("FETCH 1 FROM c")).isEqualTo("2");
    assertThat(fetchIds("c", 0)).containsExactly("3");
    session.closePortal("c");
    assertFails(SqlState.INVALID_CURSOR_NAME, () -> client.executeQuery("FETCH c"));
  }

  @Test
  void portalAndCursorCannotShareAName() {
    suspendPortal("SELECT id FROM t");
    client.executeQuery("DECLARE c CURSOR FOR SELECT 1; SAVEPOINT s");

    assertFails(SqlState.DUPLICATE_CURSOR, () -> bindPortal("c", "lock"));
    client.executeQuery("ROLLBACK TO s");
    assertFails(
        SqlState.DUPLICATE_CURSOR,
        () -> client.executeQuery("DECLARE \"cursor\" CURSOR FOR SELECT 1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id + 0 / (3 - id) FROM (SELECT id FROM t ORDER BY id LIMIT 9) s",
        "SELECT g FROM generate_series(1, 5) g WHERE 9 / (3 - g) > 0"
      })
  void errorFollowsTheRowsThatPrecedeIt(String query) {
    suspendPortal(query);

    assertThat(fetchIds("cursor", 1)).containsExactly("2");
    assertFails(SqlState.DIVISION_BY_ZERO, () -> fetchIds("cursor", 1));
  }

  private void suspendPortal(String sql) {
    client.prepare("lock", sql);
    client.executeQuery("BEGIN");
    bindPortal("cursor", "lock");
    assertThat(fetchIds("cursor", 1)).hasSize(1);
  }

  private void bindPortal(String portalName, String statementName) {
    session.bind(portalName, statementName, new Object[0], new short[0]);
  }

  private List<String> fetchIds(String portalName, int rowLimit) {
    client.clearResults("");
    simulation.await(session.execute(portalName, rowLimit, /* syncFollows= */ false));
    return client.rows.stream().map(List::getFirst).toList();
  }
}
