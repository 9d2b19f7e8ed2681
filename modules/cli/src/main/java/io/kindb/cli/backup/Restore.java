package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Checks a dump, then runs its statements in order, and stops at the first failure. The rows of a
 * COPY are loaded in parallel batches, so a table may be larger than a transaction. Inside a
 * transaction block of the script, everything runs on its connection, and nothing is repeated.
 */
public final class Restore {
  /** A batch is within the transaction limit of the smallest node. */
  private static final int MAX_BATCH_ROW_COUNT = 10_000;

  private static final int MAX_BATCH_CHARACTER_COUNT = 1 << 20;
  private static final int MAX_BATCH_FIELD_COUNT = 100_000;
  private static final Pattern SET_CONFIG_CALL = Pattern.compile("(?i)\\bset_config\\b");

  private final ScriptReader script;
  private final Connection connection;
  private final BatchLoader loader;
  private final Progress progress;
  private long rowCount;
  private boolean mayHaveRolledBackRows;

  /** Whether {@code connection} may have a setting that the loader's connections lack. */
  private boolean hasComputedSetting;

  /** The statements that give the loader's connections the settings of {@code connection}. */
  private final List<String> pendingSettingStatements = new ArrayList<>();

  private Restore(
      ScriptReader script, Connection connection, BatchLoader loader, Progress progress) {
    this.script = script;
    this.connection = connection;
    this.loader = loader;
    this.progress = progress;
  }

  public static void runScript(
      ConnectionSource target, Path file, int jobCount, Consumer<String> log)
      throws SQLException, IOException, InterruptedException {
    var progress = new Progress(log);
    try (Reader input = Files.newBufferedReader(file)) {
      SupportCheck.checkScript(target, new ScriptReader(input), progress);
    }
    try (Reader input = Files.newBufferedReader(file);
        Connection connection = target.openConnection();
        var loader = new BatchLoader(target, jobCount)) {
      new Restore(new ScriptReader(input), connection, loader, progress).runStatements();
    }
  }

  private void runStatements() throws IOException, InterruptedException, SQLException {
    for (String sql = script.readStatement(); sql != null; sql = script.readStatement()) {
      progress.printStep("%s", sql.lines().findFirst().orElse(""));
      try {
        runStatement(DumpFormat.revealLocalClause(sql));
      } catch (SQLException exception) {
        throw new CommandException(
            "the statement that ends at line %d failed: %s",
            script.getLineNumber(), exception.getMessage());
      }
    }
    if (isInBlock()) {
      throw new CommandException("the script ends inside a transaction, which was rolled back");
    }
    progress.printStep(
        "Restored %,d rows%s.",
        rowCount, mayHaveRolledBackRows ? ", less any that the script rolled back" : "");
  }

  private void runStatement(String sql) throws IOException, InterruptedException, SQLException {
    ScriptStatementKind kind = ScriptStatementKind.classifyStatement(sql);
    if (kind == ScriptStatementKind.TEXT_COPY) {
      loadRows(sql);
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (isInBlock()) {
        statement.execute(sql);
      } else {
        Retries.runWithRetries(() -> statement.execute(sql));
      }
    }
    mayHaveRolledBackRows |=
        rowCount > 0
            && (kind == ScriptStatementKind.ROLLBACK
                || kind == ScriptStatementKind.ROLLBACK_TO_SAVEPOINT);
    hasComputedSetting |=
        kind != ScriptStatementKind.SETTING && SET_CONFIG_CALL.matcher(sql).find();
    if (kind.affectsSettings()) {
      pendingSettingStatements.add(sql);
    }
    if (!isInBlock()) {
      for (String settingStatement : pendingSettingStatements) {
        loader.applySetting(settingStatement);
      }
      pendingSettingStatements.clear();
    }
  }

  private boolean isInBlock() throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
  }

  private void loadRows(String statement) throws IOException, InterruptedException, SQLException {
    String activity = "Loading the rows from line " + (script.getLineNumber() + 1);
    String row = script.readRow();
    while (row != null) {
      long firstLineNumber = script.getLineNumber();
      var rows = new StringBuilder();
      int batchRowCount = 0;
      long fieldCount = 1 + row.chars().filter(character -> character == '\t').count();
      while (row != null
          && batchRowCount < MAX_BATCH_ROW_COUNT
          && batchRowCount * fieldCount < MAX_BATCH_FIELD_COUNT
          && rows.length() < MAX_BATCH_CHARACTER_COUNT) {
        rows.append(row).append('\n');
        batchRowCount++;
        row = script.readRow();
      }
      var batch = new BatchLoader.Batch(statement, rows.toString(), batchRowCount, firstLineNumber);
      if (isInBlock()) {
        batch.copyRows(connection);
      } else if (hasComputedSetting) {
        Retries.runWithRetries(() -> batch.copyRows(connection));
      } else {
        loader.submitBatch(batch);
      }
      rowCount += batchRowCount;
      progress.addRows(activity, batchRowCount);
    }
    loader.awaitBatches();
  }
}
