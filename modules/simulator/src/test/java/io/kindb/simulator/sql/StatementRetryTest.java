package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that is retried internally has the session effects of one execution. */
class StatementRetryTest extends TwoSessionTestBase {
  /** What another session does while the statement's first attempt sleeps. */
  enum Interference {
    WRITE_CONFLICT("UPDATE users SET visit_count = visit_count + 1"),
    KEY_CONFLICT("INSERT INTO comments VALUES (1, 0, 1)"),
    ROW_LOCKED("SELECT * FROM users FOR UPDATE; SELECT pg_sleep(3)"),
    CHECK_CONFLICT("DELETE FROM users WHERE id = 1; INSERT INTO users VALUES (1, 0)"),
    STALE_CATALOG("CREATE TABLE unrelated (id int)"),
    SCHEMA_CHANGING("LOCK TABLE users, comments; SELECT pg_sleep(3)");

    final String sql;

    Interference(String sql) {
      this.sql = sql;
    }
  }

  private static final String SESSION_EFFECTS =
      """
      lastval(), currval('ids'), nextval('ids') > 0, pg_try_advisory_lock(1),
      set_config('app.counter', (current_setting('app.counter')::int + 1)::text, false), pg_sleep(2)""";

  @BeforeEach
  void createTables() {
    client.executeQuery(
        """
        CREATE TABLE users (id int PRIMARY KEY, visit_count int);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int, user_id int REFERENCES users);
        CREATE SEQUENCE ids START 100; INSERT INTO users VALUES (1, 0)""");
    client.executeQuery("SELECT nextval('ids'); SET app.counter = 0");
  }

