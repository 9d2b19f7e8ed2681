package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Crashes a node at every stage of a migration: after each statement, each catalog version, and
 * each log entry of its commit. Another session meanwhile deletes a parent under the staged foreign
 * key.
 */
class StagedChangeCrashTest {
  private static final int NODE_COUNT = 4;
  private static final int PARTITION_COUNT = 2;
  private static final long TASK_COUNT = 40;
  private static final long TASKS_PER_LABEL = 10;

  private static final String SCHEMA_QUERY =
      """
      SELECT table_name || '.' || column_name || ' ' || data_type || ' ' || is_nullable FROM information_schema.columns WHERE table_schema = 'public'
      UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
      UNION ALL SELECT conname || ' ' || pg_get_constraintdef(oid) FROM pg_constraint
      UNION ALL SELECT 'version ' || version FROM history
      UNION ALL SELECT 'draft ' || id FROM drafts ORDER BY 1""";

  private static final List<String> ADDING_STATEMENTS =
      List.of(
          "BEGIN",
          "CREATE TABLE states (id serial PRIMARY KEY, name text)",
          "INSERT INTO states (name) VALUES ('open')",
          "ALTER TABLE tasks ADD state_id int",
          "UPDATE tasks SET state_id = 1",
          "ALTER TABLE tasks ALTER state_id SET NOT NULL, ADD FOREIGN KEY (state_id) REFERENCES states",
          "ALTER TABLE tasks ADD FOREIGN KEY (label_id) REFERENCES labels ON DELETE CASCADE",
          "CREATE INDEX ON tasks (state_id, title)",
          "INSERT INTO history VALUES (1)",
          "COMMIT");

  private static final List<String> REPLACING_STATEMENTS =
      List.of(
          "BEGIN",
          "INSERT INTO history VALUES (1)",
          "ALTER TABLE tasks ALTER title TYPE int USING length(title)",
          "ALTER TABLE tasks ADD FOREIGN KEY (label_id) REFERENCES labels ON DELETE CASCADE",
          "SAVEPOINT attempt",
          "TRUNCATE tasks",
          "ROLLBACK TO attempt",
          "TRUNCATE drafts",
          "INSERT INTO drafts VALUES (2)",
          "ALTER TABLE labels DROP COLUMN color",
          "INSERT INTO labels VALUES (9)",
          "COMMIT");

  enum Victim {
    GATEWAY,
    METADATA_LEADER,
    /** The metadata leader also leads partitions, so its crash can end the block's row locks. */
    METADATA_AND_PARTITION_LEADER,
    /** The metadata leader is also the gateway. */
    BOTH
  }

  @ParameterizedTest
  @EnumSource
  void additionsAreAppliedWhollyOrNotAtAll(Victim victim) {
    crashAtEveryStage(ADDING_STATEMENTS, victim);
  }

  @ParameterizedTest
  @EnumSource
  void rewritesAndDropsAreAppliedWhollyOrNotAtAll(Victim victim) {
    crashAtEveryStage(REPLACING_STATEMENTS, victim);
  }

  /** The gateway is only slow, and continues after the metadata leader has given its block up. */
  @Test
  void pausedGatewayCannotCommitAReversedBlock() {
    List<List<Object>> migratedSchema =
        new Run(ADDING_STATEMENTS, Victim.GATEWAY).finishWithoutFault();
    var outcomes = new ArrayList<Boolean>();
    for (int stage = 1; ; stage++) {
      var run = new Run(ADDING_STATEMENTS, Victim.GATEWAY);
      if (!run.advanceToStage(stage)) {
        break;
      }
      run.cluster.getMachine(run.gatewayIndex).pause();
      run.simulation.runFor(9_000 + stage % 3 * 500);
      run.cluster.getMachine(run.gatewayIndex).resume();
      outcomes.add(run.checkOutcome(migratedSchema));
    }
    assertThat(outcomes).contains(false, true);
  }

