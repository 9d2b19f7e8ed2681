package io.kindb.bench.schema;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What {@code bench load} created. It is stored in the database, so later commands need no options
 * to describe it.
 *
 * @param probe whether the schema has a RESTRICT edge and a NO ACTION diamond below its cascades
 */
public record Dataset(Layout layout, boolean probe, int workspaceCount, long seed) {
  /** The mean of the workspace size distribution. */
  public static final int MEAN_WORKSPACE_ROW_COUNT = 75;

  private static final String SETTINGS_TABLE = "bench_dataset";
  private static final int FORMAT_VERSION = 1;

  /** Reads the description that {@link #createSchema} stored. */
  public static Dataset readFrom(Database database) throws SQLException {
    String sql =
        "SELECT layout, probe, workspace_count, seed FROM %s WHERE format_version = %d"
            .formatted(SETTINGS_TABLE, FORMAT_VERSION);
    try (var session = openSession(database)) {
      return session.queryRows(sql, Dataset::decodeRow).stream()
          .findFirst()
          .orElseThrow(() -> new SQLException("no row", FailureKind.UNDEFINED_TABLE));
    } catch (SQLException e) {
      if (FailureKind.UNDEFINED_TABLE.equals(e.getSQLState())) {
        throw new SQLException(database + " has no data set; run \"bench load\" first", e);
      }
      throw e;
    }
  }

  private static Dataset decodeRow(ResultSet result) throws SQLException {
    return new Dataset(
        Layout.valueOf(result.getString(1)),
        result.getBoolean(2),
        result.getInt(3),
        result.getLong(4));
  }

  /** Connects without retries, so that a wrong address is reported at once. */
  private static Session openSession(Database database) throws SQLException {
    var session = new Session(database, 0);
    session.getConnection();
    return session;
  }

  /** Drops the tables of any earlier data set. */
  public static void dropSchema(Database database) throws SQLException {
    try (var session = openSession(database)) {
      session.executeStatement("DROP TABLE IF EXISTS " + SETTINGS_TABLE);
      for (Table table : List.of(Table.values()).reversed()) {
        session.executeStatement("DROP TABLE IF EXISTS " + table.getSqlName());
      }
    }
  }

  /** Creates the empty tables and stores this description. */
  public void createSchema(Database database) throws SQLException {
    try (var session = openSession(database)) {
      for (Table table : listTables()) {
        for (String sql : new TableDefinition(this, table).buildCreateStatements()) {
          session.executeStatement(sql);
        }
      }
      session.executeStatement(
          """
          CREATE TABLE %s (format_version integer PRIMARY KEY, layout text NOT NULL,
            probe boolean NOT NULL, workspace_count integer NOT NULL, seed bigint NOT NULL)"""
              .formatted(SETTINGS_TABLE));
      session.executeStatement(
          "INSERT INTO %s VALUES (%d, '%s', %b, %d, %d)"
              .formatted(
                  SETTINGS_TABLE, FORMAT_VERSION, layout.name(), probe, workspaceCount, seed));
    } catch (SQLException e) {
      if (FailureKind.DUPLICATE_TABLE.equals(e.getSQLState())) {
        throw new SQLException(e.getMessage() + "; --replace drops the benchmark's tables", e);
      }
      throw e;
    }
  }

  /** Returns the tables, parents first. */
  public List<Table> listTables() {
    return Stream.of(Table.values()).filter(table -> probe || table != Table.HOLDS).toList();
  }

  /** Returns whether {@code table} has a reference edge. */
  public boolean hasReference(Table table) {
    return table == Table.TASKS || table == Table.COMMENTS || (probe && table == Table.ATTACHMENTS);
  }

  /** Returns the SQL mapping of each table, in the order of {@link #listTables}. */
  public Map<Table, TableMapping> createMappings() {
    var mappings = new EnumMap<Table, TableMapping>(Table.class);
    listTables()
        .forEach(table -> mappings.put(table, new TableMapping(new TableDefinition(this, table))));
    return mappings;
  }

  public String describeSchema() {
    return layout + (probe ? " with probe edges" : "");
  }
}
