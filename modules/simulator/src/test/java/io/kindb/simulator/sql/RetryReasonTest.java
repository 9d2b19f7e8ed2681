package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Forces each {@link Reason} on statements with session and volatile effects, which must be those
 * of one execution. The gateway's counter shows that the retry has happened.
 */
class RetryReasonTest extends TwoSessionTestBase {
  private static final String NEW_VALUE =
      """
      concat_ws(' ', lastval(), currval('ids'), pg_try_advisory_lock(1),
        set_config('app.counter', (current_setting('app.counter')::int + 1)::text, false),
        nextval('ids'), gen_random_uuid())""";
  private static final String UPDATE = "UPDATE users SET note = " + NEW_VALUE + " WHERE id = 1";
  private static final String UPSERT =
      "INSERT INTO users VALUES (1, %s) ON CONFLICT (id) DO UPDATE SET note = excluded.note"
          .formatted(NEW_VALUE);
  private static final String SETVAL_UPSERT =
      UPSERT.replace(NEW_VALUE, "setval('ids', nextval('ids') + 10)");

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.executeQuery(
        """
        CREATE TABLE users (id int PRIMARY KEY, note text);
        CREATE TABLE comments (id int PRIMARY KEY, user_id int REFERENCES users ON DELETE CASCADE);
        CREATE SEQUENCE ids START 100; INSERT INTO users VALUES (1), (2);
        INSERT INTO comments SELECT generate_series(1, 20), 1""");
    client.executeQuery("SELECT nextval('ids'); SET app.counter = 0");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXPANSION_REQUIRED")
  void upsertHasTheEffectsOfOneExecution(Reason reason) {
    runWithRetry(UPSERT, reason);
    checkEffects();
  }

  /** The excluded reasons need a statement that inserts a key, or a COMMIT. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"KEY_CONFLICT", "CASCADE_RUNNING", "EXPANSION_REQUIRED"})
  void updateHasTheEffectsOfOneExecution(Reason reason) {
    runWithRetry(UPDATE, reason);
    checkEffects();
  }

  /** The other reasons arise at a commit, or fail a block. */
  @ParameterizedTest
  @EnumSource(names = {"READ_RESTART", "KEY_CONFLICT", "CASCADE_RUNNING"})
  void upsertInABlockHasTheEffectsOfOneExecution(Reason reason) {
    client.executeQuery("BEGIN");
    runWithRetry(UPSERT, reason);
    checkEffects();
  }

