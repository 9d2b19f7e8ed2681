package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.state.KeyMap;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.StatementChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that exchange keys within one statement, which PostgreSQL refuses unless the key
 * is deferrable. A subscriber checks such a key row by row, so it could apply their updates in no
 * order. One row of each cycle therefore gets an earlier update to a temporary key.
 */
public final class KeyExchanges {
  private static final int MAX_ATTEMPT_COUNT = 16;

  private record Update(StatementChange change, List<byte[]> takenKeys) {}

  /** The update at {@code updateIndex} gives up a key of {@code index}, or else its primary key. */
  private record Release(int updateIndex, @Nullable IndexSchema index, byte[] oldKey) {}

  private final WriteScope scope;
  private final IntFunction<TableSchema> tableLookup;
  private final List<Update> updates = new ArrayList<>(0);
  private final Map<byte[], Release> releasesByKey = KeyMap.createLookupMap();
  private final Set<byte[]> temporaryKeys = KeyMap.createLookupSet();

  public KeyExchanges(WriteScope scope, IntFunction<TableSchema> tableLookup) {
    this.tableLookup = tableLookup;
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
    for (IndexSchema index : getTable(change).getIndexes()) {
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

  /** Returns the old row of {@code change}, or {@code earlier}, with another value in a key. */
  private RowWrite.Put releaseKey(
      StatementChange change, RowWrite.@Nullable Put earlier, Release release) {
    TableSchema table = getTable(change);
    Row oldRow = requireNonNull(change.getOldRow());
    IndexSchema index = release.index;
    // A random value would violate a foreign key, so its columns come last.
    List<Column> columns =
        (index == null ? table.getTable().primaryKeyColumnIds() : index.getIndex().columnIds())
            .stream()
                .map(table.getTable().columns()::get)
                .filter(Column::isTransferred)
                .sorted(Comparator.comparing(column -> isForeignKeyColumn(table, column)))
                .toList();
    @Nullable Object[] newValues = requireNonNull(change.getNewRow()).values();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      for (Column column : columns) {
        if (Objects.deepEquals(oldRow.values()[column.id()], newValues[column.id()])) {
          continue;
        }
        @Nullable Object[] values = (earlier == null ? oldRow : earlier.row()).values().clone();
        values[column.id()] =
            attempt == 0 ? null : TemporaryValues.generateValue(column.type(), scope.random());
        RowWrite.Put put = tryCreatePut(table, oldRow, values, column);
        byte[] key = put == null ? null : findKey(index, put.row());
        // Under NULLS NOT DISTINCT, another row may have the key with a NULL.
        if (put != null
            && (key == null || (values[column.id()] != null && isUnusedKey(key, release)))) {
          return put;
        }
      }
    }
    throw SqlException.createUnsupported(
            "exchanging these keys in one statement in the published table \"%s\""
                .formatted(table.getTable().name()))
        .withField(
            SqlException.Field.HINT,
            "Give one row a temporary key first, or make the constraint DEFERRABLE.");
  }

  private boolean isUnusedKey(byte[] key, Release release) {
    return !Arrays.equals(key, release.oldKey) && temporaryKeys.add(key);
  }

  private RowWrite.@Nullable Put tryCreatePut(
      TableSchema table, Row oldRow, @Nullable Object[] values, Column column) {
    try {
      Object value = values[column.id()];
      values[column.id()] =
          value == null ? null : scope.errors().convertValue(column.type(), value);
      scope.errors().checkActionResult(table.getTable(), values);
      return RowWrite.createPut(table, oldRow, values, scope.random());
    } catch (SqlException _) {
      return null;
    }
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
