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
   * @param rows at most as many as were asked for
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

  /**
   * Runs {@code statement}. With a {@code maxRowCount} above 0, a query may end after that many
   * rows.
   */
  Promise<Result> runStatement(
      EmbeddedStatement statement, VariableScope variables, long maxRowCount);

  Promise<NestedStatements.Savepoint> createSavepoint();

  /** Returns the context of conversions, which also has the session's catalog. */
  EvaluationContext getContext();

  /** Removes from {@code error} what the session may not read. */
  void hideRowValues(SqlException error);

  void sendNotice(boolean isWarning, SqlException notice);

  /** Fails if the statement is cancelled, and now and then lets other work run. */
  Promise<Unit> recordProgress();

  /** Reserves memory until the call ends. A negative {@code byteCount} releases some. */
  void reserveMemory(long byteCount);
}
