package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.ConnectionRegistry;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.OutputStyle;
import io.kindb.transaction.StatementSettings;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps the protocol's operations to statements and transaction boundaries. */
final class ClientSession implements Session {
  private record ParsedStatement(String name, StatementCache.Key text, CachedStatement source) {}

  private final SqlEngine engine;
  private final SessionState state;
  private final SessionBlock block;
  private final NamedObjects objects;
  private final InsertGroup insertGroup;
  private final StatementDispatcher dispatcher;
  private final StatementTimer timer;

  /** That of the operation in progress, or null between operations. */
  private @Nullable Interruption runningInterruption;

  private @Nullable CancelKey cancelKey;

  /**
   * The tree of the last Parse, which may be too large to cache. It is retained and counted until
   * the next Execute, Sync, Flush or Query, or an error.
   */
  private @Nullable ParsedStatement lastParsed;

  ClientSession(SqlEngine engine, SessionState state) {
    this.engine = engine;
    this.state = state;
    block = state.getBlock();
    insertGroup = new InsertGroup(engine.getServices(), state);
    objects =
        new NamedObjects(
            engine.getSharedStatements(), engine.getIdleStatements(), state.getMemory());
    state.getResultMemory().addHolder(objects::measurePortalBytes);
    state.getResultMemory().addHolder(insertGroup::getResultBytes);
    dispatcher = new StatementDispatcher(engine, state, objects, insertGroup);
    timer = new StatementTimer(engine.getServices().loop(), state.getSettings());
  }

  @Override
  public Promise<Unit> executeQuery(String sql) {
    var interruption = new Interruption();
    var query =
        new SimpleQueryRun(engine, state, dispatcher, timer, interruption, this::renewInterruption);
    objects.removeStatement("");
    objects.closePortal("");
    releaseLastParsed();
    return runAfterBoundQueries(
        null,
        interruption,
        () -> {
          state.startQuery(sql);
          return query.executeStatements(sql);
        });
  }

  private Interruption renewInterruption() {
    runningInterruption = new Interruption();
    return runningInterruption;
  }

  @Override
  public Promise<Unit> prepare(String statementName, String sql, int[] parameterTypeOids) {
    releaseLastParsed();
    var interruption = new Interruption();
    return runOperation(
        interruption,
        () -> {
          state.getActivity().startParse(sql);
          if (statementName.isEmpty()) {
            objects.removeStatement("");
          }
          StatementSettings settings =
              state.createStatementSettings(interruption.getCancellation());
          StatementCache.Key text = StatementCache.Key.ofParse(sql, parameterTypeOids);
          boolean named = !statementName.isEmpty();
          return engine
              .getCache()
              .loadStatements(text, named)
              .then(
                  statements -> {
                    dispatcher.checkAllowed(
                        StatementProperties.of(
                            statements.isEmpty() ? null : statements.getFirst().getStatement()));
                    if (statements.size() > 1) {
                      throw new SqlException(
                          SqlState.SYNTAX_ERROR,
                          "cannot insert multiple commands into a prepared statement");
                    }
                    CachedStatement source = statements.isEmpty() ? null : statements.getFirst();
                    lastParsed =
                        source == null
                            ? null
                            : new ParsedStatement(statementName, text, reserveTree(source));
                    return engine.prepareStatement(
                        named,
                        text,
                        source,
                        parameterTypeOids,
                        state.getNameScope(),
                        settings,
                        block.findStagedSchema());
                  })
              .map(
                  prepared -> {
                    objects.addStatement(statementName, prepared);
                    return Unit.VALUE;
                  });
        });
  }