  /**
   * A statement with setval locks and has a global snapshot, which rules out the first two
   * exclusions.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "READ_RESTART",
        "ROW_LOCKED",
        "KEY_CONFLICT",
        "DEADLOCK",
        "SCHEMA_CHANGING",
        "EXPANSION_REQUIRED"
      })
  void setvalTakesEffectOnce(Reason reason) {
    runWithRetry(SETVAL_UPSERT, reason);

    assertThat(other.executeQuery("SELECT note, nextval('ids') FROM users WHERE id = 1"))
        .containsExactly(List.of("111", "112"));
  }

  @ParameterizedTest
  @CsvSource({
    "KEY_CONFLICT, SERIALIZATION_FAILURE",
    "DEADLOCK, DEADLOCK_DETECTED",
    "SCHEMA_CHANGING, SERIALIZATION_FAILURE"
  })
  void setvalFailsItsStatementInsteadOfRunningAgain(Reason reason, SqlState expectedState) {
    assertFails(expectedState, () -> simulation.await(startWithRetry(SETVAL_UPSERT, reason)));

    assertThat(other.executeQuery("SELECT count(note), nextval('ids') FROM users"))
        .containsExactly(List.of("0", "112"));
  }

  private void checkEffects() {
    String note = client.rows.getFirst().getFirst();
    assertThat(note).startsWith("100 100 t 1 %s ".formatted(client.queryValue("SELECT lastval()")));
    assertThat(client.queryValue("SELECT note FROM users WHERE id = 1")).isEqualTo(note);
    assertThat(client.queryValue("SHOW app.counter")).isEqualTo("1");
    assertThat(client.executeQuery("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"))
        .containsExactly(List.of("t", "f"));
  }

  private void runWithRetry(String write, Reason reason) {
    // CATALOG_SUPERSEDED only selects the timeout of a version's first STALE_CATALOG.
    Reason countedReason = reason == Reason.CATALOG_SUPERSEDED ? Reason.STALE_CATALOG : reason;
    long earlierCount = cluster.countRetries(0, countedReason);
    simulation.await(startWithRetry(write, reason));

    assertThat(cluster.countRetries(0, countedReason)).isGreaterThan(earlierCount);
  }

  private Promise<Unit> startWithRetry(String write, Reason reason) {
    String sql = write + " RETURNING note, pg_sleep(2)";
    return switch (reason) {
      case READ_RESTART -> startStatement(sql + ", (SELECT count(*) FROM comments)", "");
      case WRITE_CONFLICT -> startStatement(sql, "UPDATE users SET id = id");
      case KEY_CONFLICT -> {
        other.executeQuery("DELETE FROM users WHERE id = 1");
        yield startStatement(sql, "INSERT INTO users VALUES (1)");
      }
      case ROW_LOCKED -> startStatement(sql, "TABLE users FOR UPDATE; SELECT pg_sleep(3)");
      case DEADLOCK -> {
        other.executeQuery("BEGIN; SELECT FROM users WHERE id = 2 FOR UPDATE");
        yield startStatement(
            sql
                + ", (SELECT count(*) FROM (SELECT FROM users WHERE id IN (1, 2) FOR UPDATE) locked)",
            "SELECT pg_sleep(10); SELECT FROM users WHERE id = 1 FOR UPDATE; COMMIT");
      }
      case CASCADE_RUNNING -> {
        startSlowCascade();
        yield startStatement(sql, "");
      }
      case STALE_CATALOG -> startStatement(sql, "CREATE ROLE first");
      case CATALOG_SUPERSEDED ->
          startStatement(sql, "CREATE ROLE first; COMMIT; SELECT pg_sleep(2); CREATE ROLE second");
      case SCHEMA_CHANGING -> startStatement(sql, "LOCK TABLE users; SELECT pg_sleep(6)");
      case CHECK_CONFLICT -> startRefusedStatement(sql, AbortReason.LOCK_CONFLICT);
      case VOTE_OVERDUE -> startRefusedStatement(sql, AbortReason.ALREADY_ABORTED);
      case LOCKS_LOST -> startRefusedStatement(sql, AbortReason.LOCKS_LOST);
      case CASCADE_BACKLOG -> startRefusedStatement(sql, AbortReason.CASCADE_BACKLOG);
      case PARTITION_BEHIND -> startRefusedStatement(sql, AbortReason.PARTITION_BEHIND);
      case OVERLOADED -> startRefusedStatement(sql, AbortReason.OVERLOADED);
      case EXPANSION_REQUIRED -> throw new AssertionError("only a COMMIT has reason=" + reason);
    };
  }

  /** The other session runs {@code interference} while the first attempt at {@code sql} sleeps. */
  private Promise<Unit> startStatement(String sql, String interference) {
    client.clearResults("");
    Promise<Unit> statement = client.session.executeQuery(sql);
    simulation.runFor(500);
    other.executeQuery(interference);
    return statement;
  }

  /** Every participant of the statement's first commit votes no, with {@code abortReason}. */
  private Promise<Unit> startRefusedStatement(String sql, AbortReason abortReason) {
    Promise<Unit> statement = startStatement(sql, "");
    var refusedId = new AtomicReference<TransactionId>();
    simulation.setCallOverride(
        request -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Prepare prepare) {
            refusedId.compareAndSet(null, prepare.id());
            if (prepare.id().equals(refusedId.get())) {
              return new PartitionResponse.Aborted(abortReason, -1);
            }
          }
          return null;
        });
    return statement;
  }

  private void startSlowCascade() {
    long endMillis = simulation.getNowMillis() + 5_000;
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? Math.max(0, endMillis - simulation.getNowMillis())
                : 0);
    other.executeQuery("SET cascade_wait = 1");
    other.executeQuery("DELETE FROM users WHERE id = 1");
  }
}
