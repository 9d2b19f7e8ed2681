package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete whose share of one partition is evaluated in several turns, and stages its rows. */
class HugeCommitTest extends TwoClientTestBase {
  private static final int ROW_COUNT = 24_000;
  private static final String SUM_SQL = "SELECT count(*), sum(id), sum(length(body)) FROM files";
  private static final String EXPANDED_DELETE_SQL =
      """
      WITH deleted AS (DELETE FROM workspaces RETURNING id)
      INSERT INTO audit SELECT generate_series(1, 20) FROM deleted""";

  private List<List<Object>> originalSums = List.of();
  private int stagedPageCount;

  HugeCommitTest() {
    super(SimulatedCluster.start(1, 3, 4));
  }

  @BeforeEach
  void createWorkspace() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE files (workspace_id int REFERENCES workspaces ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (workspace_id, id));
        CREATE TABLE audit (id int PRIMARY KEY);
        INSERT INTO workspaces VALUES (1)""");
    for (int offset = 0; offset < ROW_COUNT; offset += 4_000) {
      client.query(
          "INSERT INTO files SELECT 1, %d + generate_series(1, 4000), repeat('x', 150)"
              .formatted(offset));
    }
    originalSums = client.query(SUM_SQL);
    cluster.addEffectListener(
        effect -> stagedPageCount += effect instanceof Effect.StageDeletePage ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM files",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM files; COMMIT",
        EXPANDED_DELETE_SQL
      })
  void stagedRowsAreRestoredOnce(String sql) {
    client.query(sql);

    assertThat(stagedPageCount).isPositive();
    assertThat(countRows("files")).isZero();
    assertUndoRestoresAllRows(sql.contains("workspaces") ? ROW_COUNT + 1 : ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM files", EXPANDED_DELETE_SQL})
  void changeLogHasTheBeforeImageOfEachRow(String sql) {
    client.query("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')");
    var imageCounts = new ArrayList<Integer>();
    cluster.addEffectListener(
        effect -> {
          Mutation mutation =
              switch (effect) {
                case Effect.Commit commit -> commit.mutation();
                case Effect.Prepare prepare -> prepare.content().readMutation();
                default -> Mutation.createEmpty();
              };
          if (mutation.writes().size() >= ROW_COUNT) {
            imageCounts.add(mutation.details().beforeImages().size());
          }
        });

    client.query(sql);

    assertThat(imageCounts).containsOnly(sql.contains("workspaces") ? ROW_COUNT + 1 : ROW_COUNT);
  }

  @Test
  void pagesOfAnAttemptThatLosesItsLeaderAreVoid() {
    Promise<SqlResult> delete = client.execute(EXPANDED_DELETE_SQL);
    simulation.runUntil(() -> stagedPageCount > 0);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.killNode(nodeIndex);
      cluster.startNode(nodeIndex);
    }
    cluster.waitUntilReady();
    var session = cluster.connect(0);

    assertThat(delete.isDone() && delete.getValue().error() == null).isFalse();
    assertThat(session.query(SUM_SQL)).isEqualTo(originalSums);
    assertThat(session.query("SELECT id FROM audit")).isEmpty();
    assertThat(session.query("SELECT delete_id FROM kindb.deletes")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM files", EXPANDED_DELETE_SQL})
  void eachReplicaAppliesTheWritesInManyTurns(String sql) {
    Promise<SqlResult> delete = client.execute(sql);

    int[] stepCounts = new int[3];
    simulation.runUntil(
        () -> {
          IntStream.range(0, 3).filter(this::hasSlicedWrites).forEach(index -> stepCounts[index]++);
          return IntStream.of(stepCounts).allMatch(count -> count > ROW_COUNT / 1_024);
        });

    simulation.await(delete).requireSuccess();
    assertThat(countRows("files")).isZero();
  }

  @Test
  @ExpectedFailure("with a slot, one task encodes all old rows, and one on each replica logs them")
  void noTaskCopiesAllRowsForASlot() {
    client.query("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var allocatedBytes = new ArrayList<Long>();
    client.execute("DELETE FROM files");

    simulation.runUntil(
        () ->
            allocatedBytes.add(threads.getCurrentThreadAllocatedBytes())
                && IntStream.range(0, 3).anyMatch(this::hasSlicedWrites));

    long applyingTaskBytes = allocatedBytes.removeLast() - allocatedBytes.getLast();
    assertThat(applyingTaskBytes).isLessThan(ROW_COUNT * 150L);
  }

  @Test
  void powerLossBetweenSlicesLeavesNoRow() {
    client.execute(EXPANDED_DELETE_SQL);
    simulation.runUntil(() -> IntStream.range(0, 3).anyMatch(this::hasSlicedWrites));
    int[] stepCount = {0};
    simulation.runUntil(() -> ++stepCount[0] > 10);
    assertThat(IntStream.range(0, 3).filter(this::hasSlicedWrites)).isNotEmpty();

    IntStream.range(0, 3).forEach(cluster::crashNode);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilReady();

    var session = cluster.connect(0);
    assertThat(session.query("SELECT id FROM files")).isEmpty();
    assertThat(session.query("SELECT id FROM audit")).hasSize(20);
    assertThat(session.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ROW_COUNT + 1})
  void childThatTheSnapshotLacksFailsTheDelete(int childId) {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM workspaces");
    cluster.connect(1).query("INSERT INTO files VALUES (1, %d, '')".formatted(childId));

    SqlResult result = client.awaitResult("DELETE FROM workspaces; COMMIT");

    assertThat(result.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.connect(1).query("SELECT count(*) FROM files"))
        .containsExactly(List.of(ROW_COUNT + 1L));
  }

  /** Staging takes four round trips, and the other participants start recovery after a second. */
  @Test
  void slowVoteIsNotAbortedByTheOtherParticipants() {
    int[] abortCount = {0};
    cluster.addEffectListener(
        effect ->
            abortCount[0] +=
                effect instanceof Effect.Resolve resolve
                        && resolve.commitTimestamp() == Resolve.ABORT
                    ? 1
                    : 0);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      simulation
          .getNetwork()
          .setDistanceMicros(cluster.getMachine(nodeIndex), 200_000L * nodeIndex);
    }

    client.query(
        """
        BEGIN; DELETE FROM files WHERE workspace_id = 1;
        INSERT INTO audit SELECT generate_series(1, 20); COMMIT""");

    assertThat(abortCount[0]).isZero();
    assertThat(countRows("audit")).isEqualTo(20);
  }

  @Test
  void hugeParticipantVotesBeforeTheOthers() {
    var keyCounts = new ArrayList<Integer>();
    cluster.addEffectListener(
        effect -> {
          if (effect instanceof Effect.Prepare prepare) {
            keyCounts.add(prepare.content().getKeyCount());
          }
        });

    client.query(EXPANDED_DELETE_SQL);

    assertThat(keyCounts.getFirst()).isGreaterThan(ROW_COUNT);
    assertThat(keyCounts).anyMatch(keyCount -> keyCount < ROW_COUNT);
  }

  private boolean hasSlicedWrites(int nodeIndex) {
    var process = cluster.getMachine(nodeIndex).getProcess();
    return process.getEventLoops().stream()
        .anyMatch(loop -> process.getStorage().getSession(loop).hasSlicedWrites());
  }

  private void assertUndoRestoresAllRows(long deletedCount) {
    assertThat(client.query("SELECT DISTINCT row_count FROM kindb.deletes"))
        .containsExactly(List.of(deletedCount));
    client.query(
        "SELECT kindb.undo_delete(delete_id, true) FROM (SELECT delete_id FROM kindb.deletes LIMIT 1) newest");
    assertThat(client.query(SUM_SQL)).isEqualTo(originalSums);
  }
}
