package io.kindb.control.stream;

import io.kindb.catalog.Row;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.kvclient.Slices;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorts the changes of one transaction for a consumer that checks foreign keys row by row: a key is
 * taken before it is referenced, and given up after its references and before it is taken again. In
 * a cycle, the unique keys stay valid and a key is still taken before it is referenced, so a
 * consumer's own ON UPDATE action can move the references.
 */
final class ReferenceOrder {
  private record KeyChanges(
      List<byte[]> takenKeys, List<byte[]> releasedKeys, List<byte[]> addedReferences) {}

  private final List<KeyChanges> keyChanges = new ArrayList<>();
  private final Map<byte[], Integer> takersByKey = KeyMap.createLookupMap();
  private final Map<byte[], Integer> releasersByKey = KeyMap.createLookupMap();
  private final Map<byte[], IntArrayList> formerChildrenByKey = KeyMap.createLookupMap();

  private ReferenceOrder() {}

  /** Yields a mutable list. */
  static Promise<List<Change>> sortChanges(EventLoop loop, List<Change> changes) {
    if (!hasParentAndChild(changes)) {
      return Promise.of(changes);
    }
    var order = new ReferenceOrder();
    return Slices.forEach(loop, changes, order::addChange)
        .map(
            _ -> {
              var sorted = new ArrayList<Change>(changes.size());
              order.sortIndexes().forEach(index -> sorted.add(changes.get(index)));
              return sorted;
            });
  }

  private IntStream sortIndexes() {
    List<int[]> components = findComponents(/* awaitsFormerChildren= */ true);
    if (components.size() == keyChanges.size()) {
      return components.stream().flatMapToInt(Arrays::stream);
    }
    int[] ranks = new int[keyChanges.size()];
    int rank = 0;
    for (int[] component : findComponents(/* awaitsFormerChildren= */ false)) {
      Arrays.sort(component);
      for (int index : component) {
        ranks[index] = rank++;
      }
    }
    components.forEach(
        component ->
            IntArrays.quickSort(
                component, (first, second) -> Integer.compare(ranks[first], ranks[second])));
    return components.stream().flatMapToInt(Arrays::stream);
  }

  private List<int[]> findComponents(boolean awaitsFormerChildren) {
    return StrongComponents.sortComponents(
        keyChanges.stream()
            .map(keys -> listDependencies(keys, awaitsFormerChildren))
            .toArray(int[][]::new));
  }

  private static boolean hasParentAndChild(List<Change> changes) {
    if (changes.size() < 2) {
      return false;
    }
    var tables = new LinkedHashSet<TableSchema>();
    changes.forEach(change -> tables.add(change.table()));
    return tables.stream()
        .flatMap(table -> table.getParentEdges().stream())
        .anyMatch(edge -> tables.contains(edge.getParent()));
  }

  private void addChange(Change change) {
    TableSchema table = change.table();
    Row oldRow = change.oldValue() == null ? null : change.decodeOldRow();
    Row newRow = change.newValue() == null ? null : change.decodeNewRow();
    List<byte[]> oldKeys = oldRow == null ? List.of() : RowKeys.listOwnKeys(table, oldRow);
    List<byte[]> newKeys = newRow == null ? List.of() : RowKeys.listOwnKeys(table, newRow);
    List<byte[]> oldReferences = oldRow == null ? List.of() : RowKeys.listParentKeys(table, oldRow);
    List<byte[]> newReferences = newRow == null ? List.of() : RowKeys.listParentKeys(table, newRow);
    int index = keyChanges.size();
    var keys =
        new KeyChanges(
            RowKeys.subtractKeys(newKeys, oldKeys),
            RowKeys.subtractKeys(oldKeys, newKeys),
            RowKeys.subtractKeys(newReferences, oldReferences));
    keyChanges.add(keys);
    keys.takenKeys.forEach(key -> takersByKey.put(key, index));
    keys.releasedKeys.forEach(key -> releasersByKey.put(key, index));
    RowKeys.subtractKeys(oldReferences, newReferences)
        .forEach(
            key -> formerChildrenByKey.computeIfAbsent(key, _ -> new IntArrayList(2)).add(index));
  }

  private int[] listDependencies(KeyChanges keys, boolean awaitsFormerChildren) {
    var indexes = new IntArrayList(2);
    Stream.concat(
            keys.takenKeys.stream().map(releasersByKey::get),
            keys.addedReferences.stream().map(takersByKey::get))
        .filter(Objects::nonNull)
        .forEach(index -> indexes.add((int) index));
    if (awaitsFormerChildren) {
      keys.releasedKeys.stream()
          .map(formerChildrenByKey::get)
          .filter(Objects::nonNull)
          .forEach(indexes::addAll);
    }
    return indexes.toIntArray();
  }
}
