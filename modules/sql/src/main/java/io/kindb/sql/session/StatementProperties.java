package io.kindb.sql.session;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.plan.Planner;
import org.jspecify.annotations.Nullable;

/**
 * What a session needs to know of a prepared statement while its syntax tree may be evicted.
 *
 * @param isRefusedInBlock whether the statement commits by itself, without waiting for Sync
 * @param fetchedCursorName the cursor whose rows the statement returns, or null
 */
record StatementProperties(
    boolean isEmpty,
    boolean isPlanned,
    boolean isAllowedInFailedBlock,
    boolean isGroupableInsert,
    boolean isCopyFrom,
    boolean isRefusedInBlock,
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
        (statement instanceof SessionStatement.Discard discard
                && discard.target() == SessionStatement.Discard.Target.ALL)
            || (statement instanceof DdlStatement ddl
                && ddl.command() instanceof DdlCommand.DatabaseCommand),
        statement instanceof SessionStatement.Fetch fetch && fetch.returnsRows()
            ? fetch.cursorName()
            : null);
  }
}
