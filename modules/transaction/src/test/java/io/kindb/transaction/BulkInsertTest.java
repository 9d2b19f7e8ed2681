package io.kindb.transaction;

import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.catalog.SqlState.UNIQUE_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;

/** Inserts that are large enough to stay encoded at the gateway and at the leaders. */
class BulkInsertTest extends IntegrityTestBase {
  private static final int ROW_COUNT = 1_000;
  private static final int FIRST_TASK_ID = 1_001;

  @Test
  void commitsRowsAndEntriesWithoutReads() {
    startTracker();

    client.execute(insertTasks(new Integer[] {5, 21, null}));

    assertThat(client.gate.takeRequestNames()).isSubsetOf("Prepare", "Resolve");
    assertThat(selectAll("tasks")).hasSize(1 + ROW_COUNT);
    client.execute(deleteRow("projects", 11));
    cluster.waitUntilIdle();
    assertThat(selectAll("tasks")).containsExactly("[5, 21, null]");
  }

  @Test
  void violationInLastRowRejectsAllRows() {
    startTracker();

    assertError(FOREIGN_KEY_VIOLATION, insertTasks(new Integer[] {5, 99, 7}));
    assertError(UNIQUE_VIOLATION, insertTasks(new Integer[] {111, 11, 7}));
    assertError(UNIQUE_VIOLATION, insertTasks(new Integer[] {FIRST_TASK_ID, 21, 7}));

    assertThat(selectAll("tasks")).containsExactly("[111, 11, 7]");
  }

  @Test
  void enforcesUniqueKeyExceptForNulls() {
    startCluster(
        new CatalogBuilder()
            .addTable("users", "code")
            .addIndex("users", "code", Index.Kind.UNIQUE));
    client.execute(insertRow("users", 0, ROW_COUNT));

    assertError(UNIQUE_VIOLATION, insertRows("users", ROW_COUNT, id -> new Integer[] {id, id}));
    assertError(
        UNIQUE_VIOLATION,
        insertRows("users", ROW_COUNT, id -> new Integer[] {id, id % (ROW_COUNT - 1)}));
    client.execute(insertRows("users", ROW_COUNT, id -> new Integer[] {id, null}));

    assertThat(selectAll("users")).hasSize(1 + ROW_COUNT);
  }

  private void assertError(SqlState expected, StatementBody<Integer> statement) {
    client.awaitError(expected, client.database.executeAutocommit(client.getSettings(), statement));
  }

  private static StatementBody<Integer> insertTasks(Integer[] lastRow) {
    return insertRows(
        "tasks",
        ROW_COUNT,
        number ->
            number == ROW_COUNT ? lastRow : new Integer[] {FIRST_TASK_ID + number - 1, 11, 7});
  }
}
