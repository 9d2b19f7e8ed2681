package io.kindb.sql.session;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.plan.Planner;
import org.jspecify.annotations.Nullable;

/**
 * What a session needs to know of a prepared statement while its syntax tree may be evicted.
 *
 * @param nontransactionalCommand the name of a statement that a block refuses, and that commits
 *     without waiting for Sync, or null
 * @param fetchedCursorName the cursor whose rows the statement returns, or null
 */
record StatementProperties(
    boolean isEmpty,
    boolean isPlanned,
    boolean isAllowedInFailedBlock,
    boolean isGroupableInsert,
    boolean isCopyFrom,
    @Nullable String nontransactionalCommand,
    @Nullable String fetchedCursorName) {
  /** {@code statement} is null for the empty statement. */
  static StatementProperties of(@Nullable Statement statement) {
    return new StatementProperties(
        statement == null,
        statement != null && Planner.isPlanned(statement),
        statement == null
            || statement instanceof SessionStatement.Commit
            || statement instanceof SessionStatement.Rollback
            || statement instanceof SessionStatement.RollbackToSavepoint,
        statement instanceof DmlStatement.Insert insert && insert.onConflict() == null,
        statement instanceof Statement.Copy copy && copy.from(),
        findNontransactionalCommand(statement),
        statement instanceof SessionStatement.Fetch fetch && fetch.returnsRows()
            ? fetch.cursorName()
            : null);
  }

  private static @Nullable String findNontransactionalCommand(@Nullable Statement statement) {
    return switch (statement) {
      case SessionStatement.Discard(var target)
          when target == SessionStatement.Discard.Target.ALL ->
          "DISCARD ALL";
      case Statement.Maintenance(String tag, _) when tag.equals("VACUUM") -> tag;
      case DdlStatement(DdlCommand.DatabaseCommand command, _, _) ->
          DdlExecutor.getCommandTag(command);
      case DdlStatement ddl when ddl.concurrent() ->
          DdlExecutor.getCommandTag(ddl.command()) + " CONCURRENTLY";
      case null, default -> null;
    };
  }
}
