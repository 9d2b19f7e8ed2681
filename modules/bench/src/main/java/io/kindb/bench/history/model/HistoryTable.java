package io.kindb.bench.history.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The tables of the workload, parents first. Each has the columns id, parent_id and balance. */
public enum HistoryTable {
  ACCOUNTS(null, null),
  PROJECTS(null, null),
  TASKS(PROJECTS, DeleteAction.CASCADE),
  COMMENTS(TASKS, DeleteAction.CASCADE),
  NOTES(PROJECTS, DeleteAction.SET_NULL),
  INVOICES(PROJECTS, DeleteAction.RESTRICT),
  APPROVALS(TASKS, DeleteAction.RESTRICT),
  /** Its action changes during a run: see {@link Rule#ACTION}. */
  LINKS(PROJECTS, null);

  private final @Nullable HistoryTable parent;
  private final @Nullable DeleteAction fixedAction;

  HistoryTable(@Nullable HistoryTable parent, @Nullable DeleteAction fixedAction) {
    this.parent = parent;
    this.fixedAction = fixedAction;
  }

  public @Nullable HistoryTable getParent() {
    return parent;
  }

  /** Returns the action of this table's foreign key while links have {@code linkAction}. */
  public DeleteAction getAction(DeleteAction linkAction) {
    return fixedAction == null ? linkAction : fixedAction;
  }

  public boolean isAlwaysRestricting() {
    return fixedAction == DeleteAction.RESTRICT;
  }

  public String getSqlName() {
    return "history_" + name().toLowerCase(Locale.ROOT);
  }
}
