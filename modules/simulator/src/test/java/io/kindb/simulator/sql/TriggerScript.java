package io.kindb.simulator.sql;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Generates one random graph of foreign keys with triggers, and cases that write it. The triggers
 * log their rows and whole tables, write, catch errors, change their rows and skip them.
 *
 * <p>The indexes make PostgreSQL visit rows in the order of their ids, as one partition does.
 */
final class TriggerScript {
  /** One foreign key. {@code columns} and {@code parentColumns} are lists in SQL. */
  private record Key(String child, String columns, String parent, String parentColumns) {}

  private static final int ROW_COUNT = 4;

  /** Is empty while the triggers must do nothing, and grows with each of their writes. */
  private static final String BUDGET = "current_setting('test.budget')";

  private final Random random;
  private final boolean avoidsDifferences;
  private final List<String> tables;
  private final List<Key> keys = new ArrayList<>();

  /**
   * With {@code avoidsDifferences}, the script has none of the documented differences from
   * PostgreSQL: no key is shifted, and no row has both a blocking reference and an action.
   */
  TriggerScript(long seed, boolean avoidsDifferences) {
    random = new Random(new Random(seed).nextLong());
    this.avoidsDifferences = avoidsDifferences;
    tables = IntStream.range(0, random.nextInt(1, 5)).mapToObj(index -> "t" + index).toList();
  }

