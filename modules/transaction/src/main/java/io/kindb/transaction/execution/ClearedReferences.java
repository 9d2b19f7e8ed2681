package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage.NulledColumn;
import io.kindb.partition.protocol.DeletePage.NulledReference;
import io.kindb.partition.protocol.DeletePage.ParentState;
import io.kindb.partition.state.KeyMap;
import io.kindb.transaction.buffer.RowHistory;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the references that a transaction has cleared to the rows of its delete. Any write counts,
 * since a framework may clear the references itself before it deletes.
 */
final class ClearedReferences {

  private record Parent(Row row, ParentState state) {}

  private final Schema schema;
  private final ForeignKeyHistory history;
  private final Set<Integer> cascadedTableIds;
  private final Map<Integer, List<Parent>> parentsByTableId = new HashMap<>();
  private final Map<Integer, List<ForeignKeyHistory.Entry>> keysByTableId = new HashMap<>();
  private final Map<ForeignKey, Map<byte[], ParentState>> statesByForeignKey = new HashMap<>();

  /** The keys that several deleted rows had, so an assigned reference may name any of them. */
  private final Set<byte[]> reusedIdentities = KeyMap.createLookupSet();

  /** {@code cascadedTableIds} are the tables in which cascades may delete after the commit. */
  ClearedReferences(Schema schema, ForeignKeyHistory history, Set<Integer> cascadedTableIds) {
    this.schema = schema;
    this.history = history;
    this.cascadedTableIds = cascadedTableIds;
  }

  /** Adds a version of a row that the transaction deletes. Must precede {@link #listMatches}. */
  void addParent(int tableId, Row row, boolean isCommitted) {
    parentsByTableId
        .computeIfAbsent(tableId, _ -> new ArrayList<>())
        .add(new Parent(row, isCommitted ? ParentState.DELETED : ParentState.NOT_RETAINED));
  }

  /** Returns the references that {@code versions} had and their successor {@code row} lacks. */
  List<NulledReference> listMatches(int tableId, Row row, List<RowHistory.Version> versions) {
    var matches = new ArrayList<NulledReference>(0);
    for (ForeignKeyHistory.Entry key :
        keysByTableId.computeIfAbsent(tableId, _ -> history.listKeys(schema, tableId))) {
      NulledReference match = findMatch(key, row, versions);
      if (match != null && matches.stream().noneMatch(earlier -> covers(earlier, match))) {
        matches.removeIf(earlier -> covers(match, earlier));
        matches.add(match);
      }
    }
    return matches;
  }

  /**
   * Returns the committed references of {@code row} that the transaction has replaced, if a cascade
   * may remove their parents and the successor is cleared, or may be after the commit.
   */
  List<NulledReference> listReplacedReferences(
      TableSchema table, Row row, List<RowHistory.Version> versions) {
    if (cascadedTableIds.isEmpty() || versions.isEmpty() || !versions.getLast().isCommitted()) {
      return List.of();
    }
    Row committed = versions.getLast().row();
    var references = new ArrayList<NulledReference>(0);
    for (Edge edge : table.getParentEdges()) {
      ForeignKey foreignKey = edge.getForeignKey();
      List<Integer> columnIds = foreignKey.childColumnIds();
      if (!cascadedTableIds.contains(foreignKey.parentTableId())
          || !hasColumns(row, columnIds)
          || !hasColumns(committed, columnIds)
          || !hasReference(committed, columnIds)
          || (hasReference(row, columnIds)
              && foreignKey.onDelete() != ReferentialAction.SET_NULL)) {
        continue;
      }
      Row successor =
          hasReference(row, columnIds)
              ? row
              : requireNonNull(findLastReference(versions, columnIds)).row();
      if (!columnIds.stream()
          .allMatch(id -> table.isSameKey(id, committed.values()[id], successor.values()[id]))) {
        references.add(
            NulledReference.create(
                table.getTable(), foreignKey, committed, row, ParentState.REPLACED));
      }
    }
    return references;
  }

  private static RowHistory.@Nullable Version findLastReference(
      List<RowHistory.Version> versions, List<Integer> columnIds) {
    return versions.stream()
        .filter(version -> hasReference(version.row(), columnIds))
        .findFirst()
        .orElse(null);
  }

