package io.kindb.control.stream;

import io.kindb.catalog.IndexSchema;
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
import java.util.Set;
import java.util.function.Predicate;

/**
 * Orders the net effect of one transaction for a consumer that checks unique keys row by row. An
 * update that gives up a UNIQUE value which another update takes becomes a delete and an insert,
 * since no order of updates can exchange two values.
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
    return (updates.size() > 1 ? splitUpdates(loop, canSplit) : Promise.done())
        .then(
            _ -> {
              deletes.addAll(updates);
              deletes.addAll(inserts);
              return ReferenceOrder.sortChanges(loop, deletes);
            });
  }

  private Promise<Unit> splitUpdates(EventLoop loop, Predicate<TableSchema> canSplit) {
    Map<byte[], Change> releasersByKey = KeyMap.createLookupMap();
    var takenKeys = new ArrayList<byte[]>();
    return Slices.forEach(
            loop,
            updates,
            update -> {
              TableSchema table = update.table();
              if (table.getIndexes().stream().anyMatch(IndexSchema::isUnique)
                  && canSplit.test(table)) {
                List<byte[]> oldKeys = RowKeys.listOwnKeys(table, update.decodeOldRow());
                List<byte[]> newKeys = RowKeys.listOwnKeys(table, update.decodeNewRow());
                RowKeys.subtractKeys(oldKeys, newKeys)
                    .forEach(key -> releasersByKey.put(key, update));
                takenKeys.addAll(RowKeys.subtractKeys(newKeys, oldKeys));
              }
            })
        .map(
            unit -> {
              Set<byte[]> splitRowKeys = KeyMap.createLookupSet();
              for (byte[] key : takenKeys) {
                Change update = releasersByKey.get(key);
                if (update != null && splitRowKeys.add(update.key())) {
                  deletes.add(new Change(update.table(), update.key(), update.oldValue(), null));
                  inserts.add(new Change(update.table(), update.key(), null, update.newValue()));
                }
              }
              updates.removeIf(update -> splitRowKeys.contains(update.key()));
              return unit;
            });
  }
}
