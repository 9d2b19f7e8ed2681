package io.kindb.transaction.undo;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.constraint.ConstraintErrors;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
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

  /** Whether every batch so far has been written in full, without reading its keys and parents. */
  private boolean isOptimistic;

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
    isOptimistic = request.applies();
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

  /** Undoes {@code units}, each of which is one change or a cycle of rows. */
  Promise<Unit> undoUnits(List<List<UndoItem>> units) {
    if (!isOptimistic) {
      return undoWithReads(units);
    }
    return runBatch(listItems(units), /* isOptimisticBatch= */ true, null)
        .recover(failure -> isRowError(failure) ? Promise.of(false) : Promise.failed(failure))
        .then(
            isDone -> {
              isOptimistic &= isDone;
              return isDone ? Promise.done() : undoWithReads(units);
            });
  }

  /**
   * A commit that is refused for a row is divided, until the unit is found or the new snapshot
   * shows the cause.
   */
  private Promise<Unit> undoWithReads(List<List<UndoItem>> units) {
    List<UndoItem> items = listItems(units);
    return runBatch(items, /* isOptimisticBatch= */ false, null)
        .map(_ -> Unit.VALUE)
        .recover(
            failure -> {
              if (!isRowError(failure)) {
                return Promise.failed(failure);
              }
              int middle = units.size() / 2;
              return middle == 0
                  ? runBatch(items, /* isOptimisticBatch= */ false, failure.getMessage())
                      .map(_ -> Unit.VALUE)
                  : undoWithReads(units.subList(0, middle))
                      .then(_ -> undoWithReads(units.subList(middle, units.size())));
            });
  }

  private static List<UndoItem> listItems(List<List<UndoItem>> units) {
    return units.stream().flatMap(List::stream).toList();
  }

  private static boolean isRowError(RuntimeException failure) {
    return failure instanceof SqlException error
        && ROW_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2));
  }

  /**
   * With a {@code skipReason}, it writes nothing. Yields false, without any effect, if an
   * optimistic batch would skip a change.
   */
  private Promise<Boolean> runBatch(
      List<UndoItem> items, boolean isOptimisticBatch, @Nullable String skipReason) {
    return retries
        .runOperation(
            () ->
                UndoProgress.readProgress(gateway, request.deleteId(), items)
                    .then(
                        progress ->
                            database.executeAutocommit(
                                createSettings(progress),
                                rows ->
                                    createRestorations(rows, items, progress, skipReason)
                                        .then(
                                            restorations ->
                                                runAttempt(
                                                    rows,
                                                    restorations,
                                                    progress,
                                                    isOptimisticBatch)))))
        .then(
            restorations ->
                Slices.forEach(gateway.loop(), restorations, this::recordOutcome)
                    .map(_ -> !restorations.isEmpty()));
  }

  private Promise<List<Restoration>> createRestorations(
      RowAccess rows, List<UndoItem> items, UndoProgress progress, @Nullable String skipReason) {
    Schema schema = rows.getSchema();
    Optional<DatabaseLock> lock = DatabaseLock.findLock(schema.getCatalog(), request.databaseId());
    if (lock.isPresent()) {
      throw lock.get().createAccessError();
    }
    progress.beginAttempt();
    var restorations = new ArrayList<Restoration>(items.size());
    return Slices.forEach(
            gateway.loop(),
            items,
            item -> {
              restorations.add(new Restoration(item, schema, progress));
              if (skipReason != null) {
                restorations.getLast().skipReason = skipReason;
              }
            })
        .map(_ -> restorations);
  }

  /**
   * Yields the decided {@code restorations}, or none. The progress is confirmed after the reads, so
   * no change is skipped for a row that has been restored since.
   */
  private Promise<List<Restoration>> runAttempt(
      RowAccess rows,
      List<Restoration> restorations,
      UndoProgress progress,
      boolean isOptimisticBatch) {
    var attempt =
        new BatchAttempt(gateway.loop(), rows, errors, this, restorations, isOptimisticBatch);
    return attempt
        .decideChanges()
        .then(
            _ -> {
              boolean skipsChange = !attempt.writesAllChanges();
              if (skipsChange && isOptimisticBatch) {
                return Promise.of(List.of());
              }
              return (skipsChange ? progress.confirmLocks() : Promise.done())
                  .then(_ -> request.applies() ? attempt.writeChanges(progress) : Promise.done())
                  .map(_ -> restorations);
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
        restoration.item,
        null);
  }

  private void addSkippedChange(Restoration restoration, boolean isReference, String reason) {
    report.addChange(
        new UndoReport.Category(
            restoration.item.change().tableId(), isReference, UndoReport.Outcome.SKIPPED, reason),
        restoration.item,
        restoration.findKeyValues());
  }
}
