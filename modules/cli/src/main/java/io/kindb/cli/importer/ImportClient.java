package io.kindb.cli.importer;

import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.backup.Retries;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands' side of an import. Each command can be interrupted, and run again through any node.
 */
public final class ImportClient implements AutoCloseable {
  /** Yields the name of the database's locale, unless that orders text by code point. */
  private static final String LINGUISTIC_LOCALE =
      """
      SELECT coalesce(properties ->> 'datlocale', properties ->> 'daticulocale', properties ->> 'datcollate')
      FROM (SELECT to_jsonb(d) FROM pg_database d WHERE datname = current_database()) AS database (properties)
      WHERE 'apple'::text < 'Zebra'""";

  private static final String ORDER_WARNING =
      "Warning: the source orders text by the locale %s, and KinDB by code point, so \"Zebra\" will precede \"apple\" in ORDER BY, min, max and ranges. Order by lower(unaccent(column)) where that matters.";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private final ControlTables control;
  private final Consumer<String> log;
  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();

  public ImportClient(Connection connection, Consumer<String> log) throws SQLException {
    control = ControlTables.open(connection, DatabaseLock.CONTROL_TOKEN);
    this.log = log;
  }

  public ImportStatus getStatus() throws SQLException, IOException, InterruptedException {
    return Retries.runWithRetries(control::readStatus);
  }

  /**
   * Creates the import or resumes it, and returns when it follows.
   *
   * @param jobCount 0 for the default
   */
  public void startImport(SourceUrl url, int jobCount, boolean skipsUnsupported)
      throws SQLException, IOException, InterruptedException {
    if (getStatus().phase() == ImportStatus.Phase.NONE) {
      createImport(url, readSchema(url), jobCount, skipsUnsupported);
    } else {
      checkSameSource(url);
      control.resumeImport(url, jobCount);
    }
    for (ImportStatus status = getStatus();
        status.phase() != ImportStatus.Phase.FOLLOWING
            || status.lagMillis() == null
            || status.error() != null;
        status = pollStatus()) {
      checkRunning(status);
    }
  }

  private SourceSchema readSchema(SourceUrl url) {
    try (SqlSession source = url.openSession()) {
      SourceSlot.checkPrerequisites(url, source);
      source.queryStrings(LINGUISTIC_LOCALE).stream().map(ORDER_WARNING::formatted).forEach(log);
      return SourceSchema.readSchema(source);
    } catch (SQLException exception) {
      throw createSourceError(exception);
    }
  }

  private void checkSameSource(SourceUrl url) throws SQLException {
    Set<String> facts = control.readFacts();
    var slot = new SourceSlot(url, control.readSettings().slotName());
    boolean hasSlot = control.findPosition().isPresent();
    try (SqlSession source = url.openSession()) {
      if (hasSlot && slot.findConfirmedLsn(source).isEmpty()) {
        throw new CommandException(
            "the database has an import whose slot %s is not in this source. Run 'kindb import abort' first",
            slot.name());
      }
      SourceSchema.readSchema(source).checkUnchanged(facts);
    } catch (SQLException exception) {
      throw createSourceError(exception);
    }
  }

  private static CommandException createSourceError(SQLException exception) {
    return new CommandException("cannot read the source: %s", exception.getMessage());
  }

  /** One transaction creates everything, so a refusal or a crash leaves nothing. */
  private void createImport(
      SourceUrl url, SourceSchema schema, int jobCount, boolean skipsUnsupported)
      throws SQLException {
    log.accept("Checking the definitions of %,d tables".formatted(schema.tables().size()));
    SqlSession session = control.session();
    control.getLock().presentToken("");
    if (!control.getLock().isDatabaseEmpty()) {
      throw new CommandException(
          "an import needs an empty database. Create one, and pass --database");
    }
    session.execute("BEGIN");
    control.getLock().replaceLock(ImportRun.UNOWNED_TOKEN, /* allowsReads= */ false);
    control.createTables();
    var creator = new SchemaCreator(session);
    creator.createSchema(schema);
    List<String> problems = creator.listProblems();
    if (!problems.isEmpty() && !skipsUnsupported) {
      session.execute("ROLLBACK");
      throw new CommandException(
          "nothing was imported, because of %d problems in the source's schema. Correct them there, or pass --skip-unsupported:%n  %s",
          problems.size(), String.join(System.lineSeparator() + "  ", problems));
    }
    problems.forEach(problem -> log.accept("Skipped: " + problem));
    // Writes are checked against the published catalog, which has no lock yet.
    control.getLock().presentToken("");
    control.insertImport(
        new SourceSlot(url, "kindb_import_%016x".formatted(ThreadLocalRandom.current().nextLong())),
        jobCount,
        creator.getTableOids(),
        schema.listFacts());
    session.execute("COMMIT");
    control.getLock().presentToken(DatabaseLock.CONTROL_TOKEN);
  }

  /** Returns the summary, or throws if the tables differ. */
  public String verifyImport() throws SQLException, IOException, InterruptedException {
    ControlTables.Request request = sendRequest(ControlTables.Action.VERIFY, null);
    while (true) {
      checkRunning(pollStatus());
      Optional<String> reply = findReply(request);
      if (reply.isPresent()) {
        return reply.get();
      }
    }
  }

