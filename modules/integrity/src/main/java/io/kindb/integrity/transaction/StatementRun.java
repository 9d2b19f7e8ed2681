package io.kindb.integrity.transaction;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.integrity.StatementBody;
import io.kindb.integrity.StatementSettings;
import io.kindb.integrity.buffer.RowWrite;
import io.kindb.integrity.constraint.InsertPlan;
import io.kindb.integrity.constraint.PendingConstraints;
import io.kindb.integrity.constraint.WriteScope;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.IntentSet;
import io.kindb.txn.RetryException;
import io.kindb.txn.RetryException.Reason;
import io.kindb.txn.RetrySchedule;
import io.kindb.txn.read.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats attempts at one statement until one succeeds or fails for good.
 *
 * <p>The first attempt is optimistic: it updates and deletes by key, and inserts, without reading.
 * If that fails, later attempts read first. The body is run again only if what it read may have
 * changed; otherwise its writes are reused, so a refused INSERT does not draw from its sequences
 * twice. After a write conflict, an autocommit statement queues for its rows with intents, so a
 * contended row cannot starve it.
 *
 * <p>Invariant: under READ COMMITTED, a snapshot is read under one catalog version only.
 */
final class StatementRun<T> {
  private static final int MAX_CONTENDED_ROW_COUNT = 4_096;

  private final TransactionState state;
  private final StatementKind kind;
  private final StatementSettings settings;
  private final StatementBody<T> body;
  private Snapshot snapshot;
  private @Nullable RetrySchedule retries;
  private List<IntentSet.Target> contendedRows = List.of();
  private boolean allowsBlindWrites;
  private boolean optimistic = true;
  private int conflictCount;
  private @Nullable BodyAttempt bodyAttempt;
  private @Nullable WriteAttempt writeAttempt;

  /** The result of {@code bodyAttempt}, or null if the body has to run. */
  private @Nullable T result;

  StatementRun(
      TransactionState state,
      StatementKind kind,
      StatementSettings settings,
      StatementBody<T> body) {
    this.state = state;
    this.kind = kind;
    this.settings = settings;
    this.body = body;
    snapshot =
        isRepeatableRead()
            ? requireNonNull(state.getRepeatableSnapshot())
            : new Snapshot(state.getGateway());
    allowsBlindWrites = kind == StatementKind.AUTOCOMMIT;
  }

  Promise<T> execute() {
    return Promise.repeatWhile(this::runAttempt)
        .andFinally(this::closeSnapshot)
        .map(_ -> requireNonNull(result));
  }

  /** Yields whether another attempt follows. */
  private Promise<Boolean> runAttempt() {
    settings.cancellation().throwIfCancelled();
    Schema schema = state.getTransactionSchema().selectSchema(kind);
    writeAttempt = null;
    return Promise.start(() -> runBody(schema))
        .then(attempt -> runWrites(schema, attempt))
        .handle(_ -> confirmVersion(), failure -> confirmError(schema, failure))
        .handle(_ -> finish(), failure -> handleFailure(schema, failure));
  }

  private Promise<BodyAttempt> runBody(Schema schema) {
    if (schema.getVersion() < settings.minCatalogVersion()) {
      throw new RetryException(Reason.STALE_CATALOG);
    }
    state.getTransactionSchema().adoptSchema(schema);
    if (result != null && canReuseWrites(requireNonNull(bodyAttempt), schema)) {
      return Promise.of(bodyAttempt);
    }
    // An older snapshot may precede the backfill of an index or table that this version reads.
    if (bodyAttempt != null && bodyAttempt.getCatalogVersion() != schema.getVersion()) {
      discardResult();
    }
    var attempt =
        new BodyAttempt(state, schema, snapshot, settings.cancellation(), allowsBlindWrites);
    bodyAttempt = attempt;
    Promise<Unit> ready = Promise.done();
    if (!contendedRows.isEmpty()) {
      ready = getWriteAttempt(schema).lockContendedRows(contendedRows);
    } else if (isRepeatableRead() && kind == StatementKind.IN_BLOCK) {
      ready = attempt.getKeyReader().requireCertainty();
    }
    return ready
        .then(_ -> body.run(attempt))
        .map(
            value -> {
              result = value;
              return attempt;
            });
  }

