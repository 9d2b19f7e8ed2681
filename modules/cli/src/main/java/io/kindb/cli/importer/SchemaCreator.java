package io.kindb.cli.importer;

import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Creates a {@link SourceSchema} in an open transaction block, and lists what KinDB cannot take.
 */
final class SchemaCreator {
  private final SqlSession target;
  private final Set<String> problems = new LinkedHashSet<>();
  private final Map<String, Boolean> supportByType = new HashMap<>();
  private final Set<Long> tableOids = new TreeSet<>();

  SchemaCreator(SqlSession target) {
    this.target = target;
  }

  /** Returns what was omitted or replaced. */
  List<String> listProblems() {
    return List.copyOf(problems);
  }

  /** Returns the source's OIDs of the tables that were created. */
  Set<Long> getTableOids() {
    return tableOids;
  }

  void createSchema(SourceSchema schema) throws SQLException {
    schema.foreignObjects().forEach(name -> problems.add(name + " is not supported"));
    List<String> functions = createBeforeTables(schema);
    for (SourceTable table : schema.tables()) {
      createTable(table);
    }
    omitUnfollowedTables(schema, functions);
    // A default can call a function, and a function can return the rows of a view.
    List<String> pending = tryStatements(functions);
    createForTables(schema.definitionsAfterTables());
    pending.addAll(schema.views());
    for (String sql : tryStatements(pending)) {
      createObject(sql);
    }
    createForTables(schema.triggers());
    for (String sql : schema.comments()) {
      createObject(sql);
    }
  }

  /** A domain can use a later domain, or a function. Returns the functions that remain. */
  private List<String> createBeforeTables(SourceSchema schema) throws SQLException {
    List<String> pending = tryStatements(schema.definitionsBeforeTables());
    if (pending.isEmpty()) {
      return schema.functions();
    }
    pending.addAll(schema.functions());
    Set<String> functions = Set.copyOf(schema.functions());
    var remainingFunctions = new ArrayList<String>();
    for (String sql : tryStatements(pending)) {
      if (functions.contains(sql)) {
        remainingFunctions.add(sql);
      } else {
        createObject(sql);
      }
    }
    return remainingFunctions;
  }

  /**
   * Such a table was created only to find its other problems. It is dropped before anything depends
   * on it, so each definition that needs it fails, and is listed.
   */
  private void omitUnfollowedTables(SourceSchema schema, List<String> functions)
      throws SQLException {
    List<SourceTable> tables =
        schema.tables().stream().filter(table -> table.problem() != null).toList();
    if (tables.isEmpty()) {
      return;
    }
    target.execute("SAVEPOINT probe");
    tryStatements(functions);
    createForTables(schema.definitionsAfterTables());
    target.execute("ROLLBACK TO probe; RELEASE probe");
    for (SourceTable table : tables) {
      problems.add("table %s cannot be followed: %s".formatted(table.sqlName(), table.problem()));
      if (tableOids.remove(table.oid())) {
        target.execute("DROP TABLE " + table.sqlName());
      }
    }
  }

  private void createForTables(List<SourceSchema.TableDefinition> definitions) throws SQLException {
    for (SourceSchema.TableDefinition definition : definitions) {
      if (tableOids.contains(definition.tableOid())) {
        createObject(definition.sql());
      }
    }
  }

  /**
   * Returns the definitions that fail. A replaced one can use a later one, so they are tried again
   * while any succeeds.
   */
  private List<String> tryStatements(List<String> definitions) throws SQLException {
    var pending = new ArrayList<>(definitions);
    for (int previousCount = Integer.MAX_VALUE; pending.size() < previousCount; ) {
      previousCount = pending.size();
      for (String sql : List.copyOf(pending)) {
        if (tryStatement(sql).isEmpty()) {
          pending.remove(sql);
        }
      }
    }
    return pending;
  }

  private void createTable(SourceTable table) throws SQLException {
    var types = new HashMap<SourceTable.SourceColumn, String>();
    for (SourceTable.SourceColumn column : table.columns()) {
      if (!isSupported(column.type())) {
        String type = isSupported(column.baseType()) ? column.baseType() : "text";
        types.put(column, type);
        problems.add(
            "type %s of column %s.%s is not supported, but %s can hold its values"
                .formatted(column.type(), table.sqlName(), column.sqlName(), type));
      }
    }
    Function<SourceTable.SourceColumn, String> typeSelector =
        column -> types.getOrDefault(column, column.type());
    List<SourceTable.SourceColumn> generatedColumns =
        table.columns().stream().filter(column -> column.generation() != null).toList();
    var omittedColumns = new ArrayList<SourceTable.SourceColumn>();
    for (SourceTable.SourceColumn column : generatedColumns) {
      SourceTable probe =
          table.withoutColumns(
              generatedColumns.stream().filter(other -> !other.equals(column)).toList());
      tryStatement(probe.formatCreation(typeSelector) + "; ROLLBACK TO definition")
          .ifPresent(
              message -> {
                problems.add(
                    "generated column %s.%s is not supported: %s"
                        .formatted(table.sqlName(), column.sqlName(), message));
                omittedColumns.add(column);
              });
    }
    if (createObject(table.withoutColumns(omittedColumns).formatCreation(typeSelector))) {
      tableOids.add(table.oid());
    }
  }

  private boolean isSupported(String type) throws SQLException {
    Boolean supported = supportByType.get(type);
    if (supported == null) {
      supported =
          tryStatement(
                  "CREATE TABLE %s.type_probe (value %s); ROLLBACK TO definition"
                      .formatted(DatabaseLock.CONTROL_SCHEMA, type))
              .isEmpty();
      supportByType.put(type, supported);
    }
    return supported;
  }

  private boolean createObject(String sql) throws SQLException {
    Optional<String> error = tryStatement(sql);
    error.ifPresent(
        message -> problems.add(message + ", in: " + sql.lines().findFirst().orElseThrow()));
    return error.isEmpty();
  }

  /** Returns the message of the statement's error, if it has one. */
  private Optional<String> tryStatement(String sql) throws SQLException {
    try {
      target.execute("SAVEPOINT definition");
      target.execute(sql);
      target.execute("RELEASE definition");
      return Optional.empty();
    } catch (SQLException exception) {
      if (SqlSession.isTransient(exception)) {
        throw exception;
      }
      target.execute("ROLLBACK TO definition; RELEASE definition");
      return String.valueOf(exception.getMessage())
          .replaceFirst("^ERROR: ", "")
          .lines()
          .findFirst();
    }
  }
}
