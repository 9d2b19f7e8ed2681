package io.kindb.bench.differential;

import io.kindb.bench.differential.CatalogSnapshot.Definition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Derives the schema after DDL from the reference's catalog. The tester therefore has no model of
 * its own of what DDL, a savepoint or an error does.
 */
record SchemaParser(CatalogSnapshot catalog) {
  private static final String ACTION = "(CASCADE|RESTRICT|SET NULL(?: \\([^)]*\\))?)";
  private static final Pattern FOREIGN_KEY =
      Pattern.compile(
          "FOREIGN KEY \\(([^)]*)\\) REFERENCES (\\w+)\\(([^)]*)\\)( MATCH FULL)?"
              + ("(?: ON UPDATE " + ACTION + ")?(?: ON DELETE " + ACTION + ")?")
              + " ?(DEFERRABLE(?: INITIALLY DEFERRED)?)?");

  SchemaSpec parseSchema() {
    return new SchemaSpec(
        catalog.columns().stream()
            .map(CatalogSnapshot.Column::table)
            .distinct()
            .map(this::parseTable)
            .toList(),
        selectConstraints("FOREIGN KEY").map(this::parseForeignKey).toList(),
        Stream.concat(
                catalog.constraints().stream()
                    .filter(constraint -> constraint.sql().matches("CHECK.*|UNIQUE.*DEFERRABLE.*"))
                    .map(SchemaParser::formatAddition),
                catalog.triggers().stream()
                    .map(trigger -> trigger.sql().replace(" ON public.", " ON ")))
            .toList(),
        catalog.indexes().stream()
            .filter(index -> !isUniqueKey(index) && !isDeferrable(index))
            .map(index -> index.sql().replace(" ON public.", " ON "))
            .toList());
  }

  /** A UNIQUE constraint gets a new name, since the table's unnamed keys may have taken its own. */
  private static String formatAddition(CatalogSnapshot.Definition constraint) {
    String nameClause =
        constraint.sql().startsWith("CHECK") ? "CONSTRAINT " + constraint.name() + " " : "";
    return "ALTER TABLE %s ADD %s%s".formatted(constraint.table(), nameClause, constraint.sql());
  }

  private TableSpec parseTable(String table) {
    Optional<Definition> primaryKey =
        selectConstraints("PRIMARY KEY").filter(key -> key.table().equals(table)).findFirst();
    return new TableSpec(
        table,
        listColumns(table),
        primaryKey.map(this::parseKey).orElse(List.of()),
        catalog.indexes().stream()
            .filter(
                index -> index.table().equals(table) && isUniqueKey(index) && !isDeferrable(index))
            .filter(index -> primaryKey.filter(key -> key.name().equals(index.name())).isEmpty())
            .map(this::parseKey)
            .toList());
  }

  private boolean isDeferrable(Definition index) {
    return selectConstraints("UNIQUE")
        .anyMatch(key -> key.name().equals(index.name()) && key.sql().contains("DEFERRABLE"));
  }

  /** Returns whether {@code index} is unique and has only columns. */
  private static boolean isUniqueKey(Definition index) {
    return index.sql().matches("CREATE UNIQUE [^(]*\\([\\w, ]*\\)");
  }

  private List<ColumnSpec> parseKey(Definition key) {
    return findColumns(
        key.table(), key.sql().substring(key.sql().indexOf('(') + 1, key.sql().indexOf(')')));
  }

  private ForeignKeySpec parseForeignKey(Definition key) {
    Matcher matcher = FOREIGN_KEY.matcher(key.sql());
    if (!matcher.lookingAt()) {
      throw new IllegalStateException("cannot parse the foreign key " + key);
    }
    return new ForeignKeySpec(
        key.name(),
        key.table(),
        findColumns(key.table(), matcher.group(1)),
        matcher.group(2),
        findColumns(matcher.group(2), matcher.group(3)),
        matcher.group(4) != null,
        Objects.toString(matcher.group(6), ForeignKeySpec.NO_ACTION),
        Objects.toString(matcher.group(5), ForeignKeySpec.NO_ACTION),
        Objects.toString(matcher.group(7), ""));
  }

  private Stream<Definition> selectConstraints(String keyword) {
    return catalog.constraints().stream()
        .filter(constraint -> constraint.sql().startsWith(keyword));
  }

  private List<ColumnSpec> findColumns(String table, String names) {
    List<ColumnSpec> columns = listColumns(table);
    return Stream.of(names.split(", "))
        .map(
            name ->
                columns.stream()
                    .filter(column -> column.name().equals(name))
                    .findFirst()
                    .orElseThrow())
        .toList();
  }

  /** Omits a sequence's default, so that no insert uses it: the systems' values would differ. */
  private List<ColumnSpec> listColumns(String table) {
    return catalog.columns().stream()
        .filter(column -> column.table().equals(table))
        .map(
            column ->
                new ColumnSpec(
                    column.name(),
                    ValueType.parseName(column.type()),
                    column.notNull(),
                    column.defaultValue().isEmpty() || column.defaultValue().startsWith("nextval")
                        ? ""
                        : column.isGenerated()
                            ? "GENERATED ALWAYS AS (" + column.defaultValue() + ") STORED"
                            : "DEFAULT " + column.defaultValue()))
        .toList();
  }
}
