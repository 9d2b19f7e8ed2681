package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.execution.CopyFrom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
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

  /** A bulk batch is no transaction, and should have many rows for each partition. */
  private static final int BULK_BATCH_FACTOR = 16;

  private static final Pattern SET_CONFIG_CALL = Pattern.compile("(?i)\\bset_config\\b");

  /** Encloses a definition of release 0.2.0 in a dump of 0.3.0. The setting has no effect. */
  private static final Pattern OLDER_RULES_STATEMENT =
      Pattern.compile("(RE)?SET kindb\\.outdated_expressions\\b");

  private static final Pattern SEPARATE_DEFINITION =
      Pattern.compile("CREATE (UNIQUE )?INDEX |ALTER TABLE ");

  /** The SQLSTATEs of an expression that is invalid, or that disagrees with a row. */
  private static final Pattern EXPRESSION_ERROR = Pattern.compile("22|23|42|54");

  /** The SQLSTATEs of a valid expression that disagrees with a row. */
  private static final Pattern ROW_ERROR = Pattern.compile("22|23");

  /** Also 0A000, since a validation cannot read the user, the database or a setting. */
  private static final Pattern VALIDATION_ERROR = Pattern.compile(ROW_ERROR.pattern() + "|0A000");

  /** The tables with an enabled INSERT trigger. */
  private static final String TRIGGERED_TABLES_QUERY =
      "SELECT DISTINCT tgrelid::regclass::text FROM pg_catalog.pg_trigger WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgtype::int & 4 <> 0";

  private final ScriptReader script;
  private final Connection connection;
  private final BatchLoader loader;
  private final Progress progress;
  private final @Nullable BulkPlan bulkPlan;
  private final List<String> omittedDefinitions = new ArrayList<>();
  private final List<String> unvalidatedConstraints = new ArrayList<>();
  private final List<UnstableDefinitions.Constraint> droppedConstraints = new ArrayList<>();

  /** Null unless {@code kindb dump} wrote the script. */
  private @Nullable UnstableDefinitions unstableDefinitions;

  private boolean hasOlderRules;
  private boolean canSkipTriggers;
  private boolean skipsTriggers;
  private long rowCount;
  private boolean mayHaveRolledBackRows;

  /** Whether {@code connection} may have a setting that the loader's connections lack. */
  private boolean hasComputedSetting;

  /** The statements that give the loader's connections the settings of {@code connection}. */
  private final List<String> pendingSettingStatements = new ArrayList<>();

  private Restore(
      ScriptReader script,
      Connection connection,
      BatchLoader loader,
      Progress progress,
      @Nullable BulkPlan bulkPlan) {
    this.bulkPlan = bulkPlan;
    this.script = script;
    this.connection = connection;
    this.loader = loader;
    this.progress = progress;
  }

  public static void runScript(
      ConnectionSource target, Path file, int jobCount, Consumer<String> log)
      throws SQLException, IOException, InterruptedException {
    var progress = new Progress(log);
    BulkPlan plan = checkFile(target, file, progress);
    try (var lock = new RestoreLock(target.openConnection())) {
      if (lock.awaitPredecessor(progress)) {
        // The locked database has refused every definition of the first check.
        checkFile(target, file, progress);
      }
      if (plan.isApplicable() && lock.tryAcquire()) {
        ConnectionSource holder =
            () ->
                SqlSession.open(
                        target.openConnection(), LockSession.formatTokenSetting(lock.getToken()))
                    .connection();
        try {
          String summary = runFile(holder, file, jobCount, progress, plan);
          lock.getLock().publishAndUnlock();
          progress.printStep("%s", summary);
          return;
        } catch (CommandException exception) {
          // A user repairs a dump from its failing line on, so all that precedes that line must
          // exist.
          progress.printStep(
              "Repeating the restore in the dump's order, because %s",
              String.valueOf(exception.getMessage()));
          lock.getLock().discardAndUnlock();
        }
      }
      lock.awaitPredecessor(progress);
    }
    progress.printStep("%s", runFile(target, file, jobCount, progress, null));
  }

  private static BulkPlan checkFile(ConnectionSource target, Path file, Progress progress)
      throws SQLException, IOException, InterruptedException {
    try (var script = new ScriptReader(() -> Files.newInputStream(file))) {
      return SupportCheck.checkScript(target, script, progress);
    }
  }

  /** Returns the summary. */
  private static String runFile(
      ConnectionSource target,
      Path file,
      int jobCount,
      Progress progress,
      @Nullable BulkPlan bulkPlan)
      throws SQLException, IOException, InterruptedException {
    try (var script = new ScriptReader(() -> Files.newInputStream(file));
        Connection connection = target.openConnection();
        var loader = new BatchLoader(target, jobCount, bulkPlan != null)) {
      return new Restore(script, connection, loader, progress, bulkPlan).runStatements();
    }
  }

  private String runStatements() throws IOException, InterruptedException, SQLException {
    canSkipTriggers = runOnConnection(() -> loader.canSkipTriggers(connection));
    try {
      runScriptSteps();
    } catch (CommandException exception) {
      // A user continues from the failing line, so the constraints that precede it must exist.
      if (bulkPlan == null && !isInBlock()) {
        loader.awaitIdleConnections();
        addDroppedConstraints();
        unvalidatedConstraints.forEach(text -> progress.printStep("NOT VALID: %s", text));
        omittedDefinitions.forEach(text -> progress.printStep("Omitted: %s", text));
      }
      throw exception;
    }
    if (isInBlock()) {
      throw new CommandException("the script ends inside a transaction, which was rolled back");
    }
    String summary =
        String.format(
            Locale.ROOT,
            "Restored %,d rows%s.",
            rowCount,
            mayHaveRolledBackRows ? ", less any that the script rolled back" : "");
    if (!unvalidatedConstraints.isEmpty()) {
      summary +=
          " Some fail %d constraints, or cannot be validated against them, since the results depend on the release, the clock or the session. These are NOT VALID, and apply only to later writes:%n%s"
              .formatted(
                  unvalidatedConstraints.size(),
                  String.join(System.lineSeparator(), unvalidatedConstraints));
    }
    if (!omittedDefinitions.isEmpty()) {
      progress.printStep("%s", summary);
      throw new CommandException(
          "everything was restored, except %d definitions that only an earlier release accepted. Correct and create them:%n%s",
          omittedDefinitions.size(), String.join(System.lineSeparator(), omittedDefinitions));
    }
    return summary;
  }

  private void runScriptSteps() throws IOException, InterruptedException, SQLException {
    String sql = script.readStatement();
    if (script.isKindbDump()) {
      unstableDefinitions =
          runOnConnection(() -> new UnstableDefinitions(new SqlSession(connection)));
    }
    for (boolean hasLoadedRows = false; sql != null; sql = script.readStatement()) {
      if (!hasLoadedRows && sql.startsWith("COPY ")) {
        hasLoadedRows = true;
        dropUnstableConstraints();
        if (bulkPlan != null) {
          runSteps(bulkPlan.listEarlyDefinitions());
        }
      }
      if (bulkPlan == null || !bulkPlan.isEarlyDefinition(sql)) {
        runSteps(List.of(sql));
      }
    }
    if (bulkPlan != null) {
      runSteps(bulkPlan.listValidations());
    }
    addDroppedConstraints();
  }

  private void dropUnstableConstraints() throws IOException, InterruptedException, SQLException {
    UnstableDefinitions definitions = unstableDefinitions;
    if (definitions == null || isInBlock()) {
      return;
    }
    for (UnstableDefinitions.Constraint constraint :
        runOnConnection(() -> definitions.listConstraints(script.hasTestedChecks()))) {
      runSteps(List.of(constraint.removal()));
      droppedConstraints.add(constraint);
    }
  }

  private void addDroppedConstraints() throws IOException, InterruptedException, SQLException {
    while (!droppedConstraints.isEmpty()) {
      UnstableDefinitions.Constraint constraint = droppedConstraints.removeFirst();
      progress.printStep("%s", constraint.addition().lines().findFirst().orElse(""));
      try {
        runStatement(constraint.addition());
      } catch (SQLException exception) {
        if (!matchesSqlState(VALIDATION_ERROR, exception)) {
          throw new CommandException(
              "%s failed: %s", constraint.addition(), exception.getMessage());
        }
        tolerateViolation(constraint.addition(), constraint.isCheck(), exception);
      }
    }
  }

  private void runSteps(List<String> statements)
      throws IOException, InterruptedException, SQLException {
    for (String sql : statements) {
      progress.printStep("%s", sql.lines().findFirst().orElse(""));
      try {
        runStatement(DumpFormat.revealPlacementClause(sql));
      } catch (SQLException exception) {
        handleFailure(sql, exception);
      }
    }
  }

  /** Continues after a definition of an earlier release, so that the later ones are restored. */
  private void handleFailure(String sql, SQLException exception)
      throws IOException, InterruptedException, SQLException {
    boolean isOlderDefinition =
        (hasOlderRules || sql.endsWith(DumpMarkers.CHANGED_EXPRESSION))
            && SEPARATE_DEFINITION.matcher(sql).lookingAt()
            && matchesSqlState(EXPRESSION_ERROR, exception);
    boolean isUnstableDefinition =
        unstableDefinitions != null
            && unstableDefinitions.isUnstableDefinition(sql)
            && matchesSqlState(ROW_ERROR, exception);
    if (!(isOlderDefinition || isUnstableDefinition) || isInBlock() || bulkPlan != null) {
      throw new CommandException(
          "the statement that ends at line %d failed: %s",
          script.getLineNumber(), exception.getMessage());
    }
    if (isOlderDefinition) {
      omittedDefinitions.add(
          "line %d: %s%n  %s".formatted(script.getLineNumber(), sql, exception.getMessage()));
    } else {
      tolerateViolation(sql, "23503".equals(exception.getSQLState()), exception);
    }
  }

  /** Creates the definition {@code sql} as NOT VALID if it has that form, or else omits it. */
  private void tolerateViolation(String sql, boolean acceptsNotValid, SQLException violation)
      throws IOException, InterruptedException, SQLException {
    String description = "%s%n  %s".formatted(sql, violation.getMessage());
    if (acceptsNotValid) {
      runSteps(List.of(sql + " NOT VALID"));
      unvalidatedConstraints.add(description);
    } else if (bulkPlan == null) {
      omittedDefinitions.add(description);
    } else {
      throw new CommandException("%s", description);
    }
  }

  private static boolean matchesSqlState(Pattern prefix, SQLException exception) {
    return prefix.matcher(SqlSession.getSqlState(exception)).lookingAt();
  }

  private void runStatement(String sql) throws IOException, InterruptedException, SQLException {
    ScriptStatementKind kind = ScriptStatementKind.classifyStatement(sql);
    setSkipsTriggers(kind == ScriptStatementKind.TEXT_COPY || kind == ScriptStatementKind.INSERT);
    if (kind == ScriptStatementKind.TEXT_COPY) {
      loadRows(sql);
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      runOnConnection(() -> statement.execute(sql));
    }
    mayHaveRolledBackRows |=
        rowCount > 0
            && (kind == ScriptStatementKind.ROLLBACK
                || kind == ScriptStatementKind.ROLLBACK_TO_SAVEPOINT);
    hasComputedSetting |=
        kind != ScriptStatementKind.SETTING && SET_CONFIG_CALL.matcher(sql).find();
    if (OLDER_RULES_STATEMENT.matcher(sql).lookingAt()) {
      hasOlderRules = sql.startsWith("SET");
    }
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

  /**
   * The rows of a dump have fired their triggers in its source. The setting is off during all other
   * statements, so their triggers are complete, and no rollback or reset changes it.
   */
  private void setSkipsTriggers(boolean skips)
      throws IOException, InterruptedException, SQLException {
    if (skips != skipsTriggers) {
      if (skips && !canSkipTriggers) {
        checkNoInsertTrigger();
      }
      skipsTriggers = skips;
      new SqlSession(connection)
          .execute(
              skips
                  ? BatchLoader.SKIP_TRIGGERS_STATEMENT
                  : "RESET " + CopyFrom.SKIP_TRIGGERS_SETTING);
    }
  }

  private void checkNoInsertTrigger() throws IOException, InterruptedException, SQLException {
    List<String> tableNames =
        runOnConnection(() -> new SqlSession(connection).queryStrings(TRIGGERED_TABLES_QUERY));
    if (!tableNames.isEmpty()) {
      throw new CommandException(
          "the statement that ends at line %d did not run, because a node of an earlier release would fire the INSERT triggers of %s. Restore through an upgraded node, or disable them",
          script.getLineNumber(), String.join(", ", tableNames));
    }
  }

  private boolean isInBlock() throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
  }

  private void loadRows(String statement) throws IOException, InterruptedException, SQLException {
    String activity = "Loading the rows from line " + (script.getLineNumber() + 1);
    String row = script.readRow();
    boolean isFirstBatch = true;
    int sizeFactor = bulkPlan == null ? 1 : BULK_BATCH_FACTOR;
    SelfReferenceLoader selfReferenceLoader = null;
    while (row != null) {
      long firstLineNumber = script.getLineNumber();
      var rows = new StringBuilder();
      int batchRowCount = 0;
      long fieldCount = 1 + row.chars().filter(character -> character == '\t').count();
      while (row != null
          && batchRowCount < MAX_BATCH_ROW_COUNT * sizeFactor
          && batchRowCount * fieldCount < MAX_BATCH_FIELD_COUNT * (long) sizeFactor
          && rows.length() < MAX_BATCH_CHARACTER_COUNT * sizeFactor) {
        rows.append(row).append('\n');
        batchRowCount++;
        row = script.readRow();
      }
      var batch = new BatchLoader.Batch(statement, rows.toString(), batchRowCount, firstLineNumber);
      if (isFirstBatch && row != null && bulkPlan == null && hasSelfReference(statement)) {
        selfReferenceLoader = new SelfReferenceLoader(connection, isInBlock());
      }
      isFirstBatch = false;
      if (selfReferenceLoader != null) {
        selfReferenceLoader.addBatch(batch, /* isLast= */ row == null);
      } else if (isInBlock() || hasComputedSetting) {
        runOnConnection(() -> batch.copyRows(connection));
      } else {
        loader.submitBatch(batch);
      }
      rowCount += batchRowCount;
      progress.addRows(activity, batchRowCount);
    }
    loader.awaitBatches();
  }

  private boolean hasSelfReference(String copyStatement)
      throws IOException, InterruptedException, SQLException {
    return runOnConnection(() -> SelfReferenceLoader.isRequired(connection, copyStatement));
  }

  private <T> T runOnConnection(Retries.Attempt<T> attempt)
      throws IOException, InterruptedException, SQLException {
    return isInBlock() ? attempt.runAttempt() : Retries.runWithRetries(attempt);
  }
}
