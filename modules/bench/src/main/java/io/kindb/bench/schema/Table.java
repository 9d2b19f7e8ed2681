package io.kindb.bench.schema;

import java.util.Locale;

/**
 * The tracker's tables, parents first.
 *
 * <p>Every table but {@link #WORKSPACES} has a mandatory <em>parent</em> edge, which is CASCADE or
 * RESTRICT. Some have a second, nullable <em>reference</em> edge, which is SET NULL or NO ACTION.
 */
public enum Table {
  WORKSPACES,
  /**
   * Precedes users, so that PostgreSQL deletes a workspace's tasks before it nulls their assignees.
   */
  PROJECTS,
  USERS,
  TASKS,
  COMMENTS,
  ATTACHMENTS,
  INVOICES,
  /** Only in the probe variant: a RESTRICT edge three levels below the workspace. */
  HOLDS;

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Table getParent() {
    return switch (this) {
      case WORKSPACES -> throw new IllegalStateException("table workspaces has no parent");
      case USERS, PROJECTS, INVOICES -> WORKSPACES;
      case TASKS -> PROJECTS;
      case COMMENTS, ATTACHMENTS, HOLDS -> TASKS;
    };
  }

  /** Returns whether any table has this one as its parent. */
  public boolean hasChildren() {
    return this == WORKSPACES || this == PROJECTS || this == TASKS;
  }

  /** Returns whether the parent edge is RESTRICT rather than CASCADE. */
  public boolean restrictsParent() {
    return this == INVOICES || this == HOLDS;
  }

  /** Returns whether the reference edge is NO ACTION to comments rather than SET NULL to users. */
  public boolean hasBlockingReference() {
    return this == ATTACHMENTS;
  }

  String getParentColumn() {
    String parentName = getParent().getSqlName();
    return parentName.substring(0, parentName.length() - 1) + "_id";
  }

  String getReferenceColumn() {
    return switch (this) {
      case TASKS -> "assignee_id";
      case COMMENTS -> "author_id";
      case ATTACHMENTS -> "comment_id";
      case WORKSPACES, USERS, PROJECTS, INVOICES, HOLDS ->
          throw new IllegalStateException("table " + getSqlName() + " has no reference edge");
    };
  }
}
