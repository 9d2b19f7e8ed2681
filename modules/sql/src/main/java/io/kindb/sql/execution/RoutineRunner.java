package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.transaction.StatementSettings;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the functions and triggers that a plan calls. */
public interface RoutineRunner {
  /**
   * The change of one row, with the triggers that it has yet to fire. The values are indexed by
   * column id, and null where the event has none.
   */
  record Firing(
      TableSchema table,
      List<Trigger> triggers,
      Trigger.Event event,
      @Nullable Object @Nullable [] oldValues,
      @Nullable Object @Nullable [] newValues) {
    public Firing withTriggers(List<Trigger> newTriggers) {
      return new Firing(table, newTriggers, event, oldValues, newValues);
    }

    /** Returns the row that a BEFORE trigger returns to let the change proceed. */
    public @Nullable Object[] getValues() {
      return requireNonNull(newValues != null ? newValues : oldValues);
    }

    /** Returns the change that a BEFORE trigger leaves when it returns {@code values}. */
    Firing withResult(@Nullable Object[] values) {
      return newValues == null ? this : new Firing(table, triggers, event, oldValues, values);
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

  /**
   * Yields the row with which the change continues, or nothing if the trigger has returned NULL.
   */
  Promise<Optional<@Nullable Object[]>> fireTrigger(Frame frame, Firing firing, Trigger trigger);

  /** Yields whether the WHEN condition of {@code trigger}, which must have one, holds now. */
  Promise<Boolean> testCondition(Frame frame, Firing firing, Trigger trigger);

  /** Leaves the deferred triggers of {@code firing} to the commit, and returns the others. */
  List<Trigger> deferTriggers(Frame frame, Firing firing);

  /** Returns the session's current settings, for a nested statement. */
  StatementSettings createStatementSettings();

  /** Binds the constraints of a table that the plan does not name. */
  RowConstraints bindConstraints(Frame frame, TableSchema table);
}
