package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The referential actions and checks of one statement's writes, for a caller that fires triggers
 * between them. The writes are numbered in their order, and those of an action are appended. A
 * <i>level</i> is the statement's own writes, or those of the previous level's actions.
 */
public interface ForeignKeyEvents {
  /** What the foreign keys of the statement's own writes have to do. */
  enum Work {
    /** No write has a referential action. */
    CHECKS,
    /** All writes are deletes, whose actions a tombstone can perform. */
    DELETE_ACTIONS,
    OTHER_ACTIONS
  }

  /** The DELETE or UPDATE that one foreign key runs for one parent row. */
  interface Action {
    TableSchema getTable();

    boolean deletesRows();

    Set<Integer> getAssignedColumnIds();

    /** Returns the referencing rows, which are locked, in the order of their keys. */
    List<Row> getRows();

    /** Returns the values that an update proposes for {@code row}. */
    @Nullable Object[] computeValues(Row row);

    /** Throws SQLSTATE 27000 if a nested statement has changed {@code row}. */
    void checkUnchanged(Row row);

    /** {@code values} must be validated. */
    void updateRow(Row row, @Nullable Object[] values, Set<Integer> assignedColumnIds);

    void deleteRow(Row row);
  }

  Work classifyWrites();

  /**
   * Buffers the writes with all their checks, which ends the events. Yields false instead of a
   * violation that a trigger can prevent.
   */
  Promise<Boolean> tryApplyWrites();

  /**
   * Buffers the next level, without its foreign keys. Unless {@link #runEvents} follows, they act
   * at the end of the statement, as those of a statement without triggers.
   */
  Promise<Unit> beginLevel();

  /** Includes the writes of the actions so far. */
  int getWriteCount();

  /** Must precede the {@link #runEvents} of that write. */
  TableSchema getWrittenTable(int writeIndex);

  /**
   * Runs the foreign keys that reference the write's row, in the order of their creation, and then
   * checks the row's own. It must be called for each write of each level, in order.
   */
  Promise<Unit> runEvents(int writeIndex, Function<Action, Promise<Unit>> actionRunner);

  /** Must follow the {@link #runEvents} of the last write. */
  Promise<Unit> finishEvents();

  /** Returns the failure after which the statement runs again, if it can. */
  RuntimeException createRestart();

  /** Stops the work that runs in the background. */
  void close();
}
