package io.kindb.bench.differential;

import static io.kindb.bench.differential.ForeignKeySpec.CASCADE;
import static io.kindb.bench.differential.ForeignKeySpec.NO_ACTION;
import static io.kindb.bench.differential.ForeignKeySpec.RESTRICT;
import static io.kindb.bench.differential.ForeignKeySpec.SET_NULL;

import io.kindb.bench.comparison.Choices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Generates a constraint graph. Parents are drawn freely among a few tables, which yields chains,
 * diamonds, self-references, cycles and parallel edges.
 *
 * <p>SET NULL applies only to columns that belong to one foreign key and to nothing else, since
 * KinDB refuses the other cases when the constraint is created (I9).
 */
final class SchemaGenerator {
  private static final List<ValueType> INTEGER_TYPES =
      List.of(ValueType.SMALLINT, ValueType.INTEGER, ValueType.BIGINT);
  static final List<String> COMPUTED_KEYS =
      List.of(
          "(upper(label))",
          "(amount) WHERE label IS NOT NULL",
          "(label) WHERE amount > 20",
          "((amount + 1), label) WHERE label <> 'k3'");

  static final String TENANT_COLUMN = "tenant";

  private final Choices choices;
  private final String namePrefix;
  private final List<TableSpec> tables = new ArrayList<>();
  private final List<ForeignKeySpec> foreignKeys = new ArrayList<>();

  private SchemaGenerator(Choices choices, String namePrefix) {
    this.choices = choices;
    this.namePrefix = namePrefix;
  }

  static SchemaSpec generateSchema(Choices choices, String namePrefix) {
    var generator = new SchemaGenerator(choices, namePrefix);
    int tableCount = choices.drawInteger(2, 5);
    int compositePercent = choices.drawElement(List.of(0, 30, 100));
    for (int index = 0; index < tableCount; index++) {
      generator.addTable(choices.drawPercent(compositePercent));
    }
    for (int index = 0; index < tableCount; index++) {
      for (int count = choices.drawInteger(index == 0 ? 0 : 1, 2); count > 0; count--) {
        generator.addForeignKey(index);
      }
    }
    return new SchemaSpec(
        generator.tables, generator.foreignKeys, List.of(), generator.generateIndexes());
  }

  private void addTable(boolean composite) {
    var primaryKey = new ArrayList<ColumnSpec>();
    if (composite) {
      primaryKey.add(new ColumnSpec(TENANT_COLUMN, choices.drawElement(INTEGER_TYPES), true, ""));
    }
    primaryKey.add(new ColumnSpec("id", drawKeyType(), true, ""));
    var columns = new ArrayList<>(primaryKey);
    var uniqueKeys = new ArrayList<List<ColumnSpec>>();
    if (choices.drawPercent(40)) {
      var code = new ColumnSpec("code", drawKeyType(), choices.drawPercent(30), "");
      columns.add(code);
      uniqueKeys.add(
          composite && choices.drawPercent(50)
              ? List.of(primaryKey.getFirst(), code)
              : List.of(code));
    }
    String amountOptions = choices.drawText("", "DEFAULT 7", "CHECK (amount < 40)");
    columns.add(
        new ColumnSpec(
            "amount", choices.drawElement(INTEGER_TYPES), choices.drawPercent(20), amountOptions));
    columns.add(
        new ColumnSpec("label", ValueType.TEXT, false, choices.drawText("", "DEFAULT 'k0'")));
    if (choices.drawPercent(50)) {
      columns.add(
          new ColumnSpec(
              "extra",
              choices.drawElement(
                  List.of(
                      ValueType.BOOLEAN,
                      ValueType.NUMERIC,
                      ValueType.INTEGER_ARRAY,
                      ValueType.JSONB,
                      ValueType.CASE_DOMAIN,
                      ValueType.CASE_ENUM)),
              false,
              ""));
    }
    tables.add(new TableSpec(namePrefix + "t" + tables.size(), columns, primaryKey, uniqueKeys));
  }

  private ValueType drawKeyType() {
    return choices.drawPercent(75)
        ? choices.drawElement(INTEGER_TYPES)
        : choices.drawElement(
            List.of(
                ValueType.TEXT,
                ValueType.TEXT,
                ValueType.UUID,
                ValueType.CASE_ENUM,
                ValueType.INTEGER_ARRAY));
  }

