package io.kindb.simulator.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates a backfill of a table with an indexed {@code updated_at} trigger, and its writers. */
final class RandomTimestampMigration {
  /** These omit the timestamps, which differ between runs. The last two read their index. */
  static final List<String> VIEW_NAMES = List.of("all_items", "old_items", "touched_items");

  private static final List<String> BACKFILLS =
      List.of(
          "UPDATE items SET filled = amount + 1",
          "UPDATE items SET filled = coalesce(filled, 0) + amount WHERE amount < 50",
          "UPDATE items SET filled = amount WHERE updated_at = '1999-01-01'",
          "UPDATE items SET filled = owners.id FROM owners WHERE owners.id = owner_id",
          "UPDATE items SET filled = (SELECT sum(amount) + count(filled) FROM items)");

  private static final List<String> LATER_STEPS =
      List.of(
          "SELECT 1",
          "SAVEPOINT kept",
          "CREATE INDEX ON items (updated_at, filled)",
          "ALTER TABLE items ALTER filled SET DEFAULT 5",
          "ALTER TABLE items ADD IF NOT EXISTS later int; UPDATE items SET later = filled",
          "SELECT id, filled FROM items WHERE updated_at = ANY (ARRAY(SELECT updated_at FROM items)) ORDER BY id",
          "UPDATE items SET amount = filled WHERE id = 0",
          "SAVEPOINT undone; SELECT FROM items; ROLLBACK TO undone",
          "SAVEPOINT undone; CREATE INDEX ON items (updated_at); ROLLBACK TO undone",
          "SAVEPOINT undone; DELETE FROM items; ROLLBACK TO undone");

  /** Each writer has the rows with the ids {@code %1$d} and {@code 1%1$d}, so writers commute. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO items (id, amount) VALUES (1%1$d, 7)",
          "UPDATE items SET amount = amount + 70 WHERE id = %1$d",
          "UPDATE items SET amount = 71 WHERE id = %1$d AND updated_at = '1999-01-01'",
          "INSERT INTO items (id, amount) VALUES (1%1$d, 8); SELECT id FROM items WHERE id = %1$d AND updated_at = '1999-01-01'",
          "DELETE FROM items WHERE id = %1$d",
          "DELETE FROM owners WHERE id = %1$d AND EXISTS (SELECT FROM items WHERE id = %1$d AND updated_at = '1999-01-01')",
          "DELETE FROM owners WHERE id = %1$d");

  private final RandomGenerator random;

  RandomTimestampMigration(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the query that creates the rows with the ids 0 to {@code writerCount}. */
  static String formatSetup(int writerCount) {
    return """
        DROP TABLE IF EXISTS items, owners CASCADE;
        CREATE TABLE owners (id int PRIMARY KEY);
        CREATE TABLE items (id int PRIMARY KEY, owner_id int REFERENCES owners ON DELETE SET NULL, amount int, updated_at timestamptz DEFAULT '1999-01-01');
        CREATE INDEX ON items (updated_at);
        CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION touch();
        CREATE OR REPLACE FUNCTION list_items() RETURNS text LANGUAGE sql AS $$SELECT string_agg((to_jsonb(items) - 'updated_at')::text, ',' ORDER BY id) FROM items$$;
        CREATE OR REPLACE VIEW all_items AS SELECT list_items() AS id;
        CREATE VIEW old_items AS SELECT id FROM items WHERE updated_at = '1999-01-01';
        CREATE VIEW touched_items AS SELECT id FROM items WHERE updated_at = ANY (ARRAY(SELECT updated_at FROM items));
        INSERT INTO owners SELECT generate_series(0, %d); INSERT INTO items SELECT id, id, id FROM owners"""
        .formatted(writerCount);
  }

  List<String> generateBlock() {
    var steps = new ArrayList<>(List.of("BEGIN", "ALTER TABLE items ADD filled int"));
    steps.add(drawElement(BACKFILLS));
    if (steps.getLast().equals(BACKFILLS.getFirst()) && random.nextBoolean()) {
      steps.add(
          "ALTER TABLE items ALTER filled SET NOT NULL; ALTER TABLE items ALTER filled SET DEFAULT 6");
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      steps.addAll(List.of(drawElement(LATER_STEPS).split("; ")));
    }
    steps.add("COMMIT");
    return steps;
  }

  /** {@code writerNumber} starts at 1. */
  List<String> generateWriter(int writerNumber) {
    String write = drawElement(WRITES).formatted(writerNumber);
    String begin = drawElement(List.of("BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; "));
    return random.nextBoolean() ? List.of(write) : List.of(begin + write, "COMMIT");
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
