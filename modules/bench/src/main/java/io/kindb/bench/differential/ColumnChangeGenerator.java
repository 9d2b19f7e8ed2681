package io.kindb.bench.differential;

import static io.kindb.bench.differential.MigrationGenerator.createChanges;

import io.kindb.bench.comparison.Choices;
import java.util.List;

/** Generates the migrations that add, drop, rename or alter a column of {@code table}. */
record ColumnChangeGenerator(Choices choices, TableSpec table) {
  /** Generated queries name these, so they keep their names and their kind of type. */
  private static final List<String> REQUIRED_COLUMNS = List.of("id", "amount", "label");

  private static final List<ValueType> NUMBER_TYPES =
      List.of(ValueType.SMALLINT, ValueType.INTEGER, ValueType.BIGINT, ValueType.NUMERIC);

  /** Volatile, but with the same value on both systems. */
  private static final String VOLATILE_DEFAULT = "DEFAULT (random() * 0)::integer + 5";

  List<TestStatement> generateMigration() {
    ColumnSpec column = choices.drawElement(table.columns());
    return switch (choices.drawInteger(0, 9)) {
      case 0, 1 -> createChanges(formatAlter(generateAddition()));
      case 2 -> generateRequiredColumn();
      case 3 -> createChanges(formatAlter(generateRemoval()));
      case 4 ->
          createChanges(
              formatAlter("RENAME COLUMN " + drawOptionalName() + " TO " + drawNewName()));
      case 5 -> generateReplacement(column);
      case 6, 7 -> createChanges(formatAlter(generateTypeChange(column)));
      case 8 -> createChanges(formatAlter(generateOptionChange(column)));
      default ->
          createChanges(
              formatAlter(
                  generateAddition()
                      + ", "
                      + choices.drawText(generateRemoval(), generateOptionChange(column))));
    };
  }

  private String generateAddition() {
    ValueType type = choices.drawElement(List.of(ValueType.values()));
    String defaultClause =
        type.isInteger() && choices.drawPercent(40)
            ? VOLATILE_DEFAULT
            : "DEFAULT " + drawLiteral(type);
    return "ADD COLUMN %s%s %s %s"
        .formatted(
            choices.drawText("", "", "IF NOT EXISTS "),
            drawNewName(),
            type.formatName(),
            choices.drawText(
                "",
                "",
                defaultClause,
                defaultClause,
                "NOT NULL " + defaultClause,
                "NOT NULL",
                "UNIQUE"));
  }

  /** Adds a column, fills it and makes it NOT NULL. */
  private List<TestStatement> generateRequiredColumn() {
    String name = drawNewName();
    return List.of(
        new TestStatement.SchemaChange(formatAlter("ADD COLUMN " + name + " bigint")),
        new TestStatement.Update(
            table.name(),
            name + " = " + choices.drawText("3", "coalesce(amount, 0)", "amount"),
            "true",
            ""),
        new TestStatement.SchemaChange(formatAlter("ALTER COLUMN " + name + " SET NOT NULL")));
  }

  private String generateRemoval() {
    return "DROP COLUMN "
        + choices.drawText("", "IF EXISTS ")
        + drawOptionalName()
        + choices.drawText("", " CASCADE");
  }

  /** Replaces a column with a new one of the same name and values. */
  private List<TestStatement> generateReplacement(ColumnSpec column) {
    String oldName = "old_" + choices.drawInteger(0, 99);
    return List.of(
        new TestStatement.SchemaChange(
            formatAlter("RENAME COLUMN " + column.name() + " TO " + oldName)),
        new TestStatement.SchemaChange(
            formatAlter("ADD COLUMN " + column.name() + " " + column.type().formatName())),
        new TestStatement.Update(table.name(), column.name() + " = " + oldName, "true", ""),
        new TestStatement.SchemaChange(formatAlter("DROP COLUMN " + oldName + " CASCADE")));
  }

  private String generateTypeChange(ColumnSpec column) {
    ValueType type =
        choices.drawElement(
            switch (column.name()) {
              case "amount" -> NUMBER_TYPES;
              case "label" -> List.of(ValueType.TEXT, ValueType.VARCHAR);
              default ->
                  column.type().isInteger() && choices.drawPercent(70)
                      ? NUMBER_TYPES
                      : List.of(ValueType.values());
            });
    // PostgreSQL fails with XX000 if a foreign key's enum column is given its own type.
    if (type == ValueType.CASE_ENUM && column.type() == type) {
      type = ValueType.TEXT;
    }
    String conversion =
        choices.drawText(
            "",
            " USING %s::text::%s".formatted(column.name(), type.formatName()),
            type.isInteger() && column.type().isInteger() ? " USING " + column.name() + " + 1" : "",
            type.isInteger() ? " USING length(" + column.name() + "::text)" : "");
    return "ALTER COLUMN " + column.name() + " TYPE " + type.formatName() + conversion;
  }

  private String generateOptionChange(ColumnSpec column) {
    return "ALTER COLUMN "
        + column.name()
        + " "
        + choices.drawText(
            "SET NOT NULL",
            "DROP NOT NULL",
            "DROP DEFAULT",
            "SET DEFAULT " + drawLiteral(column.type()));
  }

  private String formatAlter(String action) {
    return MigrationGenerator.formatAlter(table, action);
  }

  private String drawOptionalName() {
    List<String> names =
        table.columns().stream()
            .map(ColumnSpec::name)
            .filter(name -> !REQUIRED_COLUMNS.contains(name))
            .toList();
    return names.isEmpty() ? drawNewName() : choices.drawElement(names);
  }

  private String drawNewName() {
    return "added" + choices.drawInteger(0, 5);
  }

  private String drawLiteral(ValueType type) {
    return type.formatLiteral(type.createValue(choices.drawInteger(1, 40)));
  }
}
