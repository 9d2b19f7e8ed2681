package io.kindb.control.stream;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Orders the changes of one transaction for a consumer that checks unique keys row by row. They
 * keep the order of their steps. Within a step, an update that gives up a key precedes the one that
 * takes it.
 *
 * <p>Updates that exchange their keys have no such order. Events avoid that by a temporary key. In
 * a net effect, each of them becomes a delete and an insert.
 */
final class ChangeOrderer {
  /** In each step the deletes come first, and the inserts last. */
  static final Comparator<Change> STEP_ORDER =
      Comparator.comparingInt(Change::step)
          .thenComparingInt(
              change -> change.newValue() == null ? 0 : change.oldValue() != null ? 1 : 2);

  private final Map<byte[], Integer> releasersByKey = KeyMap.createLookupMap();
  private final List<List<byte[]>> takenKeysByIndex = new ArrayList<>();

  private ChangeOrderer() {}

  /**
   * Yields a mutable list, which may be {@code changes}. Only the updates of a table that satisfies
   * {@code canSplit}, and not {@code hasEvents}, are split.
   */
  static Promise<List<Change>> orderChanges(
      EventLoop loop,
      List<Change> changes,
      Predicate<TableSchema> hasEvents,
      Predicate<TableSchema> canSplit) {
    if (changes.size() < 2) {
      return Promise.of(changes);
    }
    changes.sort(STEP_ORDER);
    var orderer = new ChangeOrderer();
    return Slices.forEach(loop, changes, orderer::addChange)
        .then(
            _ ->
                ReferenceOrder.sortChanges(
                    loop, orderer.sortUpdates(changes, hasEvents, canSplit)));
  }

  private void addChange(Change change) {
    TableSchema table = change.table();
    if (change.oldValue() == null
        || change.newValue() == null
        || (!change.changesPrimaryKey()
            && table.getIndexes().stream().noneMatch(IndexSchema::isUnique))) {
      takenKeysByIndex.add(List.of());
      return;
    }
    List<byte[]> oldKeys = RowKeys.listImmediateKeys(table, change.decodeOldRow());
    List<byte[]> newKeys = RowKeys.listImmediateKeys(table, change.decodeNewRow());
    RowKeys.subtractKeys(oldKeys, newKeys)
        .forEach(
            key ->
                releasersByKey.put(
                    RowEvent.qualifyKey(change.step(), key), takenKeysByIndex.size()));
    takenKeysByIndex.add(
        RowKeys.subtractKeys(newKeys, oldKeys).stream()
            .map(key -> RowEvent.qualifyKey(change.step(), key))
            .toList());
  }

  private List<Change> sortUpdates(
      List<Change> changes, Predicate<TableSchema> hasEvents, Predicate<TableSchema> canSplit) {
    if (releasersByKey.isEmpty()) {
      return changes;
    }
    int[][] dependencies =
        takenKeysByIndex.stream()
            .map(
                keys ->
                    keys.stream()
                        .map(releasersByKey::get)
                        .filter(Objects::nonNull)
                        .mapToInt(Integer::intValue)
                        .toArray())
            .toArray(int[][]::new);
    var sorted = new ArrayList<Change>(changes.size());
    var halves = new ArrayList<Change>(0);
    for (int[] component : StrongComponents.sortComponents(dependencies)) {
      boolean isCycle = component.length > 1;
      if (isCycle && hasEvents.test(changes.get(component[0]).table())) {
        // The cycle has a key that is newer than its statement, and the events are in order.
        Arrays.stream(component).sorted().mapToObj(changes::get).forEach(sorted::add);
        continue;
      }
      for (int index : component) {
        Change change = changes.get(index);
        if (isCycle && canSplit.test(change.table())) {
          halves.addAll(change.splitUpdate());
        } else {
          sorted.add(change);
        }
      }
    }
    if (sorted.addAll(halves)) {
      sorted.sort(STEP_ORDER);
    }
    return sorted;
  }
}
