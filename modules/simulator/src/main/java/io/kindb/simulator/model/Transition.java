package io.kindb.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether one call can have its outcome in a state, and computes the next state. */
final class Transition {
  private static final int NO_ROW = ModelSchema.NO_ROW;

  private final ModelSchema schema;
  private final ModelState state;
  private final List<RowState> rows;
  private final int callId;
  private final Set<Integer> changingColumns;

  private Transition(
      ModelSchema schema, ModelState before, int callId, Set<Integer> changingColumns) {
    this.schema = schema;
    this.callId = callId;
    this.changingColumns = changingColumns;
    state = before.copy();
    rows = state.rows();
  }

  /**
   * Returns the next state, or null if the outcome is impossible.
   *
   * @param changingColumns the columns under a schema change, which writers may already enforce
   */
  static @Nullable ModelState applyCall(
      ModelSchema schema, ModelState before, Call call, Set<Integer> changingColumns) {
    var transition = new Transition(schema, before, call.id(), changingColumns);
    Outcome outcome =
        call.outcome() instanceof Outcome.Unknown ? new Outcome.Applied(false) : call.outcome();
    return transition.applyOperation(call.operation(), outcome) ? transition.state : null;
  }

  private boolean applyOperation(Operation operation, Outcome outcome) {
    if (outcome instanceof Outcome.DuplicateKey && !(operation instanceof Operation.Insert)) {
      return false;
    }
    return switch (operation) {
      case Operation.Insert insert -> applyInsert(insert, outcome);
      case Operation.InsertIfAbsent(Operation.Insert insert) ->
          outcome instanceof Outcome.NoRow ? isConflict(insert) : applyInsert(insert, outcome);
      case Operation.SetTag update -> applySetTag(update, outcome);
      case Operation.SetReference update -> applySetReference(update, outcome);
      case Operation.Delete(int row) -> applyDelete(row, outcome);
      case Operation.DeleteRows(List<Integer> roots) -> deleteRows(roots);
      case Operation.Transaction(List<Operation.Write> writes) -> applyTransaction(writes, outcome);
      case Operation.ReadRow(int row) ->
          outcome instanceof Outcome.RowFound found ? observeRow(row, found) : observeAbsent(row);
      case Operation.ListChildren list ->
          observeChildren(list, ((Outcome.Children) outcome).rows());
      case Operation.SetAction(int column, Action action) -> setAction(column, action);
      case Operation.ObserveNoCascades _ -> {
        rows.replaceAll(row -> row.completeCascades(_ -> true));
        yield true;
      }
    };
  }

  /** A transaction's statements take effect together, each by the rules of a single statement. */
  private boolean applyTransaction(List<Operation.Write> writes, Outcome outcome) {
    return writes.stream().allMatch(write -> applyOperation(write, outcome));
  }

  private boolean hasNoOrphans() {
    return listReferences().stream()
        .allMatch(
            reference -> reference.action == Action.NONE || rows.get(reference.parent).isLive());
  }

  private boolean applyInsert(Operation.Insert insert, Outcome outcome) {
    int row = insert.row();
    if (outcome instanceof Outcome.DuplicateKey) {
      return rows.get(row).isLive();
    }
    IntStream slots = IntStream.range(0, ModelSchema.COLUMNS_PER_TABLE);
    if (outcome instanceof Outcome.ForeignKeyViolation) {
      return slots.anyMatch(slot -> mayViolate(row, slot, insert.parents().get(slot)));
    }
    if (rows.get(row).isLive()) {
      return false;
    }
    rows.set(row, RowState.createLive(insert.tag()));
    return slots.allMatch(slot -> setReference(row, slot, insert.parents().get(slot), true));
  }

  /** A pending-delete row is a conflict only if the proposed row could not be live either. */
  private boolean isConflict(Operation.Insert insert) {
    RowState holder = rows.get(insert.row());
    return holder.isLive()
        || (holder.hasDeletedAncestor()
            && IntStream.range(0, ModelSchema.COLUMNS_PER_TABLE)
                .anyMatch(slot -> mayViolate(insert.row(), slot, insert.parents().get(slot))));
  }

  private boolean applySetTag(Operation.SetTag update, Outcome outcome) {
    int row = update.row();
    if (outcome instanceof Outcome.ForeignKeyViolation) {
      return false;
    }
    return outcome instanceof Outcome.NoRow ? observeAbsent(row) : setTag(row, update.tag());
  }

  private boolean applySetReference(Operation.SetReference update, Outcome outcome) {
    int row = update.row();
    if (outcome instanceof Outcome.NoRow) {
      return observeAbsent(row);
    }
    if (outcome instanceof Outcome.ForeignKeyViolation) {
      return !rows.get(row).equals(RowState.ABSENT)
          && mayViolate(row, update.slot(), update.parent());
    }
    // Without a foreign key, the update stores the reference although its parent is gone.
    boolean keepsStaleReference =
        update.parent() != NO_ROW
            && state.actions().get(schema.getColumn(row, update.slot())) != Action.NONE
            && rows.get(row).getStaleParent(update.slot()) == update.parent();
    return setTag(row, update.tag())
        && (rows.get(row).hasDeletedAncestor()
            || (keepsStaleReference && !rows.get(update.parent()).isLive())
            || setReference(row, update.slot(), update.parent(), false));
  }

  private boolean setTag(int row, long tag) {
    return !rows.set(row, rows.get(row).withTag(tag)).equals(RowState.ABSENT);
  }

