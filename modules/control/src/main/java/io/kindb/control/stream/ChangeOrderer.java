package io.kindb.control.stream;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.kvclient.Slices;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Orders the net effect of one transaction for a consumer that checks unique keys row by row. An
 * update that gives up a UNIQUE value precedes the one that takes it. Updates that exchange their
 * values have no such order, so each becomes a delete and an insert, unless the constraint is
 * deferrable.
 */
final class ChangeOrderer {
  private final List<Change> deletes = new ArrayList<>();
  private final List<Change> updates = new ArrayList<>();
  private final List<Change> inserts = new ArrayList<>();

  void addChange(Change change) {
    (change.newValue() == null ? deletes : change.oldValue() == null ? inserts : updates)
        .add(change);
  }

  /**
   * Yields a mutable list. Only the updates of a table that satisfies {@code canSplit} are split.
   */
  Promise<List<Change>> orderChanges(EventLoop loop, Predicate<TableSchema> canSplit) {
    return (updates.size() > 1 ? sortUpdates(loop, canSplit) : Promise.done())
        .then(
            _ -> {
              deletes.addAll(updates);
              deletes.addAll(inserts);
              return ReferenceOrder.sortChanges(loop, deletes);
            });
  }

  private Promise<Unit> sortUpdates(EventLoop loop, Predicate<TableSchema> canSplit) {
    Map<byte[], Integer> releasersByKey = KeyMap.createLookupMap();
    var takenKeysByIndex = new ArrayList<List<byte[]>>();
    return Slices.forEach(
            loop,
            updates,
            update -> {
              TableSchema table = update.table();
              if (table.getIndexes().stream().noneMatch(IndexSchema::isUnique)) {
                takenKeysByIndex.add(List.of());
                return;
              }
              List<byte[]> oldKeys = RowKeys.listImmediateKeys(table, update.decodeOldRow());
              List<byte[]> newKeys = RowKeys.listImmediateKeys(table, update.decodeNewRow());
              RowKeys.subtractKeys(oldKeys, newKeys)
                  .forEach(key -> releasersByKey.put(key, takenKeysByIndex.size()));
              takenKeysByIndex.add(RowKeys.subtractKeys(newKeys, oldKeys));
            })
        .map(
            unit -> {
              if (!releasersByKey.isEmpty()) {
                reorderUpdates(
                    takenKeysByIndex.stream()
                        .map(
                            keys ->
                                keys.stream()
                                    .map(releasersByKey::get)
                                    .filter(Objects::nonNull)
                                    .mapToInt(Integer::intValue)
                                    .toArray())
                        .toArray(int[][]::new),
                    canSplit);
              }
              return unit;
            });
  }

  /** {@code dependencies} has, for each update, the indexes of those whose values it takes. */
  private void reorderUpdates(int[][] dependencies, Predicate<TableSchema> canSplit) {
    List<Change> unsorted = List.copyOf(updates);
    updates.clear();
    for (int[] component : StrongComponents.sortComponents(dependencies)) {
      for (int index : component) {
        Change update = unsorted.get(index);
        if (component.length > 1 && canSplit.test(update.table())) {
          deletes.add(new Change(update.table(), update.key(), update.oldValue(), null));
          inserts.add(new Change(update.table(), update.key(), null, update.newValue()));
        } else {
          updates.add(update);
        }
      }
    }
  }
}
