package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.differential.CatalogSnapshot.Definition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Generates a migration: one schema change, or the few statements that a migration tool writes for
 * one purpose. Names come from small sets, so dropped names are reused and some statements fail.
 */
record MigrationGenerator(
    Choices choices,
    String namePrefix,
    SchemaSpec schema,
    CatalogSnapshot catalog,
    boolean inTransaction) {
  private static final int MAX_TABLE_INDEX = 7;

  List<TestStatement> generateMigration() {
    TableSpec table = choices.drawElement(schema.listWritableTables());
    return switch (choices.drawInteger(0, 27)) {
      case 20, 21, 22, 23, 24, 25, 26 ->
          new FeatureGenerator(choices, namePrefix, schema, catalog).generateMigration(table);
      case 27 ->
          createChanges(
              "CREATE TABLE %s AS SELECT id, amount, label FROM %s WHERE amount > 10"
                  .formatted(drawTableName(), table.name()));
      case 0, 1 -> createChanges(generateIndex(table));
      case 2 -> generateIndexChange(table);
      case 3 -> createChanges(formatAlter(table, generateConstraint(table)));
      case 4, 5 -> generateConstraintChange(table);
      case 6, 7 -> generateForeignKey(table);
      case 8 -> generateActionChange(table);
      case 9 -> generatePrimaryKeyChange(table);
      case 10 -> createChanges(generateCreateTable(table));
      case 11 -> generateTableChange(table);
      case 12 -> generateTruncate(table);
      default -> new ColumnChangeGenerator(choices, table).generateMigration();
    };
  }

  static List<TestStatement> createChanges(String... statements) {
    return Stream.of(statements).<TestStatement>map(TestStatement.SchemaChange::new).toList();
  }

  static String formatAlter(TableSpec table, String action) {
    return "ALTER TABLE " + table.name() + " " + action;
  }

  private String generateIndex(TableSpec table) {
    if (choices.drawPercent(30)) {
      return SchemaGenerator.generateComputedIndex(choices, drawName("index"), table);
    }
    return "CREATE %sINDEX %s ON %s (%s)"
        .formatted(
            choices.drawText("", "", "UNIQUE "),
            choices.drawText("", drawName("index"), "IF NOT EXISTS " + drawName("index")),
            table.name(),
            drawColumnNames(table));
  }

  private List<TestStatement> generateIndexChange(TableSpec table) {
    List<Definition> indexes =
        catalog.indexes().stream()
            .filter(
                index ->
                    catalog.constraints().stream()
                        .noneMatch(key -> key.name().equals(index.name())))
            .toList();
    if (indexes.isEmpty()) {
      return createChanges("DROP INDEX " + choices.drawText("", "IF EXISTS ") + drawName("index"));
    }
    String name = choices.drawElement(indexes).name();
    return switch (choices.drawInteger(0, 3)) {
      case 0 -> createChanges("ALTER INDEX " + name + " RENAME TO " + drawName("index"));
      case 1 ->
          createChanges(
              "DROP INDEX " + name,
              "CREATE INDEX %s ON %s (%s)".formatted(name, table.name(), drawColumnNames(table)));
      default -> createChanges("DROP INDEX " + name + drawCascade());
    };
  }

  private String generateConstraint(TableSpec table) {
    String definition =
        choices.drawPercent(50)
            ? "UNIQUE (" + drawColumnNames(table) + ")"
            : "CHECK ("
                + choices.drawText("amount < 40", "amount < 60", "amount <> 7", "label <> 'k3'")
                + ")";
    return "ADD " + choices.drawText("", "CONSTRAINT " + drawName("constraint") + " ") + definition;
  }

  private List<TestStatement> generateConstraintChange(TableSpec table) {
    List<String> names =
        catalog.constraints().stream()
            .filter(
                constraint ->
                    constraint.table().equals(table.name())
                        && !constraint.sql().startsWith("PRIMARY"))
            .map(Definition::name)
            .toList();
    String name = names.isEmpty() ? drawName("constraint") : choices.drawElement(names);
    return createChanges(
        formatAlter(
            table,
            choices.drawPercent(25)
                ? "RENAME CONSTRAINT " + name + " TO " + drawName("constraint")
                : "DROP CONSTRAINT " + choices.drawText("", "IF EXISTS ") + name + drawCascade()));
  }

  /** Adds a column, fills it with keys that mostly exist, and makes it a reference. */
  private List<TestStatement> generateForeignKey(TableSpec table) {
    TableSpec parent = choices.drawElement(schema.listWritableTables());
    ColumnSpec target = parent.drawKey(choices).getLast();
    String column = "ref" + choices.drawInteger(0, 5);
    String reference =
        "REFERENCES %s (%s) ON DELETE %s"
            .formatted(
                parent.name(),
                target.name(),
                choices.drawText("CASCADE", "CASCADE", "SET NULL", "RESTRICT", "NO ACTION"));
    String addColumn =
        formatAlter(table, "ADD COLUMN " + column + " " + target.type().formatName());
    if (choices.drawPercent(25)) {
      return createChanges(addColumn + " " + reference);
    }
    var statements = new ArrayList<>(createChanges(addColumn));
    String value =
        choices.drawPercent(15)
            ? target.type().formatLiteral(target.type().createValue(choices.drawInteger(1, 40)))
            : "(SELECT p.%s FROM %s p ORDER BY 1 LIMIT 1 OFFSET %d)"
                .formatted(target.name(), parent.name(), choices.drawInteger(0, 3));
    statements.add(
        new TestStatement.Update(
            table.name(), column + " = " + value, choices.drawText("true", "amount > 10"), ""));
    String name = drawName("reference");
    String addKey =
        formatAlter(
            table, "ADD CONSTRAINT %s FOREIGN KEY (%s) %s".formatted(name, column, reference));
    // Outside a transaction a failed validation would leave rows that violate the key, whose
    // updates deliberately differ.
    statements.addAll(
        inTransaction && choices.drawPercent(30)
            ? createChanges(
                addKey + " NOT VALID", formatAlter(table, "VALIDATE CONSTRAINT " + name))
            : createChanges(addKey));
    if (choices.drawPercent(50)) {
      statements.addAll(createChanges("CREATE INDEX ON %s (%s)".formatted(table.name(), column)));
    }
    return statements;
  }

  private List<TestStatement> generateActionChange(TableSpec table) {
    List<ForeignKeySpec> keys = schema.listForeignKeysOf(table);
    if (keys.isEmpty()) {
      return generateForeignKey(table);
    }
    ForeignKeySpec key = choices.drawElement(keys);
    String drop = formatAlter(table, "DROP CONSTRAINT " + key.name());
    String add =
        "ADD CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s"
            .formatted(
                key.name(),
                ColumnSpec.joinNames(key.columns()),
                key.parentTable(),
                ColumnSpec.joinNames(key.parentColumns()),
                choices.drawText("CASCADE", "CASCADE", "RESTRICT", "NO ACTION"));
    return choices.drawPercent(50)
        ? createChanges(drop + ", " + add)
        : createChanges(drop, formatAlter(table, add));
  }

  private List<TestStatement> generatePrimaryKeyChange(TableSpec table) {
    String add =
        "ADD PRIMARY KEY ("
            + choices.drawText("id", "id", "id, amount", drawColumnNames(table))
            + ")";
    Optional<String> drop =
        catalog.constraints().stream()
            .filter(
                constraint ->
                    constraint.table().equals(table.name())
                        && constraint.sql().startsWith("PRIMARY"))
            .map(
                constraint ->
                    formatAlter(table, "DROP CONSTRAINT " + constraint.name() + drawCascade()))
            .findFirst();
    if (drop.isEmpty()) {
      return createChanges(formatAlter(table, add));
    }
    return switch (choices.drawInteger(0, 3)) {
      case 0 -> createChanges(drop.get());
      case 1 -> createChanges(drop.get() + ", " + add);
      default -> createChanges(drop.get(), formatAlter(table, add));
    };
  }

  private String generateCreateTable(TableSpec parent) {
    ColumnSpec target = parent.drawKey(choices).getLast();
    String reference =
        ", owner %s REFERENCES %s (%s) ON DELETE %s"
            .formatted(
                target.type().formatName(),
                parent.name(),
                target.name(),
                choices.drawText("CASCADE", "SET NULL", "RESTRICT"));
    return "CREATE TABLE %s%s (id %s, amount integer, label text%s%s)"
        .formatted(
            choices.drawText("", "", "IF NOT EXISTS "),
            drawTableName(),
            choices.drawText("bigint PRIMARY KEY", "serial PRIMARY KEY", "integer"),
            choices.drawText("", "", " UNIQUE"),
            choices.drawText("", reference, reference));
  }

  private List<TestStatement> generateTableChange(TableSpec table) {
    String otherName = drawTableName();
    int kind = choices.drawInteger(0, 3);
    if (kind == 0 && schema.listWritableTables().size() > 2) {
      return createChanges("DROP TABLE " + table.name() + drawCascade());
    }
    if (kind == 1) {
      return createChanges(formatAlter(table, "RENAME TO " + otherName));
    }
    boolean isNameFree =
        schema.tables().stream().noneMatch(other -> other.name().equals(otherName));
    return isNameFree
        ? generateTableCopy(table, otherName)
        : createChanges(generateCreateTable(table));
  }

  /** Replaces a table with a copy of it. */
  private List<TestStatement> generateTableCopy(TableSpec table, String copyName) {
    var copy = new TableSpec(copyName, table.columns(), table.primaryKey(), List.of());
    return List.of(
        new TestStatement.SchemaChange(copy.formatCreate()),
        new TestStatement.Query(
            "INSERT INTO " + copyName + " SELECT * FROM " + table.name(), false),
        new TestStatement.SchemaChange("DROP TABLE " + table.name() + " CASCADE"),
        new TestStatement.SchemaChange(formatAlter(copy, "RENAME TO " + table.name())));
  }

  private List<TestStatement> generateTruncate(TableSpec table) {
    String other =
        choices.drawPercent(20)
            ? ", " + choices.drawElement(schema.listWritableTables()).name()
            : "";
    return createChanges("TRUNCATE " + table.name() + other + drawCascade());
  }

  private String drawColumnNames(TableSpec table) {
    return ColumnSpec.joinNames(
        Stream.generate(() -> choices.drawElement(table.columns()))
            .limit(choices.drawInteger(1, 2))
            .distinct()
            .toList());
  }

  private String drawTableName() {
    return namePrefix + "t" + choices.drawInteger(0, MAX_TABLE_INDEX);
  }

  private String drawName(String kind) {
    return namePrefix + kind + choices.drawInteger(0, 9);
  }

  private String drawCascade() {
    return choices.drawText("", " CASCADE");
  }
}