  /**
   * {@code reverseSlotName} names a publication and a slot that have every later write, or is null.
   */
  public void finishImport(@Nullable String reverseSlotName)
      throws SQLException, IOException, InterruptedException {
    String slotName = Objects.requireNonNullElse(reverseSlotName, "");
    ControlTables.Request request = sendRequest(ControlTables.Action.FINISH, slotName);
    if (awaitHandover(request) != ImportStatus.Phase.DRAINED) {
      throw new CommandException(
          "the import is being aborted. Run 'kindb import abort' to remove its copy");
    }
    if (Retries.runWithRetries(() -> control.findReply(request))
        .filter(ControlTables.Reply::succeeded)
        .isEmpty()) {
      checkEarlierDrain();
      ReverseSlot.dropSlots(control.session());
      ReverseSlot.createSlot(control.session(), slotName);
    }
    retryUnlock(control.getLock()::publishAndUnlock);
  }

  /** No slot has recorded what the source has committed since the drain of another command. */
  private void checkEarlierDrain() throws SQLException, InterruptedException {
    log.accept("Comparing all rows, since the import no longer follows the source");
    SourceSlot slot =
        control
            .readSettings()
            .slot()
            .orElseThrow(ControlTables.ImportSettings::createRestoredError);
    try (var source = new ImportSource(slot, control)) {
      Optional<String> difference =
          Cutover.findDifference(
              source,
              control.session(),
              new TableComparer(List.of(control.session())),
              /* comparesAllTables= */ true);
      if (difference.isPresent()) {
        throw new CommandException(
            "%s%nAn earlier finish has dropped the source's slot, so no change can follow. Run 'kindb import abort', and import again.",
            difference.get());
      }
      Optional<String> writer = source.findOpenWriter();
      if (writer.isPresent()) {
        throw new CommandException("%s", Cutover.formatWriterError(writer.get()));
      }
      Cutover.copySequenceValues(source.getSession(), control.session());
    }
  }

  public void abortImport() throws SQLException, IOException, InterruptedException {
    awaitHandover(sendRequest(ControlTables.Action.ABORT, null));
    ReverseSlot.dropSlots(control.session());
    retryUnlock(control.getLock()::discardAndUnlock);
  }

  private interface UnlockTransaction {
    void runTransaction() throws SQLException;
  }

  /** The index rebuilds that follow an upgrade conflict with a transaction on their tables. */
  private void retryUnlock(UnlockTransaction transaction)
      throws SQLException, IOException, InterruptedException {
    Retries.runWithRetries(
        () -> {
          try {
            transaction.runTransaction();
            return true;
          } catch (SQLException exception) {
            if (SqlSession.getSqlState(exception).equals("40001")) {
              control.session().execute("ROLLBACK");
              awaitIndexBuilds();
            }
            throw exception;
          }
        });
  }

  private void awaitIndexBuilds() throws SQLException, InterruptedException {
    String query =
        "SELECT job_id FROM kindb.schema_changes WHERE state IN ('backfilling', 'validating')";
    for (String jobId : control.session().queryStrings(query)) {
      log.accept("Waiting for schema change %s of kindb.schema_changes".formatted(jobId));
      while (control.session().queryStrings(query).contains(jobId)) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns the final phase, once the nodes have stopped working on the import. */
  private ImportStatus.Phase awaitHandover(ControlTables.Request request)
      throws SQLException, IOException, InterruptedException {
    while (true) {
      Optional<String> warning = Retries.runWithRetries(control::findHandover);
      if (warning.isPresent()) {
        warning.filter(text -> !text.isEmpty()).ifPresent(log);
        return getStatus().phase();
      }
      ImportStatus status = pollStatus();
      if (request.action() == ControlTables.Action.FINISH && !status.phase().isFinal()) {
        checkRunning(status);
        findReply(request);
      }
    }
  }

  private ControlTables.Request sendRequest(
      ControlTables.Action action, @Nullable String reverseSlotName)
      throws SQLException, IOException, InterruptedException {
    ImportStatus status = getStatus();
    if (status.phase() == ImportStatus.Phase.NONE
        || (action != ControlTables.Action.ABORT && !status.phase().isFinal())) {
      checkRunning(status);
      if (status.phase() != ImportStatus.Phase.FOLLOWING) {
        throw new CommandException(
            "the import does not follow its source yet; it is %s", status.formatLine());
      }
    }
    var request =
        new ControlTables.Request(ThreadLocalRandom.current().nextLong(), action, reverseSlotName);
    return Retries.runWithRetries(
        () -> {
          if (action == ControlTables.Action.FINISH) {
            control.holdRequest(request);
          }
          control.insertRequest(request);
          return request;
        });
  }

  /** Throws if the request has failed. */
  private Optional<String> findReply(ControlTables.Request request)
      throws SQLException, IOException, InterruptedException {
    Optional<ControlTables.Reply> reply = Retries.runWithRetries(() -> control.findReply(request));
    if (reply.isPresent() && !reply.get().succeeded()) {
      throw new CommandException("%s", reply.get().text());
    }
    return reply.map(ControlTables.Reply::text);
  }

  private static void checkRunning(ImportStatus status) {
    if (status.phase() == ImportStatus.Phase.NONE) {
      throw new CommandException("the database has no import");
    }
    if (status.error() != null) {
      throw new CommandException(
          "the import has stopped: %s%nThe source keeps its WAL until you run 'kindb import abort', or remove the cause and run 'kindb import start' again.",
          status.error());
    }
    if (status.phase().isFinal()) {
      throw new CommandException(
          "the import is %s. Complete that with 'kindb import %s'",
          status.getStateName(), status.phase() == ImportStatus.Phase.DRAINED ? "finish" : "abort");
    }
  }

  private ImportStatus pollStatus() throws SQLException, IOException, InterruptedException {
    Thread.sleep(POLL_INTERVAL);
    ImportStatus status = getStatus();
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      log.accept(status.formatLine());
    }
    return status;
  }

  @Override
  public void close() throws SQLException {
    control.close();
  }
}
