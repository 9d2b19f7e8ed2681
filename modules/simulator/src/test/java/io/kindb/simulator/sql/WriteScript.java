package io.kindb.simulator.sql;

import io.kindb.simulator.run.Choices;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws a table with random constraints and indexes, and writes of it. Their conditions mix what a
 * shortcut can translate with what it cannot, and their subqueries reuse the table's names. Each
 * statement can violate only a CHECK, so its error does not depend on the order of rows.
 */
final class WriteScript {
  private static final int KEY_COUNT = 8;

  private static final List<String> OPTIONAL_DEFINITIONS =
      List.of(
          "ALTER TABLE items ALTER amount TYPE small_amount",
          "ALTER TABLE items ADD CHECK (tenant <= current_setting('app.tenant')::int)",
          "ALTER TABLE items ADD CHECK (due::date < '2024-01-04')",
          "ALTER TABLE items ADD CHECK (amount < 8)",
          "ALTER TABLE items ADD CHECK (name <> 'done' OR is_open) NOT VALID",
          "ALTER TABLE items ADD doubled int GENERATED ALWAYS AS (amount * 2) STORED",
          "CREATE INDEX ON items (name)",
          "CREATE INDEX ON items (tenant, code) INCLUDE (note)",
          "CREATE INDEX ON items (lower(name)) WHERE is_open",
          "CREATE TRIGGER mark BEFORE UPDATE OF amount ON items FOR EACH ROW EXECUTE FUNCTION mark()",
          "CREATE TABLE parts (id int PRIMARY KEY REFERENCES items ON DELETE CASCADE)");

  private static final List<String> DEFINITIONS =
      List.of(
          "SET app.tenant = '3'",
          "CREATE DOMAIN small_amount AS int CHECK (VALUE < 9)",
          "CREATE TABLE items (id int PRIMARY KEY, name text, code char(4), amount int,"
              + " is_open boolean, due timestamptz, tenant int, note varchar(20))",
          "CREATE TABLE picks (id int PRIMARY KEY)",
          "CREATE TABLE sole (id int PRIMARY KEY)",
          "INSERT INTO picks VALUES (2), (3), (7)",
          "INSERT INTO sole VALUES (5)",
          "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql"
              + " AS 'BEGIN NEW.note := OLD.amount; RETURN NEW; END'",
          "CREATE FUNCTION list_picks() RETURNS TABLE (id int) LANGUAGE sql STABLE"
              + " AS 'SELECT id FROM picks'",
          "CREATE FUNCTION get_next(INOUT amount int) LANGUAGE sql IMMUTABLE AS 'SELECT amount + 1'",
          "CREATE FUNCTION list_rows() RETURNS SETOF picks LANGUAGE sql STABLE AS 'TABLE picks'",
          "CREATE FUNCTION is_listed(item int, list jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS"
              + " 'SELECT EXISTS (SELECT FROM jsonb_array_elements_text(list) item"
              + " WHERE item::int = $1)'");

  private final Choices choices;

  WriteScript(long seed) {
    choices = new Choices(new SplittableRandom(seed));
  }

  /** Returns the definitions, followed by {@code count} writes, each with a query of all rows. */
  List<String> generateStatements(int count) {
    var statements = new ArrayList<>(DEFINITIONS);
    OPTIONAL_DEFINITIONS.stream().filter(_ -> choices.drawChance(20)).forEach(statements::add);
    for (int index = 0; index < count; index++) {
      if (choices.drawChance(5)) {
        statements.add("SET app.tenant = '%d'".formatted(1 + choices.drawIndex(3)));
        statements.add("SET TimeZone = " + choices.drawText("'UTC'", "'Asia/Tokyo'"));
      }
      statements.add(drawWrite());
      statements.add("SELECT id, name, code, amount, is_open, due, tenant, note FROM items");
    }
    return statements;
  }

  private String drawWrite() {
    if (choices.drawChance(20)) {
      return "INSERT INTO items VALUES (%d, %s, %s, %d, %s, %s, %d, NULL) ON CONFLICT (id) DO %s"
          .formatted(
              drawKey(),
              drawName(),
              drawCode(),
              choices.drawIndex(8),
              drawBoolean(),
              drawTimestamp(),
              1 + choices.drawIndex(3),
              choices.drawText(
                  "NOTHING", "UPDATE SET amount = excluded.amount WHERE items.is_open"));
    }
    return (choices.drawChance(10) ? "DELETE FROM items" : "UPDATE items SET " + drawAssignment())
        + " WHERE "
        + drawCondition();
  }