  /** Runs {@code action} on the syntax tree of {@code statement}, which must not be empty. */
  private <T> Promise<T> loadSource(
      PreparedStatement statement, Function<CachedStatement, Promise<T>> action) {
    StatementCache.Key text = statement.getDefinition().text();
    CachedStatement source =
        lastParsed != null && lastParsed.text.equals(text)
            ? lastParsed.source
            : engine.getCache().findPrepared(text);
    return source != null
        ? action.apply(reserveTree(source))
        : engine
            .getCache()
            .loadStatements(text, /* reused= */ true)
            .then(statements -> action.apply(reserveTree(statements.getFirst())));
  }

  private CachedStatement reserveTree(CachedStatement source) {
    state.getOperationMemory().reserveTree(source);
    return source;
  }

  /** A running operation may still use the tree, and releases its memory when it ends. */
  private void releaseLastParsed() {
    lastParsed = null;
    if (runningInterruption == null) {
      state.getOperationMemory().releaseTrees();
    }
  }

  @Override
  public StatementDescription describeStatement(String statementName) {
    return abortOnFailure(() -> getStatement(statementName).getDescription());
  }

  @Override
  public Promise<Unit> confirmDescription(String statementName) {
    PreparedStatement statement = abortOnFailure(() -> objects.getStatement(statementName));

    if (!statementName.isEmpty()
        || !statement.getProperties().isPlanned()
        || block.findStagedSchema() != null) {
      return Promise.done();
    }
    return confirmPlan(statement);
  }

  @Override
  public Promise<Unit> confirmResultColumns(String statementName) {
    PreparedStatement statement = abortOnFailure(() -> objects.getStatement(statementName));
    return (lastParsed != null && lastParsed.name.equals(statementName))
            || !statement.getProperties().isPlanned()
            || statement.getDescription().columns() == null
            || block.getStatus() == TransactionStatus.FAILED
        ? Promise.done()
        : confirmPlan(statement);
  }

  /** Plans {@code statement} under the block's staged catalog, or else under a confirmed one. */
  private Promise<Unit> confirmPlan(PreparedStatement statement) {
    var interruption = new Interruption();
    StatementSettings settings = state.createStatementSettings(interruption.getCancellation());
    Schema stagedSchema = block.findStagedSchema();
    Function<CachedStatement, Promise<CachedPlan>> confirmation =
        source ->
            stagedSchema != null
                ? Promise.of(statement.getPlan(source, state.getNameScope(), () -> stagedSchema))
                : engine
                    .getServices()
                    .database()
                    .executeAutocommit(
                        settings,
                        rows ->
                            Promise.of(
                                statement.getPlan(source, state.getNameScope(), rows::getSchema)));
    return runOperation(interruption, () -> loadSource(statement, confirmation))
        .map(_ -> Unit.VALUE);
  }

  @Override
  public void bind(
      String portalName,
      String statementName,
      @Nullable Object[] parameters,
      short[] resultFormats) {
    abortOnFailure(
        () -> {
          PreparedStatement statement = getStatement(statementName);
          dispatcher.checkAllowed(statement.getProperties());
          if (statementName.isEmpty()) {
            objects.recordUnnamedStatementUse();
          }
          if (isCursor(portalName)) {
            throw SessionCursors.createDuplicateError(portalName);
          }
          var portal =
              new Portal(portalName, statement, parameters, resultFormats, state.getNameScope());
          portal.setSavepointNumber(block.getLastSavepointNumber());
          objects.addPortal(portal);
          if (portalName.isEmpty()) {
            state.getResultMemory().reserveForUnnamedPortal();
          } else {
            state.getResultMemory().reserveForNextResult();
          }
          return Unit.VALUE;
        });
  }

  @Override
  public boolean isInsert(String statementName) {
    return abortOnFailure(
        () -> objects.getStatement(statementName).getProperties().isGroupableInsert());
  }

  @Override
  public Promise<Unit> executeAhead(String statementName, List<@Nullable Object[]> parameterRows) {
    var interruption = new Interruption();
    return block.getStatus() == TransactionStatus.FAILED
        ? Promise.done()
        : runAfterBoundQueries(
            null,
            interruption,
            () -> {
              PreparedStatement statement = objects.getStatement(statementName);
              return loadSource(
                  statement,
                  source -> insertGroup.executeAll(statement, source, parameterRows, interruption));
            });
  }

