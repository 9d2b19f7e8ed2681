package io.kindb.simulator.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates a block that also uses unaltered tables, functions and triggers, and its writers. The
 * tables {@code owners}, {@code items} and {@code notes} form a chain of cascading keys.
 *
 * <p>In PostgreSQL each writer would conflict with the block's locks, and so have a serial order.
 */
final class RandomRelatedMigration {
  static final List<String> TABLE_NAMES =
      List.of("owners", "items", "notes", "labels", "archive", "versions");

  private static final String REPLACE_FUNCTION =
      "CREATE OR REPLACE FUNCTION set_spare() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.spare := %d; RETURN NEW; END'";

  /** Steps that follow {@code ALTER TABLE items ADD filled}. */
  private static final List<String> COPIES =
      List.of(
          "UPDATE items SET filled = amount + 1",
          "UPDATE items SET filled = notes.amount FROM notes WHERE notes.item_id = items.id AND notes.id > 10",
          "UPDATE items SET filled = (SELECT sum(amount) FROM notes WHERE item_id = items.id)",
          "UPDATE labels SET amount = get_amount(id)",
          "UPDATE labels SET amount = (SELECT sum(amount) FROM notes WHERE item_id = labels.id)",
          "SELECT get_amount(1), get_amount(11)",
          "SELECT id, amount FROM notes ORDER BY id",
          "DO 'DECLARE note record; BEGIN FOR note IN SELECT * FROM notes LOOP UPDATE items SET filled = note.amount WHERE id = note.item_id; END LOOP; END'",
          "UPDATE versions SET id = id + 1",
          "INSERT INTO labels VALUES (100, 1) ON CONFLICT DO NOTHING");

  private static final List<String> ENDINGS =
      List.of(
          "ALTER TABLE items DROP amount CASCADE",
          "ALTER TABLE items ALTER filled SET DEFAULT 5",
          "ALTER TABLE notes DROP amount",
          "DELETE FROM notes",
          "DELETE FROM notes WHERE id > 10",
          "DELETE FROM owners WHERE id = 0",
          "DROP TABLE notes",
          "TRUNCATE notes",
          "UPDATE versions SET id = id + 1",
          "INSERT INTO versions VALUES (100)",
          "CREATE INDEX ON items (filled)",
          REPLACE_FUNCTION.formatted(2));

  /** Changes of what the writers' statements do. */
  private static final List<String> RULE_CHANGES =
      List.of(
          "ALTER TABLE notes DROP CONSTRAINT parent",
          "ALTER TABLE notes DROP CONSTRAINT parent, ADD FOREIGN KEY (item_id) REFERENCES items ON DELETE SET NULL",
          "CREATE TRIGGER archive AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION archive_note()",
          "ALTER TABLE notes ALTER amount SET DEFAULT 5",
          "ALTER TABLE items DISABLE TRIGGER set_spare",
          REPLACE_FUNCTION.formatted(2));

  /** Each writer has the rows with the ids {@code %1$d} and {@code 1%1$d}, so writers commute. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO notes (id, item_id) VALUES (1%1$d, %1$d)",
          "INSERT INTO items (id, owner_id, amount) VALUES (1%1$d, %1$d, 77); INSERT INTO notes (id, item_id, amount) VALUES (1%1$d, 1%1$d, 78)",
          "UPDATE items SET amount = amount + 70 WHERE id = %1$d",
          "UPDATE items SET amount = 75 WHERE id = %1$d; UPDATE notes SET amount = 76 WHERE id = %1$d",
          "DELETE FROM items WHERE id = %1$d",
          "DELETE FROM owners WHERE id = %1$d");

  /** The result of each shows whether it has followed the block's update of {@code owners}. */
  private static final List<String> DEPENDENT_WRITES =
      List.of(
          "DELETE FROM owners WHERE id = %1$d RETURNING amount",
          "DELETE FROM items WHERE id = %1$d AND (SELECT amount FROM owners WHERE id = 0) > 0",
          "INSERT INTO notes (id, item_id) SELECT 1%1$d, id FROM owners WHERE id = %1$d AND amount > 0",
          "UPDATE items SET amount = (SELECT amount FROM owners WHERE id = %1$d FOR UPDATE) WHERE id = %1$d");

  private final RandomGenerator random;
  private final boolean changesRule;

  RandomRelatedMigration(RandomGenerator random) {
    this.random = random;
    changesRule = random.nextInt(3) == 0;
  }

  /** Returns the query that creates the rows with the ids 0 to {@code writerCount}. */
  static String formatSetup(int writerCount) {
    return """
        DROP TABLE IF EXISTS %s;
        CREATE TABLE owners (id int PRIMARY KEY, amount int DEFAULT 0);
        CREATE TABLE items (id int PRIMARY KEY, owner_id int REFERENCES owners ON DELETE CASCADE, amount int, spare int);
        CREATE TABLE notes (id int PRIMARY KEY, item_id int CONSTRAINT parent REFERENCES items ON DELETE CASCADE, amount int DEFAULT 1);
        CREATE TABLE labels (id int PRIMARY KEY, amount int);
        CREATE TABLE archive (id int PRIMARY KEY); CREATE TABLE versions (id int PRIMARY KEY);
        CREATE OR REPLACE FUNCTION get_amount(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT amount FROM items WHERE id = $1';
        CREATE OR REPLACE FUNCTION archive_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive VALUES (OLD.id); RETURN NULL; END';
        %s; CREATE TRIGGER set_spare BEFORE INSERT OR UPDATE OF amount ON items FOR EACH ROW EXECUTE FUNCTION set_spare();
        INSERT INTO owners SELECT generate_series(0, %d); INSERT INTO items SELECT id, id, id FROM owners;
        INSERT INTO notes SELECT id, id, id FROM owners; INSERT INTO labels TABLE owners; INSERT INTO versions VALUES (1)"""
        .formatted(String.join(", ", TABLE_NAMES), REPLACE_FUNCTION.formatted(1), writerCount);
  }

  List<String> generateBlock() {
    var steps = new ArrayList<>(List.of("BEGIN"));
    if (changesRule) {
      steps.add(drawElement(RULE_CHANGES));
      steps.add(random.nextInt(1, 3), "UPDATE owners SET amount = 1");
    } else {
      steps.add("ALTER TABLE items ADD filled int DEFAULT 0");
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        steps.add(drawElement(COPIES));
      }
      steps.add(drawElement(ENDINGS));
    }
    steps.add("COMMIT");
    return steps;
  }

  /** {@code writerNumber} starts at 1. */
  List<String> generateWriter(int writerNumber) {
    String write = drawElement(changesRule ? DEPENDENT_WRITES : WRITES).formatted(writerNumber);
    return random.nextBoolean() ? List.of(write) : List.of("BEGIN; " + write, "COMMIT");
  }

  /** Returns whether a writer should also start while the block commits. */
  boolean changesRule() {
    return changesRule;
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
