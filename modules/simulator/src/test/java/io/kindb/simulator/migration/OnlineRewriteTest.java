package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.SqlState;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rewrites of a table that is written meanwhile. Each statement also runs on the table {@code
 * expected}, which is never rewritten.
 */
class OnlineRewriteTest {
  private static final int CLIENT_NODE_INDEX = 3;
  private static final int PROJECT_COUNT = 60;
  private static final int USER_COUNT = 100;
  private static final int TASK_COUNT = 3_000;
  private static final String REWRITE =
      "ALTER TABLE tasks ALTER points TYPE int, ADD number serial, ADD CHECK (points < 1000)";

  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedConnection client;
  private SplittableRandom random;

  /**
   * Seeds from 2 on crash a node, and those from 5 on also pause one, whose tasks then run late.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void writesDuringTheCopyAreKept(int seed) {
    createTables(seed);
    Promise<SqlResult> rewrite = cluster.connect(CLIENT_NODE_INDEX).execute(REWRITE);
    int onlineWriteCount = 0;
    for (int count = 0; !rewrite.isDone(); count++) {
      if (count == 5 * seed && seed >= 2) {
        injectFault(seed);
      }
      executeOnBothTables(drawWrite());
      onlineWriteCount += isCopyHidden() ? 1 : 0;
    }

    simulation.await(rewrite).requireSuccess();
    assertThat(onlineWriteCount).isGreaterThan(5);
    assertTablesAreEqual();
    assertThat(client.query("SELECT count(*) - count(DISTINCT number) FROM tasks"))
        .containsExactly(List.of(0L));
  }

  @Test
  void rangesThatACascadeRemovesLeaveTheCopy() {
    createTables(1);
    client.query("CREATE TABLE teams (id bigint PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE notes (team_id bigint REFERENCES teams ON DELETE CASCADE, id bigint,
          points bigint, PRIMARY KEY (team_id, id))""");
    client.query("INSERT INTO teams VALUES (1), (2)");
    client.query("INSERT INTO notes SELECT 1 + n % 2, n, n FROM generate_series(1, 20000) n");
    var removedRanges = new ArrayList<Effect.KeySpan>();
    cluster.addEffectListener(
        effect -> {
          if (effect instanceof Effect.Mutate mutate) {
            removedRanges.addAll(mutate.removedRanges());
          }
        });
    Promise<SqlResult> rewrite = startAndHoldAfterCopy("ALTER TABLE notes ALTER points TYPE int");

    client.query("DELETE FROM teams WHERE id = 1");
    client.query("INSERT INTO teams VALUES (1); INSERT INTO notes VALUES (1, 2, 7)");

    assertThat(rewrite.isDone()).isFalse();
    simulation.await(rewrite).requireSuccess();
    assertThat(removedRanges).isNotEmpty();
    assertThat(client.query("SELECT count(*), sum(points) FROM notes WHERE team_id = 1"))
        .containsExactly(List.of(1L, 7L));
    assertThat(client.query("SELECT count(*) FROM notes")).containsExactly(List.of(10_001L));
    assertTablesAreEqual();
  }

  @ParameterizedTest
  @CsvSource({
    "points = 10000000000, NUMERIC_VALUE_OUT_OF_RANGE",
    "points = 1000, CHECK_VIOLATION",
    "title = 'TASK 2', UNIQUE_VIOLATION"
  })
  void writeThatTheNewDefinitionRefusesFailsTheRewrite(String assignment, SqlState expectedState) {
    createTables(1);
    Promise<SqlResult> rewrite =
        startAndHoldAfterCopy(REWRITE + ", ALTER title TYPE text USING lower(title)");

    executeOnBothTables("UPDATE %1$s SET " + assignment + " WHERE id = 1");

    assertThat(simulation.await(rewrite).getSqlState()).isEqualTo(expectedState);
    // A table that still marked its changes would leave markers behind.
    executeOnBothTables("UPDATE %1$s SET points = 0 WHERE id < 100");
    assertTablesAreEqual();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "title = 'task 1'"})
  void statementThatBeginsToWaitDuringTheCopyFindsItsRow(String filter) {
    createTables(1);
    Promise<SqlResult> rewrite = startAndHoldAfterCopy(REWRITE);
    SimulatedConnection holder = cluster.connect(0);
    holder.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> update =
        cluster.connect(1).execute("UPDATE tasks SET points = 7 WHERE " + filter);

    simulation.await(rewrite).requireSuccess();
    holder.query("ROLLBACK");

    simulation.await(update).requireSuccess();
    assertThat(client.query("SELECT id FROM tasks WHERE points = 7")).containsExactly(List.of(1L));
  }

  private void createTables(int seed) {
    cluster = SimulatedCluster.start(seed, 4, 8);
    simulation = cluster.getSimulation();
    random = new SplittableRandom(seed);
    client = cluster.connect(CLIENT_NODE_INDEX);
    for (String name : List.of("tasks", "expected")) {
      client.query(
          """
          CREATE TABLE %1$s_projects (id bigint PRIMARY KEY);
          CREATE TABLE %1$s_users (id bigint PRIMARY KEY);
          CREATE TABLE %1$s (
            id bigint PRIMARY KEY, project_id bigint REFERENCES %1$s_projects ON DELETE CASCADE,
            user_id bigint REFERENCES %1$s_users ON DELETE SET NULL, points bigint,
            title text UNIQUE);
          CREATE INDEX ON %1$s (points)"""
              .formatted(name));
    }
    executeOnBothTables(
        "INSERT INTO %1$s_projects SELECT generate_series(0, " + PROJECT_COUNT + ")");
    executeOnBothTables("INSERT INTO %1$s_users SELECT generate_series(0, " + USER_COUNT + ")");
    executeOnBothTables(
        "INSERT INTO %%1$s SELECT n, mod(n, %d), mod(n, %d), mod(n, 5), 'task ' || n FROM generate_series(1, %d) n"
            .formatted(PROJECT_COUNT, USER_COUNT, TASK_COUNT));
  }

  /** Few rows are written, so that most change in several passes. */
  private String drawWrite() {
    int id = 1 + random.nextInt(40);
    String rows = " WHERE id IN (%d, %d, %d)".formatted(id, id + 1, id + 2);
    return switch (random.nextInt(8)) {
      case 0 -> "DELETE FROM %1$s" + rows;
      case 1, 2 ->
          "INSERT INTO %%1$s VALUES (%d, %d, NULL, %d, 'task %d') ON CONFLICT DO NOTHING"
              .formatted(id, PROJECT_COUNT, random.nextInt(5), id);
      case 3 -> "DELETE FROM %1$s_projects WHERE id = " + random.nextInt(PROJECT_COUNT);
      case 4 -> "DELETE FROM %1$s_users WHERE id = " + random.nextInt(USER_COUNT);
      case 5 -> "UPDATE %1$s SET project_id = " + PROJECT_COUNT + rows;
      default -> "UPDATE %1$s SET points = mod(points + 1, 2)" + rows;
    };
  }

