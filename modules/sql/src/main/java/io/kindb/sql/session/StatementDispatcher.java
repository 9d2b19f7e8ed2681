package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.BlockRequiredException;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.ddl.TruncateTriggersException;
import io.kindb.sql.execution.CopyFrom;
import io.kindb.sql.execution.SessionEvaluation;
import io.kindb.sql.execution.SessionLocks;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementSettings;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Starts each statement of a session in the component that executes its kind. */
final class StatementDispatcher {
  private final SqlEngine engine;
  private final SessionState state;
  private final SessionBlock block;
  private final NamedObjects objects;
  private final SessionCommands commands;
  private final InsertGroup insertGroup;

  StatementDispatcher(
      SqlEngine engine, SessionState state, NamedObjects objects, InsertGroup insertGroup) {
    this.engine = engine;
    this.state = state;
    this.objects = objects;
    this.insertGroup = insertGroup;
    block = state.getBlock();
    commands = new SessionCommands(state, objects);
  }

  Promise<ResultSender> startStatement(
      Statement statement, PlanRun.PlanResolver resolver, Interruption interruption) {
    state.getActivity().setStatement(statement);
    StatementProperties properties = StatementProperties.of(statement);
    checkAllowed(properties);
    if (properties.nontransactionalCommand() != null && !block.isAutocommit()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          properties.nontransactionalCommand() + " cannot run inside a transaction block");
    }
    SessionLocks locks = state.getAdvisoryLocks();
    Promise<Unit> confirmed =
        locks.isEmpty()
                || statement instanceof SessionStatement.Rollback
                || block.getStatus() == TransactionStatus.FAILED
            ? Promise.done()
            : interruption.interruptOnCancel(locks::confirmLocks);
    Promise<ResultSender> started =
        confirmed
            .then(_ -> dispatchStatement(statement, resolver, interruption))
            .map(result -> new ResultSender(state, result));
    return statement instanceof SessionStatement.Commit
        ? started.recover(commands::failCommit)
        : started;
  }

  private Promise<StatementResult> dispatchStatement(
      Statement statement, PlanRun.PlanResolver resolver, Interruption interruption) {
    interruption.getCancellation().throwIfCancelled();
    Promise<StatementResult> result =
        switch (statement) {
          case SessionStatement.Do(String body) ->
              runInBlock(interruption, () -> runAnonymousBlock(body, resolver, interruption));
          case SessionStatement command -> commands.execute(command, interruption);
          case DdlStatement ddl ->
              holdOpenResults(interruption)
                  .then(_ -> executeDdl(SessionCommands.resolveRoleSetting(ddl), interruption))
                  .then(this::deliverInNextIteration);
          case Statement.DeclareCursor cursor -> {
            if (objects.findPortal(cursor.name()) != null) {
              throw SessionCursors.createDuplicateError(cursor.name());
            }
            yield state
                .getCursors()
                .declareCursor(cursor, engine.getServices(), state, resolver, interruption);
          }
          default -> {
            Promise<StatementResult> earlierResult = insertGroup.pollResult();
            yield earlierResult != null ? earlierResult : runPlan(resolver, interruption);
          }
        };
    return result;
  }

  private Promise<StatementResult> runPlan(
      PlanRun.PlanResolver resolver, Interruption interruption) {
    var run = new PlanRun(engine.getServices(), state, interruption, resolver);
    return (resolver instanceof Portal portal && portal.mayStopEarly()
            ? run.startWithRowLimit()
            : run.start())
        .recover(
            failure ->
                failure instanceof BlockRequiredException && block.isAutocommit()
                    ? runInBlock(
                        interruption,
                        () -> {
                          block.getTransaction().allowRestart();
                          return runPlan(resolver, interruption);
                        })
                    : Promise.failed(failure));
  }

  private Promise<StatementResult> runAnonymousBlock(
      String body, PlanRun.PlanResolver resolver, Interruption interruption) {
    block.recordQuery();
    var host =
        new AnonymousBlockHost(
            state.getRoutines(),
            interruption,
            statement -> dispatchStatement(statement, resolver, interruption));
    // Declarations take their types from the node's catalog, outside any statement.
    Promise<Unit> confirmed =
        block.findStagedSchema() != null
            ? Promise.done()
            : engine
                .getServices()
                .database()
                .executeAutocommit(
                    state.createStatementSettings(interruption.getCancellation()),
                    RowAccess::confirmCatalog);
    return confirmed
        .then(_ -> engine.getPrograms().runAnonymousBlock(body, host))
        .andFinally(host::close)
        .map(_ -> StatementResult.ofTag("DO"));
  }

  private Promise<Unit> holdOpenResults(Interruption interruption) {
    ConnectionAccount account = state.getAccount();
    return state
        .getCursors()
        .holdAll(interruption)
        .then(_ -> objects.holdPortals(account, interruption));
  }

  /** DDL in a block waits for nothing, and takes time in proportion to the catalog. */
  private Promise<StatementResult> deliverInNextIteration(StatementResult result) {
    var delivered = new Promise<StatementResult>();
    engine.getServices().loop().executeNextIteration(() -> delivered.complete(result));
    return delivered;
  }

  private Promise<StatementResult> executeDdl(DdlStatement statement, Interruption interruption) {
    if (statement.command() instanceof DdlCommand.LockTable && block.isAutocommit()) {
      throw SessionBlock.createOutsideBlockError("LOCK TABLE");
    }

    if (statement.command() instanceof DdlCommand.CreateTableAs && block.isAutocommit()) {
      return executeInOwnBlock(statement, interruption);
    }
    boolean isLock = statement.command() instanceof DdlCommand.LockTable;
    if (!isLock) {
      block.recordQuery();
    }
    if (!isLock || block.retainsCatalog()) {
      state.checkReadWriteMode("a schema change");
    }
    StatementSettings settings = state.createStatementSettings(interruption.getCancellation());
    if (DeferredRoleChanges.isDeferred(statement, state)) {
      return block
          .getDeferredRoleChanges()
          .deferStatement(statement, engine, state, settings)
          .map(StatementResult::ofTag);
    }
    DdlExecutor executor = engine.getDdlExecutor();
    var context = new SessionEvaluation(engine.getServices(), state);
    Promise<Unit> cancellation = interruption.createSignal();
    Promise<String> tag =
        block.isAutocommit()
            ? new DatabaseSessions(engine, state)
                .awaitDisconnection(statement.command(), cancellation)
                .then(_ -> executor.execute(statement, context, cancellation, settings))
            : executor.stage(
                statement, context, cancellation, settings, block.getStagedChanges(executor));
    new RoleEviction(engine, state).watchCommand(statement.command(), tag);
    return tag.then(
            commandTag ->
                commandTag.equals(DdlExecutor.FILL_TABLE_TAG)
                    ? fillTable((DdlCommand.CreateTableAs) statement.command(), interruption)
                    : Promise.of(StatementResult.ofTag(commandTag)))
        .recover(
            failure -> {
              if (failure instanceof SqlException error
                  && error.getSqlState() == SqlState.QUERY_CANCELED) {
                // A job does not know the reason for its cancellation.
                interruption.getCancellation().throwIfCancelled();
              }
              if (failure instanceof TruncateTriggersException triggered) {
                return truncateWithTriggers(statement, triggered.getTableNames(), interruption);
              }
              return failure instanceof BlockRequiredException
                  ? executeInOwnBlock(statement, interruption)
                  : Promise.failed(failure);
            });
  }

  /** The tables are locked first, so that a BEFORE trigger sees every row that is removed. */
  private Promise<StatementResult> truncateWithTriggers(
      DdlStatement statement, List<QualifiedName> tableNames, Interruption interruption) {
    var command = (DdlCommand.Truncate) statement.command();
    var truncation =
        new DdlStatement(
            new DdlCommand.Truncate(
                command.tables(),
                command.restartIdentity(),
                command.cascade(),
                /* skipsTriggers= */ true),
            statement.sql());
    if ("on".equals(state.findSetting(CopyFrom.SKIP_TRIGGERS_SETTING))) {
      return executeDdl(truncation, interruption);
    }
    var lock = new DdlStatement(new DdlCommand.LockTable(tableNames), statement.sql());
    Function<Boolean, Promise<Unit>> fireTriggers =
        isBefore ->
            state
                .getRoutines()
                .fireTruncateTriggers(tableNames, isBefore, interruption.getCancellation());
    return runInBlock(
        interruption,
        () ->
            executeDdl(lock, interruption)
                .then(_ -> fireTriggers.apply(true))
                .then(_ -> executeDdl(truncation, interruption))
                .then(result -> fireTriggers.apply(false).map(_ -> result)));
  }

  private Promise<StatementResult> fillTable(
      DdlCommand.CreateTableAs command, Interruption interruption) {
    var insert =
        new DmlStatement.Insert(
            List.of(), command.name(), null, List.of(), false, command.query(), null, List.of());
    PlanRun.PlanResolver resolver =
        (scope, schema) -> {
          var parameters = ParameterTypes.createEmpty();
          Plan plan = engine.getPlanner().planStatement(insert, parameters, scope, schema);
          return new PlanRun.ResolvedPlan(CachedPlan.of(plan, parameters), new Object[0]);
        };
    return new PlanRun(engine.getServices(), state, interruption, resolver)
        .start()
        .map(
            result ->
                StatementResult.ofTag(
                    result
                        .tagFormatter()
                        .apply(0)
                        .replace("INSERT 0", DdlExecutor.FILL_TABLE_TAG)));
  }

  private Promise<StatementResult> executeInOwnBlock(
      DdlStatement statement, Interruption interruption) {
    return runInBlock(interruption, () -> executeDdl(statement, interruption));
  }

  /** Runs {@code statement} in the open block, or else in one of its own. */
  private Promise<StatementResult> runInBlock(
      Interruption interruption, Supplier<Promise<StatementResult>> statement) {
    if (!block.isAutocommit()) {
      return statement.get();
    }
    block.beginImplicit();
    return statement
        .get()
        .then(result -> commands.commitTransaction(interruption).map(_ -> result));
  }

  void checkAllowed(StatementProperties statement) {
    if (!statement.isAllowedInFailedBlock()) {
      checkNotFailed();
    }
  }

  void checkNotFailed() {
    if (block.getStatus() == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  Promise<Unit> commitImplicit(Interruption interruption) {
    if (block.getStatus() != TransactionStatus.IDLE) {
      return Promise.done();
    }
    objects.closePortals();
    state.getResultMemory().updateSize(0);
    return commands.commitTransaction(interruption);
  }
}
