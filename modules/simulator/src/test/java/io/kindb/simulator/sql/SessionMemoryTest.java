package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session retains between its statements is reserved, or evicted. */
class SessionMemoryTest extends MemoryTestBase {
  private static final String LARGE_TEXT = "x".repeat(100_000);

  @Test
  void refusesPreparedStatementsBeyondTheShare() {
    assertRefusedWithin(
        250, index -> client.prepare("s" + index, "SELECT %d, '%s'".formatted(index, LARGE_TEXT)));

    client.executePrepared("s0", true);
    assertThat(client.rows).containsExactly(List.of("0", LARGE_TEXT));
    client.executeQuery("DEALLOCATE ALL");
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void countsAStatementOfManySessionsOnce() {
    var pool = new ArrayList<RecordingClient>();
    for (int index = 0; index < 50; index++) {
      pool.add(new RecordingClient(simulation, cluster.getSessionFactory(0)));
      pool.getLast().prepare("s" + index, "SELECT '%s'".formatted(LARGE_TEXT.repeat(4)));
    }

    for (RecordingClient connection : pool) {
      assertThat(getReservedBytes()).isBetween(400_000L, 1_000_000L);
      connection.session.close();
    }
  }

  @Test
  void unnamedStatementsOfIdleSessionsLeaveMemoryForOthers() {
    String sql = "SELECT length('%s')".formatted(LARGE_TEXT.repeat(8));
    client.prepare("", sql);
    simulation.await(client.session.sync());
    other.executeQuery("BEGIN");
    other.prepare("", sql);
    other.executePrepared("", true);

    var pool = new ArrayList<RecordingClient>();
    while (pool.size() < 40) {
      pool.add(new RecordingClient(simulation, cluster.getSessionFactory(0)));
      pool.getLast().prepare("", sql);
      pool.getLast().executePrepared("", true);
    }

    assertThat(getReservedBytes()).isLessThanOrEqualTo(8L << 20);
    assertFails(
        SqlState.INVALID_SQL_STATEMENT_NAME, () -> pool.getFirst().executePrepared("", true));
    for (RecordingClient connection : List.of(client, other, pool.getLast())) {
      connection.clearResults("");
      connection.executePrepared("", true);
      assertThat(connection.rows).containsExactly(List.of("800000"));
    }
    pool.forEach(connection -> connection.session.close());
  }

  @Test
  void executionsOfAnUncachedStatementWaitForMemory() {
    String sql = "SELECT 5 = ANY ('{%s}'::int[])".formatted(formatList("%d", 60_000));
    var pool = new ArrayList<RecordingClient>();
    while (pool.size() < 12) {
      var connection = new RecordingClient(simulation, cluster.getSessionFactory(0));
      connection.prepare("large", sql);
      connection.executePrepared("large", true);
      connection.session.bind("", "large", new Object[0], new short[0]);
      pool.add(connection);
    }

    pool.stream()
        .map(connection -> connection.session.execute("", 0, /* syncFollows= */ true))
        .toList()
        .forEach(simulation::await);

    assertThat(pool)
        .allSatisfy(
            connection -> assertThat(connection.rows).containsExactly(List.of("t"), List.of("t")));
    pool.forEach(connection -> connection.session.close());
  }

  @Test
  void evictedStatementKeepsItsParameterTypes() {
    client.executeQuery("CREATE TABLE t (id int PRIMARY KEY, amount int)");
    client.prepare("insert", "INSERT INTO t VALUES ($1, $2)");
    for (int index = 0; index < 100; index++) {
      client.prepare("s" + index, "SELECT %d, '%s'".formatted(index, LARGE_TEXT));
    }
    client.executeQuery("ALTER TABLE t ALTER amount TYPE numeric(5, 2)");

    client.executePrepared("insert", true, 1L, 2L);

    assertThat(client.queryValue("SELECT amount FROM t")).isEqualTo("2.00");
  }

  @Test
  void statementsAndFinishedCursorsRetainNoStaleCatalog() {
    client.executeQuery("CREATE TABLE t (id int PRIMARY KEY)");
    simulation.runFor(1_000);
    client.executeQuery("INSERT INTO t VALUES (1)");
    client.prepare("select", "SELECT id FROM t");
    client.executePrepared("select", true);
    client.executeQuery("SET search_path = public, other");
    client.executeQuery("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t");
    var schema = new WeakReference<>(cluster.findClusterView(0).getSchemas().findLatestSchema());

    for (int index = 0; index < 3; index++) {
      other.executeQuery("CREATE TABLE t%d (id int PRIMARY KEY)".formatted(index));
    }
    simulation.runFor(60_000);

    System.gc();
    assertThat(schema.get()).isNull();
    assertThat(client.queryValue("FETCH c")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void refusesSmallCursorsBeyondTheShare(String format) {
    String declaration =
        format.formatted("DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat('x', 100000)");

    assertRefusedWithin(250, index -> client.executeQuery(declaration.formatted(index)));

    client.executeQuery("ROLLBACK");
    assertThat(client.queryValue("FETCH c0")).isEqualTo(LARGE_TEXT);
    client.executeQuery("CLOSE ALL");
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void acceptsTheMostCursorsWithAThousandShortRowsEach() {
    client.executeQuery("BEGIN");
    for (int index = 0; index < 1_000; index++) {
      client.executeQuery(
          "DECLARE c%d CURSOR FOR SELECT 999 - g, 'é' || g, CASE g WHEN 1000 THEN 1.5 END FROM generate_series(1, 1000) g"
              .formatted(index));
    }
    client.executeQuery("MOVE 998 c999");

    assertThat(client.executeQuery("FETCH ALL c999"))
        .containsExactly(Arrays.asList("0", "é999", null), List.of("-1", "é1000", "1.5"));
  }

  @Test
  void refusesParametersOfOpenPortalsBeyondTheShare() {
    client.executeQuery("CREATE TABLE t (body text)");
    client.executeQuery("BEGIN");
    client.prepare("", "INSERT INTO t VALUES ($1)");

    assertRefusedWithin(
        250,
        index -> client.session.bind("p" + index, "", new Object[] {LARGE_TEXT}, new short[0]));

    simulation.await(client.session.sync());
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void countsParametersFromBindUntilThePortalCloses() {
    client.executeQuery("CREATE TABLE t (body text)");
    client.executeQuery("BEGIN");
    client.prepare("", "INSERT INTO t VALUES ($1)");
    Object[] parameters = {LARGE_TEXT.repeat(10)};

    client.session.bind("", "", parameters, new short[0]);
    assertThat(getReservedBytes()).isBetween(1_000_000L, 1_100_000L);

    simulation.await(client.session.sync());
    assertThat(getReservedBytes()).isGreaterThan(1_000_000);
  }

  @Test
  void countsParametersBeyondTheShareInFull() {
    Object[] parameters = {Collections.nCopies(800_000, "a")};
    client.prepare("", "SELECT cardinality($1::text[])");
    client.session.bind("", "", parameters, new short[0]);
    assertThat(getReservedBytes()).isGreaterThan(40_000_000);

    var neighbor = new RecordingClient(simulation, cluster.getSessionFactory(0));
    neighbor.prepare("", "SELECT cardinality($1::text[])");
    assertFails(
        SqlState.SERIALIZATION_FAILURE,
        () -> neighbor.session.bind("", "", parameters, new short[0]));
    neighbor.session.close();
  }

  @Test
  void finishedPortalRetainsNoParameter() {
    client.executeQuery("BEGIN");
    client.prepare("", "SELECT length($1::text)");

    WeakReference<String> parameter = executeWithParameter();
    simulation.runFor(1_000);

    System.gc();
    assertThat(parameter.refersTo(null)).isTrue();
    assertThat(client.rows).containsExactly(List.of("200000"));
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void suspendedLockingPortalReservesItsCandidates() {
    client.executeQuery("CREATE TABLE parents (id int PRIMARY KEY, body text)");
    client.executeQuery(
        "INSERT INTO parents SELECT g, repeat('x', 30000) FROM generate_series(1, 100) g");
    client.executeQuery("BEGIN");
    client.prepare("", "SELECT id FROM parents FOR SHARE");
    client.session.bind("", "", new Object[0], new short[0]);

    simulation.await(client.session.execute("", 10, /* syncFollows= */ false));

    assertThat(getReservedBytes()).isGreaterThan(90 * 30_000);
  }

  @Test
  void pausedCursorReservesTheConstantsOfItsPlan() {
    String sql =
        "BEGIN; DECLARE c CURSOR FOR SELECT g FROM generate_series(1, 100000) g WHERE g > 0 OR g IN (%s)";
    client.executeQuery(sql.formatted(formatList("%de1", 20)));
    long baselineBytes = getReservedBytes();
    client.executeQuery("ROLLBACK");

    client.executeQuery(sql.formatted(formatList("%de130000", 20)));

    assertThat(getReservedBytes()).isGreaterThan(baselineBytes + 1_000_000);
  }

  @Test
  void idleHeldCursorsLeaveMemoryForOtherSessions() {
    verifySuccessBesideIdleCursors(
        "SELECT repeat('x', 10000) || g FROM generate_series(1, 300) g ORDER BY 1");
  }

  @Test
  void idleHeldCursorsLeaveMemoryForOtherHeldCursors() {
    verifySuccessBesideIdleCursors(
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 10000) || g FROM generate_series(1, 300) g; COMMIT; CLOSE c");
  }

  @Test
  void everyUpdateOfOneRowCountsTowardTheTransactionLimit() {
    client.executeQuery("CREATE TABLE projects (id int PRIMARY KEY, task_count int, body text)");
    client.executeQuery("INSERT INTO projects VALUES (1, 0, repeat('x', 100000))");
    String updates = "UPDATE projects SET task_count = task_count + 1 WHERE id = 1;".repeat(100);

    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery("BEGIN;" + updates + "COMMIT"));
    client.executeQuery("ROLLBACK");
    assertThat(client.queryValue("SELECT task_count FROM projects")).isEqualTo("0");
  }

  @Test
  void settingsOfAllSessionsAreLimitedToTheBudget() {
    String value = "x".repeat(30_000);
    long capacityBytes = cluster.getMachine(0).getProcess().getMemoryBudget().getCapacityBytes();
    var clients = new ArrayList<RecordingClient>();
    try {
      assertThatCode(
              () -> {
                while (clients.size() <= capacityBytes / value.length()) {
                  clients.add(new RecordingClient(simulation, cluster.getSessionFactory(0)));
                  clients.getLast().executeQuery("SET app.value = '%s'".formatted(value));
                }
              })
          .isInstanceOf(SqlException.class);
    } finally {
      clients.forEach(opened -> opened.session.close());
    }
  }

  @Test
  void refusesAConnectionWithoutABaseReservation() {
    var clients = new ArrayList<RecordingClient>();
    Runnable connect =
        () -> clients.add(new RecordingClient(simulation, cluster.getSessionFactory(0)));

    assertFails(
        SqlState.TOO_MANY_CONNECTIONS, () -> IntStream.range(0, 5_000).forEach(_ -> connect.run()));
    assertThat(clients).hasSizeGreaterThan(4_000);

    clients.removeLast().session.close();
    connect.run();
    assertThat(clients.getLast().queryValue("SELECT 1")).isEqualTo("1");
  }

  private void verifySuccessBesideIdleCursors(String query) {
    for (String name : List.of("a", "b")) {
      client.executeQuery(
          "BEGIN; DECLARE %s CURSOR WITH HOLD FOR SELECT repeat('x', 10000) || g FROM generate_series(1, 700) g; COMMIT"
              .formatted(name));
    }
    simulation.runFor(120_000);
    var neighbor = new RecordingClient(simulation, cluster.getSessionFactory(0));

    assertThatCode(() -> neighbor.executeQuery(query)).doesNotThrowAnyException();
  }

  @Test
  void releasesTheResultsOfGroupedInsertsWithARowLimit() {
    client.executeQuery(
        "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body text)");
    client.prepare("", "INSERT INTO t (body) VALUES ($1) RETURNING *");
    Object[] parameters = {LARGE_TEXT.repeat(2)};
    simulation.await(client.session.executeAhead("", Collections.nCopies(3, parameters)));

    for (int index = 0; index < 3; index++) {
      client.session.bind("", "", parameters, new short[0]);
      simulation.await(client.session.execute("", 1, /* syncFollows= */ false));
      assertThat(getReservedBytes()).isPositive();
    }
    simulation.await(client.session.sync());
    simulation.runFor(1_000);

    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void refusesSettingsBeyondTheShare() {
    assertRefusedWithin(
        20,
        index ->
            client.executeQuery(
                "SELECT set_config('app.v%d', repeat('x', 1000000), false)".formatted(index)));

    client.executeQuery("RESET ALL");
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void countsTheSettingsThatSavepointsRetain() {
    client.executeQuery("BEGIN");

    assertRefusedWithin(
        20,
        _ ->
            client.executeQuery(
                "SELECT set_config('app.v', repeat('x', 1000000), true); SAVEPOINT s"));

    client.executeQuery("ROLLBACK");
    assertThat(getReservedBytes()).isZero();
  }

  private WeakReference<String> executeWithParameter() {
    String parameter = LARGE_TEXT.repeat(2);
    client.executePrepared("", true, parameter);
    return new WeakReference<>(parameter);
  }

  private static void assertRefusedWithin(int stepCount, IntConsumer step) {
    IntStream.range(0, stepCount / 4).forEach(step);
    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> IntStream.range(stepCount / 4, stepCount).forEach(step));
  }
}
