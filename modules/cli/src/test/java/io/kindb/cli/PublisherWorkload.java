package io.kindb.cli;

import static io.kindb.cli.TestQueries.execute;
import static io.kindb.cli.TestQueries.queryLines;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Runs random transactions on a PostgreSQL publisher, and records their statements. */
final class PublisherWorkload {
  static final String SCHEMA =
      """
      CREATE TABLE users (id int PRIMARY KEY, login text UNIQUE);
      CREATE TABLE lists (id int PRIMARY KEY, position int NOT NULL UNIQUE);
      CREATE TABLE cards (id int PRIMARY KEY, list_id int REFERENCES lists ON DELETE CASCADE ON UPDATE CASCADE,
        parent_id int REFERENCES cards ON DELETE CASCADE ON UPDATE CASCADE,
        login text REFERENCES users (login) ON DELETE SET NULL ON UPDATE CASCADE, points int);
      CREATE TABLE notes (card_id int REFERENCES cards ON DELETE CASCADE ON UPDATE CASCADE, id int, points int,
        PRIMARY KEY (card_id, id));
      CREATE TABLE events (id int PRIMARY KEY, points int);
      CREATE TABLE markers (id int PRIMARY KEY)""";
  static final List<String> TABLE_NAMES = List.of("users", "lists", "cards", "notes", "events");
  static final List<String> PUBLISH_LISTS =
      List.of(
          "insert, update, delete, truncate",
          "insert",
          "insert, update",
          "insert, delete",
          "update, delete");

  private final Connection publisher;
  private final Random random;
  private final boolean reusesKeys;
  private final List<String> statements = new ArrayList<>();
  private boolean hasLabelColumn;
  private int lastKey;

  /** A subscriber that misses some changes would refuse a key that is used again. */
  PublisherWorkload(Connection publisher, Random random, boolean reusesKeys) {
    this.publisher = publisher;
    this.random = random;
    this.reusesKeys = reusesKeys;
  }

