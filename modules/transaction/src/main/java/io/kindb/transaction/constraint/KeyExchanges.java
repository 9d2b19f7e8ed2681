package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.state.KeyMap;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.StatementChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that exchange keys within one statement, which PostgreSQL refuses unless the key
 * is deferrable. A subscriber checks such a key row by row, so it could apply their updates in no
 * order. One row of each cycle therefore gets an earlier update to a temporary key.
 *
 * <p>If a block changes a table's constraints after the statement, a subscriber may have the
 * earlier or the later ones, so both apply.
 */
public final class KeyExchanges {
  private static final int MAX_ATTEMPT_COUNT = 16;

  private record Update(StatementChange change, List<byte[]> takenKeys) {}

  /** The update at {@code updateIndex} gives up a key of {@code index}, or else its primary key. */
  private record Release(int updateIndex, @Nullable IndexSchema index, byte[] oldKey) {}

  /** The columns to try for a temporary key. The first attempt is NULL, and the others random. */
  private record Candidates(List<Column> columns, int attemptCount) {}

  private final WriteScope scope;
  private final IntFunction<TableSchema> tableLookup;
  private final Function<StatementChange, TableSchema> statementTableLookup;
  private final List<Update> updates = new ArrayList<>(0);
  private final Map<byte[], Release> releasesByKey = KeyMap.createLookupMap();
  private final Set<byte[]> temporaryKeys = KeyMap.createLookupSet();
  private final Map<Integer, Integer> eventPositionsByPosition = new HashMap<>(0);
  private boolean hasLaterDefinition;

  /**
   * {@code tableLookup} gives a table's last definition, and {@code statementTableLookup} the one
   * under which a change was written.
   */
  public KeyExchanges(
      WriteScope scope,
      IntFunction<TableSchema> tableLookup,
      Function<StatementChange, TableSchema> statementTableLookup) {
    this.tableLookup = tableLookup;
    this.statementTableLookup = statementTableLookup;
    this.scope = scope;
  }

  public void addChange(StatementChange change) {
    Row oldRow = change.getOldRow();
    Row newRow = change.getNewRow();
    if (oldRow == null || newRow == null || oldRow.keyStamp() == newRow.keyStamp()) {
      return;
    }
    var update = new Update(change, new ArrayList<>(1));
    addKey(update, null, oldRow.key(), newRow.key());
    List<IndexSchema> indexes = getTable(change).getIndexes();
    if (!statementTableLookup.apply(change).equals(getTable(change))) {
      hasLaterDefinition = true;
      indexes = Stream.concat(indexes.stream(), listDroppedIndexes(change).stream()).toList();
    }
    for (IndexSchema index : indexes) {
      if (!index.getIndex().isDeferrable()) {
        addKey(update, index, findKey(index, oldRow), findKey(index, newRow));
      }
    }
    updates.add(update);
  }

  /**
   * Returns the temporary rows, by the position of their first change. Throws SQLSTATE 0A000 if a
   * table allows no temporary key.
   */
  public Map<Integer, RowWrite.Put> planTemporaryRows() {
    if (updates.size() < 2) {
      return Map.of();
    }
    int[][] dependencies = new int[updates.size()][];
    Arrays.setAll(
        dependencies,
        index -> listAwaitedReleases(index).stream().mapToInt(Release::updateIndex).toArray());
    var putsByPosition = new HashMap<Integer, RowWrite.Put>();
    for (int[] component : StrongComponents.sortComponents(dependencies)) {
      if (hasLaterDefinition) {
        assignEventPositions(component);
      }
      // Each cycle has an edge to an earlier member.
      var earlierIndexes = new HashSet<Integer>();
      for (int index : component) {
        for (Release release : listAwaitedReleases(index)) {
          if (earlierIndexes.contains(release.updateIndex)) {
            StatementChange change = updates.get(release.updateIndex).change;
            putsByPosition.compute(
                change.first().position(), (_, earlier) -> releaseKey(change, earlier, release));
          }
        }
        earlierIndexes.add(index);
      }
    }
    return putsByPosition;
  }

