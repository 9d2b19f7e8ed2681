package io.kindb.simulator.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the statements of a migration block on the table {@code items}, and of its writers. */
final class RandomMigration {
  static final List<String> TABLE_NAMES =
      List.of("items", "renamed", "copies", "retired", "labels");

  /** {@code copy} leaves the table, which both parts call {@code %s}, under that name. */
  private record Template(String copy, String ending) {}

  private static final String COLUMNS = "(id int PRIMARY KEY, amount int DEFAULT 0, spare int)";
  private static final String BACKFILL =
      "ALTER TABLE %s ADD filled int DEFAULT 0; UPDATE %s SET filled = amount + 1 FILTER";
  private static final String COPY =
      "CREATE TABLE copies "
          + COLUMNS
          + "; INSERT INTO copies SELECT id, amount, spare FROM %s FILTER";

  private static final List<Template> TEMPLATES =
      List.of(
          new Template(BACKFILL, "ALTER TABLE %s ADD CHECK (filled >= 0) NOT VALID"),
          new Template(
              BACKFILL, "ALTER TABLE %s DROP amount; ALTER TABLE %s RENAME filled TO amount"),
          new Template(
              BACKFILL,
              "ALTER TABLE %s ALTER amount TYPE bigint USING filled; ALTER TABLE %s DROP filled"),
          new Template(BACKFILL, "UPDATE %s SET amount = NULL"),
          new Template(BACKFILL, "ALTER TABLE %s RENAME amount TO old_amount"),
          new Template("UPDATE %s SET spare = amount FILTER", "ALTER TABLE %s DROP amount"),
          new Template(
              "UPDATE %s SET amount = amount * 100 FILTER",
              "ALTER TABLE %s RENAME amount TO cents"),
          new Template("SELECT id, amount FROM %s FILTER ORDER BY id", "DROP TABLE %s"),
          new Template(COPY, "DROP TABLE %s; ALTER TABLE copies RENAME TO items"),
          new Template(COPY, "ALTER TABLE %s RENAME TO retired"),
          new Template(COPY, "ALTER TABLE %s DROP amount"),
          new Template(COPY, "TRUNCATE %s"),
          new Template(COPY, "DELETE FROM %s"),
          new Template(
              COPY, "DELETE FROM %s; INSERT INTO %s SELECT id, amount * 2, spare FROM copies"));

  private static final String RENAME = "ALTER TABLE items RENAME TO renamed";
  private static final List<String> FIRST_CHANGES =
      List.of(
          "LOCK TABLE items",
          RENAME,
          "ALTER TABLE items ADD unused int",
          "ALTER TABLE items ADD COLUMN IF NOT EXISTS spare int",
          "ALTER TABLE items DROP CONSTRAINT IF EXISTS absent",
          "CREATE INDEX IF NOT EXISTS items_pkey ON items (id)");

  private static final List<String> OPTIONAL_STEPS =
      List.of(
          "LOCK TABLE %s",
          "SELECT 1",
          "SAVEPOINT kept",
          "SET CONSTRAINTS ALL DEFERRED",
          "ALTER TABLE %s ALTER spare TYPE bigint USING spare + 0",
          "SAVEPOINT undone; LOCK TABLE %s; ROLLBACK TO undone",
          "SAVEPOINT undone; TRUNCATE %s; ROLLBACK TO undone",
          "SAVEPOINT undone; DELETE FROM %s; ROLLBACK TO undone",
          "SAVEPOINT undone; ALTER TABLE %s DROP amount; ROLLBACK TO undone");

  /** Each writer has the rows with the ids {@code %1$d} and {@code 1%1$d}, so writers commute. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO items (id, amount) VALUES (1%1$d, 77)",
          "INSERT INTO items (id) VALUES (1%1$d)",
          "INSERT INTO items (id, amount) VALUES (%1$d, 78) ON CONFLICT (id) DO UPDATE SET amount = 79",
          "UPDATE items SET amount = amount + 70 WHERE id = %1$d",
          "UPDATE items SET id = 1%1$d, amount = 76 WHERE id = %1$d",
          "DELETE FROM items WHERE id = %1$d",
          "DELETE FROM items WHERE id = %1$d; INSERT INTO items (id, amount, spare) VALUES (%1$d, %1$d, 9)");

  /** Each table has the added columns {@code first} and {@code second}. */
  private static final List<String> BACKFILL_ASSIGNMENTS =
      List.of(
          "first = amount + 1",
          "first = first + 1",
          "second = amount * 2",
          "second = first",
          "second = 5",
          "second = (SELECT count(*) FROM labels other WHERE other.id >= target.id)",
          "first = (SELECT max(amount) FROM items)",
          "first = coalesce(second, 3), second = first + amount");

  private static final List<String> BACKFILL_CONDITIONS =
      List.of(
          "true",
          "true",
          "true",
          "id = 1",
          "id IN (2, 11, 12)",
          "id < 2",
          "id >= 2",
          "amount > 50",
          "amount = 1",
          "second IS NULL");

