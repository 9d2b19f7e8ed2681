package io.kindb.bench.stress;

import static java.util.stream.Collectors.joining;

import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.SqlFunction;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/**
 * One connection that writes its own range of documents and reads everyone's. It keeps a model of
 * its range, which a refused statement must leave unchanged.
 */
final class StressClient {
  private record Document(int sizeBytes, int viewCount, boolean hasOwner) {}

  private static final long IDS_PER_CLIENT = 1_000_000_000;
  private static final int MAX_INSERTED_BYTES = 4 << 20;
  private static final int MAX_INSERTED_ROW_COUNT = 1_000;
  private static final int MAX_SCANNED_BYTES = 32 << 20;
  private static final int MAX_TOTAL_BYTES = 40 << 20;

  private static final Duration CASCADE_DEADLINE = Duration.ofSeconds(60);
  private static final Duration CASCADE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final List<String> lateCascades = new ArrayList<>();
  private final Connection connection;
  private final SplittableRandom random;
  private final int maxRowBytes;
  private final long firstId;
  private final NavigableMap<Long, Document> documents = new TreeMap<>();
  private long nextId;
  private long projectId;
  private long ownerId;

  StressClient(Connection connection, int clientIndex, SplittableRandom random, int maxRowBytes) {
    this.connection = connection;
    this.random = random;
    this.maxRowBytes = maxRowBytes;
    firstId = (clientIndex + 1) * IDS_PER_CLIENT;
    nextId = firstId;
  }

  Operation selectOperation() {
    long totalBytes = documents.values().stream().mapToLong(Document::sizeBytes).sum();
    return totalBytes > MAX_TOTAL_BYTES
        ? Operation.CASCADE
        : Operation.values()[random.nextInt(Operation.values().length - 1)];
  }

  void runOperation(Operation operation) throws SQLException {
    projectId = projectId != 0 ? projectId : insertParent("stress_projects");
    ownerId = ownerId != 0 ? ownerId : insertParent("stress_owners");
    String select = "SELECT " + Documents.BODY_COLUMNS + " FROM stress_documents d ";
    String hotRow = "id = " + Documents.HOT_ROW_ID;
    String increment = "UPDATE stress_documents SET view_count = view_count + 1 WHERE ";
    long start = random.nextLong(firstId, nextId);
    long end = start + drawSize(1, 2 * MAX_INSERTED_ROW_COUNT);
    String range = "id >= %d AND id < %d".formatted(start, end);
    switch (operation) {
      case INSERT_COMPUTED, INSERT_PARAMETER, COPY -> insertDocuments(operation);
      case UPDATE_RANGE, UPDATE_RANGE_IN_BLOCK -> {
        execute(operation == Operation.UPDATE_RANGE_IN_BLOCK, increment + range);
        documents
            .subMap(start, end)
            .replaceAll((_, old) -> new Document(old.sizeBytes, old.viewCount + 1, old.hasOwner));
      }
      case DELETE_KEYS, DELETE_RANGE -> {
        String keys = LongStream.range(start, end).mapToObj(Long::toString).collect(joining(","));
        execute(
            false,
            "DELETE FROM stress_documents WHERE "
                + (operation == Operation.DELETE_KEYS ? "id IN (" + keys + ")" : range));
        documents.subMap(start, end).clear();
      }
      case SET_NULL -> {
        deleteParent("stress_owners", "owner_id", ownerId);
        documents.replaceAll((_, old) -> new Document(old.sizeBytes, old.viewCount, false));
        ownerId = 0;
      }
      case CASCADE -> {
        deleteParent("stress_projects", "project_id", projectId);
        documents.clear();
        projectId = 0;
      }
      case INSERT_CHILDREN ->
          execute(
              random.nextBoolean(),
              "INSERT INTO stress_comments SELECT id FROM stress_documents WHERE project_id = %d ON CONFLICT DO NOTHING"
                  .formatted(projectId));
      case PATCH_HOT_ROW -> execute(false, increment + hotRow);
      case LOCK_HOT_ROW -> execute(true, increment + hotRow);
      case READ_HOT_ROW -> readDocuments(select + "WHERE " + hotRow);
      case SCAN -> readDocuments(select);
      case SCAN_IN_ORDER -> readDocuments(select + "WHERE id >= " + start + " ORDER BY id");
      case SCAN_INDEX -> readDocuments(select + "WHERE project_id = " + projectId);
      case JOIN -> readDocuments(select + "JOIN stress_comments c ON c.document_id = d.id");
      case SORT -> readDocuments(select + "WHERE project_id = " + projectId + " ORDER BY body");
      case BUILD_INDEX -> buildIndex();
    }
  }

