package io.kindb.bench.contention;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** The tables of all workloads. Clients lock the rows of {@link #PARENTS}. */
final class Tables {
  static final String PARENTS = "contention_parents";
  static final String CHILDREN = "contention_children";
  static final String DROP = "DROP TABLE IF EXISTS " + CHILDREN + ", " + PARENTS;

  /** Compatible schema changes, after all of which the schema is as before. */
  static final List<String> SCHEMA_CHANGES =
      List.of(
          "ALTER TABLE " + PARENTS + " ADD COLUMN color integer DEFAULT 1",
          "ALTER TABLE " + CHILDREN + " ADD COLUMN color integer",
          "CREATE INDEX CONCURRENTLY contention_parent_color ON " + PARENTS + " (color, id)",
          "CREATE INDEX CONCURRENTLY contention_child_color ON " + CHILDREN + " (id, color)",
          "DROP INDEX CONCURRENTLY contention_parent_color",
          "DROP INDEX CONCURRENTLY contention_child_color",
          "ALTER TABLE " + CHILDREN + " DROP COLUMN color",
          "ALTER TABLE " + PARENTS + " DROP COLUMN color");

  private Tables() {}

  /** Returns the DDL, and the insert of the parents from 0 to {@code rowCount - 1}. */
  static List<String> formatSetup(int rowCount) {
    return List.of(
        "CREATE TABLE " + PARENTS + " (id bigint PRIMARY KEY, counter bigint NOT NULL DEFAULT 0)",
        """
        CREATE TABLE %s (
          id bigint PRIMARY KEY, parent_id bigint NOT NULL REFERENCES %s ON DELETE CASCADE, number bigint)
        """
            .formatted(CHILDREN, PARENTS),
        "CREATE INDEX ON " + CHILDREN + " (parent_id)",
        "INSERT INTO %s (id) SELECT generate_series(0, %d)".formatted(PARENTS, rowCount - 1));
  }

  /** Records a violation for each parent whose number of children is not the expected one. */
  static void checkChildCounts(
      Session session, AtomicLongArray expectedCounts, ViolationLog violations)
      throws SQLException {
    var counts = new long[expectedCounts.length()];
    session.queryRows(
        "SELECT parent_id, count(*) FROM " + CHILDREN + " GROUP BY parent_id",
        result -> counts[result.getInt(1)] = result.getLong(2));
    for (int id = 0; id < counts.length; id++) {
      if (counts[id] != expectedCounts.get(id)) {
        violations.recordViolation(
            "parent id=%d has %d children, but the acknowledged requests leave %d"
                .formatted(id, counts[id], expectedCounts.get(id)));
      }
    }
  }
}
