package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.execution.RowSource;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Executes the statements that concern only the session: transaction control and settings. */
final class SessionCommands {
  private final SessionState state;
  private final SessionBlock block;
  private final NamedObjects objects;

  SessionCommands(SessionState state, NamedObjects objects) {
    this.state = state;
    this.objects = objects;
    block = state.getBlock();
  }

  /** Returns the result columns of {@code statement}, or null if it returns no rows. */
  static @Nullable List<ResultColumn> describeResult(Statement statement) {
    if (!(statement instanceof SessionStatement.ShowParameter(String name))) {
      return null;
    }
    Setting setting = name == null ? null : Setting.findByName(name);
    List<String> columnNames =
        name == null
            ? List.of("name", "setting", "description")
            : List.of(setting == null ? name : setting.getSqlName());
    return columnNames.stream()
        .map(columnName -> new ResultColumn(columnName, SqlType.TEXT, -1, 0, 0))
        .toList();
  }

  Promise<StatementResult> execute(SessionStatement statement, Interruption interruption) {
    // PostgreSQL takes a snapshot for these. DISCARD ALL also ends its transaction there.
    if (statement instanceof SessionStatement.Deallocate
        || statement instanceof SessionStatement.CloseCursor
        || (statement instanceof SessionStatement.Discard(var target)
            && target != SessionStatement.Discard.Target.ALL)) {
      block.recordQuery();
    }
    return switch (statement) {
      case SessionStatement.Begin begin ->
          complete(begin.commandTag(), () -> beginBlock(begin.modes()));
      case SessionStatement.Do _ -> throw new AssertionError("DO is not a command of the session");
      case SessionStatement.Commit _ -> commitBlock(interruption);
      case SessionStatement.Rollback _ -> complete("ROLLBACK", this::rollbackBlock);
      case SessionStatement.Savepoint(String name) ->
          complete("SAVEPOINT", () -> block.createSavepoint(name));
      case SessionStatement.ReleaseSavepoint(String name) ->
          complete("RELEASE", () -> block.releaseSavepoint(name));
      case SessionStatement.RollbackToSavepoint(String name) ->
          block
              .rollbackToSavepoint(
                  name,
                  state.createStatementSettings(interruption.getCancellation()),
                  this::closeStartedAfter)
              .map(_ -> StatementResult.ofTag("ROLLBACK"));
      case SessionStatement.SetTransaction set -> complete("SET", () -> setTransaction(set));
      case SessionStatement.SetSnapshot(String name) ->
          state.getReplication().importSnapshot(name).map(_ -> StatementResult.ofTag("SET"));
      case SessionStatement.SetParameter set ->
          complete(
              "SET",
              () -> {
                if (set.local()) {
                  warnIfAutocommit("SET LOCAL");
                }
                setParameter(state, set);
              });
      case SessionStatement.ResetParameter reset ->
          complete("RESET", () -> resetParameter(reset.name()));
      case SessionStatement.ShowParameter show -> Promise.of(showParameter(show));
      case SessionStatement.SetConstraints set ->
          setConstraints(set, interruption.getCancellation())
              .then(
                  result -> setTriggerTiming(set, interruption.getCancellation()).map(_ -> result));
      case SessionStatement.Fetch fetch -> fetchRows(fetch, interruption);
      case SessionStatement.CloseCursor(String name) ->
          name == null
              ? complete("CLOSE CURSOR ALL", state.getCursors()::closeAll)
              : complete("CLOSE CURSOR", () -> closeCursor(name));
      case SessionStatement.Unlisten _ -> complete("UNLISTEN", () -> {});
      case SessionStatement.Discard discard ->
          complete("DISCARD " + discard.target(), () -> discardState(discard.target()));
      case SessionStatement.Deallocate(String name) ->
          complete(name == null ? "DEALLOCATE ALL" : "DEALLOCATE", () -> deallocate(name));
    };
  }

