package io.kindb.bench.history.client;

import io.kindb.bench.history.client.Client.Reply;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.FamilyRequest.Block;
import io.kindb.bench.history.model.FamilyRequest.ChangeKey;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.ListTasks;
import io.kindb.bench.history.model.FamilyRequest.Lookup;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.HistoryTable;
import io.kindb.bench.history.model.KeyLayout;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import io.kindb.bench.jdbc.Session;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Executes the requests of {@code family} as SQL on {@code session}. */
record FamilyStatements(Session session, Family family) {
  private static final int INSERTED_COLUMN_COUNT = 4;

  /** One of this many groups is inserted with COPY. */
  private static final int COPY_INTERVAL = 7;

  Reply executeRequest(FamilyRequest request) throws SQLException {
    return switch (request) {
      case Insert(RowGroup group, RowGroup parent) -> new Reply(insertGroup(group, parent), null);
      case Reparent(RowGroup group, RowGroup parent) ->
          new Reply(reparentGroup(group, parent), null);
      case Delete(RowGroup group) -> deleteGroup(group);
      case ChangeKey(RowGroup group) ->
          new Reply(changeGroup("UPDATE %s SET unique_id = -id", group), null);
      case Transfer(long amount) ->
          new Reply(session.runTransaction(_ -> transferAmount(amount)), null);
      case Block block -> commitBlock(block);
      case Lookup(RowGroup group) -> new Reply(0, lookUpRow(group));
      case ListTasks(RowGroup project) -> new Reply(countTasks(project), null);
      case Read(boolean usesReverseIndex) -> new Reply(0, readSnapshot(usesReverseIndex));
    };
  }

  private Reply deleteGroup(RowGroup group) throws SQLException {
    PreparedStatement statement = bindChange("DELETE FROM %s", group);
    int rowCount = statement.executeUpdate();
    return new Reply(rowCount, statement.getWarnings() == null, null);
  }

  /** The driver reports a NOTICE of COMMIT as a warning of the connection. */
  private Reply commitBlock(Block block) throws SQLException {
    Connection connection = session.getConnection();
    connection.clearWarnings();
    Reply reply = session.runTransaction(_ -> executeBlock(block));
    return new Reply(
        reply.rowCount(), reply.cascadeComplete() && connection.getWarnings() == null, null);
  }

  private Reply executeBlock(Block block) throws SQLException {
    Reply reply = executeRequest(block.write());
    if (reply.rowCount() > 0) {
      transferAmount(block.transfer().amount());
    }
    if (block.readsFamily()) {
      readSnapshot(true);
    }
    return reply;
  }

  private int insertGroup(RowGroup group, @Nullable RowGroup parent) throws SQLException {
    int rowCount = family.getRowCount(group);
    var values = new ArrayList<@Nullable Long>();
    for (int index = 0; index < rowCount; index++) {
      long rowId = family.getRowId(group, index);
      values.addAll(List.of(family.id(), rowId, rowId));
      values.add(parent == null ? null : family.getParentId(parent, index));
    }
    String target =
        family.layout().getTableName(group.getTable()) + " (tenant_id, id, unique_id, parent_id)";
    if ((family.id() + group.getIndex()) % COPY_INTERVAL == 0
        && session.getConnection().getAutoCommit()) {
      return copyRows(target, values);
    }
    String rows = String.join(",", Collections.nCopies(rowCount, "(?,?,?,?)"));
    return bindStatement("INSERT INTO " + target + " VALUES " + rows, values).executeUpdate();
  }

