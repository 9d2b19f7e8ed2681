package io.kindb.transaction.constraint;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.StatementChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private record Update(StatementChange change, List<byte[]> takenKeys) {}

  /** The update at {@code updateIndex} gives up a key of {@code index}, or else its primary key. */
  private record Release(int updateIndex, @Nullable IndexSchema index) {}

  private final WriteScope scope;
  private final IntFunction<TableSchema> tableLookup;
  private final Function<StatementChange, TableSchema> statementTableLookup;
  private final List<Update> updates = new ArrayList<>(0);
  private final Map<byte[], Release> releasesByKey = KeyMap.createLookupMap();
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
   * Yields the temporary rows, by the position of their first change, and gives {@code request} the
   * conditions that keep them valid. Fails with SQLSTATE 0A000 if a table allows no temporary key.
   *
   * @param changes all that were added
   */
  public Promise<Map<Integer, RowWrite.Put>> planTemporaryRows(
      List<StatementChange> changes, CommitRequest request) {
    if (updates.size() < 2) {
      return Promise.of(Map.of());
    }
    int[][] dependencies = new int[updates.size()][];
    Arrays.setAll(
        dependencies,
        index -> listAwaitedReleases(index).stream().mapToInt(Release::updateIndex).toArray());
    var temporaryRows = new TemporaryRows(scope, request);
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
            temporaryRows.addRelease(
                change, getTable(change), statementTableLookup.apply(change), release.index);
          }
        }
        earlierIndexes.add(index);
      }
    }
    return temporaryRows.selectRows(changes);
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

  static boolean hasIndex(Table table, IndexSchema index) {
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
          RowEvent.qualifyKey(update.change.step(), oldKey), new Release(updates.size(), index));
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

  static byte @Nullable [] findKey(@Nullable IndexSchema index, Row row) {
    return index == null ? row.key() : Edges.findEnforcedKey(index, row);
  }

  private TableSchema getTable(StatementChange change) {
    return tableLookup.apply(change.first().tableId());
  }
}
