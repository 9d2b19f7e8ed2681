package io.kindb.simulator.run;

import java.util.ArrayList;
import java.util.List;

/**
 * Random tables and foreign keys for {@link ConstraintWorkload}, and the DDL that changes them. All
 * tables have the same columns. Keys and references are drawn from the same five, so they overlap.
 */
final class ConstraintSchema {
  /** The two ends of a foreign key. Its actions change, and it may be absent at any time. */
  record Reference(int child, List<String> columns, int parent, List<String> parentColumns) {}

  static final List<String> KEY_COLUMNS = List.of("tenant", "id", "code", "a", "b");

  private static final List<List<String>> DELETE_ACTION_SETS =
      List.of(
          List.of("CASCADE", "CASCADE", "CASCADE", "SET NULL", "RESTRICT", "NO ACTION"),
          List.of("CASCADE", "CASCADE", "NO ACTION"),
          List.of("CASCADE", "CASCADE", "RESTRICT"),
          List.of("CASCADE", "SET NULL"));

  private static final List<List<String>> TIMING_SETS =
      List.of(
          List.of(""),
          List.of("", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"),
          List.of("DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED", "DEFERRABLE INITIALLY DEFERRED"));

  private final Choices choices;
  private final boolean colocated;
  private final List<String> deleteActions;
  private final List<String> timings;
  private final List<String> createStatements = new ArrayList<>();
  private final List<List<List<String>>> keysByTable = new ArrayList<>();
  private final List<Reference> references = new ArrayList<>();

  ConstraintSchema(Choices choices) {
    this.choices = choices;
    colocated = choices.drawChance(33);
    deleteActions = choices.drawElement(DELETE_ACTION_SETS);
    timings = choices.drawElement(TIMING_SETS);
    int tableCount = choices.drawNumber(1, 2, 3, 3, 3, 4, 4);
    for (int table = 0; table < tableCount; table++) {
      drawTable(table);
    }
    boolean acyclic = tableCount > 1 && (colocated || choices.drawChance(50));
    for (int child = acyclic ? 1 : 0; child < tableCount; child++) {
      for (int count = choices.drawNumber(1, 1, 2, 2, 3); count > 0; count--) {
        int parentCount = acyclic ? child : tableCount;
        drawReference(
            child,
            choices.drawChance(67) ? Math.max(0, child - 1) : choices.drawIndex(parentCount));
      }
    }
  }

  static String getTableName(int table) {
    return "c" + table;
  }

  int getTableCount() {
    return keysByTable.size();
  }

  List<List<String>> getKeys(int table) {
    return keysByTable.get(table);
  }

  List<Reference> getReferences() {
    return references;
  }

  List<String> listCreateStatements() {
    return createStatements;
  }

  /** Returns a statement that adds the reference's foreign key, or replaces it. */
  String drawForeignKeyChange(int referenceIndex, boolean notValid) {
    Reference reference = references.get(referenceIndex);
    String deleteAction = choices.drawElement(deleteActions);
    if (deleteAction.equals("SET NULL") && reference.columns.getFirst().equals("tenant")) {
      deleteAction += " (" + reference.columns.getLast() + ")";
    }
    return """
        ALTER TABLE %1$s DROP CONSTRAINT IF EXISTS fk%2$d, ADD CONSTRAINT fk%2$d FOREIGN KEY (%3$s) \
        REFERENCES %4$s (%5$s) ON DELETE %6$s ON UPDATE %7$s %9$s %8$s"""
        .formatted(
            getTableName(reference.child),
            referenceIndex,
            String.join(", ", reference.columns),
            getTableName(reference.parent),
            String.join(", ", reference.parentColumns),
            deleteAction,
            choices.drawText(
                "CASCADE", "CASCADE", "NO ACTION", "NO ACTION", "SET NULL", "RESTRICT"),
            choices.drawElement(timings),
            notValid ? "NOT VALID" : "");
  }

  /** Returns a statement that changes no row. It may well be invalid in the current catalog. */
  String drawChange(boolean hasWideRows) {
    String table = getTableName(choices.drawIndex(getTableCount()));
    if (hasWideRows && choices.drawChance(40)) {
      return choices
          .drawText(
              "CREATE INDEX %1$s_body ON %1$s (body)",
              "CREATE INDEX %1$s_body ON %1$s (tenant, body)", "DROP INDEX %1$s_body")
          .formatted(table);
    }
    if (choices.drawChance(55)) {
      return drawReferenceChange(choices.drawIndex(references.size()));
    }
    if (choices.drawChance(30)) {
      return drawRewrite(choices.drawIndex(getTableCount()));
    }
    return choices
        .drawText(
            "ALTER TABLE %1$s ALTER a SET NOT NULL",
            "ALTER TABLE %1$s ALTER a DROP NOT NULL",
            "CREATE INDEX %1$s_index ON %1$s (tenant, b, a)",
            "CREATE INDEX %1$s_index ON %1$s (a)",
            "CREATE UNIQUE INDEX %1$s_index ON %1$s (tenant, b)",
            "CREATE UNIQUE INDEX %1$s_index ON %1$s (uid)",
            "DROP INDEX %1$s_index",
            "ALTER TABLE %1$s ADD COLUMN extra int DEFAULT 1",
            "ALTER TABLE %1$s DROP COLUMN extra")
        .formatted(table);
  }

  /** Returns a statement that copies the rows of {@code table}, with the same values. */
  private String drawRewrite(int table) {
    return choices
        .drawText(
            "ALTER TABLE %1$s ADD PRIMARY KEY (%2$s)",
            "ALTER TABLE %1$s ADD PRIMARY KEY (%2$s)",
            "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey",
            "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey, ADD PRIMARY KEY (%2$s)",
            "ALTER TABLE %1$s ALTER %3$s TYPE int",
            "ALTER TABLE %1$s ALTER %3$s TYPE bigint USING %3$s + 0",
            "ALTER TABLE %1$s ADD COLUMN extra uuid DEFAULT gen_random_uuid()",
            "ALTER TABLE %1$s ADD COLUMN extra serial")
        .formatted(
            getTableName(table),
            choices.drawText("uid", "code", String.join(", ", getKeys(table).getFirst())),
            choices.drawElement(KEY_COLUMNS));
  }

  private String drawReferenceChange(int referenceIndex) {
    String table = getTableName(references.get(referenceIndex).child);
    return switch (choices.drawIndex(6)) {
      case 0 -> "ALTER TABLE %s DROP CONSTRAINT IF EXISTS fk%d".formatted(table, referenceIndex);
      case 1 -> "ALTER TABLE %s VALIDATE CONSTRAINT fk%d".formatted(table, referenceIndex);
      default -> drawForeignKeyChange(referenceIndex, choices.drawChance(50));
    };
  }

  private void drawTable(int table) {
    String primaryKey =
        !colocated
            ? choices.drawText("id", "id", "id", "tenant, id", "a, id", "")
            : table == 0 ? "tenant" : choices.drawText("tenant, id", "tenant, id", "tenant, a, id");
    String uniqueKey =
        colocated
            ? choices.drawText("", "", "tenant, code")
            : primaryKey.isEmpty()
                ? "code"
                : choices.drawText("", "code", "code", "tenant, code", "a");
    createStatements.add(
        """
        CREATE TABLE %s (uid bigint, tenant int, id int, code int, a int%s, b int, tag bigint, \
        total int DEFAULT 0, body text%s%s)"""
            .formatted(
                getTableName(table),
                choices.drawChance(colocated ? 80 : 10) ? " NOT NULL" : "",
                primaryKey.isEmpty() ? "" : ", PRIMARY KEY (" + primaryKey + ")",
                uniqueKey.isEmpty() ? "" : ", UNIQUE (" + uniqueKey + ")"));
    keysByTable.add(
        List.of(primaryKey, uniqueKey).stream()
            .filter(key -> !key.isEmpty())
            .map(ConstraintSchema::splitColumns)
            .toList());
  }

  private void drawReference(int child, int parent) {
    List<String> parentColumns = choices.drawElement(getKeys(parent));
    String columns =
        switch (parentColumns.size()) {
          case 1 ->
              colocated ? "tenant" : choices.drawText("a", "a", "a", "b", "b", "b", "id", "code");
          case 2 -> choices.drawText("tenant, a", "tenant, b", colocated ? "tenant, a" : "a, b");
          default -> "tenant, a, b";
        };
    references.add(new Reference(child, splitColumns(columns), parent, parentColumns));
  }

  private static List<String> splitColumns(String columns) {
    return List.of(columns.split(", "));
  }
}
