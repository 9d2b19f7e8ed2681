package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No event loop computes the terms of large documents. The measure of work is allocation: the terms
 * of one document allocate several times more than any task that copies all the rows.
 */
class IndexWorkTest extends TwoClientTestBase {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String CREATE_INDEX =
      "CREATE INDEX ON documents USING gin (workspace_id, to_tsvector('english', body))";
  private static final String MATCHES =
      "documents WHERE workspace_id = 1 AND to_tsvector('english', body) @@ ";

  private long maxTaskBytes = 24 << 20;

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE folders (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE documents (id int PRIMARY KEY, workspace_id int, rank int,
          folder_id int REFERENCES folders ON DELETE CASCADE ON UPDATE CASCADE, body text);
        INSERT INTO workspaces VALUES (1);
        INSERT INTO folders VALUES (1, 1);
        INSERT INTO documents SELECT id, 1, 0, 1, repeat('an ox ran up ', 50000) || id FROM generate_series(1, 2) id""");
  }

  @AfterEach
  void checkEntries() {
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void backfillAndAuditComputeTermsOnWorkers() {
    runWithinTaskLimit(CREATE_INDEX);
    runWithinTaskLimit("SELECT * FROM kindb.check");

    assertThat(countRows(MATCHES + "'ox'")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO documents SELECT 3, 1, 0, 1, body || ' new' FROM documents WHERE id = 1 # 3 # 1
          UPDATE documents SET body = body || ' new' WHERE id = 1 # 2 # 1
          BEGIN; UPDATE documents SET body = body || ' new' WHERE id = 1; COMMIT # 2 # 1
          DELETE FROM documents WHERE id = 1 # 1 # 0
          DELETE FROM documents # 0 # 0
          DELETE FROM folders WHERE id = 1 # 0 # 0
          DELETE FROM workspaces WHERE id = 1 # 0 # 0
          ALTER TABLE documents ALTER rank TYPE text # 2 # 0
          ALTER TABLE documents ADD CHECK (length(to_tsvector('english', body)) > 0) # 2 # 0
          UPDATE folders SET id = 2 # 2 # 0
          """)
  void statementComputesTermsOnWorkers(String sql, int expectedRowCount, int expectedNewCount) {
    client.query(CREATE_INDEX);

    runWithinTaskLimit(sql);

    assertThat(countRows(MATCHES + "'ox'")).isEqualTo(expectedRowCount);
    assertThat(countRows(MATCHES + "'new'")).isEqualTo(expectedNewCount);
  }

  @Test
  void generatedColumnIsComputedOnWorkers() {
    // A LongCall takes its first million steps on the event loop, so the input must be larger.
    maxTaskBytes *= 3;
    runWithinTaskLimit(
        "ALTER TABLE documents ADD words tsvector GENERATED ALWAYS AS (to_tsvector('english', repeat(body, 4))) STORED");
    runWithinTaskLimit(
        "INSERT INTO documents SELECT 3, 1, 0, 1, body || ' new' FROM documents WHERE id = 1");
    runWithinTaskLimit("UPDATE documents SET body = body || ' new' WHERE id = 2");
    runWithinTaskLimit(
        "INSERT INTO documents VALUES (1) ON CONFLICT (id) DO UPDATE SET body = documents.body || ' old'");

    assertThat(
            client.query(
                "SELECT id, words @@ 'ox & new', words @@ 'ox & old' FROM documents ORDER BY id"))
        .hasToString("[[1, false, true], [2, true, false], [3, true, false]]");
  }

  @Test
  void setNullOfAnIndexedColumnComputesTermsOnWorkers() {
    client.query("CREATE TABLE ranks (id int PRIMARY KEY); INSERT INTO ranks VALUES (0)");
    client.query(
        "ALTER TABLE documents ADD FOREIGN KEY (rank) REFERENCES ranks ON DELETE SET NULL");
    client.query("CREATE INDEX ON documents USING gin (rank, to_tsvector('english', body))");

    runWithinTaskLimit("DELETE FROM ranks");

    assertThat(countRows("documents WHERE rank IS NULL")).isEqualTo(2);
  }

