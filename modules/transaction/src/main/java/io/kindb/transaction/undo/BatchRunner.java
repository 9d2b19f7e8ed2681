package io.kindb.transaction.undo;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.constraint.ConstraintErrors;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Undoes the batches of one delete, each in a transaction, and collects their outcomes. */
final class BatchRunner implements BatchAttempt.EarlierRows {
  private static final int HEAP_BYTES_PER_KEY = 24;

  /** The classes of SQLSTATEs that a row's values cause: data, constraints and size limits. */
  private static final List<String> ROW_ERROR_CLASSES = List.of("22", "23", "54");

  private final Gateway gateway;
  private final Database database;
  private final UndoRequest request;
  private final ConstraintErrors errors;
  private final Retries retries;
  private final UndoReport report = new UndoReport();
  private final LongSet skippedKeyHashes = new LongOpenHashSet();
  private final LongSet plannedKeyHashes = new LongOpenHashSet();

  BatchRunner(
      Gateway gateway,
      Database database,
      UndoRequest request,
      ConstraintErrors errors,
      Retries retries) {
    this.gateway = gateway;
    this.database = database;
    this.request = request;
    this.errors = errors;
    this.retries = retries;
  }

  UndoReport getReport() {
    return report;
  }

  long getHeapBytes() {
    return (long) HEAP_BYTES_PER_KEY * (skippedKeyHashes.size() + plannedKeyHashes.size());
  }

  @Override
  public boolean isSkipped(byte[] key) {
    return !skippedKeyHashes.isEmpty() && skippedKeyHashes.contains(Keys.computeHash(key));
  }

  @Override
  public boolean isPlanned(byte[] key) {
    return !plannedKeyHashes.isEmpty() && plannedKeyHashes.contains(Keys.computeHash(key));
  }

  /**
   * Undoes {@code units}, each of which is one change or a cycle of rows. A commit that is refused
   * for a row is divided, until the unit is found or the new snapshot shows the cause.
   */
  Promise<Unit> undoUnits(List<List<UndoItem>> units) {
    List<UndoItem> items = units.stream().flatMap(List::stream).toList();
    return runBatch(items, null)
        .recover(
            failure -> {
              if (!(failure instanceof SqlException error
                  && ROW_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2)))) {
                return Promise.failed(failure);
              }
              int middle = units.size() / 2;
              return middle == 0
                  ? runBatch(items, error.getMessage())
                  : undoUnits(units.subList(0, middle))
                      .then(_ -> undoUnits(units.subList(middle, units.size())));
            });
  }

  /** With a {@code skipReason}, it writes nothing. */
  private Promise<Unit> runBatch(List<UndoItem> items, @Nullable String skipReason) {
    return retries
        .runOperation(
            () ->
                UndoProgress.readProgress(gateway, request.deleteId(), items)
                    .then(
                        progress ->
                            database.executeAutocommit(
                                createSettings(progress),
                                rows -> runAttempt(rows, items, progress, skipReason))))
        .map(
            restorations -> {
              restorations.forEach(this::recordOutcome);
              return Unit.VALUE;
            });
  }

  /** The progress is confirmed after the reads, so no row that they saw has been restored since. */
  private Promise<List<Restoration>> runAttempt(
      RowAccess rows, List<UndoItem> items, UndoProgress progress, @Nullable String skipReason) {
    Schema schema = rows.getSchema();
    Optional<DatabaseLock> lock = DatabaseLock.findLock(schema.getCatalog(), request.databaseId());
    if (lock.isPresent()) {
      throw lock.get().createAccessError();
    }
    progress.beginAttempt();
    List<Restoration> restorations =
        items.stream().map(item -> new Restoration(item, schema, progress)).toList();
    if (skipReason != null) {
      restorations.forEach(restoration -> restoration.skipReason = skipReason);
    }
    var attempt = new BatchAttempt(rows, errors, this, restorations);
    return attempt
        .decideChanges()
        .then(_ -> progress.confirmLocks())
        .map(
            _ -> {
              if (request.applies()) {
                attempt.writeChanges(progress);
              }
              return restorations;
            });
  }

  private StatementSettings createSettings(UndoProgress progress) {
    return new StatementSettings(
        /* cascadeWaitMillis= */ 0,
        /* minCatalogVersion= */ 0,
        LockSettings.DEFAULT,
        progress,
        request.timeZone(),
        retries.cancellation(),
        _ -> {},
        /* account= */ null,
        DeletePage.UNKNOWN_ROLE_ID);
  }

  private void recordOutcome(Restoration restoration) {
    boolean isReference = restoration.item.change() instanceof DeletePage.NulledReference;
    String skipReason = restoration.skipReason;
    if (restoration.wasUndone) {
      addChange(restoration, isReference, UndoReport.Outcome.ALREADY_RESTORED);
    }
    if (restoration.wasUndone && !restoration.completesRow) {
      return;
    }
    if (skipReason != null) {
      restoration.listSkippedKeys().forEach(key -> skippedKeyHashes.add(Keys.computeHash(key)));
      addSkippedChange(restoration, restoration.isReference(), skipReason);
      return;
    }
    addChange(restoration, restoration.isReference(), UndoReport.Outcome.RESTORED);
    if (restoration.lacksReference) {
      addSkippedChange(restoration, /* isReference= */ true, Restoration.PARENT_GONE);
    }
    if (!request.applies()) {
      restoration.listPlannedKeys().forEach(key -> plannedKeyHashes.add(Keys.computeHash(key)));
    }
  }

  private void addChange(Restoration restoration, boolean isReference, UndoReport.Outcome outcome) {
    report.addChange(
        new UndoReport.Category(restoration.item.change().tableId(), isReference, outcome, ""),
        null);
  }

  private void addSkippedChange(Restoration restoration, boolean isReference, String reason) {
    report.addChange(
        new UndoReport.Category(
            restoration.item.change().tableId(), isReference, UndoReport.Outcome.SKIPPED, reason),
        restoration.findKeyValues());
  }
}
