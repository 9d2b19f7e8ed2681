package io.kindb.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.transaction.audit.AuditReport;
import io.kindb.transaction.audit.Auditor;
import io.kindb.transaction.database.ClusterDatabase;
import io.kindb.transaction.execution.NodeResources;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One session. Between {@link #begin} and {@link #commit}, statements run in that transaction. */
final class TestClient {
  static final RowEvaluator EVALUATOR =
      new RowEvaluator() {
        @Override
        public Predicate<Object[]> compileCheck(Table table, CheckConstraint check) {
          throw new UnsupportedOperationException("test tables have no CHECK constraints");
        }

        @Override
        public Object applyModifier(ColumnType type, Object value) {
          return value;
        }

        @Override
        public RowFunction compileAssignment(
            RowConversion conversion,
            RowConversion.Assignment assignment,
            Table target,
            RandomGenerator random) {
          throw new UnsupportedOperationException("test changes have no conversions");
        }

        @Override
        public String formatValue(ColumnType type, Object value) {
          return value.toString();
        }
      };

  final Gateway gateway;
  final RequestGate gate;
  final Database database;
  final List<SqlException> notices = new ArrayList<>();
  Cancellation cancellation = new Cancellation();
  long cascadeWaitMillis = 10_000;
  long minCatalogVersion;
  Transaction transaction;
  private final Simulation simulation;

  TestClient(Simulation simulation, Gateway gateway, RequestGate gate) {
    this.simulation = simulation;
    this.gateway = gateway;
    this.gate = gate;
    database = new ClusterDatabase(gateway, new NodeResources(EVALUATOR));
  }

  StatementSettings getSettings() {
    return new StatementSettings(
        cascadeWaitMillis,
        minCatalogVersion,
        new LockSettings(0, 0, 20),
        CommitGuard.NONE,
        ZoneOffset.UTC,
        cancellation,
        notices::add,
        null,
        /* roleId= */ 0);
  }

  <T> Promise<T> start(StatementBody<T> body) {
    return transaction == null
        ? database.executeAutocommit(getSettings(), body)
        : transaction.executeStatement(getSettings(), body);
  }

  /** Starts a statement, and runs the simulation until its first {@code Prepare} is held back. */
  <T> Promise<T> startUntilPrepare(StatementBody<T> body) {
    gate.holdRequests(PartitionRequest.Prepare.class::isInstance);
    Promise<T> result = start(body);
    simulation.runUntil(gate::hasHeldRequests);
    return result;
  }

  <T> T execute(StatementBody<T> body) {
    return simulation.await(start(body));
  }

  void begin() {
    transaction = database.beginTransaction(IsolationLevel.READ_COMMITTED);
  }

  Promise<Unit> startCommit() {
    Transaction ending = transaction;
    transaction = null;
    return ending.commit(getSettings());
  }

  void commit() {
    simulation.await(startCommit());
  }

  <T> SqlException expectError(SqlState expectedState, StatementBody<T> body) {
    return awaitError(expectedState, start(body));
  }

  SqlException awaitError(SqlState expectedState, Promise<?> result) {
    simulation.runUntil(result::isDone, 200_000);
    SqlException error = catchThrowableOfType(SqlException.class, result::getValue);
    assertThat(error).as("error with SQLSTATE %s", expectedState).isNotNull();
    assertThat(error.getSqlState()).as(error.getMessage()).isEqualTo(expectedState);
    return error;
  }

  AuditReport audit() {
    return simulation.await(startAudit());
  }

  Promise<AuditReport> startAudit() {
    return new Auditor(gateway, EVALUATOR).audit(cancellation);
  }
}