  private void injectFault(int seed) {
    int nodeIndex = seed % 3;
    if (seed < 5) {
      cluster.crashNode(nodeIndex);
      simulation.schedule(2_000, () -> cluster.startNode(nodeIndex));
    } else {
      cluster.getMachine(nodeIndex).pause();
      simulation.schedule(12_500, cluster.getMachine(nodeIndex)::resume);
    }
  }

  /** Returns when the rows are copied. The first pass over the changed ones starts 3 s later. */
  private Promise<SqlResult> startAndHoldAfterCopy(String statement) {
    long[] releaseMillis = {0};
    simulation.setCallDelay(
        request -> {
          if (!(request instanceof ScanTask task && task.work() instanceof Work.CopyChanges)) {
            return 0;
          }
          if (releaseMillis[0] == 0) {
            releaseMillis[0] = simulation.getNowMillis() + 3_000;
          }
          return Math.max(0, releaseMillis[0] - simulation.getNowMillis());
        });
    Promise<SqlResult> rewrite = cluster.connect(CLIENT_NODE_INDEX).execute(statement);
    simulation.runUntil(() -> releaseMillis[0] != 0);
    return rewrite;
  }

  private void executeOnBothTables(String statementFormat) {
    client.query(statementFormat.formatted("tasks"));
    client.query(statementFormat.formatted("expected"));
  }

  private boolean isCopyHidden() {
    Catalog catalog = cluster.getLatestSchema().getCatalog();
    return catalog.tables().stream().anyMatch(table -> table.state() == ElementState.DELETE_ONLY);
  }

  private void assertTablesAreEqual() {
    simulation.runFor(15_000);
    cluster.waitUntilReady();
    for (String filter : List.of("true", "points = 0", "points = 1", "project_id = 60")) {
      String query =
          "SELECT id, project_id, user_id, points::bigint, title FROM %s WHERE "
              + filter
              + " ORDER BY id";
      assertThat(client.query(query.formatted("tasks")))
          .isEqualTo(client.query(query.formatted("expected")));
    }
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }
}