  private String drawAssignment() {
    return switch (choices.drawIndex(7)) {
      case 0 -> "amount = amount " + choices.drawText("+ 1", "- 1", "+ 3", "* 1", "+ NULL::int");
      case 1 -> "name = " + drawName();
      case 2 -> "is_open = " + drawBoolean() + ", code = " + drawCode();
      case 3 -> "due = " + drawTimestamp();
      case 4 -> "amount = " + choices.drawText("DEFAULT", "2", "9", "tenant");
      default -> "note = '%d'".formatted(choices.drawIndex(1000));
    };
  }

  private String drawCondition() {
    var conjuncts = new ArrayList<String>();
    conjuncts.add(choices.drawChance(80) ? "id = " + drawKey() : drawSubqueryCondition());
    for (int count = choices.drawIndex(4); count > 0; count--) {
      conjuncts.add(drawConjunct());
    }
    Collections.shuffle(conjuncts, choices.random());
    return String.join(" AND ", conjuncts);
  }

  private String drawConjunct() {
    String operator = choices.drawText(" = ", " <> ", " < ", " <= ", " > ", " >= ");
    return switch (choices.drawIndex(12)) {
      case 0, 1 -> "name LIKE " + choices.drawText("'d%'", "'draft%'", "'d%e'", "'%o%'", "'done'");
      case 2 -> "starts_with(name, %s)".formatted(choices.drawText("'d'", "'dr'", "''"));
      case 3 -> choices.drawText("is_open", "NOT is_open", "note IS NULL", "amount IS NOT NULL");
      case 4 -> "amount" + operator + choices.drawText("3", "3.5", "5::bigint", "NULL", "tenant");
      case 5 -> drawKey() + operator + choices.drawText("id", "amount");
      case 6 -> choices.drawText("code", "code::text") + operator + drawCode();
      case 7 -> "name" + operator + drawName();
      case 8 -> "due" + operator + choices.drawText(drawTimestamp(), "date '2024-01-03'");
      case 9 -> choices.drawText("tenant IN (1, 3)", "amount BETWEEN 2 AND 5", "true", "NULL");
      case 10 -> "(%s OR %s)".formatted(drawConjunct(), drawConjunct());
      default -> drawSubqueryCondition();
    };
  }

  /** An inner name that resolved to the outer table would make most of these true for all rows. */
  private String drawSubqueryCondition() {
    String item =
        choices.drawText(
            "picks",
            "list_picks()",
            "list_rows()",
            "get_next(3)",
            "(SELECT (TABLE sole))",
            "(SELECT (SELECT id FROM sole UNION SELECT id FROM picks ORDER BY 1 LIMIT 1))",
            "(SELECT (VALUES (4)))",
            "(SELECT list_picks())",
            "(SELECT amount::int, id + 1 FROM get_next(1), sole)",
            "generate_series(2, 4)");
    String source = item + " " + choices.drawText("items", "id", "amount", "other", "other (id)");
    return switch (choices.drawIndex(4)) {
      case 0 -> "id IN (SELECT id FROM %s)".formatted(source);
      case 1 -> "amount IN (SELECT amount FROM %s)".formatted(source);
      case 2 -> "EXISTS (SELECT FROM %s WHERE id = public.items.id)".formatted(source);
      default -> "is_listed(id, '[1, 4, 6]')";
    };
  }

  private int drawKey() {
    return 1 + choices.drawIndex(KEY_COUNT);
  }

  private String drawName() {
    return choices.drawText("'draft'", "'draft one'", "'done'", "'open'", "NULL");
  }

  private String drawCode() {
    return choices.drawText("'a'", "'a '", "'ab'", "NULL");
  }

  private String drawBoolean() {
    return choices.drawText("true", "false", "NULL");
  }

  private String drawTimestamp() {
    return "'2024-01-0%d 20:00Z'".formatted(1 + choices.drawIndex(3));
  }
}
