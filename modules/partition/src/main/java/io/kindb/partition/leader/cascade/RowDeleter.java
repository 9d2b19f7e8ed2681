package io.kindb.partition.leader.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the deletion of rows to a mutation, together with their <em>local steps</em>: the steps of
 * co-located children that are not locked, until the budget is used up. A row becomes a tombstone
 * only if it may have other children.
 *
 * <p>Invariant: an entry is removed only if its row is left without a tombstone. Otherwise the
 * parent keeps that child range, and its driver repeats the step and waits, as it does after a
 * leader change.
 */
public final class RowDeleter {
  /** The creator of a root tombstone. */
  public static final int NO_CREATOR = 0;

  /** Most rows have no more children, so their ranges are read once. */
  private static final int FIRST_PAGE_SIZE = 16;

  private static final int LOCAL_PAGE_SIZE = 64;

  /** What the deleter may do with the child ranges in its partition. */
  public enum RangeAccess {
    /** The same mutation adds entries, which storage does not show yet. */
    NONE,
    /** The mutation is prepared, and a new leader would not inherit the locks of local steps. */
    READ,
    LOCAL_STEPS
  }

  /** {@code firstPages} is as {@link #deleteRow} returns it. */
  record StepResult(boolean changedRow, boolean needsTransaction, List<EntryPage> firstPages) {
    static final StepResult STALE = new StepResult(false, false, List.of());
  }

  private final Leadership leadership;
  private final CascadeContext context;
  private final long catalogVersion;
  private final CascadeAddress cascade;
  private final RangeAccess rangeAccess;
  private final CascadeWrites writes;

  /** The tombstones of the outermost call of {@link #deleteRow}, and of its local steps. */
  private final List<Tombstone> newTombstones = new ArrayList<>(0);

  /** Their remaining entries, until {@link #leavesWork} is set. */
  private final List<byte[]> removedRowEntryKeys = new ArrayList<>(0);

  /** Whether a tombstone of the mutation may have a child that the mutation does not remove. */
  private boolean leavesWork;

  private int nestingDepth;
  private int localCost;
  private int localRowCount;
  private int rootEntryCount;

  public RowDeleter(
      Leadership leadership,
      CascadeContext context,
      long catalogVersion,
      CascadeAddress cascade,
      RangeAccess rangeAccess,
      CascadeWrites writes) {
    this.leadership = leadership;
    this.context = context;
    this.catalogVersion = catalogVersion;
    this.cascade = cascade;
    this.rangeAccess = rangeAccess;
    this.writes = writes;
  }

  int getLocalCost() {
    return localCost;
  }

  /** Returns how many local steps have deleted or nulled a row. */
  int getLocalRowCount() {
    return localRowCount;
  }

  /**
   * Evaluates a step, whether it is local or from a request. Its row must be locked exclusively,
   * and is changed only if it still holds the reference (I8).
   */
  StepResult applyStep(Edge edge, byte[] rowKey, long referenceId, int depth) {
    TableSchema table = edge.getChild();
    Row row = Step.findTargetRow(edge, rowKey, writes.readRow(rowKey), referenceId);
    if (row == null) {
      return StepResult.STALE;
    }
    if (edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
      return new StepResult(
          true, false, deleteRow(table, row, edge.getForeignKey().reverseIndexId(), depth));
    }
    boolean cleared = writes.tryClearReference(edge, row);
    return new StepResult(cleared, !cleared, List.of());
  }

  /**
   * The row must be locked exclusively. The sender of a step removes the row's entry in the index
   * {@code creatorIndexId}.
   *
   * @return the first entries of each child range of the tombstone; empty if there is no tombstone
   */
  public List<EntryPage> deleteRow(TableSchema table, Row row, int creatorIndexId, int depth) {
    nestingDepth++;
    List<EntryPage> firstPages = deleteSubtree(table, row, creatorIndexId, depth);
    if (--nestingDepth > 0 || newTombstones.isEmpty()) {
      return firstPages;
    }
    if (leavesWork) {
      newTombstones.forEach(writes::addTombstone);
    } else {
      // The tombstones form cycles, and would only wait for each other.
      newTombstones.forEach(tombstone -> tombstone.keptEntryKeys().forEach(writes::removeEntry));
      removedRowEntryKeys.forEach(writes::removeEntry);
    }
    newTombstones.clear();
    removedRowEntryKeys.clear();
    return leavesWork ? firstPages : List.of();
  }

