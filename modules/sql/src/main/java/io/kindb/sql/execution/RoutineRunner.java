package io.kindb.sql.execution;

import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the functions and triggers that a plan calls. */
public interface RoutineRunner {
  /**
   * One firing of a trigger. The values are indexed by column id, and null where the event has
   * none.
   */
  record Firing(
      TableSchema table,
      Trigger trigger,
      Trigger.Event event,
      @Nullable Object @Nullable [] oldValues,
      @Nullable Object @Nullable [] newValues) {}

  /** Yields the result, or nothing for NULL. That of a set-returning function is a list. */
  Promise<Optional<Object>> callFunction(
      Frame frame, RoutineCall call, @Nullable Object[] arguments);

  /**
   * Yields the row with which the change continues, or nothing if the trigger has returned NULL.
   */
  Promise<Optional<@Nullable Object[]>> fireTrigger(Frame frame, Firing firing);

  /**
   * Runs {@code firing} at the commit or at SET CONSTRAINTS, and returns true, if its trigger is
   * deferred.
   */
  boolean deferTrigger(Frame frame, Firing firing);

  /** Binds the constraints of a table that the plan does not name. */
  RowConstraints bindConstraints(Frame frame, TableSchema table);
}
