package io.kindb.bench.differential;

import static io.kindb.bench.differential.MigrationGenerator.createChanges;
import static io.kindb.bench.differential.MigrationGenerator.formatAlter;

import io.kindb.bench.comparison.Choices;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the migrations of views, generated columns, GIN indexes, other index options,
 * deferrable UNIQUE constraints and triggers.
 */
record FeatureGenerator(
    Choices choices, String namePrefix, SchemaSpec schema, CatalogSnapshot catalog) {
  /** The objects that all cases share. */
  static final List<String> SHARED_OBJECTS =
      List.of(
          ValueType.CREATE_ENUM,
          "CREATE DOMAIN case_domain AS integer CHECK (VALUE <> 13)",
          "CREATE EXTENSION IF NOT EXISTS pg_trgm",
          "CREATE EXTENSION IF NOT EXISTS btree_gin",
          """
      CREATE FUNCTION case_double(value numeric) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT 2 * value'""",
          """
      CREATE FUNCTION case_clamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
      IF NEW.amount > 35 THEN NEW.amount := 35; END IF; RETURN NEW; END $$""",
          """
      CREATE FUNCTION case_log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
      EXECUTE format('INSERT INTO %I (id, label) VALUES ($1, $2)', TG_ARGV[0]) \
      USING length(coalesce(OLD.id::text, NEW.id::text)), TG_OP || TG_TABLE_NAME; RETURN NULL; END $$""");

  /** The end of the name of the table that triggers write. No other statement does. */
  static final String LOG_SUFFIX = "log";

  List<TestStatement> generateMigration(TableSpec table) {
    return switch (choices.drawInteger(0, 10)) {
      case 0, 1 -> createChanges(generateView(table));
      case 2 -> createChanges(generateViewChange());
      case 3, 4 -> createChanges(formatAlter(table, generateGeneratedColumn()));
      case 5, 6 -> createChanges(generateGinIndex(table));
      case 7 -> generateUniqueIndex(table);
      case 8 ->
          createChanges(
              formatAlter(
                  table,
                  "ADD UNIQUE (%s) DEFERRABLE%s"
                      .formatted(
                          choices.drawText("label", "amount, label"),
                          choices.drawText("", " INITIALLY DEFERRED"))));
      default -> generateTriggerChange(table);
    };
  }

  TestStatement generateViewQuery() {
    return new TestStatement.Query(
        choices
            .drawText(
                "SELECT * FROM %s",
                "SELECT * FROM %s WHERE amount > 20",
                "SELECT label, sum(case_double(amount)) FROM %s GROUP BY label")
            .formatted(choices.drawElement(catalog.listViewNames())),
        false);
  }

  private String generateView(TableSpec table) {
    String query =
        choices
            .drawText(
                "SELECT * FROM %s",
                "SELECT amount, label FROM %s WHERE amount < 30",
                "SELECT count(*) AS amount, label FROM %s GROUP BY label")
            .formatted(table.name());
    if (!schema.foreignKeys().isEmpty() && choices.drawPercent(30)) {
      ForeignKeySpec key = choices.drawElement(schema.foreignKeys());
      query =
          "SELECT c.amount, p.label FROM %s c LEFT JOIN %s p ON %s"
              .formatted(key.table(), key.parentTable(), key.formatJoinCondition("c", "p"));
    } else if (choices.drawPercent(20)) {
      return "CREATE VIEW %s AS SELECT amount, label FROM %s"
          .formatted(drawName("view"), drawName("view"));
    }
    return "CREATE %sVIEW %s AS %s"
        .formatted(choices.drawText("", "OR REPLACE "), drawName("view"), query);
  }

  private String generateViewChange() {
    return choices
        .drawText("DROP VIEW %s", "DROP VIEW IF EXISTS %s CASCADE", "ALTER VIEW %s RENAME TO %s")
        .formatted(drawName("view"), drawName("view"));
  }

  private String generateGeneratedColumn() {
    return "ADD COLUMN derived%d %s STORED%s"
        .formatted(
            choices.drawInteger(0, 3),
            choices.drawText(
                "bigint GENERATED ALWAYS AS (amount * 2)",
                "text GENERATED ALWAYS AS (upper(label))",
                "boolean GENERATED ALWAYS AS (amount > length(label))",
                "integer GENERATED ALWAYS AS (100 / nullif(amount, 0))"),
            choices.drawText("", "", "", " NOT NULL", " UNIQUE"));
  }

  private String generateGinIndex(TableSpec table) {
    var keys = new ArrayList<>(List.of("label gin_trgm_ops", "to_tsvector('simple', label)"));
    table.columns().stream()
        .filter(
            column -> column.type() == ValueType.INTEGER_ARRAY || column.type() == ValueType.JSONB)
        .forEach(column -> keys.add(column.name()));
    List<String> scopes =
        table.columns().stream()
            .filter(column -> column.type().isInteger())
            .map(column -> column.name() + ", ")
            .toList();
    return "CREATE INDEX %s ON %s USING gin (%s%s)%s"
        .formatted(
            drawName("index"),
            table.name(),
            scopes.isEmpty() || choices.drawPercent(50) ? "" : choices.drawElement(scopes),
            choices.drawElement(keys),
            choices.drawText("", "", " WHERE amount > 20"));
  }

  private List<TestStatement> generateUniqueIndex(TableSpec table) {
    boolean isAdopted = choices.drawPercent(30);
    // An existing index of that name could have NULLS NOT DISTINCT, which no constraint can adopt.
    String name = drawName(isAdopted ? "adopted" : "index");
    String create =
        "CREATE UNIQUE INDEX %s ON %s (%s)"
            .formatted(
                name, table.name(), choices.drawText("label", "amount, label", "id, amount"));
    return isAdopted
        ? createChanges(
            create,
            formatAlter(
                table,
                "ADD CONSTRAINT %s UNIQUE USING INDEX %s".formatted(drawName("constraint"), name)))
        : createChanges(create + choices.drawText(" INCLUDE (id)", " NULLS NOT DISTINCT"));
  }

  /** No trigger observes the order of rows, or how many referential actions update one. */
  private List<TestStatement> generateTriggerChange(TableSpec table) {
    String log = namePrefix + LOG_SUFFIX;
    return switch (choices.drawInteger(0, 4)) {
      case 0 ->
          createChanges(
              "DROP TRIGGER IF EXISTS %s ON %s"
                  .formatted(choices.drawText("clamp", "log"), table.name()));
      case 1, 2 ->
          createChanges(
              "CREATE TRIGGER clamp BEFORE INSERT OR UPDATE OF amount ON %s FOR EACH ROW EXECUTE FUNCTION case_clamp()"
                  .formatted(table.name()));
      default ->
          createChanges(
              "CREATE TABLE IF NOT EXISTS %s (id integer, amount integer, label text)"
                  .formatted(log),
              "CREATE TRIGGER log AFTER %s ON %s FOR EACH ROW EXECUTE FUNCTION case_log('%s')"
                  .formatted(choices.drawText("DELETE", "INSERT OR DELETE"), table.name(), log));
    };
  }

  private String drawName(String kind) {
    return namePrefix + kind + choices.drawInteger(0, 3);
  }
}
