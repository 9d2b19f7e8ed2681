package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.comparison.ResultRow;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates literals and conditions for the next statement. It draws mostly on the current rows, so
 * that most references find a parent and most conditions match something.
 */
record ValueGenerator(Choices choices, SchemaSpec schema, Contents contents) {
  private static final int MAX_ORDINAL = 40;
  private static final int TENANT_COUNT = 2;

  /** Returns a literal that is unrelated to the current rows. */
  String generateLiteral(ColumnSpec column) {
    if (choices.drawPercent(column.notNull() ? 1 : 15)) {
      return "NULL";
    }
    int limit = column.name().endsWith(SchemaGenerator.TENANT_COLUMN) ? TENANT_COUNT : MAX_ORDINAL;
    return column.type().formatLiteral(column.type().createValue(choices.drawInteger(1, limit)));
  }

  /** Returns literals for {@code columns}, usually from one existing row of {@code table}. */
  List<String> generateExistingLiterals(TableSpec table, List<ColumnSpec> columns) {
    List<ResultRow> rows = contents.getRows(table.name());
    if (rows.isEmpty() || choices.drawPercent(4)) {
      return columns.stream().map(this::generateLiteral).toList();
    }
    return table.formatLiterals(choices.drawElement(rows), columns);
  }

  /**
   * Sets the columns of {@code key} in {@code literals}, usually to a parent that fits the rest.
   */
  void assignReference(ForeignKeySpec key, Map<ColumnSpec, String> literals) {
    ColumnSpec last = key.columns().getLast();
    if (!last.notNull()
        && choices.drawPercent(contents.getRows(key.parentTable()).isEmpty() ? 90 : 15)) {
      key.columns().stream()
          .filter(column -> !column.notNull())
          .forEach(column -> literals.put(column, "NULL"));
      return;
    }
    TableSpec parent = schema.getTable(key.parentTable());
    String tenant = literals.get(key.columns().getFirst());
    List<String> parentKey = generateExistingLiterals(parent, key.parentColumns());
    for (int attempt = 0;
        attempt < 5 && tenant != null && !tenant.equals(parentKey.getFirst());
        attempt++) {
      parentKey = generateExistingLiterals(parent, key.parentColumns());
    }
    for (int index = 0; index < parentKey.size(); index++) {
      literals.put(key.columns().get(index), parentKey.get(index));
    }
  }

  /**
   * Returns a condition on {@code table}, by key, by foreign key or on any column.
   *
   * @param qualifier the alias and dot that precede each column, or an empty text
   */
  String generateCondition(TableSpec table, String qualifier) {
    List<ForeignKeySpec> foreignKeys = schema.listForeignKeysOf(table);
    int kind = choices.drawInteger(0, 9);
    if (kind < 5) {
      return generateEquality(table, table.drawKey(choices), qualifier);
    }
    if (kind < 7 && !foreignKeys.isEmpty()) {
      return generateEquality(table, choices.drawElement(foreignKeys).columns(), qualifier);
    }
    if (kind == 7 && choices.drawPercent(50)) {
      return choices
          .drawText(
              "upper(%slabel) = 'K%d'",
              "%samount + 1 = %d", "%samount > %d", "%1$slabel = 'k%2$d' AND %1$samount > 20")
          .formatted(qualifier, choices.drawInteger(1, MAX_ORDINAL));
    }
    if (kind == 8 && choices.drawPercent(50)) {
      return generateSearch(table, qualifier);
    }
    String predicate = generatePredicate(table, qualifier);
    return choices.drawPercent(60)
        ? predicate
        : "("
            + predicate
            + choices.drawText(" AND ", " OR ", " AND NOT ")
            + generatePredicate(table, qualifier)
            + ")";
  }

  /** Returns a condition that a GIN index can serve, often with an equality on its scope. */
  private String generateSearch(TableSpec table, String qualifier) {
    String search =
        table.columns().stream()
            .filter(column -> column.type() == ValueType.JSONB && choices.drawPercent(50))
            .map(
                column ->
                    qualifier
                        + column.name()
                        + " @> "
                        + generateExistingLiterals(table, List.of(column)).getFirst())
            .findFirst()
            .orElse(
                choices
                    .drawText(
                        "%slabel ILIKE 'K%d%%'",
                        "%slabel %% 'k%d'", "to_tsvector('simple', %slabel) @@ 'k%d:* | k30'")
                    .formatted(qualifier, choices.drawInteger(1, 4)));
    return search
        + choices.drawText(
            "",
            " AND " + qualifier + "amount > 20",
            " AND "
                + generateEquality(
                    table, List.of(choices.drawElement(table.columns())), qualifier));
  }

  private String generateEquality(TableSpec table, List<ColumnSpec> columns, String qualifier) {
    List<String> literals = generateExistingLiterals(table, columns);
    return IntStream.range(0, columns.size())
        .mapToObj(index -> qualifier + columns.get(index).name() + " = " + literals.get(index))
        .collect(Collectors.joining(" AND "));
  }

  private String generatePredicate(TableSpec table, String qualifier) {
    ColumnSpec column = choices.drawElement(table.columns());
    Supplier<String> literal = () -> generateExistingLiterals(table, List.of(column)).getFirst();
    return qualifier
        + column.name()
        + switch (choices.drawInteger(0, 6)) {
          case 0 -> choices.drawText(" IS NULL", " IS NOT NULL");
          case 1, 2 ->
              choices.drawText(" IN (", " IN (", " NOT IN (")
                  + choices.drawList(1, 4, literal)
                  + ")";
          case 3 -> " BETWEEN " + literal.get() + " AND " + literal.get();
          case 4 ->
              column.type() == ValueType.INTEGER_ARRAY
                  ? choices.drawText(" && ", " @> ", " <@ ") + literal.get()
                  : " = ANY (ARRAY[%s]::%s[])"
                      .formatted(
                          choices.drawList(1, 3, literal),
                          column.type() == ValueType.CASE_DOMAIN
                              ? ValueType.INTEGER
                              : column.type());
          default ->
              choices.drawText(" = ", " < ", " >= ", " <> ", " IS DISTINCT FROM ") + literal.get();
        };
  }
}
