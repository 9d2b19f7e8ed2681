package io.kindb.cli.backup;

import io.kindb.cli.backup.BatchLoader.Batch;
import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Loads one COPY into a table that already has a foreign key to itself. The batches run in order.
 * One whose parents are missing runs again together with the following ones, so only rows that
 * precede their parents must fit one transaction.
 */
final class SelfReferenceLoader {
  private static final Pattern TABLE_NAME =
      Pattern.compile("(?i)COPY\\s*((?:\"[^\"]*+\"|[^\\s(\"])++)");
  private static final String KEY_QUERY =
      "SELECT 1 FROM pg_catalog.pg_constraint WHERE conrelid = to_regclass(?) AND confrelid = conrelid";

  private final Connection connection;
  private final List<Batch> pendingBatches = new ArrayList<>();
  private final boolean isInBlock;
  private int minBatchCount = 1;

  /** A failed attempt would abort a transaction block, so in one all rows form one statement. */
  SelfReferenceLoader(Connection connection, boolean isInBlock) {
    this.connection = connection;
    this.isInBlock = isInBlock;
  }

  static boolean isRequired(Connection connection, String copyStatement) throws SQLException {
    Matcher tableName = TABLE_NAME.matcher(copyStatement);
    try (PreparedStatement query = connection.prepareStatement(KEY_QUERY)) {
      query.setString(1, tableName.lookingAt() ? tableName.group(1) : null);
      try (ResultSet keys = query.executeQuery()) {
        return keys.next();
      }
    }
  }

  void addBatch(Batch batch, boolean isLast)
      throws SQLException, IOException, InterruptedException {
    pendingBatches.add(batch);
    if (!isLast && (isInBlock || pendingBatches.size() < minBatchCount)) {
      return;
    }
    Batch merged = mergePendingBatches();
    try {
      if (isInBlock) {
        merged.copyRows(connection);
      } else {
        Retries.runWithRetries(() -> merged.copyRows(connection));
      }
      pendingBatches.clear();
      minBatchCount = 1;
    } catch (SQLException exception) {
      if ("54000".equals(exception.getSQLState()) && pendingBatches.size() > 1) {
        throw new CommandException(
            "the %d rows from line %d need one transaction for the foreign key to their own table. Drop that key, and add it after the restore. %s",
            merged.rowCount(), merged.firstLineNumber(), exception.getMessage());
      }
      if (isLast || !"23503".equals(exception.getSQLState())) {
        throw exception;
      }
      minBatchCount = 2 * pendingBatches.size();
    }
  }

  private Batch mergePendingBatches() {
    Batch first = pendingBatches.getFirst();
    return new Batch(
        first.statement(),
        pendingBatches.stream().map(Batch::rows).collect(Collectors.joining()),
        pendingBatches.stream().mapToInt(Batch::rowCount).sum(),
        first.firstLineNumber());
  }
}
