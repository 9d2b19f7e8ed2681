package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Checks a dump, then runs its statements in order, and stops at the first failure. The rows of a
 * COPY are loaded in parallel batches, so a table may be larger than a transaction.
 */
public final class Restore {
  /** A batch is within the transaction limit of the smallest node. */
  private static final int MAX_BATCH_ROW_COUNT = 10_000;

  private static final int MAX_BATCH_CHARACTER_COUNT = 1 << 20;
  private static final Pattern COPY_STATEMENT = Pattern.compile("(?is)COPY .* FROM stdin");
  private static final Pattern SETTING_STATEMENT =
      Pattern.compile("(?is)\\s*((RE)?SET\\s|SELECT\\s+(pg_catalog\\.)?set_config\\b).*");

  private final ScriptReader script;
  private final Connection connection;
  private final BatchLoader loader;
  private final Progress progress;
  private long rowCount;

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

  static boolean isCopy(String sql) {
    return COPY_STATEMENT.matcher(sql).matches();
  }

  private void runStatements() throws IOException, InterruptedException {
    for (String sql = script.readStatement(); sql != null; sql = script.readStatement()) {
      progress.printStep("%s", sql.lines().findFirst().orElse(""));
      if (isCopy(sql)) {
        loadRows(sql);
      } else {
        runStatement(DumpFormat.revealLocalClause(sql));
      }
    }
    progress.printStep("Restored %,d rows.", rowCount);
  }

  private void runStatement(String sql) throws IOException, InterruptedException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      Retries.runWithRetries(() -> statement.execute(sql));
      if (SETTING_STATEMENT.matcher(sql).matches()) {
        loader.applySetting(sql);
      }
    } catch (SQLException exception) {
      throw new CommandException(
          "the statement that ends at line %d failed: %s",
          script.getLineNumber(), exception.getMessage());
    }
  }

  private void loadRows(String statement) throws IOException, InterruptedException {
    String activity = "Loading the rows from line " + (script.getLineNumber() + 1);
    String row = script.readRow();
    while (row != null) {
      long firstLineNumber = script.getLineNumber();
      var rows = new StringBuilder();
      int batchRowCount = 0;
      while (row != null
          && batchRowCount < MAX_BATCH_ROW_COUNT
          && rows.length() < MAX_BATCH_CHARACTER_COUNT) {
        rows.append(row).append('\n');
        batchRowCount++;
        row = script.readRow();
      }
      loader.submitBatch(
          new BatchLoader.Batch(statement, rows.toString(), batchRowCount, firstLineNumber));
      rowCount += batchRowCount;
      progress.addRows(activity, batchRowCount);
    }
    loader.awaitBatches();
  }
}
