package io.kindb.bench.history.model;

import java.util.List;

/** Rows of one family and table that every statement writes together. */
public enum RowGroup {
  ACCOUNT_0(HistoryTable.ACCOUNTS, 0),
  ACCOUNT_1(HistoryTable.ACCOUNTS, 1),
  WORKSPACE(HistoryTable.WORKSPACES, 2),
  PROJECT_0(HistoryTable.PROJECTS, 3),
  PROJECT_1(HistoryTable.PROJECTS, 4),
  TASK_0(HistoryTable.TASKS, 5),
  TASK_1(HistoryTable.TASKS, 6),
  TASK_2(HistoryTable.TASKS, 7),
  COMMENT_0(HistoryTable.COMMENTS, 8),
  COMMENT_1(HistoryTable.COMMENTS, 9),
  NOTE_0(HistoryTable.NOTES, 10),
  NOTE_1(HistoryTable.NOTES, 11),
  INVOICE(HistoryTable.INVOICES, 12),
  APPROVAL(HistoryTable.APPROVALS, 13),
  LINK_0(HistoryTable.LINKS, 14),
  LINK_1(HistoryTable.LINKS, 15);

  private final HistoryTable table;
  private final int index;

  RowGroup(HistoryTable table, int index) {
    this.table = table;
    this.index = index;
  }

  public HistoryTable getTable() {
    return table;
  }

  /** Returns the group's position, from 0 to 15, in row ids and in {@link RowStates}. */
  public int getIndex() {
    return index;
  }

  /** Returns the group's bit in a set of groups. */
  public int getMask() {
    return 1 << index;
  }

  public boolean isBelowProject() {
    return table.getParent() != null && table != HistoryTable.PROJECTS;
  }

  /** Returns the groups that this one can reference, at most two. */
  public List<RowGroup> getParents() {
    return switch (table) {
      case ACCOUNTS, WORKSPACES -> List.of();
      case PROJECTS -> List.of(WORKSPACE);
      case TASKS, NOTES, INVOICES, LINKS -> List.of(PROJECT_0, PROJECT_1);
      case COMMENTS, APPROVALS -> List.of(TASK_0, TASK_1);
    };
  }
}