  @Override
  public PortalDescription describePortal(String portalName) {
    List<ResultColumn> cursorColumns = state.getCursors().findColumns(portalName);
    return cursorColumns != null
        ? new PortalDescription(cursorColumns, new short[0])
        : abortOnFailure(() -> objects.getPortal(portalName).describe());
  }

  /** The columns of a FETCH are those of its cursor. */
  private PreparedStatement getStatement(String statementName) {
    PreparedStatement statement = objects.getStatement(statementName);
    String cursorName = statement.getProperties().fetchedCursorName();
    if (cursorName == null) {
      return statement;
    }
    Portal portal = objects.findPortal(cursorName);
    return statement.withColumns(
        portal == null ? state.getCursors().findColumns(cursorName) : portal.describe().columns());
  }

  private boolean isCursor(String name) {
    return !name.isEmpty() && state.getCursors().findColumns(name) != null;
  }

  @Override
  public Promise<Boolean> execute(String portalName, int rowLimit, boolean syncFollows) {
    if (isCursor(portalName)) {
      var interruption = new Interruption();
      return runAfterBoundQueries(
          null, interruption, () -> executeCursor(portalName, rowLimit, interruption));
    }
    return Promise.start(
        () -> {
          Portal portal = abortOnFailure(() -> getRunnablePortal(portalName));
          return runAfterBoundQueries(
              portal, portal.getInterruption(), () -> executePortal(portal, rowLimit, syncFollows));
        });
  }

  private Promise<Boolean> executeCursor(String name, int rowLimit, Interruption interruption) {
    dispatcher.checkNotFailed();
    var sender =
        new ResultSender(state, state.getCursors().executeCursor(name, rowLimit, interruption));
    return sender
        .sendRows(rowLimit)
        .map(
            rowsRemain -> {
              if (!rowsRemain) {
                sender.completeCommand();
              }
              return rowsRemain;
            });
  }