  private List<EntryPage> deleteSubtree(TableSchema table, Row row, int creatorIndexId, int depth) {
    writes.removeRow(table, row, creatorIndexId == NO_CREATOR);
    List<byte[]> keptEntryKeys = removeEntries(table, row, creatorIndexId);
    var childRanges = new ArrayList<Tombstone.ChildRange>(0);
    var firstPages = new ArrayList<EntryPage>(0);
    for (Edge edge : table.getChildEdges()) {
      byte[] prefix =
          edge.getDeleteBehavior().changesChildren()
              ? edge.computeChildrenPrefix(row.values())
              : null;
      if (prefix != null) {
        EntryPage page = processRange(edge, prefix, depth);
        if (page.hasMore() || !page.entryKeys().isEmpty()) {
          childRanges.add(new Tombstone.ChildRange(edge.getForeignKey().id(), prefix));
          firstPages.add(page);
          leavesWork |= page.hasMore() || !leadsOnlyToRemovedRows(edge, page);
        }
      }
    }
    if (childRanges.isEmpty()) {
      keptEntryKeys.forEach(writes::removeEntry);
    } else {
      boolean isRoot = creatorIndexId == NO_CREATOR;
      newTombstones.add(
          new Tombstone(
              row.key(),
              catalogVersion,
              cascade.id(),
              depth,
              isRoot
                  ? new byte[0]
                  : requireNonNull(table.getIndex(creatorIndexId).computeEntryKey(row)),
              isRoot ? table.encodePrimaryKeyValues(row) : new byte[0],
              childRanges,
              keptEntryKeys,
              cascade.rootPartitionId(),
              List.of(),
              /* permitAge= */ null));
      writes.countKeys(newTombstones.getLast());
    }
    return firstPages;
  }

  private boolean leadsOnlyToRemovedRows(Edge edge, EntryPage page) {
    for (byte[] entryKey : page.entryKeys()) {
      if (leavesWork || !writes.isRemoved(Keys.getRowKey(entryKey, edge.getChild().getId()))) {
        return false;
      }
      removedRowEntryKeys.add(entryKey);
    }
    return true;
  }

  /**
   * Removes the entries of {@code row}, except those that a tombstone would keep. Returns those.
   */
  private List<byte[]> removeEntries(TableSchema table, Row row, int creatorIndexId) {
    var keptEntryKeys = new ArrayList<byte[]>(0);
    for (IndexSchema index : table.getIndexes()) {
      if (index.getIndex().id() == creatorIndexId) {
        continue;
      }
      if (index.isUnique() || carriesCascade(table, index)) {
        keptEntryKeys.addAll(writes.getEntryKeys(index, row));
      } else {
        writes.getEntryKeys(index, row).forEach(writes::removeEntry);
      }
    }
    return keptEntryKeys;
  }

  private static boolean carriesCascade(TableSchema table, IndexSchema index) {
    for (Edge edge : table.getParentEdges()) {
      if (edge.getReverseIndex().equals(index) && edge.mayCarryCascade()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first entries that are left to the driver. The row's lock excludes new entries. */
  private EntryPage processRange(Edge edge, byte[] prefix, int depth) {
    if (rangeAccess == RangeAccess.NONE
        || !leadership.isLocal(prefix)
        || leadership.isAwaitingRepair(prefix)) {
      return EntryPage.UNREAD;
    }
    if (rangeAccess == RangeAccess.LOCAL_STEPS && edge.isColocated() && hasBudget()) {
      return runLocalSteps(edge, prefix, depth + 1);
    }
    int limit =
        depth == 0
            ? Math.max(1, CascadePriority.MIN_LARGE_WIDTH - rootEntryCount)
            : FIRST_PAGE_SIZE;
    EntryPage page = writes.readFirstEntries(prefix, limit);
    rootEntryCount += depth == 0 ? page.entryKeys().size() : 0;
    return page;
  }

  private EntryPage runLocalSteps(Edge edge, byte[] prefix, int depth) {
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    var remainingKeys = new ArrayList<byte[]>(0);
    for (byte[] startKey = prefix; ; ) {
      EntryPage page = writes.readEntries(startKey, endKey, LOCAL_PAGE_SIZE);
      for (byte[] entryKey : page.entryKeys()) {
        if (writes.isRemoved(entryKey) || (hasBudget() && runLocalStep(edge, entryKey, depth))) {
          writes.removeEntry(entryKey);
        } else {
          remainingKeys.add(entryKey);
        }
      }
      if (!page.hasMore() || !hasBudget()) {
        return new EntryPage(remainingKeys, page.hasMore());
      }
      startKey = Bytes.computeSuccessor(page.entryKeys().getLast());
    }
  }

  /** Returns whether the step is done, with all its descendants. */
  private boolean runLocalStep(Edge edge, byte[] entryKey, int depth) {
    TableSchema table = edge.getChild();
    byte[] rowKey = Keys.getRowKey(entryKey, table.getId());
    localCost += Step.computeCost(edge);
    if (!leadership.isLocal(rowKey) || !writes.tryLockRow(rowKey)) {
      return false;
    }
    byte[] storedValue = writes.readRow(rowKey);
    if (storedValue == null) {
      return leadership.state.findTombstone(rowKey) == null;
    }
    boolean deletesRow = edge.getDeleteBehavior() == DeleteBehavior.CASCADE;
    int writtenBytes = deletesRow ? 0 : table.getRowCodec().estimateUpdatedLength(storedValue);
    localCost += Math.max(storedValue.length, writtenBytes) / Step.ROW_BYTES_PER_COST;
    writtenBytes += leadership.countLoggedCopies(deletesRow) * storedValue.length;
    if (!writes.tryReserveRow(rowKey, writtenBytes)) {
      return false;
    }
    StepResult result = applyStep(edge, rowKey, Keys.getReferenceId(entryKey), depth);
    localRowCount += result.changedRow() ? 1 : 0;
    return !result.needsTransaction() && result.firstPages().isEmpty();
  }

  private boolean hasBudget() {
    return localCost < context.thresholds().maxLocalCost() && !writes.isFull();
  }
}
