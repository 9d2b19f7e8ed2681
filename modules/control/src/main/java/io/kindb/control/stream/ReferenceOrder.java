package io.kindb.control.stream;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sorts the changes of one transaction for a consumer that checks foreign keys row by row: a key is
 * taken before it is referenced, and given up after its references and before it is taken again. In
 * a cycle, the unique keys stay valid and a key is still taken before it is referenced, so a
 * consumer's own ON UPDATE action can move the references.
 *
 * <p>A change only moves ahead of one that needs it, and never ahead of an earlier one of its row.
 *
 * <p>It retains no change, and of a key only a 64-bit hash, and all its lists may be on disk. Its
 * records and linked lists are ranges of {@link #words}.
 */
final class ReferenceOrder {
  /** The index of no change, and the address of no record. */
  static final int NONE = HashIndex.ABSENT;

  // The offsets in the record of a key, which has its history up to the current step.

  /** The last change of the row that has this primary key. */
  private static final int WRITER = 0;

  /** The change that has taken the key, unless it was given up again. */
  private static final int TAKER = 1;

  private static final int RELEASER = 2;

  /** The list of the changes that have referenced the key, perhaps while no row had it. */
  private static final int EARLY_CHILDREN = 3;

  /** The address of the record of the key's last holder. */
  private static final int LAST_HOLDER = 4;

  /** The record of its first holder, which the stored rows reference. */
  private static final int FIRST_HOLDER = 5;

  // The offsets in the record of a holder: one of the rows that have a key in turn.

  /** The list of the changes that have removed a reference to it. */
  private static final int FORMER_CHILDREN = 0;

  /** The change that has given up the key, if that is a delete. */
  private static final int DELETER = 1;

  private static final int HOLDER_WORD_COUNT = 2;
  private static final int KEY_WORD_COUNT = FIRST_HOLDER + HOLDER_WORD_COUNT;

  // The offsets in the record of a reference that a change has added.

  private static final int REFERENCED_KEY = 0;

  /** The holder of that key at the time, or {@link #NONE} if no row had it. */
  private static final int REFERENCED_HOLDER = 1;

  private static final int REFERENCE_WORD_COUNT = 2;

  // The offsets in the record of a change.

  /** The list of the changes that must precede it. */
  private static final int DEPENDENCIES = 0;

  /** The list of the {@link #FORMER_CHILDREN} of the keys that it gives up. */
  private static final int AWAITED_LISTS = 1;

  /** The list of the added references that its row has afterward. The others are stored ones. */
  private static final int ADDED_REFERENCES = 2;

  private static final int CHANGE_WORD_COUNT = 3;

  /** The keys and references that a change alters. */
  record ChangedKeys(
      Change change,
      List<byte[]> takenKeys,
      List<byte[]> releasedKeys,
      List<byte[]> addedReferences,
      List<byte[]> removedReferences) {
    static ChangedKeys computeKeys(Change change) {
      TableSchema table = change.table();
      Row oldRow = change.oldValue() == null ? null : change.decodeOldRow();
      Row newRow = change.newValue() == null ? null : change.decodeNewRow();
      List<byte[]> oldKeys = oldRow == null ? List.of() : RowKeys.listOwnKeys(table, oldRow);
      List<byte[]> newKeys = newRow == null ? List.of() : RowKeys.listOwnKeys(table, newRow);
      List<byte[]> oldParents = oldRow == null ? List.of() : RowKeys.listParentKeys(table, oldRow);
      List<byte[]> newParents = newRow == null ? List.of() : RowKeys.listParentKeys(table, newRow);
      return new ChangedKeys(
          change,
          RowKeys.subtractKeys(newKeys, oldKeys),
          RowKeys.subtractKeys(oldKeys, newKeys),
          RowKeys.subtractKeys(newParents, oldParents),
          RowKeys.subtractKeys(oldParents, newParents));
    }
  }

  private final Supplier<IntList> listFactory;
  private final IntList words;
  private final IntList changeAddresses;
  private final HashIndex keyAddressesByHash;
  private final List<ChangedKeys> currentStep = new ArrayList<>();

  ReferenceOrder(Supplier<IntList> listFactory) {
    this.listFactory = listFactory;
    words = listFactory.get();
    changeAddresses = listFactory.get();
    keyAddressesByHash = new HashIndex(listFactory);
  }

  /** Yields a mutable list. {@code changes} are ordered by step, and keep the unique keys valid. */
  static Promise<List<Change>> sortChanges(EventLoop loop, List<Change> changes) {
    if (!hasParentAndChild(changes)) {
      return Promise.of(changes);
    }
    var order = new ReferenceOrder(IntArrayList::new);
    return Slices.forEach(loop, changes, change -> order.addChange(ChangedKeys.computeKeys(change)))
        .map(
            _ -> {
              order.finishStep();
              var sorted = new ArrayList<Change>(changes.size());
              order.sortIndexes().forEach((int index) -> sorted.add(changes.get(index)));
              return sorted;
            });
  }

  /** Returns whether a later change may precede all that were added. */
  boolean isIndependent(ChangedKeys keys) {
    int rowAddress = findKey(keys.change.oldKey());
    return (rowAddress == NONE || words.getInt(rowAddress + WRITER) == NONE)
        && keys.releasedKeys.stream().allMatch(key -> findKey(key) == NONE)
        && keys.takenKeys.stream().allMatch(key -> findKey(key) == NONE)
        && keys.addedReferences.stream().noneMatch(this::hasChangedRow);
  }

  private boolean hasChangedRow(byte[] key) {
    int address = findKey(key);
    return address != NONE
        && (words.getInt(address + TAKER) != NONE || words.getInt(address + RELEASER) != NONE);
  }

  /** Returns the indexes of the added changes, in their new order. Requires {@link #finishStep}. */
  IntList sortIndexes() {
    IntList sorted = listFactory.get();
    IntList ranks = listFactory.get();
    findComponents(
        /* awaitsFormerChildren= */ true,
        component -> {
          if (component.length > 1) {
            if (ranks.isEmpty()) {
              computeRanks(ranks);
            }
            IntArrays.quickSort(
                component,
                (first, second) -> Integer.compare(ranks.getInt(first), ranks.getInt(second)));
          }
          for (int index : component) {
            sorted.add(index);
          }
        });
    return sorted;
  }

  /** Fills the empty list {@code ranks} with the order of the changes within a cycle. */
  private void computeRanks(IntList ranks) {
    ranks.size(changeAddresses.size());
    int[] nextRank = {0};
    findComponents(
        /* awaitsFormerChildren= */ false,
        component -> {
          IntArrays.quickSort(component);
          for (int index : component) {
            ranks.set(index, nextRank[0]++);
          }
        });
  }

  private void findComponents(boolean awaitsFormerChildren, Consumer<int[]> consumer) {
    IntList edges = listFactory.get();
    IntList edgeOffsets = listFactory.get();
    edgeOffsets.add(0);
    for (int index = 0; index < changeAddresses.size(); index++) {
      int address = changeAddresses.getInt(index);
      if (awaitsFormerChildren) {
        visitBackward(address + AWAITED_LISTS, list -> visitBackward(list, edges::add));
      }
      visitBackward(address + DEPENDENCIES, edges::add);
      for (int low = edgeOffsets.getInt(index), high = edges.size() - 1;
          low < high;
          low++, high--) {
        edges.set(low, edges.set(high, edges.getInt(low)));
      }
      edgeOffsets.add(edges.size());
    }
    StrongComponents.visitComponents(edgeOffsets, edges, listFactory, consumer);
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

  /** Adds a change without keys, and returns its index. Requires {@link #finishStep}. */
  int addBarrier() {
    changeAddresses.add(allocateWords(CHANGE_WORD_COUNT));
    return changeAddresses.size() - 1;
  }

  /** Returns the index of the change. */
  int addChange(ChangedKeys keys) {
    Change change = keys.change;
    if (!currentStep.isEmpty() && change.step() != currentStep.getFirst().change.step()) {
      finishStep();
    }
    currentStep.add(keys);
    int index = changeAddresses.size();
    changeAddresses.add(allocateWords(CHANGE_WORD_COUNT));
    int writerIndex =
        change.oldValue() == null ? NONE : words.getInt(getKey(change.oldKey()) + WRITER);
    addDependency(index, writerIndex);
    for (byte[] key : keys.releasedKeys) {
      int address = getKey(key);
      words.set(address + TAKER, NONE);
      words.set(address + RELEASER, index);
      words.set(address + EARLY_CHILDREN, NONE);
      int holder = words.getInt(address + LAST_HOLDER);
      words.set(holder + DELETER, change.newValue() == null ? index : NONE);
      appendValue(changeAddresses.getInt(index) + AWAITED_LISTS, holder + FORMER_CHILDREN);
    }
    removeReferences(keys, index, writerIndex);
    return index;
  }

  /**
   * A removal precedes the release of the key's last holder, and that of the holder which the row
   * has referenced. If both that release and the removal are updates, it stays behind the release,
   * whose ON UPDATE action it may be.
   */
  private void removeReferences(ChangedKeys keys, int index, int writerIndex) {
    var references = new IntArrayList(0);
    if (writerIndex != NONE) {
      visitBackward(changeAddresses.getInt(writerIndex) + ADDED_REFERENCES, references::add);
    }
    for (byte[] key : keys.removedReferences) {
      int address = getKey(key);
      int lastHolder = words.getInt(address + LAST_HOLDER);
      appendValue(lastHolder + FORMER_CHILDREN, index);
      int holder = takeReferencedHolder(references, address);
      if (holder != NONE
          && holder != lastHolder
          && (keys.change.newValue() == null || words.getInt(holder + DELETER) != NONE)) {
        appendValue(holder + FORMER_CHILDREN, index);
      }
    }
    references.forEach(
        (int reference) ->
            appendValue(changeAddresses.getInt(index) + ADDED_REFERENCES, reference));
  }

  /** Removes the references to the key at {@code keyAddress} from {@code addedReferences}. */
  private int takeReferencedHolder(IntList addedReferences, int keyAddress) {
    int holder = keyAddress + FIRST_HOLDER;
    for (int index = addedReferences.size() - 1; index >= 0; index--) {
      if (words.getInt(addedReferences.getInt(index) + REFERENCED_KEY) == keyAddress) {
        holder = words.getInt(addedReferences.removeInt(index) + REFERENCED_HOLDER);
      }
    }
    return holder;
  }

  /** A step gives up its keys and references, then takes keys, and then references them. */
  void finishStep() {
    int startIndex = changeAddresses.size() - currentStep.size();
    int index = startIndex;
    for (ChangedKeys keys : currentStep) {
      if (keys.change.newValue() != null) {
        words.set(getKey(keys.change.key()) + WRITER, index);
      }
      for (byte[] key : keys.takenKeys) {
        takeKey(getKey(key), index);
      }
      index++;
    }
    index = startIndex;
    for (ChangedKeys keys : currentStep) {
      for (byte[] key : keys.addedReferences) {
        int address = getKey(key);
        int takerIndex = words.getInt(address + TAKER);
        addDependency(index, takerIndex);
        if (takerIndex == NONE) {
          appendValue(address + EARLY_CHILDREN, index);
        }
        int reference = allocateWords(REFERENCE_WORD_COUNT);
        words.set(reference + REFERENCED_KEY, address);
        if (takerIndex != NONE || words.getInt(address + RELEASER) == NONE) {
          words.set(reference + REFERENCED_HOLDER, words.getInt(address + LAST_HOLDER));
        }
        appendValue(changeAddresses.getInt(index) + ADDED_REFERENCES, reference);
      }
      index++;
    }
    currentStep.clear();
  }

  private void takeKey(int address, int index) {
    int releaserIndex = words.getInt(address + RELEASER);
    addDependency(index, releaserIndex);
    words.set(address + TAKER, index);
    visitBackward(address + EARLY_CHILDREN, childIndex -> addDependency(childIndex, index));
    words.set(address + EARLY_CHILDREN, NONE);
    if (releaserIndex != NONE) {
      words.set(address + LAST_HOLDER, allocateWords(HOLDER_WORD_COUNT));
    }
  }

  private int findKey(byte[] key) {
    return keyAddressesByHash.findAddress(Keys.computeHash(key));
  }

  /** Returns the address of the record of {@code key}, which it creates if absent. */
  private int getKey(byte[] key) {
    long hash = Keys.computeHash(key);
    int address = keyAddressesByHash.findAddress(hash);
    if (address == NONE) {
      address = allocateWords(KEY_WORD_COUNT);
      keyAddressesByHash.addAddress(hash, address);
      words.set(address + LAST_HOLDER, address + FIRST_HOLDER);
    }
    return address;
  }

  private int allocateWords(int wordCount) {
    for (int count = 0; count < wordCount; count++) {
      words.add(NONE);
    }
    return words.size() - wordCount;
  }

  void addDependency(int index, int earlierIndex) {
    if (earlierIndex != NONE) {
      appendValue(changeAddresses.getInt(index) + DEPENDENCIES, earlierIndex);
    }
  }

  /** The word at {@code list} addresses the last cell, which has a value and the previous cell. */
  private void appendValue(int list, int value) {
    int previousCell = words.set(list, words.size());
    words.add(value);
    words.add(previousCell);
  }

  private void visitBackward(int list, IntConsumer visitor) {
    for (int cell = words.getInt(list); cell != NONE; cell = words.getInt(cell + 1)) {
      visitor.accept(words.getInt(cell));
    }
  }
}
