package io.kindb.bench.history.model;

import java.util.Locale;

/**
 * A part of the schema that passes through numbered versions. Each change drops an object that only
 * the previous version has, so a delayed duplicate fails instead of restoring an old rule.
 */
public enum Rule {
  /** The delete action of {@link HistoryTable#LINKS} in the scattered layout. */
  ACTION,
  COLOCATED_ACTION,
  UNIQUE_ACTION,
  /** A CHECK that rejects the marker that equals its version. */
  CHECK,
  /** A column with a foreign key, which replaces the previous version's column. */
  REFERENCE;

  public static final String PROBE_TABLE = "history_probes";

  /** Returns the rule for the delete action of the links of {@code layout}. */
  public static Rule getActionRule(KeyLayout layout) {
    return switch (layout) {
      case SCATTERED -> ACTION;
      case COLOCATED -> COLOCATED_ACTION;
      case UNIQUE -> UNIQUE_ACTION;
    };
  }

  /** Returns the prefix of the name of the constraint that identifies the installed version. */
  public String getConstraintPrefix() {
    return "history_rule_" + name().toLowerCase(Locale.ROOT) + "_";
  }

  /** Returns the DDL that installs {@code version} over its predecessor, if it has one. */
  public String formatChange(int version) {
    String constraint = "CONSTRAINT " + getConstraintPrefix() + version;
    for (KeyLayout layout : KeyLayout.values()) {
      if (this == getActionRule(layout)) {
        String foreignKey =
            layout.formatForeignKey(HistoryTable.LINKS, DeleteAction.getLinkAction(version));
        return formatReplacement(
            layout.getTableName(HistoryTable.LINKS), version, constraint + " " + foreignKey);
      }
    }
    String addition =
        this == CHECK
            ? "%s CHECK (marker <> %d)".formatted(constraint, version)
            : "COLUMN reference_%d bigint %s REFERENCES %s ON DELETE SET NULL"
                .formatted(
                    version, constraint, KeyLayout.SCATTERED.getTableName(HistoryTable.PROJECTS));
    return formatReplacement(PROBE_TABLE, version, addition);
  }

  private String formatReplacement(String tableName, int version, String addition) {
    String predecessor =
        (this == REFERENCE ? "COLUMN reference_" : "CONSTRAINT " + getConstraintPrefix())
            + (version - 1);
    return "ALTER TABLE %s %sADD %s"
        .formatted(tableName, version == 0 ? "" : "DROP " + predecessor + ", ", addition);
  }
}
