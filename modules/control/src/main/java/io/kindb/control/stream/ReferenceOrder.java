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
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sorts the changes of one transaction for a consumer that checks foreign keys row by row: a key is
 * taken before it is referenced, and given up after its references and before it is taken again. In
 * a cycle, the unique keys stay valid and a key is still taken before it is referenced, so a
 * consumer's own ON UPDATE action can move the references.
 *
 * <p>A change only moves ahead of one that needs it, and never ahead of an earlier one of its row.
 */
final class ReferenceOrder {
  private static final int NO_INDEX = -1;

  /** The keys of a change, and the indexes of the changes that must precede it. */
  private record Node(
      List<byte[]> takenKeys,
      List<byte[]> releasedKeys,
      List<byte[]> addedReferences,
      IntList dependencies,
      List<IntList> formerChildren) {}

  /** The history of a key up to the current step. */
  private static final class KeyState {
    /** The last change of the row that has this primary key. */
    int writerIndex = NO_INDEX;

    /** The change that has taken the key, unless it was given up again. */
    int takerIndex = NO_INDEX;

    int releaserIndex = NO_INDEX;
    boolean isRetaken;

    /** The changes that have removed a reference, until the key is taken again. */
    IntList formerChildren = new IntArrayList(0);

    /** The {@code formerChildren} of the row that had the key before the transaction. */
    final IntList firstChildren = formerChildren;

    /** The changes that have referenced the key, perhaps while no row had it. */
    final IntList earlyChildren = new IntArrayList(0);
  }

  private final List<Change> changes;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<byte[], KeyState> statesByKey = KeyMap.createLookupMap();
  private int stepStartIndex;

  private ReferenceOrder(List<Change> changes) {
    this.changes = changes;
  }

  /** Yields a mutable list. {@code changes} are ordered by step, and keep the unique keys valid. */
  static Promise<List<Change>> sortChanges(EventLoop loop, List<Change> changes) {
    if (!hasParentAndChild(changes)) {
      return Promise.of(changes);
    }
    var order = new ReferenceOrder(changes);
    return Slices.forEach(loop, changes, order::addChange)
        .map(
            _ -> {
              order.finishStep();
              var sorted = new ArrayList<Change>(changes.size());
              order.sortIndexes().forEach(index -> sorted.add(changes.get(index)));
              return sorted;
            });
  }

  private IntStream sortIndexes() {
    List<int[]> components = findComponents(/* awaitsFormerChildren= */ true);
    if (components.size() == nodes.size()) {
      return components.stream().flatMapToInt(Arrays::stream);
    }
    int[] ranks = new int[nodes.size()];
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
        nodes.stream()
            .map(node -> listDependencies(node, awaitsFormerChildren))
            .toArray(int[][]::new));
  }

  private static boolean hasParentAndChild(List<Change> changes) {
    if (changes.size() < 2) {
      return false;
    }
    var tables = new LinkedHashSet<TableSchema>();
    changes.forEach(change -> tables.add(change.table()));
    Set<Integer> tableIds = tables.stream().map(TableSchema::getId).collect(Collectors.toSet());
    return tables.stream()
        .flatMap(table -> table.getParentEdges().stream())
        .anyMatch(edge -> tableIds.contains(edge.getParent().getId()));
  }

  private void addChange(Change change) {
    int index = nodes.size();
    if (change.step() != changes.get(stepStartIndex).step()) {
      finishStep();
    }
    TableSchema table = change.table();
    Row oldRow = change.oldValue() == null ? null : change.decodeOldRow();
    Row newRow = change.newValue() == null ? null : change.decodeNewRow();
    List<byte[]> oldKeys = oldRow == null ? List.of() : RowKeys.listOwnKeys(table, oldRow);
    List<byte[]> newKeys = newRow == null ? List.of() : RowKeys.listOwnKeys(table, newRow);
    List<byte[]> oldReferences = oldRow == null ? List.of() : RowKeys.listParentKeys(table, oldRow);
    List<byte[]> newReferences = newRow == null ? List.of() : RowKeys.listParentKeys(table, newRow);
    var node =
        new Node(
            RowKeys.subtractKeys(newKeys, oldKeys),
            RowKeys.subtractKeys(oldKeys, newKeys),
            RowKeys.subtractKeys(newReferences, oldReferences),
            new IntArrayList(0),
            new ArrayList<>(0));
    nodes.add(node);
    int writerIndex = oldRow == null ? NO_INDEX : getState(change.oldKey()).writerIndex;
    addDependency(node, writerIndex);
    for (byte[] key : node.releasedKeys) {
      KeyState state = getState(key);
      state.takerIndex = NO_INDEX;
      state.releaserIndex = index;
      state.earlyChildren.clear();
      node.formerChildren.add(state.formerChildren);
    }
    boolean deletesStoredRow = newRow == null && writerIndex == NO_INDEX;
    for (byte[] key : RowKeys.subtractKeys(oldReferences, newReferences)) {
      KeyState state = getState(key);
      state.formerChildren.add(index);
      if (deletesStoredRow && state.isRetaken) {
        state.firstChildren.add(index);
      }
    }
  }

  /** A step gives up its keys and references, then takes keys, and then references them. */
  private void finishStep() {
    for (int index = stepStartIndex; index < nodes.size(); index++) {
      if (changes.get(index).newValue() != null) {
        getState(changes.get(index).key()).writerIndex = index;
      }
      for (byte[] key : nodes.get(index).takenKeys) {
        takeKey(getState(key), index);
      }
    }
    for (int index = stepStartIndex; index < nodes.size(); index++) {
      for (byte[] key : nodes.get(index).addedReferences) {
        KeyState state = getState(key);
        addDependency(nodes.get(index), state.takerIndex);
        if (state.takerIndex == NO_INDEX) {
          state.earlyChildren.add(index);
        }
      }
    }
    stepStartIndex = nodes.size();
  }

  private void takeKey(KeyState state, int index) {
    addDependency(nodes.get(index), state.releaserIndex);
    state.takerIndex = index;
    state.earlyChildren.forEach((int childIndex) -> addDependency(nodes.get(childIndex), index));
    state.earlyChildren.clear();
    if (state.releaserIndex != NO_INDEX) {
      state.isRetaken = true;
      state.formerChildren = new IntArrayList(0);
    }
  }

  private KeyState getState(byte[] key) {
    return statesByKey.computeIfAbsent(key, _ -> new KeyState());
  }

  private static void addDependency(Node node, int index) {
    if (index != NO_INDEX) {
      node.dependencies.add(index);
    }
  }

  private static int[] listDependencies(Node node, boolean awaitsFormerChildren) {
    var indexes = new IntArrayList(node.dependencies);
    if (awaitsFormerChildren) {
      node.formerChildren.forEach(indexes::addAll);
    }
    return indexes.toIntArray();
  }
}
