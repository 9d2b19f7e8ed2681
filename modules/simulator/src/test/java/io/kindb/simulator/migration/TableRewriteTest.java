package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Table rewrites beside crashes and other sessions. Each project has an equal share of the tasks.
 */
class TableRewriteTest {
  private static final int NODE_COUNT = 4;
  private static final int CLIENT_NODE_INDEX = 3;
  private static final int PARTITION_COUNT = 8;
  private static final long PROJECT_COUNT = 10;
  private static final long TASK_COUNT = 3_000;

  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedConnection client;

  /** An attempt that is repeated draws other keys, so it could insert a row twice. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void eachRowIsCopiedOnceUnderAVolatileKeyDespiteACrash(int seed) {
    createTables(seed);
    Promise<SqlResult> rewrite =
        startRewrite(
            "ALTER TABLE tasks DROP CONSTRAINT tasks_pkey CASCADE, ADD number serial PRIMARY KEY");
    simulation.runUntil(this::hasCopiedRows);
    simulation.runFor(seed / 3 * 5L);
    cluster.crashNode(seed % 3);
    simulation.await(rewrite).requireSuccess();
    cluster.startNode(seed % 3);

    assertThat(client.query("SELECT count(*), count(DISTINCT id) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT, TASK_COUNT));
    assertConsistent();
  }

  @Test
  void failedRewriteLeavesNoData() {
    createTables(1);
    assertThat(
            client
                .awaitResult(
                    """
                    ALTER TABLE tasks DROP CONSTRAINT tasks_pkey CASCADE, ADD number serial PRIMARY KEY,
                      ALTER project_id TYPE int USING project_id + 1""")
                .getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    client.query("DELETE FROM projects WHERE id = 0");
    assertThat(client.query("SELECT count(*) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT - TASK_COUNT / PROJECT_COUNT));
    assertConsistent();
  }

  @Test
  void writesAndCascadesWaitForTheCopyAndOtherStatementsDoNot() {
    createTables(1);
    Promise<SqlResult> rewrite = startRewrite("ALTER TABLE tasks ALTER id TYPE int");
    simulation.runUntil(this::hasCopiedRows);
    List<Promise<SqlResult>> waitingStatements =
        List.of(
            cluster.connect(0).execute("INSERT INTO tasks VALUES (0, 1, 'new')"),
            cluster.connect(1).execute("DELETE FROM projects WHERE id = 0"));
    SimulatedConnection other = cluster.connect(2);
    other.query("INSERT INTO comments VALUES (1, 1), (2, 10)");
    assertThat(other.query("SELECT title FROM tasks WHERE id = 1"))
        .containsExactly(List.of("task 1"));
    assertThat(other.query("SELECT conname FROM pg_constraint WHERE contype = 'f'")).hasSize(2);
    assertThat(rewrite.isDone()).isFalse();

    simulation.await(rewrite).requireSuccess();
    waitingStatements.forEach(statement -> simulation.await(statement).requireSuccess());
    assertThat(client.query("SELECT count(*) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT - TASK_COUNT / PROJECT_COUNT + 1));
    assertThat(client.query("SELECT id FROM comments")).containsExactly(List.of(1L));
    assertConsistent();
  }

  /** The rewrite takes key 1 away. Either it or the reference to that key must fail. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void referenceThatIsInsertedInAnyVersionHasAParentAfterwards(int versionCount) {
    createTables(versionCount);
    long version = getSchema().getVersion() + versionCount;
    Promise<SqlResult> rewrite = startRewrite("ALTER TABLE tasks ALTER id TYPE int USING id + 1");
    simulation.runUntil(() -> getSchema().getVersion() >= version);
    SqlResult insert = client.awaitResult("INSERT INTO comments VALUES (1, 1)");

    assertThat(List.of(insert.getSqlState(), simulation.await(rewrite).getSqlState()))
        .containsExactlyInAnyOrder(SqlState.SUCCESSFUL_COMPLETION, SqlState.FOREIGN_KEY_VIOLATION);
    assertConsistent();
  }

  /** The rewrite makes every task reference project 99, which has no task before. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void parentThatIsDeletedInAnyVersionLeavesNoOrphan(int versionCount) {
    createTables(versionCount);
    client.query("INSERT INTO projects VALUES (99)");
    long version = getSchema().getVersion() + versionCount;
    Promise<SqlResult> rewrite =
        startRewrite("ALTER TABLE tasks ALTER project_id TYPE int USING 99");
    simulation.runUntil(() -> getSchema().getVersion() >= version);
    client.query("DELETE FROM projects WHERE id = 99");

    SqlState outcome = simulation.await(rewrite).getSqlState();
    assertThat(outcome).isIn(SqlState.SUCCESSFUL_COMPLETION, SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(client.query("SELECT count(*) FROM tasks"))
        .containsExactly(List.of(outcome == SqlState.SUCCESSFUL_COMPLETION ? 0 : TASK_COUNT));
    assertConsistent();
  }

  @Test
  void referenceFindsItsParentWhileTheReferencedIndexIsBuilt() {
    createTables(1);
    client.query("ALTER TABLE tasks ADD parent_title text");
    Promise<SqlResult> change =
        startRewrite(
            "ALTER TABLE tasks ADD UNIQUE (title), ADD FOREIGN KEY (parent_title) REFERENCES tasks (title)");
    simulation.runUntil(
        () ->
            getSchema().findTable("tasks").getTable().indexes().stream()
                .anyMatch(index -> index.state() == ElementState.WRITE_ONLY));
    client.query("INSERT INTO tasks VALUES (0, 0, 'new', 'task %d')".formatted(TASK_COUNT));
    assertThat(change.isDone()).isFalse();
    simulation.await(change).requireSuccess();
    assertConsistent();
  }

  private void createTables(int seed) {
    cluster = SimulatedCluster.start(seed, NODE_COUNT, PARTITION_COUNT);
    simulation = cluster.getSimulation();
    client = cluster.connect(CLIENT_NODE_INDEX);
    client.query("CREATE TABLE projects (id bigint PRIMARY KEY)");
    client.query(
        "CREATE TABLE tasks (id bigint PRIMARY KEY, project_id bigint REFERENCES projects ON DELETE CASCADE, title text)");
    client.query(
        "CREATE TABLE comments (id bigint PRIMARY KEY, task_id bigint REFERENCES tasks ON DELETE CASCADE)");
    client.query("INSERT INTO projects SELECT generate_series(0, %d)".formatted(PROJECT_COUNT - 1));
    client.query(
        "INSERT INTO tasks SELECT n, n %% %d, 'task ' || n FROM generate_series(1, %d) n"
            .formatted(PROJECT_COUNT, TASK_COUNT));
  }

  private Promise<SqlResult> startRewrite(String statement) {
    return cluster.connect(CLIENT_NODE_INDEX).execute(statement);
  }

  private Schema getSchema() {
    return cluster.findClusterView(CLIENT_NODE_INDEX).getSchemas().findLatestSchema();
  }

  private boolean hasCopiedRows() {
    return getSchema().getCatalog().tables().stream()
        .anyMatch(table -> !table.isVisible() && hasStoredKeys(table.id()));
  }

  private boolean hasStoredKeys(int relationId) {
    var relationIds = new TreeSet<Integer>();
    SimulatedProcess process = cluster.getMachine(CLIENT_NODE_INDEX).getProcess();
    for (int partitionId = 1; partitionId <= PARTITION_COUNT; partitionId++) {
      process
          .getStorage()
          .getSession(process.getEventLoop(0))
          .scan(
              Keys.createRelationPrefix(partitionId, relationId),
              Keys.createRelationPrefix(partitionId, relationId + 1),
              false,
              (key, _) -> !relationIds.add(Keys.getRelationId(key)));
    }
    return !relationIds.isEmpty();
  }

  private void assertConsistent() {
    cluster.waitUntilReady();
    simulation.runFor(5_000);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }
}