  /**
   * Writes that cannot be recomputed move to a new catalog version if their tables are the same.
   */
  private static boolean canReuseWrites(BodyAttempt attempt, Schema schema) {
    if (attempt.getCatalogVersion() != schema.getVersion() && attempt.isRetryDisabled()) {
      attempt.getWrites().getWrites().stream()
          .map(RowWrite::table)
          .distinct()
          .forEach(table -> SchemaAdoption.checkUnchanged(table, schema));
      return true;
    }
    return attempt.getCatalogVersion() == schema.getVersion();
  }

  private Promise<Unit> runWrites(Schema schema, BodyAttempt attempt) {
    Write.PatchRow patch = attempt.getPatch();
    if (patch != null && attempt.isPatchAccepted()) {
      return getWriteAttempt(schema).commitPatch(patch);
    }
    StatementWrites writes = attempt.getWrites();
    if (patch != null && !writes.changesRows()) {
      state.discardPatches();
    } else if (patch != null && kind == StatementKind.IN_BLOCK && !isRepeatableRead()) {
      state.addPatch(patch);
    }
    InsertPlan insertPlan = writes.findInsertPlan();
    if (insertPlan != null && optimistic) {
      return getWriteAttempt(schema).commitInserts(insertPlan);
    }
    if (writes.mixesBlindDeletes()) {
      throw new RetryException(Reason.WRITE_CONFLICT);
    }
    boolean hasWork =
        switch (kind) {
          case AUTOCOMMIT -> writes.changesRows();
          case IN_BLOCK -> !writes.getWrites().isEmpty();
          case RECHECK, COMMIT -> true;
        };
    if (!hasWork) {
      return Promise.done();
    }
    // Leases on some of a statement's rows would deadlock with another's intents on all of them.
    boolean retriesWithIntents = kind == StatementKind.AUTOCOMMIT && writes.getWrites().size() > 1;
    boolean canQueue =
        !retriesWithIntents
            && contendedRows.isEmpty()
            && !attempt.isRetryDisabled()
            && !isRepeatableRead();
    Promise<Unit> queued =
        canQueue ? state.leaseContendedRows(schema, writes.getWrites()) : Promise.done();
    return queued.then(_ -> getWriteAttempt(schema).execute(attempt, optimistic));
  }

  /** What was derived from the catalog alone needs a partition's confirmation (I13). */
  private Promise<Unit> confirmVersion() {
    return bodyAttempt != null
            && bodyAttempt.needsConfirmation()
            && (writeAttempt == null || !writeAttempt.isVersionConfirmed())
        ? bodyAttempt.getKeyReader().confirmVersion()
        : Promise.done();
  }

  private Promise<Unit> confirmError(Schema schema, RuntimeException failure) {
    if (!(failure instanceof SqlException error) || isIndependentOfCatalog(error.getSqlState())) {
      return Promise.failed(failure);
    }
    if (writeAttempt != null && writeAttempt.wasOptimistic()) {
      return Promise.failed(new RetryException(Reason.CHECK_CONFLICT));
    }
    if (PendingConstraints.isViolation(schema, error)) {
      return Promise.failed(new RetryException(Reason.SCHEMA_CHANGING));
    }
    return confirmVersion().then(_ -> Promise.failed(failure));
  }

  private static boolean isIndependentOfCatalog(SqlState sqlState) {
    return sqlState == SqlState.SERIALIZATION_FAILURE
        || sqlState == SqlState.STATEMENT_COMPLETION_UNKNOWN
        || sqlState == SqlState.QUERY_CANCELED;
  }

  private Promise<Boolean> finish() {
    if (writeAttempt != null) {
      writeAttempt.finish();
    }
    return Promise.of(false);
  }

