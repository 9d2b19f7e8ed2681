package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.FailureKind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Repeats the statement of a difference on the reference, in temporary tables that hold the same
 * rows. Temporary tables hide the case's own tables, so the statement's text is unchanged.
 */
final class Experiment implements AutoCloseable {
  private final TestConnection connection;
  private final SchemaSpec schema;
  private final Difference difference;
  private final Set<String> deferredConstraints = new TreeSet<>();

  /**
   * Creates the tables, with rows and foreign keys in an order that {@code orderIndex} determines.
   */
  Experiment(TestConnection connection, SchemaSpec schema, Difference difference, int orderIndex)
      throws SQLException {
    this.connection = connection;
    this.schema = schema;
    this.difference = difference;
    var random = new SplittableRandom(orderIndex);
    var script = new StringJoiner("; ");
    // An index scan would visit rows in key order, whatever their physical order.
    script.add(
        "SET search_path = pg_temp, public; SET enable_indexscan = off; SET enable_bitmapscan = off");
    for (TableSpec table : schema.tables()) {
      script.add(table.formatCreate());
      List<ResultRow> rows = shuffleList(difference.contentsBefore().getRows(table.name()), random);
      sortByKey(table, rows, orderIndex);
      for (ResultRow row : rows) {
        script.add(table.createInsert(row).sql());
      }
    }
    schema.checkStatements().stream()
        .filter(sql -> !sql.contains("DEFERRABLE"))
        .forEach(script::add);
    schema.indexStatements().stream()
        .filter(sql -> sql.startsWith("CREATE UNIQUE"))
        .forEach(script::add);
    // NOT VALID, because inside a transaction the rows may violate a deferred constraint.
    shuffleList(schema.foreignKeys(), random)
        .forEach(key -> script.add(key.formatAdd() + " NOT VALID"));
    connection.executeSql(script.toString());
    // This fails, and is omitted, if the transaction has duplicates whose check is deferred.
    schema.checkStatements().stream()
        .filter(sql -> sql.contains("DEFERRABLE"))
        .forEach(connection::runStatement);
  }

  /** The first orders ascend or descend by a key column, since a shuffle rarely gives those. */
  private static void sortByKey(TableSpec table, List<ResultRow> rows, int orderIndex) {
    List<ColumnSpec> keyColumns = table.listKeys().stream().flatMap(List::stream).toList();
    if (orderIndex / 2 < keyColumns.size()) {
      List<ColumnSpec> column = List.of(keyColumns.get(orderIndex / 2));
      Comparator<String> numericOrder =
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
      rows.sort(
          Comparator.comparing(
              row -> table.projectRow(row, column).toString(),
              orderIndex % 2 == 0 ? numericOrder : numericOrder.reversed()));
    }
  }

  static <T> List<T> shuffleList(List<T> elements, RandomGenerator random) {
    var shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  Difference.Effect runStatement() throws SQLException {
    return runStatement(difference.statement());
  }

  /**
   * Runs {@code statement}, with constraints deferred as in the transaction, and undoes its
   * effects.
   */
  Difference.Effect runStatement(TestStatement statement) throws SQLException {
    connection.executeSql("BEGIN");
    difference.transaction().stream()
        .skip(1)
        .filter(TestStatement.Control.class::isInstance)
        .forEach(control -> control.executeOn(connection));
    String deferredNames = String.join(", ", deferredConstraints);
    setConstraints(deferredNames, "DEFERRED");
    Outcome outcome = statement.executeOn(connection);
    String checkedNames = difference.transaction().isEmpty() ? "ALL" : deferredNames;
    if (!(outcome instanceof Outcome.Failure)
        && setConstraints(checkedNames, "IMMEDIATE") instanceof Outcome.Failure failure) {
      outcome = failure;
    }
    Contents contents =
        outcome instanceof Outcome.Failure ? null : Contents.readFrom(connection, schema);
    connection.executeSql("ROLLBACK");
    return new Difference.Effect(outcome, contents);
  }

  private Outcome setConstraints(String names, String mode) {
    return names.isEmpty()
        ? new Outcome.RowCount(0)
        : connection.runStatement("SET CONSTRAINTS " + names + " " + mode);
  }

  /**
   * Makes a foreign key check its references after all referential actions. Returns false if {@code
   * constraintName} is no foreign key, or has been deferred before.
   */
  boolean deferConstraint(String constraintName) throws SQLException {
    for (ForeignKeySpec key : schema.foreignKeys()) {
      if (key.name().equals(constraintName)) {
        connection.executeSql(
            "ALTER TABLE %s ALTER CONSTRAINT %s DEFERRABLE INITIALLY DEFERRED"
                .formatted(key.table(), key.name()));
        return deferredConstraints.add(key.name());
      }
    }
    return false;
  }

  /**
   * Removes the constraint that raised {@code failure}, and returns whether that was possible. A
   * key is disabled in the catalog, which needs a superuser, since dropping it drops its foreign
   * keys.
   */
  boolean dropViolatedConstraint(Outcome.Failure failure) {
    deferredConstraints.removeIf(name -> name.equals(failure.constraint()));
    String sql =
        switch (failure.sqlState()) {
          case FailureKind.NOT_NULL_VIOLATION ->
              "ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL"
                  .formatted(failure.table(), failure.column());
          case FailureKind.UNIQUE_VIOLATION ->
              "UPDATE pg_index SET indisunique = false WHERE indexrelid = 'pg_temp.%s'::regclass"
                  .formatted(failure.constraint());
          default ->
              "ALTER TABLE %s DROP CONSTRAINT %s".formatted(failure.table(), failure.constraint());
        };
    return !(connection.runStatement(sql) instanceof Outcome.Failure);
  }

  List<ResultRow> selectRows(String table, String condition) throws SQLException {
    return connection.queryRows("SELECT * FROM " + table + " WHERE " + condition);
  }

  @Override
  public void close() throws SQLException {
    connection.executeSql("DISCARD TEMP");
  }
}
