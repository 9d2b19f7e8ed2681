package io.kindb.bench.comparison;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The response to one statement. */
public sealed interface Outcome {
  /** Returns whether a client would see the same result, apart from the wording of an error. */
  default boolean matchesOutcome(Outcome other) {
    if (this instanceof Failure failure && other instanceof Failure otherFailure) {
      return failure.sqlState().equals(otherFailure.sqlState());
    }
    return equals(other);
  }

  /** Returns the SQLSTATE, or "ok". */
  default String getStatus() {
    return this instanceof Failure failure ? failure.sqlState() : "ok";
  }

  record Rows(List<String> columnTypes, List<ResultRow> rows) implements Outcome {}

  record RowCount(long count) implements Outcome {}

  /** An error. The table, column and constraint are empty unless the server names them. */
  record Failure(String sqlState, String message, String table, String column, String constraint)
      implements Outcome {
    static Failure createFrom(SQLException exception) {
      ServerErrorMessage fields =
          exception instanceof PSQLException serverError
              ? serverError.getServerErrorMessage()
              : null;
      return new Failure(
          Objects.toString(exception.getSQLState(), ""),
          Objects.toString(exception.getMessage(), "").replace('\n', ' '),
          fields == null ? "" : Objects.toString(fields.getTable(), ""),
          fields == null ? "" : Objects.toString(fields.getColumn(), ""),
          fields == null ? "" : Objects.toString(fields.getConstraint(), ""));
    }

    @Override
    public String toString() {
      return "SQLSTATE " + sqlState + " " + message;
    }
  }
}