  List<String> generateTables() {
    var statements = new ArrayList<String>();
    statements.add("SET test.budget = ''");
    statements.add("CREATE TABLE log (id serial PRIMARY KEY, entry text)");
    var constraints = new ArrayList<String>();
    for (String table : tables) {
      statements.add(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, u int UNIQUE, a int, b int, v int %2$s, UNIQUE (id, u));
          CREATE INDEX ON %1$s (a, id) WHERE a IS NOT NULL; CREATE INDEX ON %1$s (b, id) WHERE b IS NOT NULL"""
              .formatted(table, pick("", "", "", "CHECK (v < 4)")));
      constraints.addAll(generateKeys(table));
    }
    Collections.shuffle(constraints, random);
    statements.addAll(constraints);
    return statements;
  }

  private List<String> generateKeys(String table) {
    int tableIndex = tables.indexOf(table);
    boolean blocks = random.nextInt(5) == 0;
    var constraints = new ArrayList<String>();
    for (String columns : random.nextInt(8) == 0 ? List.of("b, a") : List.of("a", "b")) {
      if (random.nextInt(10) >= (tableIndex == 0 ? 3 : 8)) {
        continue;
      }
      String parent =
          tables.get(
              random.nextInt(tableIndex > 0 && random.nextInt(5) > 0 ? tableIndex : tables.size()));
      var key =
          new Key(table, columns, parent, columns.length() > 1 ? "u, id" : pick("id", "id", "u"));
      keys.add(key);
      String timing = pick("", "", "", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED");
      constraints.add(
          "ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s ON UPDATE %s %s"
              .formatted(
                  table,
                  columns,
                  parent,
                  key.parentColumns,
                  generateAction(blocks),
                  generateAction(blocks),
                  timing));
    }
    return constraints;
  }

  private String generateAction(boolean blocks) {
    return (avoidsDifferences ? blocks : random.nextInt(4) == 0)
        ? pick("NO ACTION", "NO ACTION", "RESTRICT")
        : pick("CASCADE", "CASCADE", "SET NULL");
  }

  /** Returns triggers that fire for some of the changes, and do nothing. */
  List<String> generateEmptyTriggers() {
    var statements =
        new ArrayList<>(
            List.of(
                "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
                    + " IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$"));
    for (String table : tables) {
      if (random.nextInt(3) > 0) {
        statements.add(
            "CREATE TRIGGER pass %s INSERT OR UPDATE OR DELETE ON %s FOR EACH %s EXECUTE FUNCTION pass()"
                .formatted(pick("BEFORE", "AFTER"), table, pick("ROW", "ROW", "STATEMENT")));
      }
    }
    return statements;
  }

  List<String> generateTriggers() {
    int writePercentage = 30 * random.nextInt(3);
    return IntStream.range(0, random.nextInt(1, 6))
        .mapToObj(index -> generateTrigger(index, writePercentage))
        .toList();
  }

  private String generateTrigger(int index, int writePercentage) {
    boolean isBefore = random.nextInt(3) == 0;
    boolean isForStatement = random.nextInt(3) == 0;
    boolean hasTransitionTables = !isBefore && random.nextInt(4) == 0;
    String events =
        hasTransitionTables
            ? pick("INSERT", "UPDATE", "DELETE", "DELETE")
            : pick(
                "DELETE",
                "UPDATE",
                "UPDATE OR DELETE",
                "INSERT OR UPDATE",
                "INSERT OR UPDATE OR DELETE",
                "UPDATE OF " + pick("a", "b", "id", "v", "a, b"));
    List<String> values =
        isForStatement
            ? List.of()
            : List.of(
                "coalesce(OLD.id, NEW.id)",
                "coalesce(NEW.id, OLD.id)",
                "coalesce(OLD.a, NEW.a)",
                "coalesce(NEW.b, OLD.b)");
    String entry = "TG_NAME, TG_OP, OLD, NEW";
    if (random.nextBoolean()) {
      entry += ", " + describeTable(pickTable());
    }
    var referencing = new StringBuilder(hasTransitionTables ? "REFERENCING" : "");
    for (String version : hasTransitionTables ? List.of("old", "new") : List.<String>of()) {
      if (!events.equals(version.equals("old") ? "INSERT" : "DELETE")) {
        referencing.append(" %1$s TABLE %1$s_rows".formatted(version));
        entry += ", " + describeTable(version + "_rows");
      }
    }
    var body = new StringBuilder();
    if (random.nextInt(8) > 0) {
      body.append(
          wrapStatement("INSERT INTO log (entry) VALUES (concat_ws(' ', %s))".formatted(entry)));
    }
    for (int count = 0; count < 2 && random.nextInt(100) < writePercentage; count++) {
      body.append(
          "IF length(%1$s) < 5 THEN PERFORM set_config('test.budget', %1$s || 'x', true); %2$s END IF;"
              .formatted(BUDGET, wrapStatement(generateWrite(values))));
    }
    boolean isStable = isBefore && !isForStatement && random.nextInt(4) == 0;
    if (isStable) {
      body.setLength(0);
      body.append(
          "IF TG_OP <> 'DELETE' THEN NEW.v := -length(%1$s); ELSIF length(%1$s) %% 3 = 0 THEN RAISE 'refused'; END IF;"
              .formatted(describeTable(pickTable())));
    }
    if (isBefore && !isForStatement && random.nextInt(3) == 0) {
      body.append(
          "IF TG_OP <> 'DELETE' THEN %s; END IF;"
              .formatted(
                  pick(
                      "NEW.v := NEW.v + 1",
                      "NEW.v := NEW.v + 1",
                      "NEW.a := coalesce(NEW.a, 1)",
                      "NEW.a := OLD.a",
                      "NEW.b := NULL",
                      "NEW.u := NEW.u + 100",
                      "NEW.id := NEW.id + 100")));
    }
    if (!isForStatement && random.nextInt(8) == 0) {
      body.append(
          "IF %s = 2 THEN %s; END IF;"
              .formatted(values.getFirst(), pick("RETURN NULL", "RETURN NULL", "RAISE 'refused'")));
    }
    String constraint =
        !isBefore && !isForStatement && !hasTransitionTables && random.nextInt(5) == 0
            ? pick("NOT DEFERRABLE", "DEFERRABLE", "INITIALLY DEFERRED")
            : "";
    String condition =
        isForStatement || events.contains("INSERT") || random.nextInt(4) > 0
            ? ""
            : "WHEN (OLD.id % 2 = 1)";
    return """
        CREATE FUNCTION f%d() RETURNS trigger %s LANGUAGE plpgsql AS $$ BEGIN
          IF %s <> '' THEN %s END IF;
          IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
        CREATE %s TRIGGER "%s%d" %s %s ON %s %s %s FOR EACH %s %s EXECUTE FUNCTION f%d()"""
        .formatted(
            index,
            isStable ? "STABLE" : "",
            BUDGET,
            body.isEmpty() ? "NULL;" : body,
            constraint.isEmpty() ? "" : "CONSTRAINT",
            pick("A", "g", "g"),
            index,
            isBefore ? "BEFORE" : "AFTER",
            events,
            pickTable(),
            constraint,
            referencing,
            isForStatement ? "STATEMENT" : "ROW",
            condition,
            index);
  }

  /** Returns {@code sql} as a statement of PL/pgSQL, perhaps with a handler. */
  private String wrapStatement(String text) {
    // The analysis of a function cannot see the tables of EXECUTE.
    String sql =
        random.nextInt(5) > 0 || text.matches(".*(OLD|NEW|TG_).*")
            ? text
            : "EXECUTE $q$" + text + "$q$";
    return random.nextInt(6) > 0
        ? sql + ";"
        : """
          BEGIN %s; %s EXCEPTION WHEN integrity_constraint_violation OR raise_exception THEN
            IF SQLERRM ~ '^(insert or update|duplicate key)' THEN RAISE; END IF;
            INSERT INTO log (entry) VALUES ('caught'); END;"""
            .formatted(sql, pick("", "", "RAISE 'undone';"));
  }

  private static String describeTable(String table) {
    return "(SELECT string_agg(x::text, '' ORDER BY id, x::text) FROM %s x)".formatted(table);
  }

  /** Returns a statement that gives the tables new random rows, without firing a trigger. */
  String generateReset() {
    var sql = new StringBuilder("SET test.budget = ''; DELETE FROM log");
    tables.forEach(table -> sql.append("; UPDATE %s SET a = NULL, b = NULL".formatted(table)));
    tables.forEach(table -> sql.append("; DELETE FROM " + table));
    for (String table : tables) {
      sql.append(
          "; INSERT INTO %s SELECT n, n, NULL, NULL, 0 FROM generate_series(1, %d) n"
              .formatted(table, ROW_COUNT));
    }
    for (String table : tables) {
      boolean isComposite =
          keys.stream().anyMatch(key -> key.child.equals(table) && key.columns.length() > 1);
      String references = generateReferences();
      sql.append(
          "; UPDATE %s SET a = (%s)[id], b = (%s)[id]"
              .formatted(table, references, isComposite ? references : generateReferences()));
    }
    return sql.toString();
  }

  private String generateReferences() {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(_ -> random.nextInt(4) == 0 ? "NULL" : generateValue(List.of()))
        .collect(joining(", ", "ARRAY[", "]::int[]"));
  }

  /** Returns the statements of one transaction. */
  List<String> generateCase() {
    return switch (random.nextInt(10)) {
      case 0 ->
          List.of(
              "DO $$ BEGIN %s; %s END $$"
                  .formatted(generateWrite(List.of()), wrapStatement(generateWrite(List.of()))));
      case 1 ->
          List.of(
              "BEGIN",
              generateWrite(List.of()),
              "SAVEPOINT s",
              generateWrite(List.of()),
              "ROLLBACK TO s",
              generateWrite(List.of()),
              "COMMIT");
      case 2, 3 ->
          List.of(
              pick("BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"),
              pick("SELECT 1", "SET CONSTRAINTS ALL DEFERRED"),
              generateWrite(List.of()),
              generateWrite(List.of()),
              pick("SELECT 1", "SET CONSTRAINTS ALL IMMEDIATE"),
              "COMMIT");
      case 4 -> {
        String first = generateWrite(List.of());
        String second = generateWrite(List.of());
        // Two parts that write one table have no defined result, and most others give 0A000.
        boolean combines =
            first.startsWith("DELETE")
                && second.startsWith("DELETE")
                && !findTarget(first).equals(findTarget(second));
        yield List.of(
            "WITH w AS (%s RETURNING *) %s"
                .formatted(first, combines ? second : "SELECT count(*) FROM w"));
      }
      default -> List.of(generateWrite(List.of()) + pick("", " RETURNING *"));
    };
  }

  private static String findTarget(String write) {
    return write.replaceFirst(".*? (t\\d).*", "$1");
  }

  /** {@code values} are expressions of a trigger's row. */
  private String generateWrite(List<String> values) {
    String table = pickTable();
    String condition =
        switch (random.nextInt(6)) {
          case 0 -> pick("a", "b") + " = " + generateValue(values);
          case 1 -> "id >= " + generateValue(values);
          default -> "id = " + generateValue(values);
        };
    String keyColumn = pick("id", "id", "u");
    return switch (random.nextInt(12)) {
      case 0, 1, 2, 3, 4 -> "DELETE FROM %s WHERE %s".formatted(table, condition);
      case 5, 6, 7 ->
          "UPDATE %s SET %s = %s%s WHERE %s"
              .formatted(
                  table,
                  keyColumn,
                  (avoidsDifferences ? "%s + 10" : pick("%s + 10", "%s + 1", "5 - %s"))
                      .formatted(keyColumn),
                  pick("", "", ", v = v + 1", ", a = " + generateValue(values)),
                  condition);
      case 8 ->
          "UPDATE %s SET %s = %s WHERE %s"
              .formatted(
                  table, pick("a", "b"), pick("NULL", "7", generateValue(values)), condition);
      case 9 -> "UPDATE %s SET v = v + 1 WHERE %s".formatted(table, condition);
      default ->
          "INSERT INTO %s VALUES %s %s"
              .formatted(
                  table,
                  IntStream.range(0, random.nextInt(1, 3))
                      .mapToObj(_ -> generateRow(values))
                      .collect(joining(", ")),
                  pick(
                      "",
                      "ON CONFLICT DO NOTHING",
                      "ON CONFLICT (id) DO UPDATE SET "
                          + pick("a = excluded.a", "id = excluded.id + 20")));
    };
  }

  private String generateRow(List<String> values) {
    String id = pick(generateValue(values), "7", "8", "9");
    return "(%s, %s, %s, %s, 0)"
        .formatted(
            id,
            pick("NULL", id),
            pick("NULL", "7", generateValue(values), generateValue(values)),
            pick("NULL", generateValue(values)));
  }

  private String generateValue(List<String> values) {
    return !values.isEmpty() && random.nextInt(3) > 0
        ? values.get(random.nextInt(values.size()))
        : String.valueOf(random.nextInt(1, ROW_COUNT + 1));
  }

  /** Returns a query of all rows, the log, and last the number of references without a parent. */
  String createStateQuery() {
    return "SELECT %s, (SELECT string_agg(entry, E'\\n' ORDER BY id) FROM log), 0%s"
        .formatted(
            tables.stream().map(TriggerScript::describeTable).collect(joining(", ")),
            keys.stream()
                .map(
                    key ->
                        " + (SELECT count(*) FROM %1$s c WHERE  %5$s AND NOT EXISTS (SELECT FROM %3$s p WHERE (p.%4$s) = (c.%2$s)))"
                            .formatted(
                                key.child,
                                key.columns.replace(", ", ", c."),
                                key.parent,
                                key.parentColumns.replace(", ", ", p."),
                                key.columns.replace(", ", " + ") + " IS NOT NULL"))
                .collect(joining()));
  }

  private String pickTable() {
    return tables.get(random.nextInt(tables.size()));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
