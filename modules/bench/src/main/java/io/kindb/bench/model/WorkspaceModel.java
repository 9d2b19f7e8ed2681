package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.WorkspaceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The expected rows of one workspace and its unfinished requests. Thread-safe; the lock is never
 * held while a statement runs.
 *
 * <p>A write changes the rows when it finishes, and overlaps other requests until then. A delete
 * finishes when its cascade is complete and no unfinished write names its row in a foreign key.
 * Responses may therefore arrive in any order: the outcome of a racing insert or move is always
 * applied before the delete.
 */
public final class WorkspaceModel {
  /** Chooses the next operation. It runs under the workspace's lock. */
  @FunctionalInterface
  public interface Planner {
    /** Returns null if the workspace has no suitable row. */
    @Nullable Operation planOperation(WorkspaceModel workspace);
  }

  private final int index;
  private final RowStore rows;
  private final ViolationLog violations;
  private final Queue<WorkspaceModel> deletedWorkspaces;
  private final List<Request> activeRequests = new ArrayList<>(0);
  private int lastId;
  private long tick;

  /**
   * @param deletedWorkspaces receives this workspace each time that its root row is removed
   */
  WorkspaceModel(
      int index, RowStore rows, ViolationLog violations, Queue<WorkspaceModel> deletedWorkspaces) {
    this.index = index;
    this.rows = rows;
    this.violations = violations;
    this.deletedWorkspaces = deletedWorkspaces;
    this.lastId = rows.getRowCount() == 0 ? Row.NONE : rows.getId(rows.getRowCount() - 1);
  }

  public int getIndex() {
    return index;
  }

  /** Returns the rows, for use by a {@link Planner} or while no request is running. */
  public RowStore getRows() {
    return rows;
  }

  /** Returns an id above all that the workspace has used. */
  public synchronized int allocateId() {
    return ++lastId;
  }

  synchronized boolean hasActiveRequests() {
    return !activeRequests.isEmpty();
  }

  /** Starts the planner's operation. Returns null without one, or if its row is being written. */
  public synchronized @Nullable Request beginRequest(Planner planner) {
    Operation operation = planner.planOperation(this);
    if (operation == null
        || (operation instanceof Operation.Write && isBeingWritten(operation.row()))) {
      return null;
    }
    IntList ancestorIds =
        listAncestorIds(operation instanceof Operation.Update(Row row, _) ? row : operation.row());
    int rootId =
        ancestorIds.isEmpty() ? operation.row().id() : ancestorIds.getInt(ancestorIds.size() - 1);
    var request =
        new Request(this, new WorkspaceKey(index, rootId), operation, ancestorIds, ++tick);
    for (Request active : activeRequests) {
      active.recordOverlap(request);
      request.recordOverlap(active);
    }
    activeRequests.add(request);
    return request;
  }

  /** Checks the result of a read. */
  public synchronized void finishRead(Request request, Operation.Read read, List<Row> actualRows) {
    String error = ReadChecker.findError(request, read, actualRows);
    if (error != null) {
      reportError(request, error + "; actual rows " + actualRows);
    }
    removeRequest(request);
  }

  /**
   * Checks and applies the outcome of a write. After {@link WriteOutcome#CASCADE_PENDING}, the
   * caller must call {@link #finishCascade}.
   *
   * @return the number of rows that the write deletes
   */
  public synchronized int finishWrite(
      Request request, Operation.Write write, WriteOutcome outcome) {
    String error = WriteChecker.findError(request, write, outcome);
    if (error != null) {
      reportError(request, error);
    }
    request.recordOutcome(outcome, ++tick);
    boolean committed = outcome == WriteOutcome.APPLIED || outcome == WriteOutcome.CASCADE_PENDING;
    int deletedRowCount = 0;
    if (committed && write instanceof Operation.Delete(Row row, _)) {
      deletedRowCount = row.table().hasChildren() ? checkSubtree(request).ids().size() : 1;
    } else {
      if (committed || isMoveIntoDeletedParent(request, outcome)) {
        applyRowVersion(request, write);
      }
      removeRequest(request);
    }
    applyCompletedDeletes();
    return deletedRowCount;
  }

