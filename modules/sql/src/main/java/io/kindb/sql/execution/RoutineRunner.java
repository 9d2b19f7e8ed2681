package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the functions and triggers that a plan calls. */
public interface RoutineRunner {
  /**
   * The change of one row, or a whole statement, with the triggers that it has yet to fire. The
   * values are indexed by column id, and null where the event has none.
   *
   * @param assignedColumnIds those that an update and its BEFORE triggers so far have assigned
   * @param transitionTables null unless a queued trigger is for the statement, or has REFERENCING
   */
  record Firing(
      TableSchema table,
      List<Trigger> triggers,
      Trigger.Event event,
      @Nullable Object @Nullable [] oldValues,
      @Nullable Object @Nullable [] newValues,
      Set<Integer> assignedColumnIds,
      @Nullable TransitionTables transitionTables) {
    public static Firing forStatement(
        TableSchema table, List<Trigger> triggers, Trigger.Event event) {
      return new Firing(table, triggers, event, null, null, Set.of(), null);
    }

    boolean isForStatement() {
      return oldValues == null && newValues == null;
    }

    Firing withTransitionTables(TransitionTables tables) {
      return new Firing(table, triggers, event, oldValues, newValues, assignedColumnIds, tables);
    }

    /** Returns the firing of {@code laterTriggers}, which follow the write and assign nothing. */
    public Firing withTriggers(List<Trigger> laterTriggers) {
      return new Firing(
          table, laterTriggers, event, oldValues, newValues, Set.of(), transitionTables);
    }

    /** Returns the row that a BEFORE trigger returns to let the change proceed. */
    public @Nullable Object[] getValues() {
      return requireNonNull(newValues != null ? newValues : oldValues);
    }

    /** Returns the change that a BEFORE trigger leaves when it returns {@code values}. */
    public Firing withResult(@Nullable Object[] values, Set<Integer> columnIds) {
      return newValues == null
          ? this
          : new Firing(table, triggers, event, oldValues, values, columnIds, transitionTables);
    }

    Firing withValues(@Nullable Object[] values) {
      return withResult(values, assignedColumnIds);
    }
  }

  RoutineUse getUse();

  /**
   * Returns false if the plan belongs to one of several concurrent calls. The calls in progress
   * would otherwise multiply with each level.
   */
  boolean allowsConcurrentCalls();

  /** Yields the result, or nothing for NULL. That of a set-returning function is a list. */
  Promise<Optional<Object>> callFunction(
      Frame frame, RoutineCall call, @Nullable Object[] arguments);

  /** Yields the change as the trigger leaves it, or nothing if the trigger has returned NULL. */
  Promise<Optional<Firing>> fireTrigger(Frame frame, Firing firing, Trigger trigger);

  /**
   * Runs {@code firings}, which fires triggers one at a time. Their inserts may be written
   * together, at the latest before the result.
   */
  Promise<Unit> runWithInsertBatch(Frame frame, Supplier<Promise<Unit>> firings);

  /**
   * Writes the batched inserts if an action on {@code table}, or the foreign keys of one of its
   * rows, can depend on them. Without a table, it always writes them.
   */
  Promise<Unit> writeBatchedRows(@Nullable TableSchema table);

  /**
   * Returns the session's mutable set of the tables whose deletes had to run again, because a
   * trigger has observed their {@link PostponedActions}.
   */
  Set<Integer> getObservedTableIds();

  /** Yields whether {@code trigger} has no WHEN condition, or one that holds now. */
  Promise<Boolean> testCondition(Frame frame, Firing firing, Trigger trigger);

  /** Leaves the deferred triggers of {@code firing} to the commit, and returns the others. */
  List<Trigger> deferTriggers(Frame frame, Firing firing);

  /** Binds the constraints of a table that the plan does not name. */
  RowConstraints bindConstraints(Frame frame, TableSchema table);
}