  /**
   * Returns the {@link RowEvent#position} of the change at the buffer's {@code position}. A stream
   * orders updates by the keys of a table's last definition, so the positions must give the order
   * for an earlier one. Requires {@link #planTemporaryRows}.
   */
  public int getEventPosition(int position) {
    return eventPositionsByPosition.getOrDefault(position, position);
  }

  /** With its temporary keys, a member of {@code component} depends only on later members. */
  private void assignEventPositions(int[] component) {
    for (int index = component.length - 1; index >= 0; index--) {
      eventPositionsByPosition.put(
          updates.get(component[index]).change.first().position(),
          updates.get(eventPositionsByPosition.size()).change.first().position());
    }
  }

  /**
   * Returns the unique indexes that were dropped after {@code change}, and whose columns remain.
   */
  private List<IndexSchema> listDroppedIndexes(StatementChange change) {
    Table table = getTable(change).getTable();
    return statementTableLookup.apply(change).getIndexes().stream()
        .filter(index -> index.isUnique() && !hasIndex(table, index))
        .filter(
            index ->
                index.getIndex().columnIds().stream()
                    .allMatch(id -> table.columns().get(id).isVisible()))
        .toList();
  }

  private static boolean hasIndex(Table table, IndexSchema index) {
    return table.indexes().stream().anyMatch(other -> other.id() == index.getIndex().id());
  }

  private void addKey(
      Update update,
      @Nullable IndexSchema index,
      byte @Nullable [] oldKey,
      byte @Nullable [] newKey) {
    if (Arrays.equals(oldKey, newKey)) {
      return;
    }
    if (oldKey != null) {
      releasesByKey.put(
          RowEvent.qualifyKey(update.change.step(), oldKey),
          new Release(updates.size(), index, oldKey));
    }
    if (newKey != null) {
      update.takenKeys.add(newKey);
    }
  }