  private int copyRows(String target, List<@Nullable Long> values) throws SQLException {
    var text = new StringBuilder();
    for (int index = 0; index < values.size(); index++) {
      text.append(values.get(index)).append((index + 1) % INSERTED_COLUMN_COUNT == 0 ? '\n' : '\t');
    }
    byte[] input = text.toString().getBytes(StandardCharsets.UTF_8);
    CopyIn copy =
        session
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + target + " FROM STDIN (NULL 'null')");
    copy.writeToCopy(input, 0, input.length);
    return (int) copy.endCopy();
  }

  private int reparentGroup(RowGroup group, RowGroup parent) throws SQLException {
    long parentId = family.getRowId(parent, 0);
    return family.getRowCount(parent) == 1
        ? changeGroup("UPDATE %s SET parent_id = ?", group, parentId)
        : changeGroup(
            "UPDATE %s SET parent_id = id + ?", group, parentId - family.getRowId(group, 0));
  }

  private int transferAmount(long amount) throws SQLException {
    String sqlFormat = "UPDATE %s SET balance = balance + ?";
    return changeGroup(sqlFormat, RowGroup.ACCOUNT_0, -amount)
        + changeGroup(sqlFormat, RowGroup.ACCOUNT_1, amount);
  }

  private int changeGroup(String sqlFormat, RowGroup group, Object... assignedValues)
      throws SQLException {
    return bindChange(sqlFormat, group, assignedValues).executeUpdate();
  }

  private PreparedStatement bindChange(String sqlFormat, RowGroup group, Object... assignedValues)
      throws SQLException {
    var parameters = new ArrayList<>(List.of(assignedValues));
    String sql =
        sqlFormat.formatted(family.layout().getTableName(group.getTable()))
            + formatCondition("id", List.of(group), parameters);
    return bindStatement(sql, parameters);
  }

  private int countTasks(RowGroup project) throws SQLException {
    var parameters = new ArrayList<>();
    String sql =
        formatSelect(HistoryTable.TASKS)
            + formatCondition("parent_id", List.of(project), parameters);
    try (ResultSet result = bindStatement(sql, parameters).executeQuery()) {
      int rowCount = 0;
      while (result.next()) {
        rowCount++;
      }
      return rowCount;
    }
  }

  private Response.Snapshot readSnapshot(boolean usesReverseIndex) throws SQLException {
    var queries = new ArrayList<String>();
    var parameters = new ArrayList<>();
    for (HistoryTable table : HistoryTable.values()) {
      boolean isByReference = usesReverseIndex && table == HistoryTable.TASKS;
      HistoryTable keyTable = isByReference ? HistoryTable.PROJECTS : table;
      List<RowGroup> groups =
          Stream.of(RowGroup.values()).filter(group -> group.getTable() == keyTable).toList();
      queries.add(
          formatSelect(table)
              + formatCondition(isByReference ? "parent_id" : "id", groups, parameters));
    }
    return queryRows(String.join(" UNION ALL ", queries), parameters);
  }

  private Response.Snapshot lookUpRow(RowGroup group) throws SQLException {
    var parameters = new ArrayList<>();
    return queryRows(
        formatSelect(group.getTable()) + formatCondition("id", List.of(group), parameters),
        parameters);
  }

  private Response.Snapshot queryRows(String sql, List<Object> parameters) throws SQLException {
    try (ResultSet result = bindStatement(sql, parameters).executeQuery()) {
      return new HistorySnapshotReader(family).readRows(result);
    }
  }

  private String formatSelect(HistoryTable table) {
    return "SELECT "
        + HistorySnapshotReader.COLUMNS
        + " FROM "
        + family.layout().getTableName(table);
  }

  /** Returns a WHERE clause for the ids of {@code groups}, and appends to {@code parameters}. */
  private String formatCondition(String column, List<RowGroup> groups, List<Object> parameters) {
    boolean isColocated = family.layout() == KeyLayout.COLOCATED;
    if (isColocated) {
      parameters.add(family.id());
    }
    long[] rowIds = listRowIds(groups);
    if (column.equals("parent_id") && family.layout() == KeyLayout.UNIQUE) {
      // A ChangeKey may have negated the references.
      rowIds = LongStream.of(rowIds).flatMap(rowId -> LongStream.of(rowId, -rowId)).toArray();
    }
    parameters.add(rowIds.length == 1 ? (Object) rowIds[0] : rowIds);
    return " WHERE "
        + (isColocated ? "tenant_id = ? AND " : "")
        + column
        + (rowIds.length == 1 ? " = ?" : " = ANY (?)");
  }

  private PreparedStatement bindStatement(String sql, List<? extends @Nullable Object> parameters)
      throws SQLException {
    PreparedStatement statement = session.prepareStatement(sql);
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
    return statement;
  }

  private long[] listRowIds(List<RowGroup> groups) {
    return groups.stream()
        .flatMapToLong(
            group ->
                IntStream.range(0, family.getRowCount(group))
                    .mapToLong(index -> family.getRowId(group, index)))
        .toArray();
  }
}
