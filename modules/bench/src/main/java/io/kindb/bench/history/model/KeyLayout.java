package io.kindb.bench.history.model;

import static java.util.Objects.requireNonNull;

import java.util.Locale;

/** The keys of one copy of the workload's tables. All layouts have the same specification. */
public enum KeyLayout {
  /** Each row is placed by its own id, and references a primary key. */
  SCATTERED,
  /** Every key starts with tenant_id, so a family is a set of key ranges in one partition. */
  COLOCATED,
  /** References lead to a UNIQUE column, with ON UPDATE CASCADE, and NO ACTION for RESTRICT. */
  UNIQUE;

  public String getTableName(HistoryTable table) {
    return ("history_" + this + "_" + table).toLowerCase(Locale.ROOT);
  }

  /** Returns the table constraints for the primary key and the referenced key. */
  public String formatKeys(HistoryTable table) {
    return switch (this) {
      case SCATTERED -> "PRIMARY KEY (id)";
      case COLOCATED ->
          "PRIMARY KEY (tenant_id%s)".formatted(table == HistoryTable.WORKSPACES ? "" : ", id");
      case UNIQUE -> "PRIMARY KEY (id), UNIQUE (unique_id)";
    };
  }

  /** Returns the table constraint by which {@code table} references its parent table. */
  public String formatForeignKey(HistoryTable table, DeleteAction action) {
    String parentName = getTableName(requireNonNull(table.getParent()));
    return switch (this) {
      case SCATTERED ->
          "FOREIGN KEY (parent_id) REFERENCES %s %s".formatted(parentName, action.formatSql());
      case COLOCATED ->
          "FOREIGN KEY (tenant_id%s) REFERENCES %s %s%s"
              .formatted(
                  table == HistoryTable.PROJECTS ? "" : ", parent_id",
                  parentName,
                  action.formatSql(),
                  action == DeleteAction.SET_NULL ? " (parent_id)" : "");
      case UNIQUE ->
          "FOREIGN KEY (parent_id) REFERENCES %s (unique_id) ON UPDATE CASCADE %s"
              .formatted(parentName, action == DeleteAction.RESTRICT ? "" : action.formatSql());
    };
  }
}
