package io.kindb.sql.routine;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.transaction.NestedStatements;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the SQL of one function call or DO block, and stands for its session. */
public interface StatementHost {
  /**
   * The result of a statement.
   *
   * @param columns null if it returns no rows
   * @param rows at most as many as were asked for, each with a value for each column
   * @param isModification whether it is an INSERT, UPDATE or DELETE, and not a query with one in
   *     WITH
   */
  record Result(
      @Nullable List<OutputColumn> columns,
      List<@Nullable Object[]> rows,
      long rowCount,
      boolean isModification) {
    public static final Result EMPTY = new Result(null, List.of(), 0, false);

    boolean isUtility() {
      return columns == null && !isModification;
    }
  }

  Promise<Result> runStatement(
      EmbeddedStatement statement, VariableScope variables, RowRequest request);

  Promise<NestedStatements.Savepoint> createSavepoint();

  /** Returns the context of conversions, which also has the session's catalog. */
  EvaluationContext getContext();

  /** Removes from {@code error} what the session may not read. */
  void hideRowValues(SqlException error);

  /** Waits while the client has unread output. */
  Promise<Unit> sendNotice(boolean isWarning, SqlException notice);

  /** Fails if the statement is cancelled, and now and then lets other work run. */
  Promise<Unit> recordProgress();

  /** Reserves memory until the call ends. A negative {@code byteCount} releases some. */
  void reserveMemory(long byteCount);
}
