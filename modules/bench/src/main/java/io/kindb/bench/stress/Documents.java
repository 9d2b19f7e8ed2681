package io.kindb.bench.stress;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of the stress test, and the content of a document. */
final class Documents {
  static final long HOT_ROW_ID = 0;
  static final int MIN_BODY_BYTES = 100;

  /** The columns that {@link #checkBody} reads. */
  static final String BODY_COLUMNS = "d.id, d.size, d.body";

  static final List<String> SCHEMA =
      List.of(
          "DROP TABLE IF EXISTS stress_comments, stress_documents, stress_owners, stress_projects",
          "CREATE TABLE stress_owners (id bigint PRIMARY KEY)",
          "CREATE TABLE stress_projects (id bigint PRIMARY KEY)",
          """
          CREATE TABLE stress_documents (
            id bigint PRIMARY KEY,
            project_id bigint REFERENCES stress_projects ON DELETE CASCADE,
            owner_id bigint REFERENCES stress_owners ON DELETE SET NULL,
            view_count int NOT NULL,
            size int NOT NULL,
            body text NOT NULL)""",
          """
          CREATE TABLE stress_comments (
            document_id bigint PRIMARY KEY REFERENCES stress_documents ON DELETE CASCADE)""");

  private Documents() {}

  static String createBody(long id, int sizeBytes) {
    String unit = id + ",";
    return unit.repeat(sizeBytes / unit.length() + 1).substring(0, sizeBytes);
  }

  /** Returns the statement that inserts documents with the bodies of {@link #createBody}. */
  static String formatInsert(
      long firstId, int count, @Nullable Long projectId, @Nullable Long ownerId, int sizeBytes) {
    return """
        INSERT INTO stress_documents
        SELECT g, %d, %d, 0, %d, left(repeat(g || ',', %3$d / length(g || ',') + 1), %3$d)
        FROM generate_series(%d, %d) g"""
        .formatted(projectId, ownerId, sizeBytes, firstId, firstId + count - 1);
  }

  /** Throws unless the current row of {@code rows} has its body. Returns the body's size. */
  static int checkBody(ResultSet rows) throws SQLException {
    long id = rows.getLong(1);
    int sizeBytes = rows.getInt(2);
    if (!createBody(id, sizeBytes).equals(rows.getString(3))) {
      throw new SQLException("the document with id=%d has a wrong body".formatted(id));
    }
    return sizeBytes;
  }
}