  private boolean mayViolate(int row, int slot, int parent) {
    int column = schema.getColumn(row, slot);
    boolean enforced =
        state.actions().get(column) != Action.NONE || changingColumns.contains(column);
    return enforced && parent != NO_ROW && parent != row && !rows.get(parent).isLive();
  }

  /**
   * Only an insert may join a pending-delete parent on a CASCADE edge, and nothing on a blocking
   * edge.
   */
  private boolean setReference(int row, int slot, int parent, boolean isInsert) {
    Action action = state.actions().get(schema.getColumn(row, slot));
    RowState child = rows.get(row);
    boolean joinsCascade = action == Action.CASCADE && isInsert;
    boolean acceptsPendingDeleteParent =
        parent != NO_ROW
            && parent != row
            && rows.get(parent).hasDeletedAncestor()
            && (joinsCascade || action == Action.SET_NULL);
    if (!acceptsPendingDeleteParent) {
      rows.set(row, child.isLive() ? child.withReference(slot, parent) : child);
      return parent == NO_ROW
          || parent == row
          || action == Action.NONE
          || rows.get(parent).isLive();
    }
    int cascadeCallId = rows.get(parent).cascadeCallId();
    if (child.isLive()) {
      rows.set(
          row,
          joinsCascade
              ? child.markPendingDelete(cascadeCallId)
              : child.withStaleReference(slot, parent, cascadeCallId));
    }
    return true;
  }

  private boolean applyDelete(int root, Outcome outcome) {
    if (outcome instanceof Outcome.NoRow) {
      return observeAbsent(root);
    }
    if (outcome instanceof Outcome.ForeignKeyViolation) {
      return rows.get(root).isLive() && isBlocked(computeClosure(List.of(root)), List.of());
    }
    return deleteRows(List.of(root));
  }

  private boolean deleteRows(List<Integer> roots) {
    Set<Integer> closure = computeClosure(roots);
    if (roots.stream().map(rows::get).anyMatch(RowState.ABSENT::equals)
        || isBlocked(closure, roots)) {
      return false;
    }
    closure.forEach(row -> rows.set(row, rows.get(row).markPendingDelete(callId)));
    roots.forEach(root -> rows.set(root, RowState.ABSENT));
    for (Reference reference : listReferences()) {
      if (reference.action == Action.SET_NULL && closure.contains(reference.parent)) {
        RowState child = rows.get(reference.child);
        rows.set(
            reference.child, child.withStaleReference(reference.slot, reference.parent, callId));
      }
    }
    return true;
  }

  private Set<Integer> computeClosure(List<Integer> roots) {
    var closure = new TreeSet<>(roots);
    List<Reference> references = listReferences();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Reference reference : references) {
        grew |=
            reference.action == Action.CASCADE
                && closure.contains(reference.parent)
                && closure.add(reference.child);
      }
    }
    return closure;
  }

  /**
   * As in PostgreSQL, the references that the deleted row itself holds need not refuse its delete.
   */
  private boolean isBlocked(Set<Integer> closure, List<Integer> exemptChildren) {
    return listReferences().stream()
        .filter(
            reference ->
                closure.contains(reference.parent) && !exemptChildren.contains(reference.child))
        .anyMatch(
            reference ->
                reference.action == Action.RESTRICT
                    || (reference.action == Action.NO_ACTION
                        && !closure.contains(reference.child)));
  }

  private boolean setAction(int column, Action action) {
    state.actions().set(column, action);
    return hasNoOrphans();
  }

  private boolean observeAbsent(int row) {
    return !rows.set(row, RowState.ABSENT).isLive();
  }

  private boolean observeRow(int row, Outcome.RowFound found) {
    RowState expected = rows.get(row);
    if (expected.equals(RowState.ABSENT) || expected.tag() != found.tag()) {
      return false;
    }
    for (int slot = 0; expected.isLive() && slot < ModelSchema.COLUMNS_PER_TABLE; slot++) {
      int parent = found.parents().get(slot);
      if (parent == expected.parents().get(slot)) {
        rows.set(row, rows.get(row).withReference(slot, parent));
      } else if (parent == NO_ROW || parent != expected.getStaleParent(slot)) {
        return false;
      }
    }
    return true;
  }

  private boolean observeChildren(Operation.ListChildren list, Set<Integer> children) {
    int slot = list.column() % ModelSchema.COLUMNS_PER_TABLE;
    return IntStream.range(0, rows.size())
        .filter(row -> schema.getColumn(row, slot) == list.column())
        .allMatch(
            row -> {
              RowState child = rows.get(row);
              boolean optional =
                  child.hasDeletedAncestor() || child.getStaleParent(slot) == list.parent();
              return optional
                  || children.contains(row) == (child.parents().get(slot) == list.parent());
            });
  }

  private record Reference(int child, int slot, int parent, Action action) {}

  /** Returns the references that live rows hold. */
  private List<Reference> listReferences() {
    var references = new ArrayList<Reference>();
    for (int row = 0; row < rows.size(); row++) {
      for (int slot = 0; slot < ModelSchema.COLUMNS_PER_TABLE; slot++) {
        int parent = rows.get(row).parents().get(slot);
        if (parent != NO_ROW) {
          references.add(
              new Reference(row, slot, parent, state.actions().get(schema.getColumn(row, slot))));
        }
      }
    }
    return references;
  }
}