  /** A refusal here leaves the portal intact, for use after ROLLBACK TO SAVEPOINT. */
  private Portal getRunnablePortal(String portalName) {
    Portal portal = objects.getPortal(portalName);
    dispatcher.checkAllowed(portal.getStatement().getProperties());
    if (!portal.isRunnable()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + portalName + "\" cannot be run");
    }
    return portal;
  }

  private Promise<Boolean> executePortal(Portal portal, int rowLimit, boolean syncFollows) {
    state.startQuery(portal.getReportedText());
    StatementProperties statement = portal.getStatement().getProperties();
    if (statement.isEmpty()) {
      state.getClient().completeEmptyQuery();
      return Promise.of(false);
    }
    // COPY FROM consumes the Sync that follows it, and must commit only at the one after its data.
    if ((!syncFollows && statement.nontransactionalCommand() == null) || statement.isCopyFrom()) {
      block.beginImplicit();
    }
    Promise<Boolean> sent = portal.sendRows(rowLimit, () -> startPortal(portal));
    releaseLastParsed();
    // A FETCH moves its cursor by its whole count, also if the Execute takes fewer rows.
    return statement.fetchedCursorName() == null
        ? sent
        : sent.then(rowsRemain -> portal.bufferUnsentRows(state.getAccount()).map(_ -> rowsRemain));
  }

  private Promise<ResultSender> startPortal(Portal portal) {
    portal.setSavepointNumber(block.getLastSavepointNumber());
    return loadSource(
        portal.getStatement(),
        source -> {
          portal.setSource(source);
          state
              .getActivity()
              .setNormalizedQuery(source.getNormalizedQuery(portal.getReportedText()));
          return dispatcher.startStatement(source.getStatement(), portal, portal.getInterruption());
        });
  }

  @Override
  public Promise<Unit> sync() {
    if (block.getStatus() != TransactionStatus.IDLE) {
      return flush();
    }
    releaseLastParsed();
    objects.allowUnnamedStatementEviction();
    var interruption = new Interruption();
    return block.isAutocommit()
        ? dispatcher.commitImplicit(interruption)
        : runOperation(interruption, () -> dispatcher.commitImplicit(interruption));
  }

  @Override
  public Promise<Unit> flush() {
    return startBoundQueries(null).andFinally(this::releaseLastParsed);
  }

  private <T> Promise<T> runAfterBoundQueries(
      @Nullable Portal executedPortal, Interruption interruption, Supplier<Promise<T>> operation) {
    return objects.findUnstartedQuery(executedPortal) == null
        ? runOperation(interruption, operation)
        : startBoundQueries(executedPortal).then(_ -> runOperation(interruption, operation));
  }

  /**
   * Starts the queries that are bound but not executed, so that they take their snapshots. It is
   * called before another statement runs and before the client learns of a Bind, so the effect is
   * that of a snapshot at Bind, and a query that is executed at once still runs in autocommit mode.
   * An error other than a cancellation stays in its portal until Execute.
   */
  private Promise<Unit> startBoundQueries(@Nullable Portal executedPortal) {
    return Promise.repeatWhile(
        () -> {
          Portal portal = objects.findUnstartedQuery(executedPortal);
          return portal == null || block.getStatus() == TransactionStatus.FAILED
              ? Promise.of(false)
              : runOperation(portal.getInterruption(), () -> startQuery(portal)).map(_ -> true);
        });
  }

  private Promise<Unit> startQuery(Portal portal) {
    block.beginImplicit();
    return portal
        .startQuery(() -> startPortal(portal))
        .handle(
            _ -> Promise.done(),
            failure ->
                portal.getInterruption().getCancellation().isCancelled()
                    ? Promise.failed(failure)
                    : Promise.done());
  }

  /** Runs {@code operation} under the statement timeout, and aborts the transaction if it fails. */
  private <T> Promise<T> runOperation(Interruption interruption, Supplier<Promise<T>> operation) {
    runningInterruption = interruption;
    state.getOperationMemory().setRunning(true);
    state.startStatement(engine.getServices().wallClockMicros().getAsLong());
    timer.restartTimeout(interruption);
    Promise<T> result = Promise.start(operation);
    var reported = new Promise<T>();
    result.onComplete(
        (_, failure) -> {
          finishOperation(interruption, failure);
          // Once the client knows of a rollback, its next request through any node finds the rows
          // unlocked.
          Promise<Unit> reversal = block.awaitReversal();
          (reversal.isDone() ? result : reversal.then(_ -> result)).forwardTo(reported);
        });
    return reported;
  }

  Promise<List<Integer>> listBlockers() {
    return engine
        .getServices()
        .database()
        .listBlockers(state.getProcessId())
        .then(
            blockers ->
                blockers.isEmpty()
                    ? state.getAdvisoryLocks().listBlockers()
                    : Promise.of(blockers));
  }

  Promise<SessionStatus> describeSession(int nodeId, boolean includesLocks) {
    return runningInterruption != null
        ? listBlockers()
            .map(blockers -> state.describeSession(nodeId, true, blockers, includesLocks))
        : Promise.of(state.describeSession(nodeId, false, List.of(), includesLocks));
  }

  private void finishOperation(Interruption interruption, @Nullable RuntimeException failure) {
    state.hideRowValues(failure);
    timer.cancelTimeout();
    runningInterruption = null;
    state.getOperationMemory().setRunning(false);
    if (lastParsed == null) {
      state.getOperationMemory().releaseTrees();
    }
    state
        .getActivity()
        .finishOperation(failure, state.getSettings().getCurrent().getSlowStatementMillis());
    if (failure != null) {
      interruption.cancel("an error");
      boolean endsBlock = !block.isAutocommit() && block.getStatus() == TransactionStatus.IDLE;
      abortTransaction();
      // No ROLLBACK follows an implicit block. A timeout or a cancellation stays prompt.
      if (endsBlock
          && failure instanceof SqlException error
          && error.getSqlState() != SqlState.QUERY_CANCELED
          && error.getSqlState() != SqlState.LOCK_NOT_AVAILABLE) {
        block.awaitReleases();
      }
    }
    state.getResultMemory().updateSize(0);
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
    if (isCursor(portalName)) {
      state.getCursors().closeCursor(portalName);
    }
    objects.closePortal(portalName);
    state.getResultMemory().updateSize(0);
  }

  @Override
  public void abortTransaction() {
    insertGroup.discardResults();
    objects.recordUnnamedStatementUse();
    objects.closePortalsStartedAfter(block.getInnermostSavepointNumber());
    state.getCursors().closeDeclaredAfter(block.getInnermostSavepointNumber());
    releaseLastParsed();
    state.getResultMemory().updateSize(0);
    block.abort();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return block.getStatus();
  }

  @Override
  public OutputStyle getOutputStyle() {
    return state.getOutputStyle();
  }

  @Override
  public ConnectionSettings getConnectionSettings() {
    return state.getSettings().getCurrent().getConnectionSettings();
  }

  @Override
  public ConnectionAccount getAccount() {
    return state.getAccount();
  }

  @Override
  public long getReservedBytes() {
    return state.getReservedBytes();
  }

  @Override
  public CancelKey createCancelKey(int secret) {
    cancelKey = new CancelKey(state.getProcessId(), secret);
    return cancelKey;
  }

  /** Yields whether the role {@code roleId} may signal this session, under a confirmed catalog. */
  Promise<Boolean> acceptsSignalFrom(int roleId) {
    SessionRole role = state.getRole();
    return roleId == role.getId() || roleId == Privileges.ADMINISTRATOR_ID
        ? Promise.of(true)
        : engine.confirmCatalog().map(_ -> role.acceptsSignalFrom(roleId));
  }

  boolean hasCancelKey(CancelKey key) {
    return key.equals(cancelKey);
  }

  @Override
  public void cancel() {
    Interruption cancelled = runningInterruption;
    if (cancelled != null) {
      cancelled.cancel("user request");
      // The operation may have ended already, and the next one must not be affected.
      if (cancelled.equals(runningInterruption) && !state.isClosed()) {
        state.getClient().interruptWait(Interruption.createError("user request"));
      }
    }
  }

  /** Implements {@code pg_terminate_backend}. */
  void terminate() {
    terminate(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
  }

  private void terminate(SqlException reason) {
    if (!state.isClosed()) {
      state.getClient().disconnect(reason);
      close();
    }
  }

  /** Takes the base reservation of the connection, or closes the session and throws 53300. */
  ClientSession reserveBaseMemory() {
    EventLoop loop = engine.getServices().loop();
    ConnectionRegistry connections = loop.getMemoryBudget().getConnections();
    if (!connections.tryAddConnection(
        state.getAccount(),
        () -> loop.execute(() -> terminate(MemoryRefusals.createHeapError())))) {
      close();
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
          .withField(
              SqlException.Field.DETAIL,
              "This node has memory for %d connections."
                  .formatted(connections.getMaxConnectionCount()));
    }
    return this;
  }

  @Override
  public void close() {
    state.close();
    engine.getDirectory().removeSession(state.getProcessId(), this);
    if (runningInterruption != null) {
      cancel();
    } else {
      objects.closePortals();
      state.getCursors().closeAll();
      block.rollback();
      state.closeReplication();
      state.getAdvisoryLocks().unlockAll();
      objects.removeNamedStatements();
      objects.removeStatement("");
      state.getMemory().close();
      state.getResultMemory().close();
      releaseLastParsed();
      state.getAccount().close();
    }
  }
}
