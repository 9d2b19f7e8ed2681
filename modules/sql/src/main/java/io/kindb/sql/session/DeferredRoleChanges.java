package io.kindb.sql.session;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.execution.SessionEvaluation;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that a role without the right to run DDL makes to its own password and settings in
 * one block. They are staged only by the commit, since a staged change delays all other DDL.
 */
final class DeferredRoleChanges {
  private static final int MAX_STATEMENT_COUNT = 100;
  private static final int MAX_STATEMENT_LENGTH = 16_384;

  private final List<DdlStatement> statements = new ArrayList<>(0);

  static boolean isDeferred(DdlStatement statement, SessionState state) {
    return statement.command() instanceof DdlCommand.RoleCommand
        && !state.getBlock().isAutocommit()
        && !state.getRole().getPrivileges().hasPrivilege(Role.Privilege.OWN_SCHEMA);
  }

  /** Fails as {@code statement} would now, and otherwise keeps it and yields its command tag. */
  Promise<String> deferStatement(
      DdlStatement statement, SqlEngine engine, SessionState state, StatementSettings settings) {
    return engine
        .getServices()
        .database()
        .executeAutocommit(settings, RowAccess::confirmCatalog)
        .map(
            _ -> {
              engine
                  .getDdlExecutor()
                  .checkStatement(
                      statement,
                      new SessionEvaluation(engine.getServices(), state),
                      state.getRoleCatalog());
              addStatement(statement);
              return DdlExecutor.getCommandTag(statement.command());
            });
  }

  /** Directly precedes the commit. */
  Promise<Unit> stageStatements(SqlEngine engine, SessionState state, Interruption interruption) {
    DdlExecutor executor = engine.getDdlExecutor();
    List<DdlStatement> pending = List.copyOf(statements);
    statements.clear();
    return Parallel.forEach(
        pending,
        1,
        statement ->
            executor
                .stage(
                    statement,
                    new SessionEvaluation(engine.getServices(), state),
                    interruption.createSignal(),
                    state.createStatementSettings(interruption.getCancellation()),
                    state.getBlock().getStagedChanges(executor))
                .map(_ -> Unit.VALUE));
  }

  private void addStatement(DdlStatement statement) {
    if (statements.size() == MAX_STATEMENT_COUNT
        || statement.sql().length() > MAX_STATEMENT_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can change its own role at most %d times, by statements of at most %d characters"
              .formatted(MAX_STATEMENT_COUNT, MAX_STATEMENT_LENGTH));
    }
    statements.add(statement);
  }

  int getStatementCount() {
    return statements.size();
  }

  void truncateStatements(int count) {
    statements.subList(count, statements.size()).clear();
  }
}
