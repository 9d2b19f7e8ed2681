package io.kindb.bench.mix;

import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.Operation;
import io.kindb.bench.model.WriteOutcome;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.RowStatement;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs operations on one session until their outcome is known. Not thread-safe.
 *
 * <p>After SQLSTATE 40003 or a lost connection, the write is sent again. If the repetition changes
 * nothing, a read of the row tells whether the earlier attempt committed.
 */
final class RequestExecutor {
  private final Session session;
  private final MixStatements statements;

  RequestExecutor(Session session, MixStatements statements) {
    this.session = session;
    this.statements = statements;
  }

  List<Row> executeRead(WorkspaceKey key, Operation.Read read) throws SQLException {
    return session.runWithRetry(_ -> queryRows(key, read));
  }

  WriteOutcome executeWrite(WorkspaceKey key, Operation.Write write) throws SQLException {
    return session.runWithRetry(
        mayHaveCommitted -> {
          WriteOutcome outcome = attemptWrite(key, write, mayHaveCommitted);
          boolean changedNothing =
              outcome == WriteOutcome.ROW_MISSING || outcome == WriteOutcome.FOREIGN_KEY_VIOLATION;
          return mayHaveCommitted && changedNothing ? resolveOutcome(key, write, outcome) : outcome;
        });
  }

  private List<Row> queryRows(WorkspaceKey key, Operation.Read read) throws SQLException {
    TableMapping mapping = statements.getMapping(read.row().table());
    var rows = new ArrayList<Row>();
    try (ResultSet result =
        statements.getStatement(read).bindRow(session, key, read.row()).executeQuery()) {
      while (result.next()) {
        TableMapping.LocatedRow located = mapping.decodeRow(result);
        if (located.workspaceIndex() != key.index()) {
          throw new SQLException("returned a row of another workspace: " + located);
        }
        rows.add(located.row());
      }
    }
    return rows;
  }

  private WriteOutcome attemptWrite(
      WorkspaceKey key, Operation.Write write, boolean mayHaveCommitted) throws SQLException {
    RowStatement preceding = statements.findPrecedingStatement(write);
    try {
      if (preceding == null) {
        return sendWrite(key, write);
      }
      return session.runTransaction(
          _ -> {
            preceding.bindRow(session, key, write.row()).executeUpdate();
            return sendWrite(key, write);
          });
    } catch (SQLException e) {
      if (FailureKind.FOREIGN_KEY_VIOLATION.equals(e.getSQLState())) {
        return WriteOutcome.FOREIGN_KEY_VIOLATION;
      }
      if (mayHaveCommitted && FailureKind.UNIQUE_VIOLATION.equals(e.getSQLState())) {
        return WriteOutcome.APPLIED;
      }
      throw e;
    }
  }

  private WriteOutcome sendWrite(WorkspaceKey key, Operation.Write write) throws SQLException {
    PreparedStatement statement = statements.getStatement(write).bindRow(session, key, write.row());
    int rowCount = statement.executeUpdate();
    return switch (rowCount) {
      case 0 -> WriteOutcome.ROW_MISSING;
      case 1 ->
          write instanceof Operation.Delete && statement.getWarnings() != null
              ? WriteOutcome.CASCADE_PENDING
              : WriteOutcome.APPLIED;
      default -> throw new SQLException("expected a row count of 0 or 1, got " + rowCount);
    };
  }

  private WriteOutcome resolveOutcome(
      WorkspaceKey key, Operation.Write write, WriteOutcome repeated) throws SQLException {
    List<Row> current = queryRows(key, new Operation.ReadByKey(write.row()));
    if (write instanceof Operation.Delete) {
      return current.isEmpty() ? WriteOutcome.CASCADE_PENDING : repeated;
    }
    if (current.isEmpty()) {
      return WriteOutcome.UNKNOWN_AND_ROW_MISSING;
    }
    return current.getFirst().revision() == write.row().revision()
        ? WriteOutcome.APPLIED
        : repeated;
  }
}