  @ParameterizedTest
  @EnumSource
  void retriedUpsertHasTheSessionEffectsOfOneExecution(Interference interference) {
    checkSessionEffects(
        "INSERT INTO comments SELECT 1, 0, id FROM users WHERE id = 1 ON CONFLICT (id) DO UPDATE SET task_id = 1 RETURNING "
            + SESSION_EFFECTS,
        interference);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"KEY_CONFLICT", "CHECK_CONFLICT"})
  void retriedUpdateHasTheSessionEffectsOfOneExecution(Interference interference) {
    checkSessionEffects(
        "UPDATE users SET visit_count = 5 WHERE id = 1 RETURNING " + SESSION_EFFECTS, interference);
  }

  @Test
  void restartedReadHasTheSessionEffectsOfOneExecution() {
    checkSessionEffects(
        "SELECT " + SESSION_EFFECTS + ", (SELECT count(*) FROM comments) FROM users WHERE id = 1",
        Interference.WRITE_CONFLICT);
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE_CONFLICT", "ROW_LOCKED", "STALE_CATALOG"})
  void setvalOfAWriteTakesEffectOnce(Interference interference) {
    runWithInterference(
        "UPDATE users SET visit_count = 5 WHERE id = 1 RETURNING setval('ids', nextval('ids') + 10), pg_sleep(2)",
        interference);

    assertThat(other.queryValue("SELECT nextval('ids')")).isEqualTo("112");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", (SELECT count(*) FROM comments)",
        ", (SELECT count(*) FROM comments) FROM users WHERE id = 1"
      })
  void setvalOfAQueryTakesEffectOnce(String suffix) {
    runWithInterference(
        "SELECT setval('ids', nextval('ids') + 10), pg_sleep(2)" + suffix,
        Interference.STALE_CATALOG);

    assertThat(other.queryValue("SELECT nextval('ids')")).isEqualTo("112");
  }

  @Test
  void failedStatementKeepsItsSessionLevelAdvisoryLocks() {
    client.executeQuery("BEGIN; SAVEPOINT s");

    assertFails(
        SqlState.DIVISION_BY_ZERO,
        () ->
            client.executeQuery(
                "SELECT pg_advisory_lock(1), pg_advisory_xact_lock(2), 1 / visit_count FROM users"));
    client.executeQuery("ROLLBACK TO s");

    assertThat(other.queryValue("SELECT pg_try_advisory_lock(2)")).isEqualTo("t");
    checkLockIsHeldOnce();
  }

  @Test
  void serializationFailureKeepsOnlyEarlierAdvisoryLocks() {
    client.executeQuery(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_advisory_lock(1) FROM users");
    other.executeQuery(Interference.WRITE_CONFLICT.sql);

    assertFails(
        SqlState.SERIALIZATION_FAILURE,
        () ->
            client.executeQuery(
                "UPDATE users SET visit_count = 5 WHERE pg_try_advisory_lock(1) AND pg_try_advisory_lock(2)"));
    client.executeQuery("ROLLBACK");

    assertThat(other.queryValue("SELECT pg_try_advisory_lock(2)")).isEqualTo("t");
    checkLockIsHeldOnce();
  }

  @Test
  void advisoryLockWaitOutlastsUnrelatedDdl() {
    other.executeQuery("SELECT pg_advisory_lock(1)");
    Promise<Unit> waiter =
        client.session.executeQuery("SELECT pg_advisory_lock(1), current_schema()");

    other.executeQuery(Interference.STALE_CATALOG.sql);
    other.executeQuery("SELECT pg_advisory_unlock(1)");

    simulation.await(waiter);
    checkLockIsHeldOnce();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE unrelated (id int)",
        "CREATE INDEX ON users (visit_count)",
        "ALTER TABLE users ADD name text DEFAULT 'none'",
        "LOCK TABLE users; SELECT 1"
      })
  void copyInABlockOutlastsDdl(String change) {
    client.clearResults("2\t0\n");
    client.copyEnd = new Promise<>();
    Promise<Unit> copy = client.session.executeQuery("BEGIN; COPY users FROM STDIN; COMMIT");
    simulation.runFor(100);

    other.executeQuery(change);
    client.copyEnd.complete(new byte[0]);

    simulation.await(copy);
    assertThat(other.queryValue("SELECT count(*) FROM users WHERE visit_count = 0")).isEqualTo("2");
  }

  @Test
  void copyFailsIfItsRowsViolateANewCheck() {
    client.clearResults("2\t-1\n");
    client.copyEnd = new Promise<>();
    Promise<Unit> copy = client.session.executeQuery("COPY users FROM STDIN");
    simulation.runFor(100);

    other.executeQuery("ALTER TABLE users ADD CHECK (visit_count >= 0)");
    client.copyEnd.complete(new byte[0]);

    assertFails(SqlState.SERIALIZATION_FAILURE, () -> simulation.await(copy));
  }

  @Test
  void runningCopyFailsIfABlockLocksAndConvertsItsTable() {
    client.clearResults("2\t7\n");
    client.copyEnd = new Promise<>();
    Promise<Unit> copy = client.session.executeQuery("COPY users FROM STDIN");
    simulation.runFor(100);
    other.executeQuery("LOCK TABLE users; UPDATE users SET visit_count = visit_count * 100");
    client.copyEnd.complete(new byte[0]);

    assertFails(SqlState.SERIALIZATION_FAILURE, () -> simulation.await(copy));
  }

  @Test
  void copyThatStartsDuringAConversionFollowsIt() {
    other.executeQuery("BEGIN; LOCK TABLE users; UPDATE users SET visit_count = visit_count * 100");
    client.clearResults("2\t700\n");
    Promise<Unit> copy = client.session.executeQuery("COPY users FROM STDIN");
    simulation.runFor(1_000);
    other.executeQuery("COMMIT");
    simulation.await(copy);

    assertThat(client.commandTags).containsExactly("COPY 1");
  }

  @Test
  void copyWaitsForATableLock() {
    other.executeQuery("BEGIN; LOCK TABLE users");
    client.clearResults("2\t0\n");
    Promise<Unit> copy = client.session.executeQuery("COPY users FROM STDIN");
    simulation.runFor(1_000);

    other.executeQuery("COMMIT");

    simulation.await(copy);
    assertThat(client.commandTags).containsExactly("COPY 1");
  }

  @Test
  void slowReadByKeysFinishesDuringContinuousDdl() {
    Promise<Unit> read =
        client.session.executeQuery(
            "SELECT (SELECT id FROM users WHERE id = 1), pg_sleep(1), (SELECT id FROM users WHERE id = 2)");

    for (int index = 0; index < 20 && !read.isDone(); index++) {
      other.executeQuery("CREATE SEQUENCE unrelated_" + index);
      simulation.runFor(500);
    }

    assertThat(read.isDone()).isTrue();
    assertThat(client.commandTags).endsWith("SELECT 1");
  }

  private void checkSessionEffects(String sql, Interference interference) {
    runWithInterference(sql, interference);

    assertThat(client.rows.getFirst()).startsWith("100", "100", "t", "t", "1");
    assertThat(client.queryValue("SHOW app.counter")).isEqualTo("1");
    checkLockIsHeldOnce();
  }

  private void checkLockIsHeldOnce() {
    assertThat(client.executeQuery("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"))
        .containsExactly(List.of("t", "f"));
  }

  private void runWithInterference(String sql, Interference interference) {
    client.clearResults("");
    Promise<Unit> statement = client.session.executeQuery(sql);
    simulation.runFor(500);
    other.executeQuery(interference.sql);
    simulation.await(statement);
  }
}
