package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The rows that one block changes, and what its undo may leave of them. Ids are unique across the
 * tables, and never reused. An id of 0 stands for NULL.
 */
final class UndoModel {
  static final int LINK_COUNT = 2;

  /** {@code ownerId} is a reference with CASCADE, and {@code linkIds} are those with SET NULL. */
  record Row(int tableIndex, int id, int ownerId, List<Integer> linkIds, int value) {
    Row withLink(int linkIndex, int linkId) {
      return new Row(
          tableIndex,
          id,
          ownerId,
          linkIndex == 0 ? List.of(linkId, linkIds.get(1)) : List.of(linkIds.getFirst(), linkId),
          value);
    }

    Row withoutLinks() {
      return withLink(0, 0).withLink(1, 0);
    }
  }

  private record Link(int rowId, int linkIndex) {}

  private final SortedMap<Integer, Row> rowsById = new TreeMap<>();
  private final SortedMap<Integer, Row> originalRowsById = new TreeMap<>();

  /** The parent of each link when the block last cleared it, unless a later write has followed. */
  private final Map<Link, Integer> clearedParentIds = new HashMap<>();

  private boolean linksInsertedRow;

  List<Row> listRows() {
    return List.copyOf(rowsById.values());
  }

  void beginBlock() {
    originalRowsById.putAll(rowsById);
  }

  void putRow(Row row) {
    Row oldRow = rowsById.put(row.id, row);
    for (int index = 0; index < LINK_COUNT; index++) {
      int linkId = row.linkIds.get(index);
      if (linkId != 0) {
        clearedParentIds.remove(new Link(row.id, index));
        linksInsertedRow |= !originalRowsById.isEmpty() && !originalRowsById.containsKey(linkId);
      } else if (oldRow != null && oldRow.linkIds.get(index) != 0) {
        clearedParentIds.put(new Link(row.id, index), oldRow.linkIds.get(index));
      }
    }
  }

  void deleteRow(int id) {
    rowsById.remove(id);
    for (Row row : listRows()) {
      for (int index = 0; index < LINK_COUNT; index++) {
        if (row.linkIds.get(index) == id) {
          putRow(requireNonNull(rowsById.get(row.id)).withLink(index, 0));
        }
      }
    }
    listRows().stream().filter(row -> row.ownerId == id).forEach(row -> deleteRow(row.id));
  }

  /** Records an assignment of NULL after the commit. */
  void overwriteLink(Row row, int linkIndex) {
    rowsById.put(row.id, row.withLink(linkIndex, 0));
    clearedParentIds.remove(new Link(row.id, linkIndex));
  }

  boolean removesOriginalRow() {
    return originalRowsById.keySet().stream().anyMatch(this::isRemoved);
  }

  /** Returns whether the block has linked a row that it inserted, and which does not return. */
  boolean linksInsertedRow() {
    return linksInsertedRow;
  }

  /**
   * Throws if an undo has left a row or a value that it must not. Returns the number of removed
   * rows and references that it has not restored.
   */
  int countOmissions(List<Row> actualRows) {
    var actualRowsById = new TreeMap<Integer, Row>();
    actualRows.forEach(row -> actualRowsById.put(row.id, row));
    int omissionCount = 0;
    for (Row row : listRows()) {
      Row actual = removeMatch(actualRowsById, row);
      for (int index = 0; index < LINK_COUNT; index++) {
        omissionCount += isOmitted(row, index, actual.linkIds.get(index)) ? 1 : 0;
      }
    }
    for (Row row : originalRowsById.values()) {
      if (isRemoved(row.id) && !actualRowsById.containsKey(row.id)) {
        omissionCount++;
      } else if (isRemoved(row.id)) {
        Row actual = removeMatch(actualRowsById, row);
        for (int index = 0; index < LINK_COUNT; index++) {
          checkLink(row, index, actual.linkIds.get(index), row.linkIds.get(index));
        }
        omissionCount += actual.equals(row) ? 0 : 1;
      }
    }
    checkInvariant(actualRowsById.isEmpty(), "an undo has added rows=%s", actualRowsById);
    return omissionCount;
  }

  /** A link that the block changed and then cleared may get either removed parent back. */
  private boolean isOmitted(Row row, int linkIndex, int actualId) {
    Integer clearedId = clearedParentIds.get(new Link(row.id, linkIndex));
    if (clearedId == null) {
      checkInvariant(
          actualId == row.linkIds.get(linkIndex),
          "an undo has set link %d of %s to actualId=%d",
          linkIndex,
          row,
          actualId);
      return false;
    }
    Row original = originalRowsById.get(row.id);
    int originalId = original == null ? 0 : original.linkIds.get(linkIndex);
    if (!(actualId == originalId && isRemoved(originalId))) {
      checkLink(row, linkIndex, actualId, isRemoved(clearedId) ? clearedId : 0);
    }
    return actualId == 0 && isRemoved(clearedId);
  }

  private boolean isRemoved(int id) {
    return originalRowsById.containsKey(id) && !rowsById.containsKey(id);
  }

  private static void checkLink(Row row, int linkIndex, int actualId, int expectedId) {
    checkInvariant(
        actualId == 0 || actualId == expectedId,
        "an undo has set link %d of %s to actualId=%d instead of expectedId=%d",
        linkIndex,
        row,
        actualId,
        expectedId);
  }

  private static Row removeMatch(Map<Integer, Row> actualRowsById, Row expected) {
    Row actual = actualRowsById.remove(expected.id);
    checkInvariant(
        actual != null && actual.withoutLinks().equals(expected.withoutLinks()),
        "an undo has left %s instead of %s",
        String.valueOf(actual),
        expected);
    return requireNonNull(actual);
  }
}