  /** With the first key the steps run within the commit, and with the second after it. */
  @ParameterizedTest
  @ValueSource(strings = {"owner_id, id", "id"})
  void setNullOutlastsSlowWorkers(String primaryKey) {
    client.query(
        """
        CREATE TABLE tags (owner_id int, id int, PRIMARY KEY (owner_id, id));
        CREATE TABLE notes (owner_id int, id int, tag_id int, body text, PRIMARY KEY (%s),
          FOREIGN KEY (owner_id, tag_id) REFERENCES tags ON DELETE SET NULL (tag_id));
        CREATE INDEX ON notes USING gin (owner_id, tag_id, to_tsvector('english', body));
        INSERT INTO tags VALUES (1, 7);
        INSERT INTO notes SELECT 1, id, 7, ' ' || body FROM documents;
        INSERT INTO notes SELECT 1, id, 7, repeat(' ox', 5000) FROM generate_series(3, 12) id"""
            .formatted(primaryKey));
    IntStream.range(0, 3)
        .forEach(index -> cluster.getMachine(index).setMaxBlockingLatencyMicros(1_500_000));

    runWithinTaskLimit("DELETE FROM tags");

    IntStream.range(0, 3)
        .forEach(index -> cluster.getMachine(index).setMaxBlockingLatencyMicros(1_000));
    assertThat(countRows("notes WHERE tag_id IS NULL")).isEqualTo(12);
  }

  @Test
  void undoComputesTermsOnWorkers() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(CREATE_INDEX);
    client.query("DELETE FROM folders");

    runWithinTaskLimit("SELECT kindb.undo_delete(delete_id, true) FROM kindb.deletes");

    assertThat(countRows(MATCHES + "'ox'")).isEqualTo(2);
  }

  @Test
  void deleteInSeveralPartitionsOutlastsSlowWorkers() {
    client.query(CREATE_INDEX);
    client.query("INSERT INTO documents SELECT id, 1, 0, 1, 'ox' FROM generate_series(3, 20) id");
    IntStream.range(0, 3)
        .forEach(index -> cluster.getMachine(index).setMaxBlockingLatencyMicros(1_500_000));

    client.query("DELETE FROM documents");

    IntStream.range(0, 3)
        .forEach(index -> cluster.getMachine(index).setMaxBlockingLatencyMicros(1_000));
    assertThat(countRows("documents")).isZero();
  }

  @Test
  void deleteOfManyDocumentsLoadsTheirEntriesInSeveralRounds() {
    client.query(
        """
        CREATE TABLE notes (owner_id int, id int, body text, PRIMARY KEY (owner_id, id));
        CREATE INDEX ON notes USING gin (body gin_trgm_ops)""");
    for (int id = 0; id < 60; id++) {
      client.query(
          "INSERT INTO notes SELECT 1, %d, string_agg(md5((n + %<d)::text), ' ') FROM generate_series(1, 100) n"
              .formatted(id));
    }

    client.query("DELETE FROM notes WHERE owner_id = 1");

    assertThat(countRows("notes WHERE body LIKE '%abc%'")).isZero();
  }

  @Test
  void expressionThatFailsOnAWorkerFailsItsStatement() {
    client.query(
        "CREATE INDEX ON documents USING gin (to_tsvector('simple', left(body, 10 / (rank + 1))))");

    SqlResult result = client.awaitResult("UPDATE documents SET rank = -1");

    assertThat(result.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO);
    assertThat(countRows("documents WHERE rank = 0")).isEqualTo(2);
  }

  private void runWithinTaskLimit(String sql) {
    var observer =
        new Object() {
          long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
          long blockingCount = countBlockingWork();
          long maxTaskBytes;
        };
    Promise<SqlResult> result = client.execute(sql);
    simulation.runUntil(
        () -> {
          long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
          if (countBlockingWork() == observer.blockingCount) {
            observer.maxTaskBytes =
                Math.max(observer.maxTaskBytes, allocatedBytes - observer.allocatedBytes);
          }
          observer.allocatedBytes = allocatedBytes;
          observer.blockingCount = countBlockingWork();
          return result.isDone();
        });
    result.getValue().requireSuccess();
    assertThat(observer.maxTaskBytes)
        .as("the bytes of one task of %s", sql)
        .isLessThan(maxTaskBytes);
  }

  private long countBlockingWork() {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToLong(index -> cluster.getMachine(index).getProcess().getFinishedBlockingCount())
        .sum();
  }
}