  private Promise<StatementResult> fetchRows(
      SessionStatement.Fetch fetch, Interruption interruption) {
    Portal portal = objects.findPortal(fetch.cursorName());
    return portal == null
        ? state.getCursors().fetchRows(fetch, interruption)
        : SessionCursors.createFetchResult(
            fetch, portal.describe().columns(), portal.fetchRows(fetch, interruption));
  }

  private void closeCursor(String name) {
    if (objects.findPortal(name) == null) {
      state.getCursors().closeCursor(name);
    } else {
      objects.closePortal(name);
    }
  }

  /**
   * A failure to hold the rows of a cursor ends the transaction, as any failure of a commit does.
   */
  Promise<Unit> commitTransaction(Interruption interruption) {
    if (block.getDeferredTriggers().hasPending()) {
      return state
          .getRoutines()
          .fireDeferredTriggers(interruption.getCancellation())
          .recover(this::failCommit)
          .then(_ -> commitTransaction(interruption));
    }
    SessionCursors cursors = state.getCursors();
    if (cursors.isEmpty()) {
      return commitWrites(interruption);
    }
    return cursors
        .commitTransaction(interruption, () -> commitWrites(interruption))
        .recover(this::failCommit);
  }

  private Promise<Unit> commitWrites(Interruption interruption) {
    return block.getDeferredRoleChanges().getStatementCount() == 0
        ? block.commit(() -> state.createStatementSettings(interruption.getCancellation()))
        : state
            .stageRoleChanges(interruption)
            .recover(this::failCommit)
            .then(_ -> commitWrites(interruption));
  }

  private Promise<Unit> setTriggerTiming(
      SessionStatement.SetConstraints statement, Cancellation cancellation) {
    if (block.isAutocommit() || !statement.names().isEmpty()) {
      return Promise.done();
    }
    block.getDeferredTriggers().setAllDeferred(statement.deferred());
    return statement.deferred()
        ? Promise.done()
        : state.getRoutines().fireDeferredTriggers(cancellation);
  }

  /** Ends the transaction, whichever step of its commit has failed. */
  <T> Promise<T> failCommit(RuntimeException failure) {
    closeStartedAfter(0);
    block.rollback();
    return Promise.failed(failure);
  }

  /**
   * Closes the portals and cursors of the savepoint's subtransaction, or all if its number is 0.
   */
  private void closeStartedAfter(long savepointNumber) {
    objects.closePortalsStartedAfter(savepointNumber);
    state.getCursors().closeDeclaredAfter(savepointNumber);
  }

  private static Promise<StatementResult> complete(String commandTag, Runnable action) {
    action.run();
    return Promise.of(StatementResult.ofTag(commandTag));
  }

