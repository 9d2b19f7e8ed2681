package io.kindb.sql.execution;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one kind of change has written to one table, for a trigger's REFERENCING clause. A
 * statement and its referential actions share them, and so fire each statement trigger once, until
 * a trigger has read them.
 */
public final class TransitionTables {
  private final List<@Nullable Object[]> oldRows = new ArrayList<>(0);
  private final List<@Nullable Object[]> newRows = new ArrayList<>(0);

  /** Whether a trigger has read the rows, so that a later action needs other tables. */
  boolean isClosed;

  boolean hasFiredBeforeTriggers;

  /** The AFTER STATEMENT event of the last change, which replaces those of the earlier ones. */
  RoutineRunner.@Nullable Firing lastFiring;

  /** The rows are indexed by column id. */
  public List<@Nullable Object[]> getOldRows() {
    return oldRows;
  }

  public List<@Nullable Object[]> getNewRows() {
    return newRows;
  }

  void addRows(RoutineRunner.Firing firing) {
    if (firing.oldValues() != null) {
      oldRows.add(firing.oldValues());
    }
    if (firing.newValues() != null) {
      newRows.add(firing.newValues());
    }
  }
}
