package io.kindb.sql.execution;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.TableAccess;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The foreign keys of deleted rows whose actions fire no trigger. They are left to the end of their
 * statement, where tombstones perform them without a size limit, unless a trigger observes them.
 *
 * <p>They can run only between the trigger's own statements, and outside its savepoints, since no
 * rollback may undo them. If they are first observed elsewhere, their statement runs again.
 */
public final class PostponedActions {
  /** Passes the exception handlers and the retries of nested statements. */
  private static final class Restart extends RuntimeException implements OperationalFailure {
    private static final long serialVersionUID = 1;

    private final transient PostponedActions actions;

    Restart(PostponedActions actions) {
      super(null, null, false, false);
      this.actions = actions;
    }
  }

  private final Supplier<Promise<Unit>> runner;
  private final Set<Integer> deletedTableIds = new HashSet<>();

  /** The tables that the foreign keys change or search. */
  private final Set<Integer> childTableIds = new HashSet<>();

  /** The tables in which a new row can satisfy a NO ACTION check. */
  private final Set<Integer> parentTableIds = new HashSet<>();

  PostponedActions(Supplier<Promise<Unit>> runner) {
    this.runner = runner;
  }

  void addDeletedTable(TableSchema table) {
    if (deletedTableIds.add(table.getId())) {
      childTableIds.addAll(TableAccess.listChildTableIdsOfDelete(table));
      if (table.getChildEdges().stream()
          .anyMatch(edge -> edge.getDeleteBehavior() == DeleteBehavior.NO_ACTION)) {
        parentTableIds.add(table.getId());
      }
    }
  }

  Set<Integer> getDeletedTableIds() {
    return deletedTableIds;
  }

  /** Returns whether the result of a statement itself can depend on the actions. */
  public boolean isObservedBy(TableAccess access, @Nullable TableSchema insertTarget) {
    TableAccess.Modification modification = access.modification();
    return access.tables().stream().anyMatch(table -> childTableIds.contains(table.getId()))
        || (modification != null
            && !Collections.disjoint(childTableIds, TableAccess.listAffectedTableIds(modification)))
        || (insertTarget != null && parentTableIds.contains(insertTarget.getId()));
  }

  /** Returns whether the text of the functions with {@code effects} names one of the tables. */
  public boolean isNamedBy(RoutineEffects effects) {
    return !Collections.disjoint(childTableIds, effects.directTableIds());
  }

  /** Runs the due foreign keys, and the later ones at their turns. */
  public Promise<Unit> runActions() {
    return runner.get();
  }

  public RuntimeException createRestart() {
    return new Restart(this);
  }

  boolean isOwnRestart(RuntimeException failure) {
    return failure instanceof Restart restart && equals(restart.actions);
  }
}