  /**
   * Until the job publishes the block, its rows exist while others still have the dropped rules.
   */
  @Test
  void committedRowsAreNotExposedToDroppedRules() {
    var run =
        new Run(
            List.of(
                "ALTER TABLE tasks ADD CONSTRAINT link FOREIGN KEY (label_id) REFERENCES labels ON DELETE CASCADE; CREATE INDEX titles ON tasks (title)",
                "BEGIN; ALTER TABLE tasks DROP CONSTRAINT link; DROP INDEX titles; INSERT INTO tasks VALUES (0, 1, 'kept')",
                "COMMIT"),
            Victim.GATEWAY);
    run.simulation.runUntil(() -> run.rowsCommitted);
    run.cluster.crashNode(run.gatewayIndex);
    Promise<SqlResult> delete =
        run.cluster.connect(run.observerIndex).execute("DELETE FROM labels WHERE id = 1");
    assertThat(
            run.cluster
                .connect(run.observerIndex)
                .awaitResult("SELECT kind FROM kindb.check")
                .rows())
        .isSubsetOf(List.of(List.of("unchecked_replicas")));

    assertThat(
            run.cluster
                .connect(run.observerIndex)
                .query("SELECT id FROM tasks WHERE title = 'kept'"))
        .containsExactly(List.of(0L));
    run.simulation.await(delete).requireSuccess();
    assertThat(
            run.cluster
                .connect(run.observerIndex)
                .query("SELECT count(*) FROM tasks WHERE label_id = 1"))
        .containsExactly(List.of(TASKS_PER_LABEL + 1));
  }

  @Test
  void disconnectReversesTheBlock() {
    var run = new Run(ADDING_STATEMENTS.subList(0, ADDING_STATEMENTS.size() - 1), Victim.GATEWAY);
    run.simulation.await(run.lastResult).requireSuccess();
    run.migration.close();
    assertThat(run.awaitSchema()).isEqualTo(run.initialSchema);
  }

  private static void crashAtEveryStage(List<String> statements, Victim victim) {
    List<List<Object>> migratedSchema = new Run(statements, Victim.GATEWAY).finishWithoutFault();
    var outcomes = new ArrayList<Boolean>();
    for (int stage = 1; ; stage++) {
      var run = new Run(statements, victim);
      if (!run.advanceToStage(stage)) {
        break;
      }
      int nodeIndex =
          switch (victim) {
            case GATEWAY, BOTH -> run.gatewayIndex;
            case METADATA_LEADER, METADATA_AND_PARTITION_LEADER ->
                run.cluster.listMetadataLeaders().getFirst();
          };
      run.cluster.crashNode(nodeIndex);
      run.simulation.runFor(stage % 2 == 0 ? 100 : 3_000);
      run.cluster.startNode(nodeIndex);
      outcomes.add(run.checkOutcome(migratedSchema));
    }
    assertThat(outcomes).hasSizeGreaterThan(2 * statements.size());
    switch (victim) {
      case METADATA_LEADER -> assertThat(outcomes).containsOnly(true);
      case METADATA_AND_PARTITION_LEADER -> assertThat(outcomes).contains(false).endsWith(true);
      case GATEWAY, BOTH -> assertThat(outcomes).startsWith(false).endsWith(true);
    }
  }

  /** One migration on a new cluster. */
  private static final class Run {
    final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, PARTITION_COUNT);
    final Simulation simulation = cluster.getSimulation();
    final int gatewayIndex;
    final int observerIndex;
    final SimulatedConnection migration;
    final List<List<Object>> initialSchema;
    final Promise<SqlResult> lastResult;
    private final SimulatedConnection observer;
    private final long initialVersion;
    private final Set<TransactionId> decidedIds = new HashSet<>();
    private int commitEntryCount;
    boolean rowsCommitted;
    private int startedStatementCount;
    private @Nullable Promise<SqlResult> delete;

    Run(List<String> statements, Victim victim) {
      cluster
          .connect(0)
          .query(
              """
          CREATE TABLE history (version int PRIMARY KEY);
          CREATE TABLE drafts (id int PRIMARY KEY);
          CREATE TABLE labels (id int PRIMARY KEY, color text UNIQUE);
          CREATE TABLE tasks (id int PRIMARY KEY, label_id int, title text);
          INSERT INTO drafts VALUES (1);
          INSERT INTO labels SELECT generate_series(0, 3);
          INSERT INTO tasks SELECT n, n %% 4, 'task ' || n FROM generate_series(1, %d) n"""
                  .formatted(TASK_COUNT));
      simulation.runFor(2_000);
      int leaderIndex =
          electMetadataLeader(
              /* leadsPartitions= */ victim == Victim.METADATA_AND_PARTITION_LEADER);
      gatewayIndex = victim == Victim.BOTH ? leaderIndex : (leaderIndex + 1) % NODE_COUNT;
      migration = cluster.connect(gatewayIndex);
      observerIndex = (leaderIndex + 2) % NODE_COUNT;
      observer = cluster.connect(observerIndex);
      initialSchema = observer.query(SCHEMA_QUERY);
      initialVersion = cluster.getLatestSchema().getVersion();
      cluster.addEffectListener(
          effect -> {
            // A follower may apply an earlier statement's commit during the last statement.
            boolean isNewOutcome =
                switch (effect) {
                  case Effect.Commit commit -> decidedIds.add(commit.id());
                  case Effect.Resolve resolve -> decidedIds.add(resolve.id());
                  default -> false;
                };
            if (startedStatementCount == statements.size()
                && !(effect instanceof Effect.AdvanceFence)) {
              commitEntryCount++;
              rowsCommitted |= hasCommitStarted() && isNewOutcome;
            }
          });
      lastResult = executeStatements(statements);
    }

