package io.kindb.bench.history.client;

import io.kindb.bench.history.client.Client.Reply;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.HistoryTable;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import io.kindb.bench.jdbc.Session;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the requests of {@code family} as SQL on {@code session}. */
record FamilyStatements(Session session, Family family) {
  Reply executeRequest(FamilyRequest request) throws SQLException {
    return switch (request) {
      case Insert(RowGroup group, RowGroup parent) -> new Reply(insertGroup(group, parent), null);
      case Reparent(RowGroup group, RowGroup parent) ->
          new Reply(reparentGroup(group, parent), null);
      case Delete(RowGroup group) -> new Reply(changeGroup("DELETE FROM %s", group), null);
      case Transfer(long amount) ->
          new Reply(
              session.runTransaction(
                  _ ->
                      addBalance(RowGroup.ACCOUNT_0, -amount)
                          + addBalance(RowGroup.ACCOUNT_1, amount)),
              null);
      case Read(boolean usesReverseIndex) -> new Reply(0, readSnapshot(usesReverseIndex));
    };
  }

  private int insertGroup(RowGroup group, @Nullable RowGroup parent) throws SQLException {
    int rowCount = family.getRowCount(group);
    PreparedStatement statement =
        session.prepareStatement(
            "INSERT INTO %s (id, parent_id) VALUES %s"
                .formatted(
                    group.getTable().getSqlName(),
                    String.join(",", Collections.nCopies(rowCount, "(?,?)"))));
    for (int index = 0; index < rowCount; index++) {
      statement.setLong(2 * index + 1, family.getRowId(group, index));
      statement.setObject(
          2 * index + 2, parent == null ? null : family.getParentId(parent, index), Types.BIGINT);
    }
    return statement.executeUpdate();
  }

  private int reparentGroup(RowGroup group, RowGroup parent) throws SQLException {
    long parentId = family.getRowId(parent, 0);
    return family.getRowCount(parent) == 1
        ? changeGroup("UPDATE %s SET parent_id = ?", group, parentId)
        : changeGroup(
            "UPDATE %s SET parent_id = id + ?", group, parentId - family.getRowId(group, 0));
  }

  private int addBalance(RowGroup account, long amount) throws SQLException {
    return changeGroup("UPDATE %s SET balance = balance + ?", account, amount);
  }

  private int changeGroup(String sqlFormat, RowGroup group, long... parameters)
      throws SQLException {
    long[] rowIds = listRowIds(List.of(group));
    String condition = rowIds.length == 1 ? " WHERE id = ?" : " WHERE id = ANY (?)";
    PreparedStatement statement =
        session.prepareStatement(sqlFormat.formatted(group.getTable().getSqlName()) + condition);
    for (int index = 0; index < parameters.length; index++) {
      statement.setLong(index + 1, parameters[index]);
    }
    statement.setObject(parameters.length + 1, rowIds.length == 1 ? (Object) rowIds[0] : rowIds);
    return statement.executeUpdate();
  }

  private Response.Snapshot readSnapshot(boolean usesReverseIndex) throws SQLException {
    var queries = new ArrayList<String>();
    var keys = new ArrayList<long[]>();
    for (HistoryTable table : HistoryTable.values()) {
      boolean isByReference = usesReverseIndex && table == HistoryTable.TASKS;
      HistoryTable keyTable = isByReference ? HistoryTable.PROJECTS : table;
      queries.add(
          "SELECT id, parent_id, balance FROM %s WHERE %s = ANY (?)"
              .formatted(table.getSqlName(), isByReference ? "parent_id" : "id"));
      keys.add(
          listRowIds(
              Stream.of(RowGroup.values()).filter(group -> group.getTable() == keyTable).toList()));
    }
    PreparedStatement statement = session.prepareStatement(String.join(" UNION ALL ", queries));
    for (int index = 0; index < keys.size(); index++) {
      statement.setObject(index + 1, keys.get(index));
    }
    try (ResultSet result = statement.executeQuery()) {
      return new SnapshotReader(family).readRows(result);
    }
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
