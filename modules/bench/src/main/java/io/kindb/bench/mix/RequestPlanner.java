package io.kindb.bench.mix;

import io.kindb.bench.model.Model;
import io.kindb.bench.model.Operation;
import io.kindb.bench.model.Request;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.Subtree;
import io.kindb.bench.model.WorkspaceModel;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the workspace and the rows of each request. Not thread-safe. */
final class RequestPlanner {
  private static final int MAX_WORKSPACE_CHOICES = 1000;
  private static final double TASK_FRACTION_OF_UPDATES = 0.6;

  private final Model model;
  private final WorkspaceDistribution distribution;
  private final InsertPlanner insertPlanner;
  private final RandomGenerator random;

  RequestPlanner(
      Dataset dataset, Model model, WorkspaceDistribution distribution, RandomGenerator random) {
    this.model = model;
    this.distribution = distribution;
    this.insertPlanner = new InsertPlanner(dataset, random);
    this.random = random;
  }

  /**
   * Starts a request of {@code type}. If a workspace has no suitable row, another is chosen, which
   * keeps the proportions of the mix. Returns null if none is found.
   */
  @Nullable Request beginRequest(RequestType type) {
    WorkspaceModel deleted = type == RequestType.INSERT ? model.takeDeletedWorkspace() : null;
    if (deleted != null) {
      return deleted.beginRequest(InsertPlanner::planWorkspace);
    }
    Request request = null;
    for (int count = 0; request == null && count < MAX_WORKSPACE_CHOICES; count++) {
      request =
          model
              .getWorkspace(distribution.chooseOffset(random))
              .beginRequest(workspace -> planOperation(type, workspace));
    }
    return request;
  }

  private @Nullable Operation planOperation(RequestType type, WorkspaceModel workspace) {
    RowStore rows = workspace.getRows();
    if (rows.getRowCount() == 0) {
      return null;
    }
    return switch (type) {
      case READ_BY_KEY -> new Operation.ReadByKey(chooseAnyRow(rows));
      case LIST_CHILDREN -> planList(rows);
      case INSERT -> insertPlanner.planChild(workspace);
      case UPDATE -> planUpdate(rows);
      case REASSIGN_TASK, MOVE_TASK -> planForeignKeyUpdate(rows, type);
      case DELETE_LEAF ->
          planDelete(rows, rows.chooseRow(Table.COMMENTS, Table.ATTACHMENTS, random));
      case DELETE_TASK -> planDelete(rows, rows.chooseRow(Table.TASKS, random));
      case DELETE_PROJECT -> planDelete(rows, rows.chooseRow(Table.PROJECTS, random));
      case DELETE_WORKSPACE -> planDelete(rows, rows.chooseRow(Table.WORKSPACES, random));
      case DELETE_USER -> planDelete(rows, rows.chooseRow(Table.USERS, random));
      case DELETE_REFUSED -> planRefusedDelete(rows);
      case DELETE_RESTRICTING ->
          planDelete(rows, rows.chooseRow(Table.INVOICES, Table.HOLDS, random));
    };
  }

  private Row chooseAnyRow(RowStore rows) {
    return rows.getRow(random.nextInt(rows.getRowCount()));
  }

  /** Lists the siblings of a random row, so a parent is listed in proportion to its children. */
  private @Nullable Operation planList(RowStore rows) {
    Row row = chooseAnyRow(rows);
    if (row.table() == Table.WORKSPACES) {
      return null;
    }
    return new Operation.ListSiblings(
        row, rows.listChildren(row.table(), row.parentId(), Operation.ListSiblings.CAPTURE_LIMIT));
  }

  private @Nullable Operation planUpdate(RowStore rows) {
    Row row =
        random.nextDouble() < TASK_FRACTION_OF_UPDATES
            ? rows.chooseRow(Table.TASKS, random)
            : chooseAnyRow(rows);
    return row == null
        ? null
        : new Operation.Update(row, row.createRevision(row.parentId(), row.referenceId()));
  }

  private @Nullable Operation planForeignKeyUpdate(RowStore rows, RequestType type) {
    boolean move = type == RequestType.MOVE_TASK;
    Row task = rows.chooseRow(Table.TASKS, random);
    Row target = rows.chooseRow(move ? Table.PROJECTS : Table.USERS, random);
    if (task == null
        || target == null
        || target.id() == task.parentId()
        || target.id() == task.referenceId()) {
      return null;
    }
    return new Operation.Update(
        task,
        move
            ? task.createRevision(target.id(), task.referenceId())
            : task.createRevision(task.parentId(), target.id()));
  }

  private static @Nullable Operation planDelete(RowStore rows, @Nullable Row row) {
    if (row == null || !Subtree.computeFor(rows, row).blockers().isEmpty()) {
      return null;
    }
    return new Operation.Delete(row, false);
  }

  /** Deletes the workspace of an invoice, or the project two levels above a hold. */
  private @Nullable Operation planRefusedDelete(RowStore rows) {
    Row blocker = rows.chooseRow(Table.INVOICES, Table.HOLDS, random);
    Row target = blocker == null ? null : rows.findRow(blocker.parentId());
    if (target != null && target.table() == Table.TASKS) {
      target = rows.findRow(target.parentId());
    }
    return target == null ? null : new Operation.Delete(target, true);
  }
}
