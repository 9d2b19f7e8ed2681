package io.kindb.bench.load;

import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;

/** The input of one COPY statement, which commits atomically. */
record CopyBatch(String sql, byte[] input) {
  static final int MAX_ROW_COUNT = 20_000;

  /** Splits the rows that {@code workspaces} have in one table into batches. */
  static List<CopyBatch> encodeTable(TableMapping mapping, Map<WorkspaceKey, RowStore> workspaces) {
    var batches = new ArrayList<CopyBatch>();
    var input = new StringBuilder();
    int rowCount = 0;
    for (var workspace : workspaces.entrySet()) {
      RowStore rows = workspace.getValue();
      for (int index = 0; index < rows.getRowCount(); index++) {
        if (rows.getTable(index) == mapping.getTable()) {
          mapping.appendCopyLine(input, workspace.getKey(), rows.getRow(index));
          if (++rowCount % MAX_ROW_COUNT == 0) {
            batches.add(takeBatch(mapping, input));
          }
        }
      }
    }
    if (!input.isEmpty()) {
      batches.add(takeBatch(mapping, input));
    }
    return batches;
  }

  private static CopyBatch takeBatch(TableMapping mapping, StringBuilder input) {
    var batch =
        new CopyBatch(mapping.buildCopy(), input.toString().getBytes(StandardCharsets.UTF_8));
    input.setLength(0);
    return batch;
  }

  /** Copies the rows. After an unknown outcome, a duplicate key means that they were committed. */
  void copyRows(Session session) throws SQLException {
    session.runWithRetry(
        mayHaveCommitted -> {
          try {
            return session
                .getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(sql, new ByteArrayInputStream(input));
          } catch (IOException e) {
            throw new SQLException("sending COPY data failed", "08006", e);
          } catch (SQLException e) {
            if (mayHaveCommitted && FailureKind.UNIQUE_VIOLATION.equals(e.getSQLState())) {
              return 0L;
            }
            throw e;
          }
        });
  }
}
