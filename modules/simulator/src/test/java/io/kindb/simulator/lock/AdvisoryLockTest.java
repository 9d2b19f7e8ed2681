package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdvisoryLockTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, 4);
  private final SimulatedConnection holder = cluster.connect(3);
  private final SimulatedConnection contender = cluster.connect(0);

  @Test
  void sessionLockLastsUntilLastUnlock() {
    holder.query("SELECT pg_advisory_lock(-7), pg_advisory_lock(-7)");

    assertThat(queryFlag(contender, "pg_advisory_unlock(-7)")).isFalse();
    assertThat(queryFlag(holder, "pg_advisory_unlock(-7)")).isTrue();
    assertThat(queryFlag(contender, "pg_try_advisory_lock(-7)")).isFalse();
    assertThat(queryFlag(holder, "pg_advisory_unlock(-7)")).isTrue();
    assertThat(queryFlag(contender, "pg_try_advisory_lock(-7)")).isTrue();
  }

  @Test
  void keysWithEqualHashAreIndependent() {
    holder.query("SELECT pg_advisory_lock(7)");

    assertThat(queryFlag(contender, "pg_try_advisory_lock(0, 7)")).isTrue();
    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isFalse();
  }

  @Test
  void transactionLockOutlastsSchemaChangeAndEndsWithBlock() {
    holder.query("BEGIN; SELECT pg_advisory_xact_lock(7); CREATE TABLE t (id int)");
    assertThat(queryFlag(contender, "pg_try_advisory_xact_lock(7)")).isFalse();

    holder.query("COMMIT");

    assertThat(queryFlag(contender, "pg_try_advisory_xact_lock(7)")).isTrue();
    assertThat(queryFlag(holder, "pg_try_advisory_xact_lock(7)")).isTrue();
  }

  @Test
  void exactlyOneConcurrentAttemptSucceeds() {
    List<Promise<SqlResult>> attempts =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    cluster.connect(index % 4).execute("SELECT 1 WHERE pg_try_advisory_lock(7)"))
            .toList();

    cluster.getSimulation().runUntil(() -> attempts.stream().allMatch(Promise::isDone));

    assertThat(
            attempts.stream()
                .mapToLong(attempt -> attempt.getValue().requireSuccess().getRowCount())
                .sum())
        .isEqualTo(1);
  }

  @Test
  void waiterAcquiresLockWhenHolderDisconnects() {
    holder.query("SELECT pg_advisory_lock(7)");
    Promise<SqlResult> waiter = contender.execute("SELECT pg_advisory_lock(7)");
    cluster.getSimulation().runFor(2_000);
    assertThat(waiter.isDone()).isFalse();

    holder.close();
    cluster.getSimulation().runUntil(waiter::isDone);

    assertThat(waiter.getValue().requireSuccess().getRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_advisory_xact_lock(8)", "SELECT * FROM t FOR UPDATE"})
  void deadlockFailsOneSession(String secondLock) {
    holder.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    holder.query("BEGIN; SET lock_timeout = '20s'; SELECT pg_advisory_xact_lock(7)");
    contender.query("BEGIN; SET lock_timeout = '20s'; " + secondLock);

    List<Promise<SqlResult>> waits =
        List.of(holder.execute(secondLock), contender.execute("SELECT pg_advisory_xact_lock(7)"));

    assertThat(cluster.getSimulation().await(Promise.all(waits)))
        .filteredOn(result -> result.error() != null)
        .extracting(SqlResult::getSqlState)
        .containsExactly(SqlState.DEADLOCK_DETECTED);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t ADD x int, ALTER TABLE t ADD y int",
    "ALTER TABLE t ADD x int, BEGIN; ALTER TABLE t ADD y int",
    "LOCK TABLE t, UPDATE t SET id = 2"
  })
  void deadlockWithAWaitForASchemaChangeFailsItsBlock(String change, String blockedSql) {

    holder.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    holder.query("SELECT pg_advisory_lock(7)");
    contender.query("BEGIN; SET lock_timeout = '20s'; " + change);
    Promise<SqlResult> lockWait = contender.execute("SELECT pg_advisory_xact_lock(7)");
    cluster.getSimulation().runFor(3_000);
    assertThat(lockWait.isDone()).isFalse();

    holder.query(blockedSql);

    assertThat(cluster.getSimulation().await(lockWait).getSqlState())
        .isEqualTo(SqlState.DEADLOCK_DETECTED);
  }

  @Test
  void deadlockOfAnAdvisoryLockASchemaChangeAndARowLockIsDetected() {
    SimulatedConnection migration = cluster.connect(1);
    holder.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    holder.query("SELECT pg_advisory_lock(7)");
    contender.query("BEGIN; SET lock_timeout = '10s'; SELECT * FROM t FOR UPDATE");
    migration.query("BEGIN; CREATE TABLE first_table (id int)");
    List<Promise<SqlResult>> waits =
        List.of(
            holder.execute("CREATE TABLE second_table (id int)"),
            migration.execute("SELECT * FROM t FOR UPDATE; COMMIT"),
            contender.execute("SELECT pg_advisory_xact_lock(7)"));

    assertThat(cluster.getSimulation().await(Promise.all(waits)))
        .anyMatch(
            result -> result.error() != null && result.getSqlState() == SqlState.DEADLOCK_DETECTED);
  }

  @Test
  void statementTakesItsLocksInTheOrderOfItsRows() {
    holder.query("SELECT pg_advisory_lock(1)");
    contender.execute("SELECT pg_advisory_lock(n) FROM generate_series(1, 2) n");
    cluster.getSimulation().runFor(500);

    assertThat(queryFlag(holder, "pg_try_advisory_lock(2)")).isTrue();
  }

  @Test
  void derivedTableTakesNoLockBeyondTheLimit() {
    holder.query(
        "SELECT * FROM (SELECT pg_try_advisory_lock(n) locked FROM generate_series(1, 9) n) jobs WHERE locked LIMIT 1");

    assertThat(queryFlag(contender, "pg_try_advisory_lock(2)")).isTrue();
  }

  @Test
  void statementTimeoutEndsWait() {
    holder.query("SELECT pg_advisory_lock(7)");
    contender.query("SET statement_timeout = '1s'");

    assertThat(contender.awaitResult("SELECT pg_advisory_lock(7)").getSqlState())
        .isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void lockTimeoutEndsWaitWhileHolderSleeps() {
    Promise<SqlResult> sleeper =
        holder.execute("SELECT pg_advisory_xact_lock(7); SELECT pg_sleep(5.5)");
    cluster.getSimulation().runFor(2_000);
    contender.query("SET lock_timeout = '2s'");

    assertThat(contender.awaitResult("SELECT pg_advisory_lock(7)").getSqlState())
        .isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    assertThat(sleeper.isDone()).isFalse();
    contender.query("SET lock_timeout = '5s'; SELECT pg_advisory_lock(7)");
    assertThat(sleeper.isDone()).isTrue();
  }

  @Test
  void lockOfCrashedNodeLastsUntilItRestarts() {
    holder.query("SELECT pg_advisory_lock(7), pg_advisory_lock(8)");
    holder.query("SELECT pg_advisory_unlock(8)");
    cluster.getSimulation().runFor(1_000);
    cluster.crashNode(3);
    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isFalse();
    assertThat(queryFlag(contender, "pg_try_advisory_lock(8)")).isTrue();

    cluster.startNode(3);
    cluster.waitUntilReady();
    cluster.getSimulation().runFor(2_000);

    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isTrue();
  }

  @Test
  void lockOfCrashedNodeEndsWhenItIsRemoved() {
    holder.query("SELECT pg_advisory_lock(7)");
    int nodeId = cluster.getNodeId(3);
    cluster.crashNode(3);
    cluster.getSimulation().runFor(5_000);

    cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.Decommission(nodeId)));

    assertThat(contender.awaitResult("SELECT pg_advisory_lock(7)").requireSuccess().getRowCount())
        .isEqualTo(1);
  }

  @Test
  void lockOfDeadNodeEndsAndItsSessionIsRefusedWhenTheNodeReturns() {
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 20, null, null)));
    holder.query("SELECT pg_advisory_lock(7)");
    cluster.getMachine(3).pause();
    cluster.getSimulation().runFor(10_000);
    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isFalse();

    cluster.getSimulation().runFor(20_000);
    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isTrue();

    cluster.getMachine(3).resume();
    cluster.getSimulation().runFor(5_000);
    assertThat(holder.awaitResult("SELECT 1").getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
    holder.close();
    assertThat(queryFlag(cluster.connect(3), "pg_try_advisory_lock(7)")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "4103, 1"})
  void runningWriteCommitsOnlyIfItsOwnLockWasNotTaken(int takenKey, long expectedRowCount) {
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 20, null, null)));
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(7)");
    // Both keys have the same hash.
    cluster.connect(3).query("SELECT pg_advisory_lock(4103)");
    Promise<SqlResult> insert = holder.execute("INSERT INTO t VALUES (1) RETURNING pg_sleep(40)");
    cluster.getSimulation().runFor(1_000);

    cluster.getMachine(3).pause();
    contender.query("SELECT pg_advisory_lock(%d)".formatted(takenKey));
    cluster.getMachine(3).resume();

    assertThat(cluster.getSimulation().await(insert).error() == null)
        .isEqualTo(expectedRowCount == 1);
    assertThat(contender.query("SELECT count(*) FROM t"))
        .containsExactly(List.of(expectedRowCount));
  }

  @Test
  void ddlDoesNotTakeEffectAfterItsLockWasTaken() {
    holder.query("CREATE TABLE t (id int PRIMARY KEY, n int)");
    holder.query(
        "INSERT INTO t SELECT n, n FROM generate_series(1, 5000) n; SELECT pg_advisory_lock(7)");
    long version = cluster.getLatestSchema().getVersion();
    holder.execute("CREATE INDEX later ON t (n)");
    cluster.getSimulation().runUntil(() -> cluster.getLatestSchema().getVersion() > version);
    cluster.killNode(3);
    cluster.startNode(3);

    contender.query("SELECT pg_advisory_lock(7)");
    String isValid =
        "EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass('later') AND indisvalid)";
    boolean wasValid = queryFlag(contender, isValid);
    cluster.getSimulation().runFor(30_000);

    assertThat(queryFlag(contender, isValid)).isEqualTo(wasValid);
  }

  @Test
  void queuedDdlDoesNotStartAfterItsLockWasTaken() {
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 20, null, null)));
    holder.query("CREATE TABLE first (id int); SELECT pg_advisory_lock(7)");

    assertThat(pauseDdlAndTakeLock().getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
    assertThat(queryFlag(contender, "to_regclass('later') IS NULL")).isTrue();
  }

  @Test
  void delayedDdlRequestDoesNotStartAfterItsLockWasTaken() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("SELECT pg_advisory_lock(7)");
    cluster
        .getSimulation()
        .setCallDelay(call -> call instanceof MetadataRequest.StartJob ? 20_000 : 0);
    holder.execute("CREATE TABLE later (id int)");
    cluster.getSimulation().runFor(1_000);
    cluster.getMachine(3).pause();
    cluster.getSimulation().runFor(5_000);
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 10, null, null)));
    contender.query("SELECT pg_advisory_lock(7)");
    boolean wasAbsent = queryFlag(contender, "to_regclass('later') IS NULL");
    cluster.getMachine(3).resume();
    cluster.getSimulation().runFor(30_000);

    assertThat(queryFlag(contender, "to_regclass('later') IS NULL")).isEqualTo(wasAbsent);
  }

  @Test
  void ddlStartsAfterAnotherTakeoverHasRevokedItsToken() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("SELECT pg_advisory_lock(7)");
    SimulatedConnection migrator = cluster.connect(1);
    migrator.query("SELECT pg_advisory_lock(8)");
    cluster.killNode(3);
    cluster.startNode(3);
    cluster.getSimulation().runFor(10_000);
    var startTokens = new HashSet<Long>();
    cluster
        .getSimulation()
        .setCallDelay(
            call ->
                call instanceof MetadataRequest.StartJob start
                        && startTokens.add(start.startToken())
                    ? 500
                    : 0);
    Promise<SqlResult> ddl = migrator.execute("CREATE TABLE later (id int)");
    cluster.getSimulation().runUntil(() -> !startTokens.isEmpty());

    contender.query("SELECT pg_advisory_lock(7)");

    cluster.getSimulation().await(ddl).requireSuccess();
    assertThat(startTokens).hasSize(2);
    assertThat(queryFlag(contender, "to_regclass('later') IS NOT NULL")).isTrue();
  }

  @Test
  void takeoverReturnsTheLockToAHolderThatHasStartedDdl() {
    cluster.waitUntilLatestVersionIsActive();
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 10, null, null)));
    holder.query("CREATE TABLE t (id int PRIMARY KEY, n int); SELECT pg_advisory_lock(7)");
    cluster.getMachine(3).pause();
    cluster.getSimulation().runFor(30_000);
    boolean[] isTakeoverSent = {false};
    cluster
        .getSimulation()
        .setCallDelay(
            call -> {
              if (!(call instanceof PartitionRequest.Envelope envelope)) {
                return 0;
              }
              if (envelope.request() instanceof PartitionRequest.Prepare && !isTakeoverSent[0]) {
                isTakeoverSent[0] = true;
                return 500;
              }
              return envelope.request() instanceof PartitionRequest.AdvanceFence ? 500 : 0;
            });
    Promise<SqlResult> takeover = contender.execute("SELECT 1 WHERE pg_try_advisory_lock(7)");
    cluster.getSimulation().runUntil(() -> isTakeoverSent[0]);
    cluster.getMachine(3).resume();

    holder.query("CREATE INDEX later ON t (n)");

    assertThat(cluster.getSimulation().await(takeover).requireSuccess().getRowCount()).isZero();
    assertThat(queryFlag(holder, "pg_advisory_unlock(7)")).isTrue();
  }

  @Test
  void delayedCommitOfARestartedNodeDoesNotFollowTheNextHolder() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(7)");
    delayCommitRequests(2_000);
    holder.execute("INSERT INTO t VALUES (3)");
    cluster.getSimulation().runFor(100);
    cluster.getSimulation().setCallDelay(_ -> 0);
    cluster.killNode(3);
    cluster.startNode(3);

    assertNextHolderSeesNoLateInsert();
  }

  @Test
  void setvalWithAnUnknownOutcomeDoesNotFollowTheNextHolder() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE SEQUENCE s; SELECT pg_advisory_lock(7)");
    cluster
        .getSimulation()
        .setCallDelay(
            call ->
                call instanceof PartitionRequest.Envelope envelope
                        && envelope.request() instanceof PartitionRequest.SetSequenceValue
                    ? 20_000
                    : 0);
    holder.awaitResult("SELECT setval('s', 1, false)");
    holder.query("SELECT pg_advisory_unlock(7)");

    contender.query("SELECT pg_advisory_lock(7)");
    var first = contender.query("SELECT nextval('s')");
    cluster.getSimulation().runFor(60_000);

    assertThat(contender.query("SELECT nextval('s')")).isNotEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nextval('s')", "last_value FROM pg_sequences", "setval('s', 2000)"})
  void delayedSetvalOfARestartedNodeDoesNotFollowTheNextHolder(String selectList) {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE SEQUENCE s START 1000; SELECT nextval('s'), pg_advisory_lock(7)");
    delayRequests(PartitionRequest.SetSequenceValue.class, 20_000);
    holder.execute("SELECT setval('s', 1)");
    cluster.getSimulation().runFor(100);
    cluster.getSimulation().setCallDelay(_ -> 0);
    cluster.killNode(3);
    cluster.startNode(3);

    assertNextHolderSeesNoLateSetval(selectList, () -> {});
  }

  @Test
  void runningStatementDoesNotSetASequenceAfterItsLockWasTaken() {
    cluster.waitUntilLatestVersionIsActive();
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, null, 20, null, null)));
    holder.query("CREATE SEQUENCE s START 1000; SELECT pg_advisory_lock(7)");
    Promise<SqlResult> setval =
        holder.execute("SELECT setval('s', 1 + length(pg_sleep(40)::text))");
    cluster.getSimulation().runFor(1_000);
    cluster.getMachine(3).pause();

    assertNextHolderSeesNoLateSetval("nextval('s')", cluster.getMachine(3)::resume);

    assertThat(setval.getValue().getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"0, , 500001", "700, , 500001", "4500, SERIALIZATION_FAILURE, 1"})
  void setvalUnderALockTakesEffectAtMostOnceDuringConcurrentNextval(
      long delayMillis, @Nullable SqlState expectedState, long expectedFirstValue) {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE SEQUENCE s; SELECT pg_advisory_lock(7)");
    delayRequests(PartitionRequest.SetSequenceValue.class, delayMillis);
    var values = new ArrayList<Object>();

    Promise<SqlResult> setval = holder.execute("SELECT setval('s', 500000)");
    while (!setval.isDone()) {
      values.addAll(contender.query("SELECT nextval('s')").getFirst());
    }
    cluster.getSimulation().runFor(10_000);
    values.addAll(contender.query("SELECT nextval('s')").getFirst());

    SqlResult result = setval.getValue();
    assertThat(result.error() == null ? null : result.getSqlState()).isEqualTo(expectedState);
    assertThat(values).doesNotHaveDuplicates().contains(expectedFirstValue);
    assertThat(queryFlag(contender, "nextval('s') > 500000")).isEqualTo(expectedState == null);
  }

  @Test
  void setvalPrecedesAnUnlockInItsSelectList() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE SEQUENCE s START 1000; SELECT pg_advisory_lock(7)");
    delayRequests(PartitionRequest.SetSequenceValue.class, 700);
    holder.execute("SELECT setval('s', 1), pg_advisory_unlock(7)");

    assertNextHolderSeesNoLateSetval("nextval('s')", () -> {});
  }

  @Test
  void cancelledSetvalReleasesItsSequenceLock() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE SEQUENCE s; SELECT pg_advisory_lock(7)");
    holder.query("SET statement_timeout = 50");
    delayRequests(PartitionRequest.LockSequence.class, 1_000);
    Promise<SqlResult> setval = holder.execute("SELECT setval('s', 100)");
    cluster.getSimulation().runFor(1_050);

    Promise<SqlResult> nextval = contender.execute("SELECT 1 WHERE nextval('s') = 1");
    cluster.getSimulation().runFor(100);

    assertThat(setval.getValue().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(nextval.getValue().requireSuccess().getRowCount()).isEqualTo(1);
  }

  @Test
  void commitWithAnUnknownOutcomeDoesNotFollowTheNextHolder() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE slow (id int PRIMARY KEY)");
    holder.query("SELECT pg_advisory_lock(7)");
    // Late requests make the partitions accept older attempts.
    delayCommitRequests(3_000);
    contender.query("INSERT INTO slow SELECT generate_series(1, 50)");
    delayCommitRequests(26_000);
    assertThat(holder.awaitResult("INSERT INTO t VALUES (3)").getSqlState())
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    cluster.getSimulation().setCallDelay(_ -> 0);
    holder.query("SELECT pg_advisory_unlock(7)");

    assertNextHolderSeesNoLateInsert();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX later ON t (n)",
        "BEGIN; CREATE INDEX later ON t (n); COMMIT",
        "SELECT pg_advisory_xact_lock(7); SELECT pg_advisory_unlock(7); CREATE INDEX later ON t (n)"
      })
  void ddlWithAnUnknownOutcomePrecedesTheNextHolder(String sql) {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("CREATE TABLE t (id int PRIMARY KEY, n int); SELECT pg_advisory_lock(7)");
    holder.query("INSERT INTO t SELECT n, n FROM generate_series(1, 5000) n");
    cluster
        .getSimulation()
        .setCallOverride(
            call ->
                call instanceof MetadataRequest.AwaitJob || call instanceof MetadataRequest.EndBlock
                    ? new MetadataResponse.UnknownJob()
                    : null);
    assertThat(holder.awaitResult(sql).getSqlState())
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    holder.query("SELECT pg_advisory_unlock_all()");

    contender.query("SELECT pg_advisory_lock(7)");

    assertThat(
            queryFlag(
                contender,
                "EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass('later') AND indisvalid)"))
        .isTrue();
  }

  @Test
  void ddlRequestWithAnUnknownOutcomeDoesNotStartUnderTheNextHolder() {
    cluster.waitUntilLatestVersionIsActive();
    holder.query("SELECT pg_advisory_lock(7)");
    cluster
        .getSimulation()
        .setCallDelay(call -> call instanceof MetadataRequest.StartJob ? 20_000 : 0);
    assertThat(holder.awaitResult("CREATE TABLE later (id int)").getSqlState())
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    holder.query("SELECT pg_advisory_unlock(7)");

    contender.query("SELECT pg_advisory_lock(7)");
    cluster.getSimulation().runFor(30_000);

    assertThat(queryFlag(contender, "to_regclass('later') IS NULL")).isTrue();
  }

  @Test
  void lockReleasedAfterAnUnknownOutcomeStaysFreeWhenItsNodeFails() {
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(7)");
    delayCommitRequests(26_000);
    assertThat(holder.awaitResult("INSERT INTO t VALUES (3)").getSqlState())
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    cluster.getSimulation().setCallDelay(_ -> 0);
    holder.query("SELECT pg_advisory_unlock(7)");
    cluster.getSimulation().runFor(3_000);

    cluster.killNode(3);
    cluster.getSimulation().runFor(10_000);

    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shutdownFreesTheLocksOfClosedSessions(boolean hasUnknownOutcome) {
    holder.query("CREATE TABLE t (id int PRIMARY KEY)");
    holder.query("SELECT pg_advisory_lock(g) FROM generate_series(1, 20) g");
    delayCommitRequests(hasUnknownOutcome ? 26_000 : 0);
    assertThat(holder.awaitResult("INSERT INTO t VALUES (3)").error() != null)
        .isEqualTo(hasUnknownOutcome);
    delayCommitRequests(500);

    stopHolderNode();

    cluster.getSimulation().setCallDelay(_ -> 0);
    assertThat(
            queryFlag(contender, "bool_and(pg_try_advisory_lock(g)) FROM generate_series(1, 20) g"))
        .isTrue();
  }

  @Test
  void erasuresOfAClosedSessionHaveAConcurrencyLimit() {
    holder.query("SELECT pg_advisory_lock(g) FROM generate_series(1, 1000) g");
    var commits = new ArrayList<Object>();
    cluster
        .getSimulation()
        .setCallDelay(
            call -> {
              if (call instanceof PartitionRequest.Envelope(_, PartitionRequest.Prepare _, _)) {
                commits.add(call);
                return 1_000;
              }
              return 0;
            });

    holder.close();
    cluster.getSimulation().runFor(100);

    assertThat(commits.size()).isBetween(1, 500);
  }

  @Test
  void shutdownFreesLocksThatWereReleasedDuringAnOutage() {
    holder.query("SELECT pg_advisory_lock(g) FROM generate_series(1, 20) g");
    List<Integer> pausedIndexes = List.of(0, 1, 2);
    pausedIndexes.forEach(index -> cluster.getMachine(index).pause());
    holder.close();
    cluster.getSimulation().runFor(30_000);
    pausedIndexes.forEach(index -> cluster.getMachine(index).resume());
    cluster.getSimulation().runFor(12_000);

    stopHolderNode();

    assertThat(
            queryFlag(contender, "bool_and(pg_try_advisory_lock(g)) FROM generate_series(1, 20) g"))
        .isTrue();
  }

  @Test
  void shutdownEndsAlthoughALockCannotBeErased() {
    holder.query("SELECT pg_advisory_lock(7)");
    delayCommitRequests(60_000);

    stopHolderNode();

    cluster.getSimulation().setCallDelay(_ -> 0);
    assertThat(queryFlag(contender, "pg_try_advisory_lock(7)")).isFalse();
  }

  @Test
  void sessionHoldsAtMost1000Locks() {
    holder.query("SELECT pg_advisory_lock(g) FROM generate_series(1, 1000) g");

    assertThat(holder.awaitResult("SELECT pg_advisory_lock(0)").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  /** Takes the steps of a server after SIGTERM. */
  private void stopHolderNode() {
    holder.close();
    cluster.getSimulation().await(cluster.getNode(3).handOverLeaderships());
    Promise<?> erasures = cluster.getNode(3).awaitAdvisoryLockErasures();
    for (int step = 0; step < 600 && !erasures.isDone(); step++) {
      cluster.getSimulation().runFor(10);
    }
    assertThat(erasures.isDone()).isTrue();
    cluster.killNode(3);
  }

  private void delayCommitRequests(long delayMillis) {
    cluster
        .getSimulation()
        .setCallDelay(
            call ->
                call instanceof PartitionRequest.Envelope envelope
                        && (envelope.request() instanceof PartitionRequest.Prepare
                            || envelope.request() instanceof PartitionRequest.RecoverVote)
                    ? delayMillis
                    : 0);
  }

  private void delayRequests(Class<? extends PartitionRequest<?>> requestType, long delayMillis) {
    cluster
        .getSimulation()
        .setCallDelay(
            call ->
                call instanceof PartitionRequest.Envelope envelope
                        && requestType.isInstance(envelope.request())
                    ? delayMillis
                    : 0);
  }

  private void assertNextHolderSeesNoLateSetval(String selectList, Runnable afterTakeover) {
    contender.query("SELECT pg_advisory_lock(7)");
    var expected = contender.query("SELECT " + selectList);
    afterTakeover.run();
    cluster.getSimulation().runFor(60_000);

    assertThat(contender.query("SELECT last_value FROM pg_sequences")).isEqualTo(expected);
  }

  private void assertNextHolderSeesNoLateInsert() {
    contender.query("SELECT pg_advisory_lock(7)");
    boolean wasEmpty = queryFlag(contender, "NOT EXISTS (TABLE t)");
    cluster.getSimulation().runFor(60_000);

    assertThat(queryFlag(contender, "NOT EXISTS (TABLE t)")).isEqualTo(wasEmpty);
  }

  private SqlResult pauseDdlAndTakeLock() {
    boolean[] isSent = {false};
    cluster
        .getSimulation()
        .setCallDelay(
            call -> {
              isSent[0] |= call instanceof MetadataRequest.AcquireDdlLock;
              return 0;
            });
    Promise<SqlResult> ddl = holder.execute("CREATE TABLE later (id int)");
    cluster.getSimulation().runUntil(() -> isSent[0]);
    cluster.getMachine(3).pause();
    contender.query("SELECT pg_advisory_lock(7)");
    cluster.getMachine(3).resume();
    return cluster.getSimulation().await(ddl);
  }

  private static boolean queryFlag(SimulatedConnection connection, String call) {
    return Boolean.TRUE.equals(connection.query("SELECT " + call).getFirst().getFirst());
  }
}
