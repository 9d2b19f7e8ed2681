package io.kindb.bench.history.client;

import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import io.kindb.bench.history.model.RowStates;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the result of a read. A row that no request can have written is recorded as SQLSTATE
 * XX001, which the checker rejects.
 */
final class HistorySnapshotReader {
  static final String COLUMNS = "id, parent_id, balance, unique_id";

  private final Family family;
  private int originalKeyGroups;
  private int changedKeyGroups;

  HistorySnapshotReader(Family family) {
    this.family = family;
  }

  Response.Snapshot readRows(ResultSet result) throws SQLException {
    var rows = new RowStates(0);
    var rowIds = new HashSet<Long>();
    var rowCounts = new EnumMap<RowGroup, Integer>(RowGroup.class);
    var balances = new EnumMap<RowGroup, Long>(RowGroup.class);
    while (result.next()) {
      long rowId = result.getLong(1);
      RowGroup group = Family.getGroup(rowId);
      if (!rowIds.add(rowId) || rowId != family.getRowId(group, Family.getRowIndex(rowId))) {
        throw new SQLException("id=" + rowId + " is a duplicate or not in " + family, "XX001");
      }
      rows = rows.addStates(group, findReferenceState(rowId, result.getObject(2, Long.class)));
      rowCounts.merge(group, 1, Integer::sum);
      balances.put(group, result.getLong(3));
      recordKey(group, result.getLong(4));
    }
    for (RowGroup group : RowGroup.values()) {
      if (rowCounts.getOrDefault(group, 0) < family.getRowCount(group)) {
        rows = rows.addStates(group, RowStates.ABSENT);
      }
    }
    return new Response.Snapshot(
        rows,
        originalKeyGroups,
        changedKeyGroups,
        balances.getOrDefault(RowGroup.ACCOUNT_0, 0L),
        balances.getOrDefault(RowGroup.ACCOUNT_1, 0L));
  }

  private void recordKey(RowGroup group, long key) {
    if (key < 0) {
      changedKeyGroups |= group.getMask();
    } else {
      originalKeyGroups |= group.getMask();
    }
  }

  private int findReferenceState(long rowId, @Nullable Long parentId) throws SQLException {
    if (parentId == null) {
      return RowStates.UNATTACHED;
    }
    RowGroup group = Family.getGroup(rowId);
    for (RowGroup parent : group.getParents()) {
      if (family.getParentId(parent, Family.getRowIndex(rowId)) == Math.abs(parentId)) {
        recordKey(parent, parentId);
        return RowStates.getReferenceState(group, parent);
      }
    }
    throw new SQLException("id=" + rowId + " has the unwritten parent_id=" + parentId, "XX001");
  }
}
