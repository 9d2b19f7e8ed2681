package io.kindb.simulator.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates cases of one statement with random functions and triggers. The statement runs directly,
 * in a function, in a trigger or in DO.
 *
 * <p>Each case starts with the same rows, which PostgreSQL stores in key order, so both systems
 * write them in that order. They order the children of a cascade differently, so the triggers of
 * such a case observe only their own row.
 */
final class RoutineScript {
  /** Ends the statement of each case. */
  static final String MARKER = " -- case";

  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE parents (id int PRIMARY KEY)",
          """
          CREATE TABLE items (id int PRIMARY KEY, value int, doubled int GENERATED ALWAYS AS (2 * value) STORED,
            author_id int REFERENCES parents ON DELETE SET NULL ON UPDATE CASCADE,
            reviewer_id int REFERENCES parents ON DELETE SET NULL ON UPDATE SET NULL,
            owner_id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE)""",
          "CREATE TABLE log (entry text)",
          "CREATE TABLE launches (id int)",
          "CREATE FUNCTION inner_call(x int) RETURNS int LANGUAGE sql AS 'SELECT 0'",
          "CREATE VIEW inner_results AS SELECT inner_call(g) AS inner_result FROM generate_series(1, 2) g");

  private static final String RESET =
      """
      DROP FUNCTION IF EXISTS first_trigger, second_trigger, launch, run_statement CASCADE;
      TRUNCATE parents, items, log, launches; SET app.mark = 0;
      INSERT INTO parents VALUES (1), (2), (3);
      INSERT INTO items (id, value, author_id, reviewer_id, owner_id)
        VALUES (1, 1, 1, 1, 3), (2, 1, 1, 2, NULL), (3, 2, 2, NULL, 1), (4, 3, NULL, 2, 2), (5, 3, 3, 3, 3)""";

  private final RandomGenerator random;

  RoutineScript(long seed) {
    random = new SplittableRandom(seed);
  }

  List<String> generateStatements(int caseCount) {
    var statements = new ArrayList<>(SCHEMA);
    for (int index = 0; index < caseCount; index++) {
      boolean hasActions = random.nextInt(4) == 0;
      var definitions = new ArrayList<>(List.of(RESET));
      definitions.add(generateFunction("inner_call", false));
      definitions.add(generateFunction("outer_call", true));
      for (String name : List.of("first_trigger", "second_trigger").subList(0, random.nextInt(3))) {
        definitions.add(generateTrigger(name, hasActions));
      }
      String statement =
          wrapStatement(hasActions ? generateAction() : generateWrite(), definitions);
      statements.addAll(definitions);
      statements.add(statement + MARKER);
      statements.add("SELECT * FROM items ORDER BY id");
      statements.add("SELECT entry FROM log ORDER BY entry COLLATE \"C\"");
      statements.add("SELECT current_setting('app.mark')");
    }
    return statements;
  }

  private String generateFunction(String name, boolean callsInner) {
    String volatility = pick("VOLATILE", "VOLATILE", "STABLE");
    String setClause = pick("", "", " SET app.mark = 5");
    String value = generateValue("x", callsInner);
    String effect = volatility.equals("VOLATILE") ? generateEffect("x") : "";
    // PostgreSQL inlines an SQL function of one statement, which then has its caller's snapshot.
    String body =
        switch (random.nextInt(4)) {
          case 0 ->
              "sql AS $$ SELECT 0; %s SELECT %s $$"
                  .formatted(effect.replace("PERFORM", "SELECT"), value);
          case 1 ->
              """
              plpgsql AS $$ DECLARE result int; BEGIN %s result := %s; RETURN result + 0 / (x %% 2);
                EXCEPTION WHEN division_by_zero THEN RETURN result; END $$"""
                  .formatted(effect, value);
          case 2 ->
              """
              plpgsql AS $$ DECLARE r record; BEGIN %s SELECT g INTO r FROM generate_series(1, 3) g WHERE %s IS NOT NULL;
                RETURN x + length(r::text); END $$"""
                  .formatted(effect, generateValue("g", callsInner) + " + g");
          default -> "plpgsql AS $$ BEGIN %s RETURN %s; END $$".formatted(effect, value);
        };
    return "CREATE OR REPLACE FUNCTION %s(x int) RETURNS int %s%s LANGUAGE %s"
        .formatted(name, volatility, setClause, body);
  }

  private String generateValue(String operand, boolean callsInner) {
    return switch (random.nextInt(callsInner ? 8 : 5)) {
      case 0 -> operand + " + 1";
      case 1 -> "(SELECT count(*) FROM items)::int";
      case 2 ->
          "(SELECT coalesce(sum(value), 0) %% 97 FROM items WHERE id <> %s)::int"
              .formatted(operand);
      case 3 -> "(SELECT count(*) FROM log)::int";
      case 4 -> "current_setting('app.mark')::int + " + operand;
      case 5 -> "(SELECT sum(inner_result) FROM inner_results)::int";
      default -> "inner_call(%s)".formatted(operand);
    };
  }

  private String generateEffect(String operand) {
    return switch (random.nextInt(4)) {
      // It lets a concurrent schema change complete.
      case 0 -> pick("", "PERFORM pg_sleep(0.003);");
      case 1, 2 ->
          "INSERT INTO log SELECT concat_ws(' ', count(*), %s) FROM log;".formatted(operand);
      default -> "PERFORM set_config('app.mark', (%s)::text, false);".formatted(operand);
    };
  }

  private String generateTrigger(String name, boolean observesOnlyRow) {
    String timing = pick("BEFORE", "BEFORE", "AFTER", "DEFERRED");
    String events =
        pick(
            "INSERT OR UPDATE OR DELETE",
            "INSERT OR UPDATE",
            "UPDATE",
            "UPDATE OF value, author_id",
            "UPDATE OF doubled",
            "DELETE");
    String rowId = "coalesce(NEW.id, OLD.id)";
    String condition =
        pick(
            "true",
            "true",
            (events.equals("DELETE") ? "OLD" : "NEW") + ".value <> 2",
            "current_setting('app.mark')::int % 2 = 0");
    String value =
        observesOnlyRow
            ? "OLD.value + 1"
            : pick("outer_call(%s)".formatted(rowId), generateValue(rowId, true));
    var body = new StringBuilder();
    // A cascade refuses a BEFORE DELETE trigger that writes.
    if (!(observesOnlyRow && timing.equals("BEFORE") && events.contains("DELETE"))
        && random.nextBoolean()) {
      body.append(
          "INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD.id, OLD.value, OLD.author_id, OLD.reviewer_id, NEW.value, NEW.author_id, %s));"
              .formatted(value));
    }
    if (!observesOnlyRow) {
      body.append(generateEffect(rowId))
          .append(pick("", "", "IF %s = 2 THEN RETURN NULL; END IF;".formatted(rowId)));
    }
    body.append("IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;")
        .append(pick("", "NEW.value := %s;".formatted(value)));
    return """
        CREATE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %2$s RETURN NEW; END $$;
        CREATE %3$s TRIGGER %1$s %4$s %5$s ON items %6$s FOR EACH ROW WHEN (%7$s) EXECUTE FUNCTION %1$s()"""
        .formatted(
            name,
            body,
            timing.equals("DEFERRED") ? "CONSTRAINT" : "",
            timing.replace("DEFERRED", "AFTER"),
            events,
            timing.equals("DEFERRED") ? "INITIALLY DEFERRED" : "",
            events.contains("OR DELETE") && condition.startsWith("NEW") ? "true" : condition);
  }

  private String generateAction() {
    return pick("DELETE FROM parents WHERE id = %d", "UPDATE parents SET id = 9 WHERE id = %d")
        .formatted(random.nextInt(1, 4));
  }

  private String generateWrite() {
    String condition =
        pick(
            "true",
            "id > 1",
            "id = 2 AND outer_call(id) % 2 = 0",
            "outer_call(id) % 2 = 0",
            "outer_call(id) > 2");
    String returning = pick("", " RETURNING id, " + generateCall("id"));
    String rows =
        pick(
            "SELECT g, %s FROM generate_series(%%d, 8) g"
                .formatted(generateCall("g").replace("%", "%%")),
            "VALUES (%d, 1), (7, 2), (8, 3)");
    return switch (random.nextInt(6)) {
      case 0 -> "INSERT INTO items (id, value) " + rows.formatted(6) + returning;
      case 1 ->
          "INSERT INTO items (id, value) %s ON CONFLICT (id) DO %s%s"
              .formatted(
                  rows.formatted(4),
                  pick("NOTHING", "UPDATE SET value = " + generateCall("items.id")),
                  returning);
      case 2, 3 ->
          "UPDATE items SET value = %s WHERE %s%s"
              .formatted(generateCall("id"), condition, returning);
      case 4 -> "DELETE FROM items WHERE " + condition + returning;
      default ->
          "SELECT id, %s FROM generate_series(1, 4) id WHERE %s"
              .formatted(generateCall("id"), condition);
    };
  }

  private String generateCall(String operand) {
    return pick(
            "%s",
            "outer_call(%s)",
            "outer_call(%s)",
            "inner_call(%s)",
            "outer_call(%s) + current_setting('app.mark')::int")
        .formatted(operand);
  }

  /** Returns the statement that runs {@code sql}, and adds the definitions that it needs. */
  private String wrapStatement(String sql, List<String> definitions) {
    String code =
        sql.startsWith("SELECT") || sql.contains("RETURNING")
            ? "DECLARE r record; rows text := ''; BEGIN FOR r IN %s LOOP rows := rows || r::text; END LOOP; INSERT INTO log VALUES (rows);"
                .formatted(sql)
            : "BEGIN %s;".formatted(sql);
    return switch (random.nextInt(4)) {
      case 0 -> sql;
      case 1 -> "DO $$ %s END $$".formatted(code);
      case 2 -> {
        definitions.add(
            "CREATE FUNCTION run_statement() RETURNS int LANGUAGE plpgsql AS $$ %s RETURN 0; END $$"
                .formatted(code));
        yield "SELECT run_statement()";
      }
      default -> {
        definitions.add(
            """
            CREATE FUNCTION launch() RETURNS trigger LANGUAGE plpgsql AS $$ %s RETURN NEW; END $$;
            CREATE TRIGGER launch %s INSERT ON launches FOR EACH ROW EXECUTE FUNCTION launch()"""
                .formatted(code, pick("BEFORE", "AFTER")));
        yield "INSERT INTO launches VALUES (1)";
      }
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
