package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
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

    assertThat(getBudget().getUsage(MemoryClass.SYNTAX_TREES).reservedBytes())
        .isGreaterThan(700_000);
    other.executeQuery("COMMIT");
    simulation.await(update);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statementWaitsForMemoryWithoutATimeout(boolean isExtended) {
    List<MemoryReservation> holders = fillShare();

    Promise<Unit> update = startUpdate(isExtended);
    simulation.runFor(30_000);

    assertThat(update.isDone()).isFalse();
    holders.forEach(MemoryReservation::close);
    simulation.await(update);
    assertThat(client.queryValue("SELECT position FROM tasks")).isEqualTo("1");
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

    assertThat(measureBlockedStatement(sql))
        .isBetween(1L, getBudget().getShareBytes(MemoryClass.SYNTAX_TREES) / 40);
  }

  @Test
  @ExpectedFailure("one statement reserves at most 1/48 of the share")
  void reservesALargeTreeInFull() {
    String sql =
        "UPDATE tasks SET position = 1 WHERE id IN (%s)".formatted(formatList("%d", 40_000));

    assertThat(measureBlockedStatement(sql)).isGreaterThan(40_000 * 145);
  }

  @Test
  @ExpectedFailure("each word of a literal counts as a node of the tree")
  void wordsOfALiteralReserveNoTree() {
    String sql = "UPDATE tasks SET position = length('%s')".formatted("word ".repeat(6_000));

    assertThat(measureBlockedStatement(sql)).isLessThan(16L * sql.length());
  }

  private long measureBlockedStatement(String sql) {
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");
    Promise<Unit> update = client.session.executeQuery(sql);
    simulation.runFor(1_000);
    long reservedBytes = getBudget().getUsage(MemoryClass.SYNTAX_TREES).reservedBytes();
    other.executeQuery("COMMIT");
    simulation.await(update);
    return reservedBytes;
  }

  @Test
  void statementTimeoutEndsTheWait() {
    client.executeQuery("SET statement_timeout = '1s'");
    List<MemoryReservation> holders = fillShare();

    assertFails(SqlState.QUERY_CANCELED, () -> client.executeQuery(UPDATE_SQL));
    holders.forEach(MemoryReservation::close);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK TABLE tasks",
        "BEGIN; SELECT * FROM tasks FOR UPDATE",
        "SELECT pg_advisory_lock(1)",
        "SET lock_timeout = '1s'"
      })
  void sessionWithALockOrLockTimeoutDoesNotWait(String setupSql) {
    client.executeQuery(setupSql);
    List<MemoryReservation> holders = fillShare();

    Promise<Unit> update = startUpdate(/* isExtended= */ false);

    assertThat(update.isDone()).isTrue();
    assertThat(client.commandTags).endsWith("UPDATE 1");
    holders.forEach(MemoryReservation::close);
  }

  @Test
  void fullShareTakesNoMemoryFromOtherClasses() {
    long freeBytes = getBudget().getFreeBytes(MemoryClass.WRITE_BUFFERS);
    List<MemoryReservation> holders = fillShare();

    assertThat(getBudget().getFreeBytes(MemoryClass.WRITE_BUFFERS)).isEqualTo(freeBytes);
    holders.forEach(MemoryReservation::close);
  }

  @Test
  @ExpectedFailure("a session that may hold locks neither waits for this memory nor is refused")
  void laterStatementOfABlockStaysWithinTheShare() {
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");
    client.executeQuery("BEGIN; SELECT * FROM tasks");
    List<MemoryReservation> holders = fillShare();

    startUpdate(/* isExtended= */ false);
    long freeBytes = getBudget().getFreeBytes(MemoryClass.SYNTAX_TREES);
    holders.forEach(MemoryReservation::close);

    assertThat(freeBytes).isNotNegative();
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

  /** Returns a holder of the whole share and an overflow holder. */
  private List<MemoryReservation> fillShare() {
    List<MemoryReservation> holders =
        Stream.generate(() -> getBudget().createReservation(MemoryClass.SYNTAX_TREES))
            .limit(2)
            .toList();
    holders.forEach(holder -> assertThat(holder.tryResize(holder.getLimitBytes())).isTrue());
    return holders;
  }

  private MemoryBudget getBudget() {
    return cluster.getMachine(0).getProcess().getMemoryBudget();
  }
}