  private void addForeignKey(int tableIndex) {
    boolean acyclic = tableIndex > 0 && choices.drawPercent(75);
    TableSpec table = tables.get(tableIndex);
    TableSpec parent = choices.drawElement(acyclic ? tables.subList(0, tableIndex) : tables);
    List<ColumnSpec> parentColumns = parent.drawKey(choices);
    List<ColumnSpec> sharedColumns = drawSharedColumns(table, parentColumns, acyclic);
    var ownColumns = new ArrayList<ColumnSpec>();
    boolean notNull = acyclic && choices.drawPercent(25);
    for (ColumnSpec target : parentColumns.subList(sharedColumns.size(), parentColumns.size())) {
      String name = "r" + foreignKeys.size() + "_" + target.name();
      ValueType type =
          target.type().isInteger() ? choices.drawElement(INTEGER_TYPES) : target.type();
      ownColumns.add(new ColumnSpec(name, type, notNull, ""));
    }
    tables.set(
        tableIndex,
        new TableSpec(
            table.name(),
            concatenate(table.columns(), ownColumns),
            table.primaryKey(),
            table.uniqueKeys()));
    boolean nullable = !ownColumns.isEmpty() && (!notNull || choices.drawPercent(15));
    String setNull =
        sharedColumns.isEmpty()
            ? SET_NULL
            : SET_NULL + " (" + ColumnSpec.joinNames(ownColumns) + ")";
    foreignKeys.add(
        new ForeignKeySpec(
            namePrefix + "fk" + foreignKeys.size(),
            table.name(),
            concatenate(sharedColumns, ownColumns),
            parent.name(),
            parentColumns,
            ownColumns.size() > 1 && choices.drawPercent(40),
            drawAction(nullable ? setNull : CASCADE),
            drawAction(nullable && sharedColumns.isEmpty() ? SET_NULL : NO_ACTION),
            choices.drawPercent(80)
                ? ""
                : choices.drawText("DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED")));
  }

  /** Returns the primary-key columns that the foreign key reuses: none, the tenant, or all. */
  private List<ColumnSpec> drawSharedColumns(
      TableSpec table, List<ColumnSpec> parentColumns, boolean acyclic) {
    List<ColumnSpec> primaryKey = table.primaryKey();
    if (primaryKey.size() != parentColumns.size()) {
      return List.of();
    }
    ValueType type = primaryKey.getLast().type();
    ValueType parentType = parentColumns.getLast().type();
    boolean comparable = type == parentType || (type.isInteger() && parentType.isInteger());
    if (acyclic && comparable && choices.drawPercent(12)) {
      return primaryKey;
    }
    return primaryKey.size() > 1 && choices.drawPercent(60) ? primaryKey.subList(0, 1) : List.of();
  }

  private String drawAction(String alternative) {
    return choices.drawText(
        CASCADE, CASCADE, CASCADE, alternative, alternative, RESTRICT, NO_ACTION);
  }

  private List<String> generateIndexes() {
    var statements = new ArrayList<String>();
    for (TableSpec table : tables) {
      if (choices.drawPercent(35)) {
        statements.add(generateComputedIndex(choices, table.name() + "_computed", table));
      }
    }
    for (ForeignKeySpec key : foreignKeys) {
      if (choices.drawPercent(30)) {
        String columns =
            choices.drawText(ColumnSpec.joinNames(key.columns()), "amount", "label, amount");
        statements.add(
            "CREATE INDEX %s_idx ON %s (%s)".formatted(key.name(), key.table(), columns));
      }
    }
    return statements;
  }

  /** Returns a CREATE INDEX with an expression or a predicate. */
  static String generateComputedIndex(Choices choices, String name, TableSpec table) {
    return "CREATE %sINDEX %s ON %s %s"
        .formatted(
            choices.drawText("", "UNIQUE "),
            name,
            table.name(),
            choices.drawElement(COMPUTED_KEYS));
  }

  private static List<ColumnSpec> concatenate(List<ColumnSpec> first, List<ColumnSpec> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