  private void beginBlock(SessionStatement.TransactionModes modes) {
    if (block.getStatus() == TransactionStatus.IN_BLOCK) {
      state.sendWarning(
          new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress"));
    }
    applyModes(modes, "");
    block.beginExplicit();
  }

  private Promise<StatementResult> commitBlock(Interruption interruption) {
    if (block.getStatus() == TransactionStatus.FAILED) {
      return complete("ROLLBACK", this::rollbackBlock);
    }
    prepareBlockEnd();
    return commitTransaction(interruption).map(_ -> StatementResult.ofTag("COMMIT"));
  }

  private void rollbackBlock() {

    prepareBlockEnd();
    state.getCursors().closeDeclaredAfter(0);
    block.rollbackAndAwaitReleases();
  }

  private void prepareBlockEnd() {
    if (block.getStatus() == TransactionStatus.IDLE) {
      state.sendWarning(
          new SqlException(
              SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
    }
    objects.closePortals();
  }

  private void setTransaction(SessionStatement.SetTransaction statement) {
    if (!statement.sessionDefault()) {
      warnIfAutocommit("SET TRANSACTION");
    }
    applyModes(statement.modes(), statement.sessionDefault() ? "default_" : "");
  }

  private void applyModes(SessionStatement.TransactionModes modes, String namePrefix) {
    if (modes.isolationLevel() != null) {
      state.changeSetting(
          namePrefix + "transaction_isolation",
          modes.isolationLevel().name().replace('_', ' '),
          false);
    }
    if (modes.readOnly() != null) {
      state.changeSetting(namePrefix + "transaction_read_only", modes.readOnly().toString(), false);
    }
  }

  static void setParameter(SessionState state, SessionStatement.SetParameter statement) {
    if (statement.values().isEmpty()) {
      state.changeSetting(statement.name(), null, statement.local());
    } else {
      state.changeSetting(
          statement.name(), joinValues(statement.name(), statement.values()), statement.local());
    }
  }

  /** Checks the value of an ALTER ROLE ... SET as a login would, and joins its parts. */
  static DdlStatement resolveRoleSetting(DdlStatement statement) {
    if (!(statement.command()
            instanceof
            DdlCommand.RoleCommand.Configure(String roleName, String name, List<String> values))
        || name == null
        || values.isEmpty()) {
      return statement;
    }
    Setting setting = Setting.findByName(name);
    switch (setting) {
      case ROLE, SESSION_AUTHORIZATION, TRANSACTION_ISOLATION, TRANSACTION_READ_ONLY ->
          throw SqlException.createUnsupported("a role's default for " + name);
      case null, default -> {}
    }
    String value = joinValues(name, values);
    Settings.DEFAULTS.withValue(name, value);
    return new DdlStatement(
        new DdlCommand.RoleCommand.Configure(
            roleName, setting == null ? name : setting.getSqlName(), List.of(value)),
        statement.sql());
  }

  private static String joinValues(String name, List<String> values) {
    boolean listsNames = Setting.findByName(name) == Setting.SEARCH_PATH;
    return values.stream()
        .map(value -> listsNames ? Identifiers.quoteIdentifier(value) : value)
        .collect(Collectors.joining(", "));
  }

  private void resetParameter(@Nullable String name) {
    if (name == null) {
      state.getSettings().resetAll();
    } else {
      state.changeSetting(name, null, false);
    }
  }

  private StatementResult showParameter(SessionStatement.ShowParameter statement) {
    String name = statement.name();
    var rows = new ArrayList<@Nullable Object[]>();
    if (name == null) {
      for (Setting setting : Setting.values()) {
        rows.add(new Object[] {setting.getSqlName(), state.findSetting(setting.getSqlName()), ""});
      }
    } else {
      String value = state.findSetting(name);
      if (value == null) {
        throw Settings.createUnrecognizedError(name);
      }
      rows.add(new Object[] {value});
    }
    return new StatementResult(
        describeResult(statement), null, RowSource.ofBatch(Promise.of(rows)), _ -> "SHOW");
  }

  private Promise<StatementResult> setConstraints(
      SessionStatement.SetConstraints statement, Cancellation cancellation) {
    warnIfAutocommit("SET CONSTRAINTS");
    block.beginImplicit();
    return block
        .getTransaction()
        .setConstraints(
            state.createStatementSettings(cancellation),
            state.getNameScope().databaseId(),
            statement.names(),
            statement.deferred())
        .map(_ -> StatementResult.ofTag("SET CONSTRAINTS"));
  }

  private void discardState(SessionStatement.Discard.Target target) {
    switch (target) {
      case ALL -> discardAll();
      case SEQUENCES -> state.getSequenceValues().clear();
      case PLANS, TEMP -> {}
    }
  }

  private void discardAll() {
    objects.closePortals();
    state.getCursors().closeAll();
    objects.removeNamedStatements();
    state.getSettings().resetAll();
    state.getSettings().endTransaction(/* commit= */ true);
    state.getSequenceValues().clear();
    state.getAdvisoryLocks().unlockAll();
  }

  private void deallocate(@Nullable String name) {
    if (name == null) {
      objects.removeNamedStatements();
    } else {
      objects.getStatement(name);
      objects.removeStatement(name);
    }
  }

  private void warnIfAutocommit(String command) {
    if (block.isAutocommit()) {
      state.sendWarning(SessionBlock.createOutsideBlockError(command));
    }
  }
}