  /** Steps at any position among the backfills. */
  private static final List<String> STEPS_BETWEEN_BACKFILLS =
      List.of(
          "SELECT 1",
          "CREATE INDEX ON items (amount)",
          "CREATE INDEX ON items (second)",
          "CREATE UNIQUE INDEX ON items (second, id)",
          "ALTER TABLE items ADD CHECK (first >= 0)",
          "ALTER TABLE items ADD CHECK (second >= 0) NOT VALID",
          "ALTER TABLE items ALTER first TYPE bigint",
          "ALTER TABLE labels ALTER spare TYPE bigint USING amount",
          "ALTER TABLE items ADD IF NOT EXISTS label_id int REFERENCES labels ON DELETE SET NULL ON UPDATE CASCADE; UPDATE items SET label_id = 0",
          "ALTER TABLE items ALTER second TYPE bigint USING amount",
          "SELECT count(*) FROM numbers",
          "LOCK TABLE items",
          "LOCK TABLE items, labels",
          "SAVEPOINT kept",
          "SELECT id, first, second FROM items ORDER BY id",
          "UPDATE items SET second = second",
          "UPDATE labels SET spare = first",
          "DELETE FROM labels WHERE amount > 70",
          "CREATE TABLE IF NOT EXISTS copies (id int PRIMARY KEY, amount int, first int); INSERT INTO copies SELECT id, amount, first FROM items ON CONFLICT DO NOTHING",
          "SAVEPOINT undone; ALTER TABLE labels ADD CHECK (id < 100); ROLLBACK TO undone",
          "SAVEPOINT undone; SELECT count(*) FROM labels; ROLLBACK TO undone");

  private static final List<String> STEPS_AFTER_BACKFILLS =
      List.of(
          "SELECT 1",
          "SAVEPOINT kept",
          "LOCK TABLE items",
          "ALTER TABLE items DROP first",
          "CREATE UNIQUE INDEX ON items (second, id)",
          "SAVEPOINT undone; ALTER TABLE items ADD UNIQUE (second, id); ROLLBACK TO undone",
          "SAVEPOINT undone; ALTER TABLE items ADD third int; UPDATE items SET third = first; ROLLBACK TO undone");

  private final RandomGenerator random;

  RandomMigration(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the query that creates the rows with the ids 0 to {@code writerCount}. */
  static String formatSetup(int writerCount) {
    return """
        DROP TABLE IF EXISTS %1$s; CREATE TABLE items %2$s; CREATE TABLE labels %2$s;
        INSERT INTO items SELECT n, n FROM generate_series(0, %3$d) n; INSERT INTO labels SELECT * FROM items;
        CREATE TABLE IF NOT EXISTS numbers (id int PRIMARY KEY)"""
        .formatted(String.join(", ", TABLE_NAMES), COLUMNS, writerCount);
  }

  List<String> generateBlock() {
    String firstChange = drawElement(FIRST_CHANGES);
    Template template = drawElement(TEMPLATES);
    var steps = new ArrayList<>(List.of(template.copy.split("; ")));
    for (int count = random.nextInt(3); count > 0; count--) {
      steps.add(random.nextInt(steps.size() + 1), drawElement(OPTIONAL_STEPS));
    }
    String begin =
        drawElement(
            List.of(
                "BEGIN",
                "BEGIN",
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SET CONSTRAINTS ALL DEFERRED"));
    return List.of(
        String.join("; ", begin, firstChange, String.join("; ", steps), template.ending, "COMMIT")
            .replace("%s", firstChange.equals(RENAME) ? "renamed" : "items")
            .replace(" FILTER", drawElement(List.of("", "", " WHERE amount > 50")))
            .split("; "));
  }

  /** Returns a block with up to four backfills of {@code items} and {@code labels}. */
  List<String> generateBackfillBlock() {
    var steps = new ArrayList<String>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      steps.add(
          "UPDATE %s target SET %s %s %s"
              .formatted(
                  drawElement(List.of("items", "items", "labels")),
                  drawElement(BACKFILL_ASSIGNMENTS),
                  drawElement(
                      List.of(
                          "WHERE",
                          "WHERE",
                          "FROM (SELECT id AS joined_id FROM labels) joined WHERE joined_id = id AND")),
                  drawElement(BACKFILL_CONDITIONS)));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      steps.add(random.nextInt(steps.size() + 1), drawElement(STEPS_BETWEEN_BACKFILLS));
    }
    return List.of(
        String.join(
                "; ",
                "BEGIN",
                "ALTER TABLE items ADD first int DEFAULT 0, ADD second int",
                "ALTER TABLE labels ADD first int DEFAULT 0, ADD second int",
                String.join("; ", steps),
                drawElement(STEPS_AFTER_BACKFILLS),
                "COMMIT")
            .split("; "));
  }

  /** {@code writerNumber} starts at 1. */
  List<String> generateWriter(int writerNumber) {
    return generateTransaction(drawElement(WRITES).formatted(writerNumber));
  }

  /** As {@link #generateWriter}, for a transaction that writes {@code labels} too. */
  List<String> generateTwoTableWriter(int writerNumber) {
    return generateTransaction(
        (drawElement(WRITES) + "; " + drawElement(WRITES).replace("items", "labels"))
            .formatted(writerNumber));
  }

  private List<String> generateTransaction(String write) {
    return random.nextBoolean()
        ? List.of(write)
        : List.of(
            drawElement(List.of("BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; ")) + write,
            "COMMIT");
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