  private Promise<Boolean> handleFailure(Schema schema, RuntimeException failure) {
    if (writeAttempt != null) {
      writeAttempt.undoWrites();
      writeAttempt.finish();
    }
    if (!(failure instanceof RetryException retry)) {
      return Promise.failed(failure);
    }
    settings.cancellation().throwIfCancelled();
    if (!prepareRetry(retry.getReason())) {
      return Promise.failed(retry.toSqlException());
    }
    if (retries == null) {
      retries = new RetrySchedule(state.getGateway());
    }
    RetrySchedule schedule = retries;
    return checkBlockCanCommit(schema, retry.getReason())
        .then(_ -> schedule.awaitRetry(retry, schema.getVersion()))
        .map(_ -> true);
  }

  /**
   * A conflict that repeats may come from an outdated change of an earlier statement, which no
   * retry replaces. The check reads every buffered key, so it runs when the count has doubled.
   */
  private Promise<Unit> checkBlockCanCommit(Schema schema, Reason reason) {
    boolean isBlockConflict =
        kind != StatementKind.AUTOCOMMIT
            && (reason == Reason.WRITE_CONFLICT || reason == Reason.CHECK_CONFLICT);
    if (!isBlockConflict || ++conflictCount == 1 || Integer.bitCount(conflictCount) != 1) {
      return Promise.done();
    }
    WriteScope scope = state.createWriteScope(schema, settings.cancellation());
    return Promise.start(
            () -> new OutdatedChangeCheck(scope).checkBuffer(key -> state.findPatch(key) != null))
        .recover(
            failure -> {
              if (!(failure instanceof RetryException retry)) {
                return Promise.failed(failure);
              }
              // The next attempt meets any other refusal again, and waits for it.
              return retry.getReason() == Reason.WRITE_CONFLICT
                  ? Promise.failed(retry.toSqlException())
                  : Promise.done();
            });
  }

  /** Decides what the next attempt repeats. Returns false if no attempt could succeed. */
  private boolean prepareRetry(Reason reason) {
    boolean canRunBody = bodyAttempt == null || !bodyAttempt.isRetryDisabled();
    if (reason == Reason.READ_RESTART) {
      return canRunBody && !isRepeatableRead();
    }
    if (writeAttempt == null || !writeAttempt.wasAbortedByRecovery()) {
      optimistic &= reason != Reason.CHECK_CONFLICT && reason != Reason.ROW_BUSY;
    }
    if (reason == Reason.WRITE_CONFLICT) {
      allowsBlindWrites = false;
      contendedRows =
          writeAttempt != null && kind == StatementKind.AUTOCOMMIT
              ? writeAttempt.listReplacedRows(MAX_CONTENDED_ROW_COUNT)
              : List.of();
      discardResult();
      return canRunBody
          && !isRepeatableRead()
          && (kind == StatementKind.AUTOCOMMIT || kind == StatementKind.IN_BLOCK);
    }
    boolean rowsMayBeGone =
        reason == Reason.CASCADE_RUNNING && !requireNonNull(bodyAttempt).hasOnlyPlainInserts();
    if (result == null || (rowsMayBeGone && canRunBody)) {
      discardResult();
      return canRunBody;
    }
    return true;
  }

  /** The body runs again, under READ COMMITTED at a new snapshot. */
  private void discardResult() {
    result = null;
    if (!isRepeatableRead()) {
      snapshot.close();
      snapshot = new Snapshot(state.getGateway());
    }
  }

  private WriteAttempt getWriteAttempt(Schema schema) {
    if (writeAttempt == null) {
      writeAttempt = new WriteAttempt(state, kind, settings, schema);
    }
    return writeAttempt;
  }

  private void closeSnapshot() {
    if (!isRepeatableRead()) {
      snapshot.close();
    }
  }

  private boolean isRepeatableRead() {
    return state.getRepeatableSnapshot() != null;
  }
}
