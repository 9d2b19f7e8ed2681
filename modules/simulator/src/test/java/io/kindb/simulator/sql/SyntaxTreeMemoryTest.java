package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The uncached tree and plan of a running statement are reserved. */
class SyntaxTreeMemoryTest extends MemoryTestBase {
  private static final String UPDATE_SQL =
      "UPDATE tasks SET position = position + 1 WHERE id IN (%s)"
          .formatted(formatList("%d", 3_000));

  @BeforeEach
  void createTable() {
    client.executeQuery("CREATE TABLE tasks (id int PRIMARY KEY, position int)");
    client.executeQuery("INSERT INTO tasks VALUES (1, 0)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesTheTreeOfABlockedStatement(boolean isExtended) {
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");

    Promise<Unit> update = startUpdate(isExtended);

    assertThat(getBudget().getUsage(MemoryUse.SYNTAX_TREES).reservedBytes()).isGreaterThan(700_000);
    other.executeQuery("COMMIT");
    simulation.await(update);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statementIsRefusedWithoutEffectWhileOthersHoldTheMemory(boolean isExtended) {
    MemoryAccount competing = fillBudget();
    assertFails(SqlState.SERIALIZATION_FAILURE, () -> simulation.await(startUpdate(isExtended)));

    competing.close();
    simulation.await(startUpdate(isExtended));
    assertThat(client.queryValue("SELECT position FROM tasks")).isEqualTo("1");
  }

  @Test
  void sessionsThatShareACachedTreeCountItOnce() {
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");
    var pool = new ArrayList<RecordingClient>();
    var updates = new ArrayList<Promise<Boolean>>();
    while (pool.size() < 100) {
      var connection = new RecordingClient(simulation, cluster.getSessionFactory(0));
      pool.add(connection);
      connection.prepare("update", UPDATE_SQL);
      connection.session.bind("", "update", new Object[0], new short[0]);
      updates.add(connection.session.execute("", 0, /* syncFollows= */ true));
    }

    assertThat(getBudget().getUsage(MemoryUse.SYNTAX_TREES).reservedBytes())
        .isBetween(700_000L, 3_000_000L);
    assertThat(updates).noneMatch(Promise::isDone);
    pool.forEach(connection -> connection.session.close());
  }

  @Test
  void countsTheLiteralsOfATemplateBesideItsTree() {
    String sql =
        "UPDATE tasks SET position = 1 WHERE id IN (%s)".formatted(formatList("%d", 1_000));

    assertThat(measureBlockedStatement(sql)).isGreaterThan(400_000);
  }

  @Test
  void longQueryWaitsWhileOtherLoopsParse() {
    var parses = new ArrayList<MemoryReservation>();
    while (parses.size() < 2) {
      parses.add(getBudget().createReservation(MemoryClass.PARSES));
      assertThat(parses.getLast().tryResize(getBudget().getShareBytes(MemoryClass.PARSES)))
          .isTrue();
    }

    Promise<Unit> update = startUpdate(/* isExtended= */ false);

    assertThat(update.isDone()).isFalse();
    parses.forEach(MemoryReservation::close);
    simulation.await(update);
  }

  @Test
  void countsTheElementsOfAnArrayLiteral() {
    String sql =
        "UPDATE tasks SET position = 1 WHERE position <> ALL ('{%s}')"
            .formatted(formatList("%d", 50_000));

    assertThat(measureBlockedStatement(sql)).isGreaterThan(50_000 * 28);
  }

  @Test
  void apostropheInACommentDoesNotHideTheTree() {
    String sql =
        "/* the user's batch */ UPDATE tasks SET position = CASE id %s END"
            .formatted("WHEN 1 THEN 2 ".repeat(1_000));

    assertThat(measureBlockedStatement(sql)).isGreaterThan(700_000);
  }

  @Test
  void blockedStatementWithALongLiteralLeavesMostOfTheShare() {
    String sql = "UPDATE tasks SET position = length('%s')".formatted("a,".repeat(500_000));

    assertThat(measureBlockedStatement(sql)).isBetween(1L, 2L * sql.length());
  }

  @Test
  void reservesALargeTreeInFull() {
    String sql =
        "UPDATE tasks SET position = 1 WHERE id IN (%s)".formatted(formatList("%d", 40_000));

    assertThat(measureBlockedStatement(sql)).isGreaterThan(40_000 * 145);
  }

  @Test
  void wordsOfALiteralReserveNoTree() {
    String sql = "UPDATE tasks SET position = length('%s')".formatted("word ".repeat(6_000));

    assertThat(measureBlockedStatement(sql)).isLessThan(16L * sql.length());
  }

  private long measureBlockedStatement(String sql) {
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");
    Promise<Unit> update = client.session.executeQuery(sql);
    simulation.runFor(1_000);
    long reservedBytes = getBudget().getUsage(MemoryUse.SYNTAX_TREES).reservedBytes();
    other.executeQuery("COMMIT");
    simulation.await(update);
    return reservedBytes;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK TABLE tasks",
        "BEGIN; SELECT * FROM tasks FOR UPDATE",
        "SELECT pg_advisory_lock(1)",
        "SET lock_timeout = '1s'"
      })
  void sessionWithALockOrLockTimeoutStaysWithinTheBudget(String setupSql) {
    client.executeQuery(setupSql);
    MemoryAccount competing = fillBudget();

    assertFails(SqlState.SERIALIZATION_FAILURE, () -> client.executeQuery(UPDATE_SQL));
    competing.close();
  }

  @Test
  void smallTransactionRunsWhileOthersHoldTheMemory() {
    MemoryAccount competing = fillBudget();

    client.executeQuery(
        "BEGIN; INSERT INTO tasks VALUES %s; COMMIT".formatted(formatList("(%d + 1, 0)", 100)));

    assertThat(client.queryValue("SELECT count(*) FROM tasks")).isEqualTo("101");
    competing.close();
  }

  private Promise<Unit> startUpdate(boolean isExtended) {
    if (isExtended) {
      client.prepare("", UPDATE_SQL);
      client.session.bind("", "", new Object[0], new short[0]);
    }
    Promise<Unit> update =
        isExtended
            ? client
                .session
                .execute("", 0, /* syncFollows= */ true)
                .then(_ -> client.session.sync())
            : client.session.executeQuery(UPDATE_SQL);
    simulation.runFor(1_000);
    return update;
  }

  private MemoryAccount fillBudget() {
    MemoryAccount competing = openOtherAccount();
    competing.forceResize(getBudget().getCapacityBytes());
    return competing;
  }
}