  /** The committed reference has precedence over one that the transaction has assigned. */
  private @Nullable NulledReference findMatch(
      ForeignKeyHistory.Entry key, Row row, List<RowHistory.Version> versions) {
    List<Integer> columnIds = key.foreignKey().childColumnIds();
    if (!hasColumns(row, columnIds) || hasReference(row, columnIds)) {
      return null;
    }
    RowHistory.Version cleared = findLastReference(versions, columnIds);
    if (cleared == null || cleared.statementNumber() > key.lastStatementNumber()) {
      return null;
    }
    RowHistory.Version oldest = versions.getLast();
    RowHistory.Version version =
        oldest.isCommitted() && findState(key, oldest.row()) == ParentState.DELETED
            ? oldest
            : cleared;
    ParentState state = findState(key, version.row());
    if (state == ParentState.DELETED
        && !version.isCommitted()
        && reusedIdentities.contains(encodeParentIdentity(key, version.row()))) {
      state = ParentState.NOT_RETAINED;
    }
    boolean hadReference = oldest.isCommitted() && hasReference(oldest.row(), columnIds);
    // A reference that began and ended in the transaction, like its parent, is no loss.
    return state == null || (state == ParentState.NOT_RETAINED && !hadReference)
        ? null
        : NulledReference.create(key.child(), key.foreignKey(), version.row(), row, state);
  }

  /** Returns null if the delete cannot remove the parent of {@code child}. */
  private @Nullable ParentState findState(ForeignKeyHistory.Entry key, Row child) {
    ForeignKey foreignKey = key.foreignKey();
    byte[] identity = encodeParentIdentity(key, child);
    if (identity == null) {
      return null;
    }
    ParentState state =
        statesByForeignKey.computeIfAbsent(foreignKey, _ -> indexParents(key)).get(identity);
    return state == null && cascadedTableIds.contains(foreignKey.parentTableId())
        ? ParentState.UNDECIDED
        : state;
  }

  private static byte @Nullable [] encodeParentIdentity(ForeignKeyHistory.Entry key, Row child) {
    ForeignKey foreignKey = key.foreignKey();
    return Edges.encodeParentIdentity(
        key.parent(), foreignKey.parentColumnIds(), child.values(), foreignKey.childColumnIds());
  }

  private Map<byte[], ParentState> indexParents(ForeignKeyHistory.Entry key) {
    List<Integer> columnIds = key.foreignKey().parentColumnIds();
    Map<byte[], ParentState> statesByIdentity = KeyMap.createLookupMap();
    Map<byte[], Row> firstRowsByIdentity = KeyMap.createLookupMap();
    for (Parent parent : parentsByTableId.getOrDefault(key.parent().id(), List.of())) {
      byte[] identity =
          hasColumns(parent.row, columnIds)
              ? Edges.encodeParentIdentity(key.parent(), columnIds, parent.row.values(), columnIds)
              : null;
      if (identity == null) {
        continue;
      }
      if (statesByIdentity.get(identity) != ParentState.DELETED) {
        statesByIdentity.put(identity, parent.state);
      }
      Row firstRow = firstRowsByIdentity.putIfAbsent(identity, parent.row);
      if (firstRow != null
          && !(firstRow.isSameRow(parent.row) && Arrays.equals(firstRow.key(), parent.row.key()))) {
        reusedIdentities.add(identity);
      }
    }
    return statesByIdentity;
  }

  /** Several foreign keys may have the same columns, which need only one record. */
  private static boolean covers(NulledReference first, NulledReference second) {
    var firstParent = requireNonNull(first.parent());
    var secondParent = requireNonNull(second.parent());
    return listColumnIds(first).equals(listColumnIds(second))
        && (firstParent.state() == ParentState.DELETED
            || (firstParent.tableId() == secondParent.tableId()
                && firstParent.columnIds().equals(secondParent.columnIds())));
  }

  private static List<Integer> listColumnIds(NulledReference match) {
    return match.columns().stream().map(NulledColumn::columnId).sorted().toList();
  }

  /** A rollback to a savepoint removes the columns that were added after it. */
  private static boolean hasColumns(Row row, List<Integer> columnIds) {
    return Collections.max(columnIds) < row.values().length;
  }

  private static boolean hasReference(Row row, List<Integer> columnIds) {
    return columnIds.stream().allMatch(columnId -> row.values()[columnId] != null);
  }
}
