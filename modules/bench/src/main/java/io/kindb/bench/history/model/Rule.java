package io.kindb.bench.history.model;

import java.util.Locale;

/**
 * A part of the schema that passes through numbered versions. Each change drops an object that only
 * the previous version has, so a delayed duplicate fails instead of restoring an old rule.
 */
public enum Rule {
  /** The delete action of {@link HistoryTable#LINKS}. */
  ACTION,
  /** A CHECK that rejects the marker that equals its version. */
  CHECK,
  /** A column with a foreign key, which replaces the previous version's column. */
  REFERENCE;

  public static final String PROBE_TABLE = "history_probes";

  /** Returns the prefix of the name of the constraint that identifies the installed version. */
  public String getConstraintPrefix() {
    return "history_rule_" + name().toLowerCase(Locale.ROOT) + "_";
  }

  /** Returns the DDL that installs {@code version} over its predecessor, if it has one. */
  public String formatChange(int version) {
    String projects = HistoryTable.PROJECTS.getSqlName();
    String constraint = "CONSTRAINT " + getConstraintPrefix();
    String addition =
        switch (this) {
          case ACTION ->
              "%s%d FOREIGN KEY (parent_id) REFERENCES %s %s"
                  .formatted(
                      constraint,
                      version,
                      projects,
                      DeleteAction.getLinkAction(version).formatSql());
          case CHECK -> "%s%d CHECK (marker <> %d)".formatted(constraint, version, version);
          case REFERENCE ->
              "COLUMN reference_%d bigint %s%d REFERENCES %s ON DELETE SET NULL"
                  .formatted(version, constraint, version, projects);
        };
    String predecessor = (this == REFERENCE ? "COLUMN reference_" : constraint) + (version - 1);
    return "ALTER TABLE %s %sADD %s"
        .formatted(
            this == ACTION ? HistoryTable.LINKS.getSqlName() : PROBE_TABLE,
            version == 0 ? "" : "DROP " + predecessor + ", ",
            addition);
  }
}