  /** Records that every effect of an acknowledged delete is visible. */
  public synchronized void finishCascade(Request request) {
    request.recordCascadeCompletion();
    applyCompletedDeletes();
  }

  /** A task that vanished during a move with an unknown outcome went with one of its projects. */
  private static boolean isMoveIntoDeletedParent(Request request, WriteOutcome outcome) {
    return outcome == WriteOutcome.UNKNOWN_AND_ROW_MISSING
        && request.getOperation() instanceof Operation.Update update
        && update.changesParent()
        && !request.followsDeleteOf(update.previousRow().parentId())
        && request.overlapsDeleteOf(update.row().parentId());
  }

  /** Stores an inserted or updated row, unless a concurrent cascade has already removed it. */
  private void applyRowVersion(Request request, Operation.Write write) {
    Row row = write.row();
    int requiredId = write instanceof Operation.Insert ? row.parentId() : row.id();
    if (requiredId == Row.NONE || rows.findRow(requiredId) != null) {
      rows.putRow(row);
    } else if (write instanceof Operation.Insert && row.table().restrictsParent()) {
      reportError(request, "succeeded, and so did a delete that it restricts");
    }
  }

  private void applyCompletedDeletes() {
    for (int position = activeRequests.size() - 1; position >= 0; position--) {
      Request request = activeRequests.get(position);
      Row row = request.getOperation().row();
      if (request.isCompletedDelete() && !isNamedByActiveWrite(row.id())) {
        rows.removeRows(checkSubtree(request).ids());
        removeRequest(request);
        if (row.table() == Table.WORKSPACES) {
          deletedWorkspaces.add(this);
        }
      }
    }
  }

  /** Returns the subtree of a committed delete, and reports a row that should have refused it. */
  private Subtree checkSubtree(Request request) {
    Subtree subtree = Subtree.computeFor(rows, request.getOperation().row());
    for (Row blocker : subtree.blockers()) {
      if (!request.mayLoseRow(blocker.id()) && !mayMoveAway(request, blocker)) {
        reportError(request, "succeeded although " + blocker + " blocks it");
        break;
      }
    }
    return subtree;
  }

  private boolean mayMoveAway(Request delete, Row blocker) {
    return activeRequests.stream()
        .anyMatch(
            active ->
                active.getOperation() instanceof Operation.Update update
                    && update.changesParent()
                    && update.row().id() == blocker.parentId()
                    && update.previousRow().parentId() == delete.getOperation().row().id());
  }

  private boolean isBeingWritten(Row row) {
    for (Request active : activeRequests) {
      if (active.getOperation() instanceof Operation.Write write && write.row().id() == row.id()) {
        return true;
      }
    }
    return false;
  }

  private boolean isNamedByActiveWrite(int id) {
    for (Request active : activeRequests) {
      boolean namesRow =
          switch (active.getOperation()) {
            case Operation.Insert(Row row) -> hasForeignKeyTo(row, id);
            case Operation.Update(Row previousRow, Row row) ->
                hasForeignKeyTo(previousRow, id) || hasForeignKeyTo(row, id);
            case Operation.Read _, Operation.Delete _ -> false;
          };
      if (namesRow) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasForeignKeyTo(Row row, int id) {
    return row.parentId() == id || row.referenceId() == id;
  }

  private IntList listAncestorIds(Row row) {
    var ancestorIds = new IntArrayList(3);
    for (Row ancestor = rows.findRow(row.parentId());
        ancestor != null;
        ancestor = rows.findRow(ancestor.parentId())) {
      ancestorIds.add(ancestor.id());
    }
    return ancestorIds;
  }

  private void removeRequest(Request request) {
    activeRequests.remove(request);
    request.clearOverlaps();
  }

  private void reportError(Request request, String error) {
    violations.recordViolation(error + ": " + request.describeWithOverlaps());
  }
}