  /** Returns the statements of one more case, which the publisher has committed. */
  List<String> runCase() throws Exception {
    statements.clear();
    if (random.nextInt(4) == 0) {
      runWrite();
      return List.copyOf(statements);
    }
    runStatement("BEGIN");
    if (random.nextInt(40) == 0) {
      runStatement("TRUNCATE events");
    } else if (random.nextInt(12) == 0) {
      runSchemaChange();
    }
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      boolean isUndone = random.nextInt(12) == 0;
      if (isUndone) {
        runStatement("SAVEPOINT undone");
      }
      runWrite();
      if (isUndone) {
        runStatement("ROLLBACK TO undone");
      }
    }
    runStatement("COMMIT");
    return List.copyOf(statements);
  }

  /** Inserts a row into each table. */
  List<String> insertRows() throws Exception {
    statements.clear();
    insertUser();
    insertList();
    insertCard();
    insertNote();
    insertEvents();
    return List.copyOf(statements);
  }

  private void runSchemaChange() throws Exception {
    insertEvents();
    updateEvents();
    switch (random.nextInt(4)) {
      case 0 -> {
        runStatement("ALTER PUBLICATION outbox DROP TABLE events");
        deleteRow("events");
        insertEvents();
        runStatement("ALTER PUBLICATION outbox ADD TABLE events");
      }
      case 1 ->
          runStatement(
              "ALTER PUBLICATION outbox SET (publish = '%s')"
                  .formatted(PUBLISH_LISTS.get(random.nextInt(PUBLISH_LISTS.size()))));
      case 2 -> {
        runStatement("ALTER TABLE events RENAME TO retired_events");
        runStatement("ALTER TABLE retired_events RENAME TO events");
      }
      default -> {
        runStatement("ALTER TABLE cards " + (hasLabelColumn ? "DROP label" : "ADD label text"));
        hasLabelColumn = !hasLabelColumn;
      }
    }
    updateEvents();
  }

  private void runWrite() throws Exception {
    switch (random.nextInt(22)) {
      case 0 -> insertUser();
      case 1, 2 -> insertList();
      case 3, 4, 5 -> insertCard();
      case 6, 7 -> insertNote();
      case 8 -> insertEvents();
      case 9 -> {
        insertEvents();
        runStatement("DELETE FROM events WHERE id = " + lastKey);
      }
      case 10 -> updateEvents();
      case 11, 12, 13 -> deleteRow(TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size())));
      case 14, 15 -> {
        String tableName = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
        updateRow(tableName, "id = " + ++lastKey, selectValue(tableName, "id"));
      }
      case 16 ->
          updateRow("users", "login = 'u%d'".formatted(++lastKey), selectValue("users", "id"));
      case 17 -> swapValues("position");
      case 18 -> swapValues(reusesKeys ? "id" : "position");
      case 19 ->
          updateRow(
              "cards",
              "points = points + 1, list_id = " + selectValue("lists", "id"),
              selectValue("cards", "id"));
      case 20 ->
          runStatement(
              "INSERT INTO events VALUES (%s, 0), (%d, 0) ON CONFLICT (id) DO UPDATE SET points = events.points + 1"
                  .formatted(
                      selectValue("events", "id").replace("NULL", String.valueOf(++lastKey)),
                      ++lastKey));
      default -> replaceList();
    }
  }

  private void insertUser() throws Exception {
    runStatement("INSERT INTO users VALUES (%1$d, 'u%1$d')".formatted(++lastKey));
  }

  private void insertList() throws Exception {
    runStatement("INSERT INTO lists VALUES (%1$d, %1$d)".formatted(++lastKey));
  }

  private void insertCard() throws Exception {
    runStatement(
        "INSERT INTO cards VALUES (%d, %s, %s, %s, 0)"
            .formatted(
                ++lastKey,
                selectValue("lists", "id"),
                random.nextBoolean() ? selectValue("cards", "id") : "NULL",
                selectValue("users", "quote_literal(login)")));
  }

  private void insertNote() throws Exception {
    runStatement(
        "INSERT INTO notes SELECT id, %d, 0 FROM cards WHERE id = %s"
            .formatted(++lastKey, selectValue("cards", "id")));
  }

  private void insertEvents() throws Exception {
    runStatement(
        "INSERT INTO events VALUES (%d, 0), (%d, 0), (%d, 0)"
            .formatted(lastKey + 1, lastKey + 2, lastKey + 3));
    lastKey += 3;
  }

  private void updateEvents() throws Exception {
    runStatement("UPDATE events SET points = points + 1 WHERE id % 5 = " + random.nextInt(5));
  }

  private void deleteRow(String tableName) throws Exception {
    runStatement("DELETE FROM %s WHERE id = %s".formatted(tableName, selectValue(tableName, "id")));
  }

  private void updateRow(String tableName, String assignments, String id) throws Exception {
    runStatement("UPDATE %s SET %s WHERE id = %s".formatted(tableName, assignments, id));
  }

  private void swapValues(String columnName) throws Exception {
    String first = selectValue("lists", columnName);
    String second = selectValue("lists", columnName);
    if (!first.equals(second)) {
      String update = "UPDATE lists SET %1$s = %%s WHERE %1$s = %%s".formatted(columnName);
      runStatement(update.formatted(++lastKey, first));
      runStatement(update.formatted(first, second));
      runStatement(update.formatted(second, lastKey));
    }
  }

  private void replaceList() throws Exception {
    String id = selectValue("lists", "id");
    if (reusesKeys && !id.equals("NULL")) {
      runStatement("DELETE FROM lists WHERE id = " + id);
      runStatement("INSERT INTO lists VALUES (%s, %d)".formatted(id, ++lastKey));
    }
  }

  private String selectValue(String tableName, String expression) throws Exception {
    List<String> values =
        queryLines(publisher, "SELECT %s FROM %s ORDER BY 1".formatted(expression, tableName));
    return values.isEmpty() ? "NULL" : values.get(random.nextInt(values.size()));
  }

  private void runStatement(String sql) throws Exception {
    execute(publisher, sql);
    statements.add(sql);
  }
}
