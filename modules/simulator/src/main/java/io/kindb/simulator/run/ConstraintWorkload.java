package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static io.kindb.simulator.run.ConstraintSchema.getTableName;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.replay.ReplayChecker;
import io.kindb.simulator.run.ConstraintStatements.Statement;
import io.kindb.simulator.run.ConstraintStatements.Target;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Concurrent SQL on schemas that the linearizability model cannot express: ON UPDATE actions,
 * deferrable and NOT VALID keys, shared columns, wide rows, TRUNCATE and table rewrites. A {@link
 * ReplayChecker} compares what clients see with a replay of the commits.
 */
final class ConstraintWorkload implements Workload {
  private static final int CLIENT_COUNT = 6;
  private static final int INITIAL_INSERTS_PER_TABLE = 8;

  /** About the duration of a schema change on a few rows. */
  private static final int MAX_RACE_DELAY_MILLIS = 30;

  /** SQLSTATE classes: a row is affected twice, a constraint is violated, a block has failed. */
  private static final Set<String> STATEMENT_ERROR_CLASSES = Set.of("21", "23", "25");

  /** SQLSTATE classes: unsupported, violated by a row, has dependents, invalid in this catalog. */
  private static final Set<String> SCHEMA_CHANGE_ERROR_CLASSES = Set.of("0A", "23", "2B", "42");

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Choices choices;
  private final RunStatistics statistics;
  private final ConstraintSchema schema;
  private final ConstraintStatements statements;
  private final ReplayChecker checker;
  private final int maxPauseMillis;
  private final int blockPercent;
  private final int maxStatementPauseMillis;

  ConstraintWorkload(Scenario scenario, SimulatedCluster cluster, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    choices = new Choices(simulation.getRandom());
    schema = new ConstraintSchema(choices);
    statements = new ConstraintStatements(choices, schema);
    checker = new ReplayChecker(cluster);
    maxPauseMillis = scenario != Scenario.RACES ? 300 : choices.drawNumber(10, 30, 100);
    blockPercent = choices.drawNumber(10, 30, 60);
    maxStatementPauseMillis = choices.drawNumber(0, 10, 40);
  }