  /** Throws unless the client's documents are those of its model. */
  void checkDocuments() throws SQLException {
    var actual = new TreeMap<Long, Document>();
    String sql =
        "SELECT id, size, view_count, owner_id IS NOT NULL FROM stress_documents WHERE id >= %d AND id < %d"
            .formatted(firstId, firstId + IDS_PER_CLIENT);
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        actual.put(
            rows.getLong(1), new Document(rows.getInt(2), rows.getInt(3), rows.getBoolean(4)));
      }
    }
    var ids = new TreeSet<>(actual.keySet());
    ids.addAll(documents.keySet());
    ids.removeIf(id -> Objects.equals(actual.get(id), documents.get(id)));
    if (!ids.isEmpty()) {
      throw new SQLException(
          "wrong data: %d documents differ, and id=%d has actual=%s, expected=%s"
              .formatted(
                  ids.size(), ids.first(), actual.get(ids.first()), documents.get(ids.first())));
    }
  }

  /** Describes the deletes whose cascades took longer than {@link #CASCADE_DEADLINE}. */
  List<String> getLateCascades() {
    return lateCascades;
  }

  /** Returns when no document references the row, even if the delete was acknowledged earlier. */
  private void deleteParent(String table, String referenceColumn, long id) throws SQLException {
    long startNanos = System.nanoTime();
    String delete = "DELETE FROM %s WHERE id = %d".formatted(table, id);
    try (Statement statement = connection.createStatement()) {
      statement.execute(delete);
      while (statement.getWarnings() != null && mayHaveReference(referenceColumn, id)) {
        if (System.nanoTime() - startNanos > CASCADE_TIMEOUT.toNanos()) {
          throw new SQLException(
              "unfinished cascade: %s exceeded timeout=%s".formatted(delete, CASCADE_TIMEOUT));
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }

    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    if (duration.compareTo(CASCADE_DEADLINE) > 0) {
      lateCascades.add(
          "late cascade: %s took %d s, including its admission"
              .formatted(delete, duration.toSeconds()));
    }
  }

  private boolean mayHaveReference(String referenceColumn, long id) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT FROM stress_documents WHERE %s = %d LIMIT 1"
                    .formatted(referenceColumn, id))) {
      return rows.next();
    } catch (SQLException exception) {
      if (FailureKind.classifyException(exception) != FailureKind.RETRYABLE) {
        throw exception;
      }
      return true;
    }
  }

  private long insertParent(String table) throws SQLException {
    execute(false, "INSERT INTO %s VALUES (%d)".formatted(table, nextId));
    return nextId++;
  }

  private void insertDocuments(Operation operation) throws SQLException {
    int sizeBytes = drawSize(Documents.MIN_BODY_BYTES, maxRowBytes);
    int count =
        operation == Operation.INSERT_PARAMETER
            ? 1
            : Math.clamp(MAX_INSERTED_BYTES / sizeBytes, 1, MAX_INSERTED_ROW_COUNT);
    long start = nextId;
    nextId += count;
    if (operation == Operation.INSERT_COMPUTED) {
      execute(false, Documents.formatInsert(start, count, projectId, ownerId, sizeBytes));
    } else if (operation == Operation.INSERT_PARAMETER) {
      String sql =
          "INSERT INTO stress_documents VALUES (%d, %d, %d, 0, %d, ?)"
              .formatted(start, projectId, ownerId, sizeBytes);
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        statement.setString(1, Documents.createBody(start, sizeBytes));
        statement.execute();
      }
    } else {
      copyDocuments(start, sizeBytes);
    }
    LongStream.range(start, nextId)
        .forEach(id -> documents.put(id, new Document(sizeBytes, 0, true)));
  }

  private void copyDocuments(long start, int sizeBytes) throws SQLException {
    String lines =
        LongStream.range(start, nextId)
            .mapToObj(
                id ->
                    "%d\t%d\t%d\t0\t%d\t%s\n"
                        .formatted(
                            id, projectId, ownerId, sizeBytes, Documents.createBody(id, sizeBytes)))
            .collect(joining());
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY stress_documents FROM STDIN", new StringReader(lines));
    } catch (IOException exception) {
      throw new SQLException("COPY failed: " + exception, exception);
    }
  }

  /** Schema changes run one at a time, so only the first client makes them. */
  private void buildIndex() throws SQLException {
    if (firstId == IDS_PER_CLIENT) {
      execute(false, "DROP INDEX IF EXISTS stress_sizes");
      execute(false, "CREATE INDEX stress_sizes ON stress_documents (size, owner_id)");
    }
  }

  /** Reads through a portal, and abandons it after a random number of bytes. */
  private void readDocuments(String sql) throws SQLException {
    long maxBytes = drawSize(1, MAX_SCANNED_BYTES);
    int fetchSize = drawSize(1, 64);
    runInBlock(
        statement -> {
          statement.setFetchSize(fetchSize);
          try (ResultSet rows = statement.executeQuery(sql)) {
            long byteCount = 0;
            while (byteCount < maxBytes && rows.next()) {
              byteCount += Documents.checkBody(rows);
            }
            return byteCount;
          }
        });
  }

  private void execute(boolean inBlock, String sql) throws SQLException {
    if (inBlock) {
      runInBlock(statement -> statement.execute(sql));
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void runInBlock(SqlFunction<Statement, ?> work) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      work.apply(statement);
      connection.commit();
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  /** Every order of magnitude is equally likely. */
  private int drawSize(int min, int max) {
    return (int) Math.round(min * Math.pow((double) max / min, random.nextDouble()));
  }
}
