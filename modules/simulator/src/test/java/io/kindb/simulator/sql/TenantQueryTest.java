package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.sql.optimize.OptimizerOptions;
import io.kindb.sql.session.SqlEngine;
import io.kindb.testing.ExpectedFailure;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts what a tenant's queries read, which must not depend on the other tenants. */
class TenantQueryTest {
  private static final String TASKS = "tasks t JOIN projects p ON p.id = t.project_id";

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*) FROM " + TASKS + " WHERE p.workspace_id = 1 AND t.status = 'open'",
          "SELECT count(*) FROM comments c, "
              + TASKS
              + " WHERE c.task_id = t.id AND p.workspace_id = 1 AND t.status = 'open'",
          "SELECT count(*) FROM tasks WHERE status = 'open' AND project_id IN (1, 2, 3)",
          "SELECT count(*) FROM tasks t WHERE EXISTS (SELECT FROM projects p WHERE p.id = t.project_id AND p.workspace_id = 1)",
          "SELECT count(*) FROM tasks t WHERE EXISTS (SELECT 1 FROM projects p WHERE p.id = t.project_id AND p.workspace_id = 1 LIMIT 1)",
          "SELECT count(*) FROM comments c WHERE EXISTS (SELECT FROM tasks t WHERE t.id = c.task_id AND EXISTS (SELECT FROM projects p WHERE p.id = t.project_id AND p.workspace_id = 1))",
          "SELECT count(*) FROM tasks WHERE project_id = 2 AND id IN (SELECT task_id FROM comments WHERE body = 'b')",
          "SELECT count(*) FROM tasks WHERE project_id = 2 AND id NOT IN (SELECT task_id FROM comments WHERE body = 'c' AND task_id IS NOT NULL)",
          "SELECT count(*) FROM tasks t WHERE project_id = 2 AND NOT EXISTS (SELECT FROM comments WHERE task_id = t.id AND body = 'c')",
          "SELECT count(*) FROM tasks t LEFT JOIN projects p ON p.id = t.project_id WHERE p.workspace_id = 1",
          "SELECT count(*) FROM tasks WHERE owner_id = 3 OR project_id = 2",
          "SELECT count(*) FROM tasks t WHERE owner_id = 3 OR EXISTS (SELECT FROM projects p WHERE p.id = t.project_id AND p.workspace_id = 1)",
          "SELECT count(*) FROM projects p JOIN tasks t ON t.project_id = p.id OR t.owner_id = p.id WHERE p.workspace_id = 1",
          "SELECT sum(n) FROM tasks t LEFT JOIN (SELECT task_id, count(*) AS n FROM comments GROUP BY task_id) c ON c.task_id = t.id WHERE t.project_id = 2",
          "SELECT count(*) FROM projects p LEFT JOIN (tasks t JOIN comments c ON c.task_id = t.id) ON t.project_id = p.id WHERE p.workspace_id = 1",
          "SELECT count(*) FROM (SELECT project_id FROM tasks GROUP BY 1) a JOIN (SELECT DISTINCT owner_id FROM tasks) b ON a.project_id = b.owner_id WHERE b.owner_id = 2",
          "SELECT count(*) FROM projects WHERE name LIKE '00002-%'",
          "SELECT t.id FROM " + TASKS + " WHERE p.workspace_id = 1 ORDER BY t.id DESC LIMIT 3");

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 1, 8);
  private final RecordingClient client =
      new RecordingClient(cluster.getSimulation(), cluster.getSessionFactory(0));

  @BeforeEach
  void createTables() {
    client.executeQuery(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces, name text UNIQUE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects, owner_id bigint, status text, priority int);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks, body text);
        CREATE INDEX ON tasks (owner_id);
        CREATE INDEX ON tasks (status, priority DESC, id)
        """);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsDoNotGrowWithOtherTenants(boolean hasStatistics) {
    if (!hasStatistics) {
      ignoreStatistics();
    }
    insertWorkspaces(0, 99);
    List<Integer> readCounts = QUERIES.stream().map(this::countReads).toList();
    for (int firstId = 100; firstId < 1000; firstId += 100) {
      insertWorkspaces(firstId, firstId + 99);
    }
    for (int index = 0; index < QUERIES.size(); index++) {
      String query = QUERIES.get(index);
      assertThat(client.executeQuery("EXPLAIN " + query).toString())
          .as(query)
          .doesNotContain("Seq Scan");
      assertThat(countReads(query)).as(query).isBetween(1, readCounts.get(index) * 3 / 2);
    }
  }

  @Test
  void limitEndsEachRange() {
    insertWorkspaces(0, 1);
    client.executeQuery(
        "INSERT INTO tasks SELECT i, i % 4, 0, 'open', i % 3 FROM generate_series(100, 3000) i");
    for (String query :
        List.of(
            "SELECT id FROM tasks WHERE project_id IN (1, 2, 3) ORDER BY id DESC LIMIT 5",
            "SELECT t.id FROM " + TASKS + " WHERE p.workspace_id = 1 ORDER BY t.id DESC LIMIT 5",
            "SELECT id FROM tasks WHERE status = 'open' ORDER BY priority DESC, id LIMIT 5")) {
      assertThat(countReads(query)).as(query).isBetween(1, 30);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysOfALimitedSubqueryAreLookedUp(boolean hasStatistics) {
    if (!hasStatistics) {
      ignoreStatistics();
    }
    for (int firstId = 0; firstId < 500; firstId += 100) {
      insertWorkspaces(firstId, firstId + 99);
    }
    for (String query :
        List.of(
            "SELECT * FROM tasks WHERE id = (SELECT id FROM tasks ORDER BY id DESC LIMIT 1)",
            "SELECT * FROM tasks WHERE id IN (SELECT task_id FROM comments ORDER BY body LIMIT 9)",
            "DELETE FROM tasks WHERE id IN (SELECT id FROM tasks ORDER BY id LIMIT 10)",
            "DELETE FROM tasks WHERE id IN (SELECT id FROM tasks WHERE priority = 1 LIMIT 100)",
            "DELETE FROM tasks WHERE id = ANY (ARRAY(SELECT id FROM tasks ORDER BY id LIMIT 10))",
            "DELETE FROM tasks WHERE id = (SELECT id FROM tasks ORDER BY owner_id LIMIT 1 FOR UPDATE SKIP LOCKED)",
            "UPDATE tasks SET priority = 0 WHERE id IN (SELECT id FROM tasks WHERE priority IS NULL ORDER BY id LIMIT 10)")) {
      assertThat(client.executeQuery("EXPLAIN " + query).toString())
          .as(query)
          .contains("Key Lookup using tasks_pkey on tasks");
    }
  }

  /** Without statistics, the set of a large tenant is expected to be as small as any other. */
  @Test
  void semiJoinSurvivesASetThatExceedsTheMemory() {
    ignoreStatistics();
    client.executeQuery(
        """
   CREATE TABLE files (id int PRIMARY KEY, owner_id bigint, path text UNIQUE);
   CREATE INDEX ON files (owner_id)
   """);
    for (int start = 0; start < 8000; start += 250) {
      client.executeQuery(
          "INSERT INTO files SELECT i, 1, i || repeat('x', 1500) FROM generate_series(%d, %d) i"
              .formatted(start, start + 249));
    }
    String query =
        "SELECT count(*) FROM (SELECT FROM files f WHERE EXISTS (SELECT FROM files g WHERE g.path = f.path AND g.owner_id = 1) LIMIT 7) s";
    assertThat(client.executeQuery("EXPLAIN " + query).toString())
        .contains("InitPlan")
        .doesNotContain("SubPlan");
    assertThat(client.queryValue(query)).isEqualTo("7");
  }

  @Test
  void existsWithoutIndexOrStatisticsScansItsTableOnce() {
    String plan =
        client
            .executeQuery(
                "EXPLAIN SELECT count(*) FROM tasks t WHERE EXISTS (SELECT FROM comments c WHERE c.body = t.status)")
            .toString();

    assertThat(plan).contains("InitPlan").doesNotContain("SubPlan");
  }

  @Test
  void notExistsWithoutIndexScansItsTableOnce() {
    client.executeQuery(
        """
        INSERT INTO tasks (id, status) VALUES (1, 'a'), (2, 'b'), (4, NULL);
        INSERT INTO comments (id, body) VALUES (1, 'a'), (2, NULL)
        """);
    ignoreStatistics();
    String query =
        "SELECT sum(id) FROM tasks t WHERE NOT EXISTS (SELECT FROM comments c WHERE c.body = t.status)";

    assertThat(client.executeQuery("EXPLAIN " + query).toString())
        .contains("InitPlan")
        .doesNotContain("SubPlan");
    assertThat(client.queryValue(query)).isEqualTo("6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c.body = t.status LIMIT 1", "lower(c.body) = lower(t.status)"})
  void otherExistsWithoutIndexScansItsTableOnce(String condition) {
    assertHasNoSubplan(condition);
  }

  @Test
  @ExpectedFailure("only a single equality has an exact set form")
  void existsWithTwoOuterConditionsScansItsTableOnce() {
    assertHasNoSubplan("c.body = t.status AND c.id > t.id");
  }

  private void assertHasNoSubplan(String condition) {
    String query =
        "EXPLAIN SELECT count(*) FROM tasks t WHERE EXISTS (SELECT FROM comments c WHERE %s)"
            .formatted(condition);

    assertThat(client.executeQuery(query).toString()).doesNotContain("SubPlan");
  }

  /** Nothing in the schema tells that one of the two references has few values. */
  @Test
  void statisticsCorrectACachedPlanWithoutAnalyze() {
    insertWorkspaces(0, 99);
    client.executeQuery(
        """
   CREATE TABLE issues (id int PRIMARY KEY, kind_id int REFERENCES workspaces, project_id int REFERENCES projects);
   INSERT INTO issues SELECT i, i % 2, i / 10 FROM generate_series(0, 1999) i
   """);
    String query = "SELECT count(*) FROM issues WHERE kind_id = 1 AND project_id = 7";
    assertThat(countReads(query)).isGreaterThan(500);
    cluster.getSimulation().runFor(2_000);
    assertThat(countReads(query)).isLessThan(12);
  }

  @Test
  void plansWithoutAChoiceStartNoSample() {
    insertWorkspaces(0, 9);
    cluster.getSimulation().runFor(60_000);
    countReads("SELECT id FROM tasks WHERE id = 3 AND status = 'done'");
    countReads("SELECT id FROM tasks WHERE project_id = 3 ORDER BY id DESC LIMIT 20");
    var counter = new ReadCounter(cluster.getSimulation());
    cluster.getSimulation().runFor(60_000);
    assertThat(counter.getReadCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"i", "i + i / 19000 * 1000000000000", "md5(i::text)::uuid", "'key-' || i"})
  void sampleEstimatesSizesUnderAnyKeysAndOneHugeTenant(String key) {
    String type =
        client.queryValue("SELECT pg_typeof(%s) FROM generate_series(1, 1) i".formatted(key));
    client.executeQuery(
        "CREATE TABLE events (id %s PRIMARY KEY, tenant int, kind int); CREATE INDEX ON events (tenant); CREATE INDEX ON events (kind)"
            .formatted(type));
    for (int start = 0; start < 20_000; start += 2000) {
      client.executeQuery(
          "INSERT INTO events SELECT %s, CASE WHEN i %% 2 = 0 THEN 0 ELSE i %% 2000 END, i %% 5 FROM generate_series(%d, %d) i"
              .formatted(key, start, start + 1999));
    }
    client.executeQuery("ANALYZE events");
    assertThat(estimateRows("true")).isBetween(10_000, 40_000);
    assertThat(estimateRows("tenant = 1")).isBetween(10, 40);
    assertThat(estimateRows("kind = 1")).isBetween(1000, 8000);
  }

  private int estimateRows(String condition) {
    return Integer.parseInt(
        client
            .queryValue("EXPLAIN SELECT FROM events WHERE " + condition)
            .replaceAll(".*rows=| width.*", ""));
  }

  private void ignoreStatistics() {
    ((SqlEngine) cluster.getSessionFactory(0))
        .getPlanner()
        .setOptions(new OptimizerOptions(EnumSet.allOf(OptimizerOptions.Rewrite.class), _ -> null));
  }

  private int countReads(String query) {
    var counter = new ReadCounter(cluster.getSimulation());
    assertThat(client.queryValue(query)).as(query).isNotNull().isNotEqualTo("0");
    return counter.getReadCount();
  }

  /** A workspace has 2 projects, 8 tasks and 16 comments. */
  private void insertWorkspaces(int firstId, int lastId) {
    client.executeQuery(
        """
  INSERT INTO workspaces SELECT generate_series(%1$d, %2$d);
  INSERT INTO projects SELECT i, i / 2, lpad(i::text, 5, '0') || '-p' FROM generate_series(2 * %1$d, 2 * %2$d + 1) i;
  INSERT INTO tasks SELECT i, i / 4, i / 3, CASE i %% 2 WHEN 0 THEN 'open' ELSE 'done' END, i %% 3 FROM generate_series(8 * %1$d, 8 * %2$d + 7) i;
  INSERT INTO comments SELECT i, i / 2, 'b' FROM generate_series(16 * %1$d, 16 * %2$d + 15) i
  """
            .formatted(firstId, lastId));
    client.executeQuery("ANALYZE");
  }
}