    private int electMetadataLeader(boolean leadsPartitions) {
      for (int attempt = 0; attempt < 10; attempt++) {
        int nodeIndex = cluster.listMetadataLeaders().getFirst();
        if (leadsPartitions
            == cluster
                .connect(nodeIndex)
                .query("SELECT leader_node_id FROM kindb.partitions")
                .contains(List.of((long) cluster.getNodeId(nodeIndex)))) {
          return nodeIndex;
        }
        cluster.stopNode(nodeIndex);
        cluster.startNode(nodeIndex);
        cluster.waitUntilReady();
        simulation.runFor(6_000);
      }
      throw new AssertionError(
          "none of 10 metadata leaders had leadsPartitions=" + leadsPartitions);
    }

    List<List<Object>> finishWithoutFault() {
      simulation.await(lastResult).requireSuccess();
      return awaitSchema();
    }

    /** Returns false if the migration ends before that stage. */
    boolean advanceToStage(int stage) {
      simulation.runUntil(() -> lastResult.isDone() || countStages() >= stage);
      return !lastResult.isDone();
    }

    /** Returns whether the migration was applied. */
    boolean checkOutcome(List<List<Object>> migratedSchema) {
      SqlResult result = simulation.await(lastResult);
      if (result.error() != null && !result.isOutcomeUnknown()) {
        assertThat(result.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        // A failed block with a savepoint keeps its table locks until the client ends it.
        migration.query("ROLLBACK");
      }
      List<List<Object>> schema = awaitSchema();
      boolean applied =
          result.isOutcomeUnknown() ? schema.equals(migratedSchema) : result.error() == null;
      assertThat(schema).isEqualTo(applied ? migratedSchema : initialSchema);
      if (delete != null) {
        simulation.await(delete).requireSuccess();
      }
      assertThat(observer.query("SELECT count(*) FROM tasks"))
          .containsExactly(
              List.of(applied && delete != null ? TASK_COUNT - TASKS_PER_LABEL : TASK_COUNT));
      assertThat(observer.query("SELECT * FROM kindb.check")).isEmpty();
      return applied;
    }

    /** Waits until no job and no abandoned data remain. */
    List<List<Object>> awaitSchema() {
      cluster.waitUntilReady();
      SimulatedConnection connection = cluster.connect(gatewayIndex);
      // A schema change takes its turn only after the running job has ended.
      connection.query("DROP TABLE IF EXISTS absent");
      assertThat(connection.query("SELECT state FROM kindb.schema_changes"))
          .isSubsetOf(List.of(List.of("succeeded"), List.of("failed")));
      simulation.runFor(2_000);
      assertThat(cluster.listAbandonedRelationIds()).isEmpty();
      return connection.query(SCHEMA_QUERY);
    }

    /** Until then, a follower may still apply the commits of an earlier index backfill. */
    private boolean hasCommitStarted() {
      return cluster.getLatestSchema().getCatalog().tables().stream()
          .anyMatch(table -> table.state() == ElementState.LOCKED);
    }

    private long countStages() {
      return startedStatementCount
          + cluster.getLatestSchema().getVersion()
          - initialVersion
          + commitEntryCount;
    }

    /** Yields the result of the last statement, or of the first that fails. */
    private Promise<SqlResult> executeStatements(List<String> statements) {
      startedStatementCount++;
      return migration
          .execute(statements.getFirst())
          .then(
              result -> {
                if (result.error() != null || statements.size() == 1) {
                  return Promise.of(result);
                }
                if (statements.getFirst().endsWith("REFERENCES labels ON DELETE CASCADE")) {
                  delete = observer.execute("DELETE FROM labels WHERE id = 0");
                }
                return executeStatements(statements.subList(1, statements.size()));
              });
    }
  }
}