  /** Rows that precede the foreign keys leave dangling references under NOT VALID. */
  @Override
  public void createTables(SimulatedConnection connection) {
    schema.listCreateStatements().forEach(connection::query);
    boolean preloaded = choices.drawChance(33);
    int insertCount = preloaded ? INITIAL_INSERTS_PER_TABLE * schema.getTableCount() : 0;
    for (int count = 0; count < insertCount; count++) {
      String sql = statements.drawInsert(count % schema.getTableCount()).sql();
      checkResult(sql, connection.awaitResult(sql), STATEMENT_ERROR_CLASSES);
    }
    for (int index = 0; index < schema.getReferences().size(); index++) {
      String sql = schema.drawForeignKeyChange(index, preloaded);
      checkResult(sql, connection.awaitResult(sql), SCHEMA_CHANGE_ERROR_CLASSES);
    }
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(CLIENT_COUNT, maxPauseMillis, this::runOperation),
        new ClientRole(1, maxPauseMillis / 2, this::scanTable),
        new ClientRole(1, choices.drawNumber(1_500, 4_000), this::raceSchemaChange));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    Map<String, Long> countsByName =
        checker.checkRun(
            connection,
            IntStream.range(0, schema.getTableCount())
                .mapToObj(ConstraintSchema::getTableName)
                .toList());
    countsByName.forEach((name, count) -> statistics.addCount("replay: " + name, count));
  }

  private Promise<Unit> runOperation(Client client) {
    if (choices.drawChance(blockPercent)) {
      return runBlock(client);
    }
    return runAutocommitStatement(
        client, statements.drawStatement(statements.drawTarget(statements.drawTable())));
  }

  private Promise<Unit> runAutocommitStatement(Client client, Statement statement) {
    return runStatement(client, "", statement)
        .map(
            result -> {
              if (result.error() == null && result.getRowCount() > 0) {
                expectTags(List.of(statement), true);
              } else if (!result.isOutcomeUnknown()) {
                expectTags(List.of(statement), false);
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> runBlock(Client client) {
    var keptStatements = new ArrayList<Statement>();
    Promise<SqlResult> lastResult =
        execute(
            client,
            choices.drawText(
                "BEGIN",
                "BEGIN",
                "BEGIN; SET CONSTRAINTS ALL DEFERRED",
                "BEGIN ISOLATION LEVEL REPEATABLE READ"));
    for (Statement statement : statements.drawBlock()) {
      lastResult =
          lastResult.then(
              previous ->
                  previous.error() != null
                      ? Promise.of(previous)
                      : runBlockStatement(client, statement, keptStatements));
    }
    return lastResult
        .then(result -> execute(client, result.error() == null ? "COMMIT" : "ROLLBACK"))
        .map(
            result -> {
              if (result.commandTag().equals("COMMIT")) {
                statistics.countEvent("statement: COMMIT");
              } else if (!result.isOutcomeUnknown()) {
                expectTags(keptStatements, false);
              }
              return Unit.VALUE;
            });
  }

  /** A failed statement is rolled back to its savepoint, so that long blocks reach their commit. */
  private Promise<SqlResult> runBlockStatement(
      Client client, Statement statement, List<Statement> keptStatements) {
    return client
        .pause(maxStatementPauseMillis)
        .then(_ -> runStatement(client, "SAVEPOINT step; ", statement))
        .then(
            result -> {
              if (result.error() == null && !choices.drawChance(10)) {
                keptStatements.add(statement);
                return Promise.of(result);
              }
              expectTags(List.of(statement), false);
              statistics.countEvent("statement: ROLLBACK TO");
              return execute(client, "ROLLBACK TO step");
            });
  }

  private Promise<SqlResult> runStatement(Client client, String prefix, Statement statement) {
    return execute(client, prefix + statement.sql())
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                statistics.countEvent(RunStatistics.OPERATION);
              }
              if (result.error() == null && result.getRowCount() > 0) {
                statistics.countEvent("statement: " + statement.kind());
              }
              return result;
            });
  }

  private void expectTags(List<Statement> writes, boolean committed) {
    writes.stream()
        .filter(write -> write.tag() != ConstraintStatements.NO_TAG)
        .forEach(write -> checker.expectTag(write.tag(), committed, write.sql()));
  }

  private Promise<Unit> scanTable(Client client) {
    int table = choices.drawIndex(schema.getTableCount());
    long startNanos = simulation.getNowNanos();
    return execute(client, "SELECT tenant, id, code, a, b, uid FROM " + getTableName(table))
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                statements.recordRows(table, result.requireSuccess().rows());
                checker.recordScan(
                    getTableName(table),
                    startNanos,
                    result.rows().stream().map(row -> (Long) row.getLast()).toList());
              }
              return Unit.VALUE;
            });
  }

  /** A schema change is short, so further clients write its table and delete its parents. */
  private Promise<Unit> raceSchemaChange(Client client) {
    int table = statements.drawTable();
    var operations = new ArrayList<>(List.of(changeSchema(client, table)));
    for (int count = choices.drawIndex(4); count > 0; count--) {
      Target target = statements.drawTarget(table);
      Statement statement =
          choices.drawChance(50)
              ? statements.drawDelete(statements.drawParent(target))
              : statements.drawStatement(target);
      var writer = new Client(cluster);
      operations.add(
          writer
              .reconnect()
              .then(_ -> writer.pause(MAX_RACE_DELAY_MILLIS))
              .then(_ -> runAutocommitStatement(writer, statement))
              .andFinally(writer::disconnect));
    }
    return Promise.all(operations).map(_ -> Unit.VALUE);
  }

  private Promise<Unit> changeSchema(Client client, int table) {
    String tableName = getTableName(table);
    boolean truncates = choices.drawChance(5);
    String sql =
        truncates
            ? "TRUNCATE %s CASCADE".formatted(tableName)
            : schema.drawChange(table, statements.hasWideRows());
    if (choices.drawChance(12)) {
      return client
          .stageAndRollBack(sql)
          .map(
              result -> {
                statistics.countRollback(checkResult(sql, result, SCHEMA_CHANGE_ERROR_CLASSES));
                return Unit.VALUE;
              });
    }
    long startNanos = simulation.getNowNanos();
    return client
        .changeSchema(sql)
        .map(
            result -> {
              checkResult(sql, result, SCHEMA_CHANGE_ERROR_CLASSES);
              if (truncates) {
                result.requireSuccess();
                checker.recordTruncation(tableName, startNanos);
              }
              statistics.countSchemaChange(sql, result);
              return Unit.VALUE;
            });
  }

  private Promise<SqlResult> execute(Client client, String sql) {
    return client.execute(sql).map(result -> checkResult(sql, result, STATEMENT_ERROR_CLASSES));
  }

  /** The key that ON CONFLICT names may have been dropped. */
  private SqlResult checkResult(String sql, SqlResult result, Set<String> errorClasses) {
    SqlState state = result.getSqlState();
    checkInvariant(
        result.error() == null
            || result.isTransientFailure()
            || errorClasses.contains(state.getCode().substring(0, 2))
            || (state == SqlState.INVALID_COLUMN_REFERENCE && sql.contains("ON CONFLICT ("))
            || (state == SqlState.PROGRAM_LIMIT_EXCEEDED && statements.hasWideRows())
            || lacksTemporaryKey(result.error()),
        "%s failed with %s: %s",
        sql,
        state,
        result.error());
    return result;
  }

  /** A stream exchanges NOT NULL references through a free parent, and there may be none. */
  private boolean lacksTemporaryKey(SqlException error) {
    String message = String.valueOf(error.getMessage());
    return error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
        && message.startsWith("exchanging these keys")
        && cluster.getLatestSchema().getTables().stream()
            .filter(table -> message.contains('"' + table.getTable().name() + '"'))
            .anyMatch(ConstraintWorkload::hasKeyThatNeedsAParent);
  }

  private static boolean hasKeyThatNeedsAParent(TableSchema table) {
    var keyColumnIds = new ArrayList<>(table.getTable().primaryKeyColumnIds());
    table.getIndexes().stream()
        .filter(IndexSchema::isUnique)
        .forEach(index -> keyColumnIds.addAll(index.getIndex().columnIds()));
    return table.getParentEdges().stream()
        .flatMap(ConstraintWorkload::streamColumnsThatNeedAParent)
        .anyMatch(column -> keyColumnIds.contains(column.id()) && column.notNull());
  }

  /** A row can be its own parent, and no statement exchanges the tenants of rows. */
  private static Stream<Column> streamColumnsThatNeedAParent(Edge edge) {
    ForeignKey key = edge.getForeignKey();
    if (key.timing() == ForeignKey.Timing.INITIALLY_DEFERRED
        || (key.childTableId() == key.parentTableId()
            && key.childColumnIds().equals(key.parentColumnIds()))) {
      return Stream.empty();
    }
    List<Column> childColumns = edge.getChild().getTable().columns();
    List<Column> parentColumns = edge.getParent().getTable().columns();
    boolean sharesTenant =
        parentColumns.get(key.parentColumnIds().getFirst()).name().equals("tenant");
    return key.childColumnIds().stream()
        .map(childColumns::get)
        .filter(column -> !(sharesTenant && column.name().equals("tenant")));
  }
}
