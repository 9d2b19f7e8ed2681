package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.integrity.StatementSettings;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.Statement;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps the protocol's operations to statements and transaction boundaries. */
final class ClientSession implements Session {
  private final SqlEngine engine;
  private final SessionState state;
  private final TransactionBlock block;
  private final NamedObjects objects = new NamedObjects();
  private final InsertGroup insertGroup;
  private final StatementDispatcher dispatcher;
  private final StatementTimer timer;

  /** That of the operation in progress, or null between operations. */
  private @Nullable Interruption runningInterruption;

  ClientSession(SqlEngine engine, SessionState state) {
    this.engine = engine;
    this.state = state;
    block = state.getBlock();
    insertGroup = new InsertGroup(engine.getServices(), state);
    dispatcher = new StatementDispatcher(engine, state, objects, insertGroup);
    timer = new StatementTimer(engine.getServices().loop(), state.getSettings());
  }

  @Override
  public Promise<Unit> executeQuery(String sql) {
    var interruption = new Interruption();
    var query = new SimpleQueryRun(engine, state, dispatcher, timer, interruption);
    return runOperation(interruption, () -> query.executeStatements(sql));
  }

  @Override
  public Promise<Unit> prepare(String statementName, String sql, int[] parameterTypeOids) {
    var interruption = new Interruption();
    return runOperation(
        interruption,
        () -> {
          objects.removeStatement("");
          StatementSettings settings =
              state.createStatementSettings(interruption.getCancellation());
          return engine
              .getCache()
              .loadStatements(sql, parameterTypeOids)
              .then(
                  statements -> {
                    dispatcher.checkAllowed(
                        statements.isEmpty() ? null : statements.getFirst().getStatement());
                    return engine.prepareStatement(
                        !statementName.isEmpty(), statements, parameterTypeOids, settings);
                  })
              .map(
                  prepared -> {
                    objects.addStatement(statementName, prepared);
                    return Unit.VALUE;
                  });
        });
  }

  @Override
  public StatementDescription describeStatement(String statementName) {
    return abortOnFailure(() -> objects.getStatement(statementName).getDescription());
  }

  @Override
  public void bind(
      String portalName,
      String statementName,
      @Nullable Object[] parameters,
      short[] resultFormats) {
    abortOnFailure(
        () -> {
          PreparedStatement statement = objects.getStatement(statementName);
          dispatcher.checkAllowed(statement.findStatement());
          objects.addPortal(portalName, new Portal(statement, parameters, resultFormats));
          return Unit.VALUE;
        });
  }

  @Override
  public boolean isInsert(String statementName) {
    return abortOnFailure(() -> InsertGroup.isCandidate(objects.getStatement(statementName)));
  }

  @Override
  public Promise<Unit> executeAhead(String statementName, List<@Nullable Object[]> parameterRows) {
    var interruption = new Interruption();
    return block.getStatus() == TransactionStatus.FAILED
        ? Promise.done()
        : runOperation(
            interruption,
            () ->
                insertGroup.executeAll(
                    objects.getStatement(statementName), parameterRows, interruption));
  }

  @Override
  public PortalDescription describePortal(String portalName) {
    return abortOnFailure(() -> objects.getPortal(portalName).describe());
  }

  @Override
  public Promise<Boolean> execute(String portalName, int rowLimit, boolean syncFollows) {
    return Promise.start(
        () -> {
          Portal portal = abortOnFailure(() -> objects.getPortal(portalName));
          return runOperation(
              portal.getInterruption(), () -> executePortal(portal, rowLimit, syncFollows));
        });
  }

  private Promise<Boolean> executePortal(Portal portal, int rowLimit, boolean syncFollows) {
    Statement statement = portal.findStatement();
    if (statement == null) {
      state.getClient().completeEmptyQuery();
      return Promise.of(false);
    }
    dispatcher.checkAllowed(statement);
    if (!syncFollows) {
      block.beginImplicit();
    }
    return portal.sendRows(
        rowLimit,
        () -> {
          portal.setSavepointNumber(block.getLastSavepointNumber());
          return dispatcher.startStatement(statement, portal, portal.getInterruption());
        });
  }

  @Override
  public Promise<Unit> sync() {
    var interruption = new Interruption();
    return block.isAutocommit()
        ? dispatcher.commitImplicit(interruption)
        : runOperation(interruption, () -> dispatcher.commitImplicit(interruption));
  }

  /** Runs {@code operation} under the statement timeout, and aborts the transaction if it fails. */
  private <T> Promise<T> runOperation(Interruption interruption, Supplier<Promise<T>> operation) {
    runningInterruption = interruption;
    state.startStatement(engine.getServices().wallClockMicros().getAsLong());
    timer.restartTimeout(interruption);
    Promise<T> result = Promise.start(operation);
    result.onComplete((_, failure) -> finishOperation(interruption, failure));
    return result;
  }

  private void finishOperation(Interruption interruption, @Nullable RuntimeException failure) {
    timer.cancelTimeout();
    runningInterruption = null;
    if (failure != null) {
      interruption.cancel("an error");
      if (block.getStatus() == TransactionStatus.IDLE
          && !block.isAutocommit()
          && block.hasPermanentChanges()) {
        TransactionBlock.addPermanentChangeHint(failure);
      }
      abortTransaction();
    }
    if (state.isClosed()) {
      close();
    }
  }

  private <T> T abortOnFailure(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (SqlException exception) {
      abortTransaction();
      throw exception;
    }
  }

  @Override
  public void closeStatement(String statementName) {
    objects.removeStatement(statementName);
  }

  @Override
  public void closePortal(String portalName) {
    objects.closePortal(portalName);
  }

  @Override
  public void abortTransaction() {
    insertGroup.discardResults();
    objects.closePortals();
    block.abort();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return block.getStatus();
  }

  @Override
  public ZoneId getTimeZone() {
    return state.getTimeZone();
  }

  @Override
  public void cancel() {
    if (runningInterruption != null) {
      runningInterruption.cancel("user request");
    }
  }

  @Override
  public void close() {
    state.close();
    if (runningInterruption != null) {
      cancel();
    } else {
      objects.closePortals();
      block.rollback();
      state.getAdvisoryLocks().unlockAll();
    }
  }
}
