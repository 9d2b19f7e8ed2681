package io.kindb.bench.history.model;

import org.jspecify.annotations.Nullable;

/** The tables of the workload, parents first. All have the same columns. */
public enum HistoryTable {
  ACCOUNTS(null, null),
  WORKSPACES(null, null),
  PROJECTS(WORKSPACES, DeleteAction.CASCADE),
  TASKS(PROJECTS, DeleteAction.CASCADE),
  COMMENTS(TASKS, DeleteAction.CASCADE),
  NOTES(PROJECTS, DeleteAction.SET_NULL),
  INVOICES(PROJECTS, DeleteAction.RESTRICT),
  APPROVALS(TASKS, DeleteAction.RESTRICT),
  /** Its action changes during a run: see {@link Rule#getActionRule}. */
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
}