  private List<Release> listAwaitedReleases(int updateIndex) {
    Update update = updates.get(updateIndex);
    return update.takenKeys.stream()
        .map(key -> releasesByKey.get(RowEvent.qualifyKey(update.change.step(), key)))
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the old row of {@code change}, or {@code earlier}, with another value in a key. Returns
   * {@code earlier} if there is no such value and the key's index is newer than the statement.
   */
  private RowWrite.@Nullable Put releaseKey(
      StatementChange change, RowWrite.@Nullable Put earlier, Release release) {
    TableSchema table = getTable(change);
    IndexSchema index = release.index;
    @Nullable Object[] oldValues = requireNonNull(change.getOldRow()).values();
    @Nullable Object[] newValues = requireNonNull(change.getNewRow()).values();
    var plainColumns = new ArrayList<Column>();
    var foreignKeyColumns = new ArrayList<Column>();
    var unchangedColumns = new ArrayList<Column>();
    for (int id :
        index == null ? table.getTable().primaryKeyColumnIds() : index.getIndex().columnIds()) {
      Column column = table.getTable().columns().get(id);
      if (!column.isTransferred()) {
        continue;
      }
      if (!Objects.deepEquals(oldValues[id], newValues[id])) {
        (isForeignKeyColumn(table, column) ? foreignKeyColumns : plainColumns).add(column);
      } else if (!isForeignKeyColumn(table, column) && !belongsToOtherKey(table, index, id)) {
        unchangedColumns.add(column);
      }
    }
    // A consumer's own cascade could move the row, which would then keep its temporary value.
    if (foreignKeyColumns.isEmpty()
        || foreignKeyColumns.stream().anyMatch(column -> hasUpdateCascade(table, column))) {
      unchangedColumns.clear();
    }
    // A random value would violate a foreign key, so it comes last.
    for (Candidates candidates :
        List.of(
            new Candidates(plainColumns, 1),
            new Candidates(foreignKeyColumns, 1),
            new Candidates(plainColumns, MAX_ATTEMPT_COUNT),
            new Candidates(unchangedColumns, MAX_ATTEMPT_COUNT),
            new Candidates(foreignKeyColumns, MAX_ATTEMPT_COUNT))) {
      RowWrite.Put put = findTemporaryRow(change, earlier, release, candidates);
      if (put != null) {
        return put;
      }
    }
    if (index != null && !hasIndex(statementTableLookup.apply(change).getTable(), index)) {
      return earlier;
    }
    throw SqlException.createUnsupported(
            "exchanging these keys in one statement in the published table \"%s\""
                .formatted(table.getTable().name()))
        .withField(
            SqlException.Field.HINT,
            "Give one row a temporary key first, or make the constraint DEFERRABLE.");
  }

  private RowWrite.@Nullable Put findTemporaryRow(
      StatementChange change,
      RowWrite.@Nullable Put earlier,
      Release release,
      Candidates candidates) {
    Row row = earlier == null ? requireNonNull(change.getOldRow()) : earlier.row();
    for (int attempt = 0; attempt < candidates.attemptCount; attempt++) {
      for (Column column : candidates.columns) {
        @Nullable Object[] values = row.values().clone();
        values[column.id()] =
            attempt == 0 ? null : TemporaryValues.generateValue(column.type(), scope.random());
        RowWrite.Put put = tryCreatePut(change, values, column);
        byte[] key = put == null ? null : findKey(release.index, put.row());
        // Under NULLS NOT DISTINCT, another row may have the key with a NULL.
        if (put != null
            && (key == null || (values[column.id()] != null && isUnusedKey(key, release)))) {
          return put;
        }
      }
    }
    return null;
  }

  private boolean isUnusedKey(byte[] key, Release release) {
    return !Arrays.equals(key, release.oldKey) && temporaryKeys.add(key);
  }

  private RowWrite.@Nullable Put tryCreatePut(
      StatementChange change, @Nullable Object[] values, Column column) {
    TableSchema table = getTable(change);
    TableSchema statementTable = statementTableLookup.apply(change);
    try {
      Object value = values[column.id()];
      values[column.id()] =
          value == null ? null : scope.errors().convertValue(column.type(), value);
      scope.errors().checkActionResult(table.getTable(), values);
      // The constraints of statementTable may need the value of a column that has been dropped.
      if (!statementTable.equals(table)
          && statementTable.getTable().columns().stream()
              .allMatch(
                  old -> old.isVisible() == table.getTable().columns().get(old.id()).isVisible())) {
        scope.errors().checkActionResult(statementTable.getTable(), values);
      }
      return RowWrite.createPut(table, change.getOldRow(), values, scope.random());
    } catch (SqlException _) {
      return null;
    }
  }

  /** Returns whether a key other than {@code index}, or else the primary key, has the column. */
  private static boolean belongsToOtherKey(
      TableSchema table, @Nullable IndexSchema index, int columnId) {
    return (index != null && table.getTable().primaryKeyColumnIds().contains(columnId))
        || table.getIndexes().stream()
            .anyMatch(
                other ->
                    other.isUnique()
                        && !other.equals(index)
                        && other.getIndex().columnIds().contains(columnId));
  }

  private static boolean hasUpdateCascade(TableSchema table, Column column) {
    return table.getParentEdges().stream()
        .map(Edge::getForeignKey)
        .anyMatch(
            key ->
                key.onUpdate() == ReferentialAction.CASCADE
                    && key.childColumnIds().contains(column.id()));
  }

  private static boolean isForeignKeyColumn(TableSchema table, Column column) {
    return table.getParentEdges().stream()
        .anyMatch(edge -> edge.getForeignKey().childColumnIds().contains(column.id()));
  }

  private static byte @Nullable [] findKey(@Nullable IndexSchema index, Row row) {
    return index == null ? row.key() : Edges.findEnforcedKey(index, row);
  }

  private TableSchema getTable(StatementChange change) {
    return tableLookup.apply(change.first().tableId());
  }
}
