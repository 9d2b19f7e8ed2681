package io.kindb.simulator.run;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random tables and foreign keys for {@link ConstraintWorkload}, and the DDL that changes them. All
 * tables have the same columns. Keys and references are drawn from the same five, so they overlap.
 */
final class ConstraintSchema {
  /** The two ends of a foreign key. Its actions change, and it may be absent at any time. */
  record Reference(int child, List<String> columns, int parent, List<String> parentColumns) {}

  /** How keys and references use the columns. */
  private enum Layout {
    /** No reference is part of a key, as in most applications. Few statements fail. */
    SEPARATE,
    /** Every key and reference starts with {@code tenant}. */
    COLOCATED,
    OVERLAPPING
  }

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
  private final Layout layout;
  private final List<String> deleteActions;
  private final List<String> timings;
  private final List<String> createStatements = new ArrayList<>();
  private final List<List<List<String>>> keysByTable = new ArrayList<>();
  private final List<List<String>> nullableColumnsByTable = new ArrayList<>();
  private final List<Reference> references = new ArrayList<>();

  ConstraintSchema(Choices choices) {
    this.choices = choices;
    layout =
        choices.drawElement(
            List.of(Layout.SEPARATE, Layout.SEPARATE, Layout.COLOCATED, Layout.OVERLAPPING));
    deleteActions = choices.drawElement(DELETE_ACTION_SETS);
    timings = choices.drawElement(TIMING_SETS);
    int tableCount = choices.drawNumber(1, 2, 3, 3, 3, 3, 4);
    for (int table = 0; table < tableCount; table++) {
      drawTable(table);
    }
    boolean acyclic = tableCount > 1 && (layout == Layout.COLOCATED || choices.drawChance(50));
    for (int child = acyclic ? 1 : 0; child < tableCount; child++) {
      int referenceCount = choices.drawNumber(1, 1, 1, 2, 2, 3);
      for (int index = 0; index < referenceCount; index++) {
        int parentCount = acyclic ? child : tableCount;
        drawReference(
            child,
            index,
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

  /** Returns whether the column is a reference column that was created without NOT NULL. */
  boolean isNullable(int table, String column) {
    return nullableColumnsByTable.get(table).contains(column);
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
    if (deleteAction.equals("SET NULL") && reference.columns.equals(List.of("tenant"))) {
      deleteAction = "CASCADE";
    } else if (deleteAction.equals("SET NULL") && reference.columns.getFirst().equals("tenant")) {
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
  String drawChange(int table, boolean hasWideRows) {
    if (hasWideRows && choices.drawChance(40)) {
      return choices
          .drawText(
              "CREATE INDEX %1$s_body ON %1$s (body)",
              "CREATE INDEX %1$s_body ON %1$s (tenant, body)", "DROP INDEX %1$s_body")
          .formatted(getTableName(table));
    }
    List<Integer> referenceIndexes =
        IntStream.range(0, references.size())
            .filter(index -> references.get(index).child == table)
            .boxed()
            .toList();
    if (!referenceIndexes.isEmpty() && choices.drawChance(60)) {
      return drawReferenceChange(choices.drawElement(referenceIndexes));
    }
    if (choices.drawChance(30)) {
      return drawRewrite(table);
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
        .formatted(getTableName(table));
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
        switch (layout) {
          case SEPARATE -> choices.drawText("id", "id", "id", "id", "");
          case COLOCATED ->
              table == 0 ? "tenant" : choices.drawText("tenant, id", "tenant, id", "tenant, a, id");
          case OVERLAPPING -> choices.drawText("id", "id", "id", "tenant, id", "a, id", "");
        };
    String uniqueKey =
        switch (layout) {
          case SEPARATE -> choices.drawText("", "", "code");
          case COLOCATED -> choices.drawText("", "", "tenant, code");
          case OVERLAPPING -> choices.drawText("", "code", "code", "tenant, code", "a");
        };
    uniqueKey = primaryKey.isEmpty() ? "code" : uniqueKey;
    boolean requiresA = choices.drawChance(layout == Layout.COLOCATED ? 80 : 5);
    createStatements.add(
        """
        CREATE TABLE %s (uid bigint, tenant int, id int, code int, a int%s, b int, tag bigint, \
        total int DEFAULT 0, body text%s%s)"""
            .formatted(
                getTableName(table),
                requiresA ? " NOT NULL" : "",
                primaryKey.isEmpty() ? "" : ", PRIMARY KEY (" + primaryKey + ")",
                uniqueKey.isEmpty() ? "" : ", UNIQUE (" + uniqueKey + ")"));
    keysByTable.add(
        Stream.of(primaryKey, uniqueKey)
            .filter(key -> !key.isEmpty())
            .map(ConstraintSchema::splitColumns)
            .toList());
    nullableColumnsByTable.add(
        requiresA || splitColumns(primaryKey).contains("a") ? List.of("b") : List.of("a", "b"));
  }

  /** {@code index} counts the references of {@code child}. */
  private void drawReference(int child, int index, int parent) {
    List<String> parentColumns = choices.drawElement(getKeys(parent));
    String ownColumn = index == 0 || index == 2 ? "a" : "b";
    String columns =
        switch (layout) {
          case SEPARATE -> ownColumn;
          case COLOCATED ->
              List.of("tenant", "tenant, " + ownColumn, "tenant, a, b")
                  .get(parentColumns.size() - 1);
          case OVERLAPPING ->
              parentColumns.size() == 1
                  ? choices.drawText("a", "a", "b", "b", "id", "code")
                  : choices.drawText("tenant, a", "tenant, b", "a, b");
        };
    references.add(new Reference(child, splitColumns(columns), parent, parentColumns));
  }

  private static List<String> splitColumns(String columns) {
    return List.of(columns.split(", "));
  }
}
