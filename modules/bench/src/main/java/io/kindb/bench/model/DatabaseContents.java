package io.kindb.bench.model;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.IdRange;
import io.kindb.bench.schema.MalformedRowException;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Share;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All rows of one generator's share, as read from the database while it is quiet. */
public final class DatabaseContents {
  private static final int FETCH_SIZE = 20_000;
  private static final int MAX_SESSION_COUNT = 16;

  private final Dataset dataset;
  private final Share share;
  private final ViolationLog violations;
  private final RowStore[] workspaces;

  private DatabaseContents(Dataset dataset, Share share, ViolationLog violations) {
    this.dataset = dataset;
    this.share = share;
    this.violations = violations;
    this.workspaces = new RowStore[share.countWorkspaces(dataset)];
    Arrays.setAll(workspaces, _ -> new RowStore());
  }

  /** Scans the tables in parallel. Reports malformed rows and orphans to {@code violations}. */
  public static DatabaseContents readFrom(
      Database database, Dataset dataset, Share share, ViolationLog violations)
      throws SQLException, InterruptedException {
    var contents = new DatabaseContents(dataset, share, violations);
    List<TableMapping> mappings = List.copyOf(dataset.createMappings().values());
    List<IdRange> ranges = IdRange.splitTables(dataset);
    int sessionCount = Math.clamp(database.hosts().size(), mappings.size(), MAX_SESSION_COUNT);
    new SessionPool(database, sessionCount)
        .runTasks(
            mappings.size() * ranges.size(),
            (session, index) ->
                contents.readRange(
                    session,
                    mappings.get(index % mappings.size()),
                    ranges.get(index / mappings.size())));
    IntStream.range(0, contents.workspaces.length)
        .parallel()
        .forEach(
            offset -> {
              contents.workspaces[offset].sortRows();
              contents.checkReferences(offset);
            });
    return contents;
  }

  /** Returns the rows of each workspace, by offset within the share. */
  public List<RowStore> listWorkspaces() {
    return List.of(workspaces);
  }

  public long countRows() {
    return Stream.of(workspaces).mapToLong(RowStore::getRowCount).sum();
  }

  /** Reports every difference between {@code expected} and the workspace at {@code offset}. */
  public void compareWorkspace(int offset, RowStore expected) {
    RowStore actual = workspaces[offset];
    for (int index = 0; index < expected.getRowCount(); index++) {
      Row expectedRow = expected.getRow(index);
      Row actualRow = actual.findRow(expectedRow.id());
      if (actualRow == null) {
        reportRow("lost row", offset, expectedRow.toString());
      } else if (!actualRow.equals(expectedRow)) {
        reportRow("changed row", offset, "expected " + expectedRow + ", actual " + actualRow);
      }
    }
    for (int index = 0; index < actual.getRowCount(); index++) {
      boolean duplicate = index > 0 && actual.getId(index) == actual.getId(index - 1);
      if (duplicate || expected.findRow(actual.getId(index)) == null) {
        reportRow("unexpected row", offset, actual.getRow(index).toString());
      }
    }
  }

  private void readRange(Session session, TableMapping mapping, IdRange range) throws SQLException {
    long initialRetryCount = session.getRetryCount();
    session.runWithRetry(
        _ -> {
          if (session.getRetryCount() > initialRetryCount) {
            discardRows(mapping.getTable(), range);
          }
          // The driver fetches in pages only inside a transaction.
          return session.runTransaction(connection -> scanRange(connection, mapping, range));
        });
  }

  /** Removes the rows that an interrupted scan of {@code range} of {@code table} added. */
  private void discardRows(Table table, IdRange range) {
    for (RowStore rows : workspaces) {
      synchronized (rows) {
        rows.removeMatchingRows(
            index -> rows.getTable(index) == table && range.containsId(rows.getId(index)));
      }
    }
  }

  private boolean scanRange(Connection connection, TableMapping mapping, IdRange range)
      throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(mapping.buildScan(share, range))) {
      statement.setFetchSize(FETCH_SIZE);
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          try {
            addRow(mapping.decodeRow(result));
          } catch (MalformedRowException e) {
            violations.recordViolation("malformed row: " + e.getMessage());
          }
        }
      }
    }
    return true;
  }

  private void addRow(TableMapping.LocatedRow located) {
    int workspaceIndex = located.workspaceIndex();
    if (workspaceIndex >= WorkspaceKey.GIANT_INDEX || !share.containsWorkspace(workspaceIndex)) {
      return;
    }
    if (workspaceIndex < 0 || workspaceIndex >= dataset.workspaceCount()) {
      violations.recordViolation("unexpected row outside the data set: " + located);
      return;
    }
    RowStore rows = workspaces[share.toOffset(workspaceIndex)];
    synchronized (rows) {
      rows.appendRow(located.row());
    }
  }

  private void checkReferences(int offset) {
    RowStore rows = workspaces[offset];
    for (int index = 0; index < rows.getRowCount(); index++) {
      Row row = rows.getRow(index);
      boolean parentMissing =
          row.table() != Table.WORKSPACES && rows.findRow(row.parentId()) == null;
      if (parentMissing
          || (row.referenceId() != Row.NONE && rows.findRow(row.referenceId()) == null)) {
        reportRow("orphan", offset, row.toString());
      }
    }
  }

  private void reportRow(String problem, int offset, String detail) {
    violations.recordViolation(
        "%s in workspace index %d: %s".formatted(problem, share.toWorkspaceIndex(offset), detail));
  }
}
