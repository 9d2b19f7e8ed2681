package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.integrity.StatementSettings;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.execution.SessionEvaluation;
import io.kindb.sql.execution.SessionLocks;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps the protocol's operations to statements and transaction boundaries. */
final class ClientSession implements Session {
  private static final @Nullable Object[] NO_PARAMETERS = {};
  private static final int STATEMENTS_PER_TURN = 64;

  private final SqlEngine engine;
  private final SessionState state;
  private final TransactionBlock block;
  private final NamedObjects objects = new NamedObjects();
  private final SessionCommands commands;
  private final InsertGroup insertGroup;

  /** That of the operation in progress, or null between operations. */
  private @Nullable Interruption runningInterruption;

  private EventLoop.@Nullable Timer timeoutTimer;

  ClientSession(SqlEngine engine, SessionState state) {
    this.engine = engine;
    this.state = state;
    block = state.getBlock();
    commands = new SessionCommands(state, objects);
    insertGroup = new InsertGroup(engine.getServices(), state);
  }

  @Override
  public Promise<Unit> executeQuery(String sql) {
    var interruption = new Interruption();
    return runOperation(interruption, () -> executeStatements(sql, interruption));
  }

  private Promise<Unit> executeStatements(String sql, Interruption interruption) {
    StatementTemplate template = StatementTemplate.extractTemplate(sql);
    CachedStatement shared = template == null ? null : engine.getCache().findTemplate(template);
    if (template != null && shared != null) {
      var resolver = new TemplateResolver(sql, template, shared, engine.getCache(), state);
      return executeSimple(shared.getStatement(), resolver, interruption, true);
    }
    return engine
        .getCache()
        .loadStatements(sql, null)
        .then(statements -> executeInTurn(statements, interruption));
  }

  private Promise<Unit> executeInTurn(List<CachedStatement> statements, Interruption interruption) {
    if (statements.isEmpty()) {
      state.getClient().completeEmptyQuery();
      return Promise.done();
    }
    ListIterator<CachedStatement> remaining = statements.listIterator();
    return Promise.repeatWhile(
        () -> {
          if (statements.size() > 1) {
            block.beginImplicit();
            restartTimeout(interruption);
          }
          CachedStatement cached = remaining.next();
          PlanRun.PlanResolver resolver =
              schema -> new PlanRun.ResolvedPlan(cached.getPlan(schema), NO_PARAMETERS);
          return executeSimple(cached.getStatement(), resolver, interruption, !remaining.hasNext())
              .then(
                  _ ->
                      remaining.nextIndex() % STATEMENTS_PER_TURN == 0
                          ? yieldLoop()
                          : Promise.done())
              .map(_ -> remaining.hasNext());
        });
  }

  /** Lets other sessions run, and waits until the client has read enough of the results. */
  private Promise<Unit> yieldLoop() {
    var nextTurn = new Promise<Unit>();
    engine.getServices().loop().executeNextTurn(() -> nextTurn.complete(Unit.VALUE));
    return nextTurn.then(
        _ -> state.isClosed() ? Promise.done() : state.getClient().awaitWritable());
  }

  /** The last statement of a query is reported as complete only after the commit. */
  private Promise<Unit> executeSimple(
      Statement statement, PlanRun.PlanResolver resolver, Interruption interruption, boolean last) {
    return startStatement(statement, resolver, interruption)
        .then(
            sender ->
                sender
                    .sendRows(0)
                    .then(_ -> last ? commitImplicit(interruption) : Promise.done())
                    .map(
                        unit -> {
                          sender.completeCommand();
                          return unit;
                        }));
  }

  private Promise<ResultSender> startStatement(
      Statement statement, PlanRun.PlanResolver resolver, Interruption interruption) {
    checkAllowed(statement);
    SessionLocks locks = state.getAdvisoryLocks();
    return locks.isEmpty() || statement instanceof SessionStatement.Rollback
        ? dispatchStatement(statement, resolver, interruption)
        : locks.confirmLocks().then(_ -> dispatchStatement(statement, resolver, interruption));
  }

  private Promise<ResultSender> dispatchStatement(
      Statement statement, PlanRun.PlanResolver resolver, Interruption interruption) {
    interruption.getCancellation().throwIfCancelled();
    Promise<StatementResult> result =
        switch (statement) {
          case SessionStatement command ->
              commands.execute(command, interruption.getCancellation());
          case DdlStatement ddl -> executeDdl(ddl, interruption);
          default -> {
            Promise<StatementResult> earlierResult = insertGroup.pollResult();
            yield earlierResult != null
                ? earlierResult
                : new PlanRun(engine.getServices(), state, interruption, resolver).start();
          }
        };
    return result.map(started -> new ResultSender(state, started));
  }

  private Promise<StatementResult> executeDdl(DdlStatement statement, Interruption interruption) {
    state.checkWritable("a schema change");
    objects.closePortals();
    StatementSettings settings = state.createStatementSettings(interruption.getCancellation());
    return block
        .executeSchemaChange(
            settings,
            () ->
                engine
                    .getDdlExecutor()
                    .execute(
                        statement,
                        new SessionEvaluation(engine.getServices(), state),
                        interruption.createSignal(),
                        settings.noticeListener()))
        .map(StatementResult::ofTag);
  }

  private void checkAllowed(@Nullable Statement statement) {
    if (block.getStatus() == TransactionStatus.FAILED
        && statement != null
        && !(statement instanceof SessionStatement.Commit
            || statement instanceof SessionStatement.Rollback
            || statement instanceof SessionStatement.RollbackToSavepoint)) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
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
                    checkAllowed(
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
          checkAllowed(statement.findStatement());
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
    checkAllowed(statement);
    if (!syncFollows) {
      block.beginImplicit();
    }
    return portal.sendRows(
        rowLimit, () -> startStatement(statement, portal, portal.getInterruption()));
  }

  @Override
  public Promise<Unit> sync() {
    var interruption = new Interruption();
    return block.isAutocommit()
        ? commitImplicit(interruption)
        : runOperation(interruption, () -> commitImplicit(interruption));
  }

  private Promise<Unit> commitImplicit(Interruption interruption) {
    if (block.getStatus() != TransactionStatus.IDLE) {
      return Promise.done();
    }
    objects.closePortals();
    return block.commit(() -> state.createStatementSettings(interruption.getCancellation()));
  }

  /** Runs {@code operation} under the statement timeout, and aborts the transaction if it fails. */
  private <T> Promise<T> runOperation(Interruption interruption, Supplier<Promise<T>> operation) {
    runningInterruption = interruption;
    state.startStatement(engine.getServices().wallClockMicros().getAsLong());
    restartTimeout(interruption);
    Promise<T> result = Promise.start(operation);
    result.onComplete((_, failure) -> finishOperation(interruption, failure));
    return result;
  }

  private void restartTimeout(Interruption interruption) {
    cancelTimeout();
    long timeoutMillis = state.getSettings().getCurrent().getStatementTimeoutMillis();
    if (timeoutMillis > 0) {
      timeoutTimer =
          engine
              .getServices()
              .loop()
              .schedule(timeoutMillis, () -> interruption.cancel("statement timeout"));
    }
  }

  private void cancelTimeout() {
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
      timeoutTimer = null;
    }
  }

  private void finishOperation(Interruption interruption, @Nullable RuntimeException failure) {
    cancelTimeout();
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
  public java.time.ZoneId getTimeZone() {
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
