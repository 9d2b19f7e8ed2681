package io.kindb.partition.protocol;

import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The sum of some pages of one delete.
 *
 * @param tableIds the tables of the deleted rows
 * @param undecidedCount see {@link DeletePage#countUndecidedChanges}
 * @param wallClockMicros the least {@link DeletePage#wallClockMicros} that is not 0, or 0
 * @param referenceTableIds the tables of the references that have a {@link DeletePage.ParentKey}
 */
public record DeleteSummary(
    TransactionId deleteId,
    int roleId,
    List<DeletePage.Root> roots,
    SortedSet<Integer> tableIds,
    long rowCount,
    long referenceCount,
    @Since(6) long undecidedCount,
    @Since(6) long wallClockMicros,
    @Since(6) SortedSet<Integer> referenceTableIds) {
  public static DeleteSummary summarizePage(TransactionId deleteId, DeletePage page) {
    var tableIds = new TreeSet<Integer>();
    page.rows().forEach(row -> tableIds.add(row.tableId()));
    var referenceTableIds = new TreeSet<Integer>();
    page.references().stream()
        .filter(reference -> reference.parent() != null)
        .forEach(reference -> referenceTableIds.add(reference.tableId()));
    return new DeleteSummary(
        deleteId,
        page.roleId(),
        new ArrayList<>(page.roots()),
        tableIds,
        page.rows().size(),
        page.references().size() - page.countReferences(DeletePage.ParentState.REPLACED),
        page.countUndecidedChanges(),
        page.wallClockMicros(),
        referenceTableIds);
  }

  /** Returns the time of the delete, in microseconds since the Unix epoch. */
  public long getTimeMicros() {
    return wallClockMicros != 0
        ? wallClockMicros
        : deleteId.timestamp() >> HybridClock.LOGICAL_BITS;
  }

  /** Returns the same sums with other roots, which the role {@code newRoleId} has deleted. */
  public DeleteSummary withRoots(int newRoleId, List<DeletePage.Root> newRoots) {
    return new DeleteSummary(
        deleteId,
        newRoleId,
        newRoots,
        tableIds,
        rowCount,
        referenceCount,
        undecidedCount,
        wallClockMicros,
        referenceTableIds);
  }

  /** {@code parts} is not empty, and belongs to one delete. */
  public static DeleteSummary mergeParts(List<DeleteSummary> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var roots = new ArrayList<DeletePage.Root>();
    var tableIds = new TreeSet<Integer>();
    var referenceTableIds = new TreeSet<Integer>();
    int roleId = 0;
    long rowCount = 0;
    long referenceCount = 0;
    long undecidedCount = 0;
    long wallClockMicros = 0;
    for (DeleteSummary part : parts) {
      roots.addAll(part.roots);
      tableIds.addAll(part.tableIds);
      referenceTableIds.addAll(part.referenceTableIds);
      roleId = part.roots.isEmpty() ? roleId : part.roleId;
      rowCount += part.rowCount;
      referenceCount += part.referenceCount;
      undecidedCount += part.undecidedCount;
      if (part.wallClockMicros != 0
          && (wallClockMicros == 0 || part.wallClockMicros < wallClockMicros)) {
        wallClockMicros = part.wallClockMicros;
      }
    }
    return new DeleteSummary(
        parts.getFirst().deleteId,
        roleId,
        roots,
        tableIds,
        rowCount,
        referenceCount,
        undecidedCount,
        wallClockMicros,
        referenceTableIds);
  }
}
