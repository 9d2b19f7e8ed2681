package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.BackfillMark;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowLocks;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.RowWrites;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.InsertPlan;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The writes of one {@link StatementAttempt}, and the choice of their {@link WriteSet}. */
final class StatementWrites implements RowWrites, RequestedWrites.InsertPlanner {
  /** A way to write without reading the row, or without the buffer and its checks. */
  private enum Shortcut {
    INSERT_PLAN,
    BLIND_DELETE,
    BLIND_PATCH,
    /** The body reads and locks the row, but the partition still evaluates the patch. */
    SHARED_PATCH
  }

  /** A batch of smaller rows delays the event loop little, and keeps its {@link InsertPlan}. */
  private static final long MIN_DEFERRED_KEY_WORK = 256;

  private final List<RowWrite.Put> uncheckedPuts = new ArrayList<>(0);
  private final StatementAttempt attempt;
  private final TransactionState state;
  private RequestedWrites writes;
  private Schema writeSchema;
  private long keyWork;

  /** The number of writes before the first of a referential action, or -1 until that. */
  private int ownWriteCount = -1;

  private @Nullable ConflictFinder conflictFinder;

  /** The patch that the partition is to evaluate in place of the body's write. */
  private Write.@Nullable PatchRow patch;

  StatementWrites(StatementAttempt attempt) {
    this.attempt = attempt;
    state = attempt.state;
    writeSchema = attempt.schema;
    writes = new RequestedWrites(state.getBuffer(), this);
  }

  /**
   * The only test for every shortcut. Where it is false, each old row is read and each write passes
   * through the buffer.
   */
  private boolean allowsShortcut(Shortcut shortcut, TableSchema table) {
    AttemptMode mode = attempt.mode;
    boolean canAssumeRow = !mode.isLocking() && !attempt.isRetryDisabled();
    return switch (shortcut) {
      case INSERT_PLAN ->
          mode.allowsInsertPlan()
              && InsertPlan.supportsTable(attempt.schema, table, state.getResources().chains());
      case BLIND_DELETE ->
          canAssumeRow
              && !Edges.needsRowForProbe(table)
              && !Edges.needsExpansion(table, state.getTiming());
      case BLIND_PATCH -> canAssumeRow;
      case SHARED_PATCH -> mode.access() == AttemptMode.Access.SHARED_PATCH;
    };
  }

  /**
   * Returns the finished body's writes for an attempt in {@code mode}, which may be a later one.
   */
  WriteSet createWriteSet(AttemptMode mode) {
    if (patch != null && !(sharesPatchLock() && writes.isEmpty())) {
      return new WriteSet.Patch(patch);
    }
    InsertPlan plan = writes.findInsertPlan();
    // The request of the plan is reused, so an attempt must not add conditions to it.
    if (plan != null
        && mode.allowsInsertPlan()
        && attempt.settings.commitGuard().listConditions().isEmpty()) {
      return new WriteSet.Inserts(plan);
    }
    if (writes.mixesBlindDeletes()) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
    if (writes.hasBlindDeletes()) {
      return new WriteSet.BlindDeletes(writes.getWrites());
    }
    return createBufferedSet();
  }

  private WriteSet.Buffered createBufferedSet() {
    return new WriteSet.Buffered(
        writes.listUnbufferedWrites(),
        List.copyOf(uncheckedPuts),
        conflictFinder == null ? _ -> false : conflictFinder::wasAbsent);
  }

  /** Returns the unbuffered writes for a query of {@code tableIds}, or null if it can see none. */
  @Nullable CallerWrites exposeUnbufferedWrites(Set<Integer> tableIds) {
    return concernsTables(tableIds) ? writes.exposeUnbufferedWrites() : null;
  }

  List<RowWrite> listUnbufferedWrites() {
    return writes.listUnbufferedWrites();
  }

  int getWriteCount() {
    return writes.getWrites().size();
  }

  /** Includes the buffered writes. */
  List<RowWrite> listWrites() {
    return writes.getWrites();
  }

  /** All own writes must be buffered. Those of actions are kept only until they are too. */
  void addActionWrite(RowWrite write) {
    if (ownWriteCount < 0) {
      ownWriteCount = getWriteCount();
    }
    if (write instanceof RowWrite.Put put) {
      addUncheckedPut(put);
    } else {
      writes.addWrite(write);
    }
  }

  boolean hasActionWrites() {
    return ownWriteCount >= 0;
  }

  Set<TableSchema> getUnbufferedTables() {
    return writes.getUnbufferedTables();
  }

  /**
   * Returns the writes since the last call, which the caller buffers before the body has finished.
   */
  WriteSet.Buffered takeUnbufferedWrites() {
    WriteSet.Buffered taken = createBufferedSet();
    writes.markBuffered();
    if (ownWriteCount >= 0) {
      writes.discardWrites(ownWriteCount);
    }
    uncheckedPuts.clear();
    return taken;
  }

  /** Returns whether an unbuffered write is to one of {@code tableIds}. */
  boolean concernsTables(Set<Integer> tableIds) {
    return writes.getUnbufferedTables().stream()
        .anyMatch(table -> tableIds.contains(table.getId()));
  }

  /** Returns whether the referential actions of the unbuffered writes may reach {@code tableId}. */
  boolean mayCascadeInto(int tableId) {
    record Cause(TableAccess.Kind kind, TableSchema table) {}
    return writes.listUnbufferedWrites().stream()
        .filter(
            write ->
                !(write instanceof RowWrite.Put put)
                    || (put.oldRow() != null && put.oldRow().keyStamp() != put.row().keyStamp()))
        .map(
            write ->
                new Cause(
                    write instanceof RowWrite.Put
                        ? TableAccess.Kind.UPDATE
                        : TableAccess.Kind.DELETE,
                    write.table()))
        .distinct()
        .map(cause -> new TableAccess.Modification(cause.kind, cause.table, _ -> true))
        .anyMatch(
            change -> new TableAccess(List.of(), change).listReachableTableIds().contains(tableId));
  }

  @Override
  public @Nullable InsertPlan createPlan(TableSchema table) {
    return allowsShortcut(Shortcut.INSERT_PLAN, table)
        ? new InsertPlan(attempt.schema, table)
        : null;
  }

  @Override
  public void checkWritable(TableSchema table) {
    state.checkLockable(table);
  }

  @Override
  public Promise<List<@Nullable Row>> findConflicts(
      TableSchema table,
      @Nullable IndexSchema uniqueIndex,
      List<@Nullable Object[]> rowValues,
      boolean keysOnly) {
    if (conflictFinder == null) {
      WriteScope scope =
          state.createConflictScope(attempt.schema, table, attempt.settings.cancellation());
      if (attempt.getKeyReader().isVersionConfirmed()) {
        scope.keys().getFence().recordConfirmation();
      }
      conflictFinder =
          new ConflictFinder(
              state.getRepeatableSnapshot() == null
                  ? new RowReader(attempt.getKeyReader(), state.getBuffer())
                  : scope.createRowReader(),
              writes,
              new DeletedAncestorCheck(scope),
              keysOnly);
      state.recordConflictLookup();
    }
    ConflictFinder finder = conflictFinder;
    finder.discardLookups(state.getBuffer().getStatementCount());
    return attempt
        .getReads()
        .prepareRead(table)
        .then(_ -> finder.findConflicts(table, uniqueIndex, rowValues));
  }

  @Override
  public boolean isWrittenByStatement(Row row) {
    return writes.isWritten(row.key());
  }

  @Override
  public boolean isWrittenSinceStart(Row row) {
    return isWrittenByStatement(row) || attempt.hasNestedChange(row);
  }

  @Override
  public void insertRow(TableSchema table, @Nullable Object[] values, boolean limitsRowSize) {
    RandomGenerator random = state.getGateway().loop().getRandom();
    addUncheckedPut(
        limitsRowSize
            ? RowWrite.createUncheckedPut(table, null, values, random)
            : RowWrite.createUncheckedInsertOfAnySize(table, values, random));
  }

  /**
   * Leaves the check of a document's index keys to the {@link WriteAttempt}, which can wait for a
   * worker thread, once the body has used up what the event loop may compute.
   */
  private void addUncheckedPut(RowWrite.Put put) {
    long work = put.estimateKeyWork();
    keyWork += work < MIN_DEFERRED_KEY_WORK ? 0 : work;
    if (work < MIN_DEFERRED_KEY_WORK || keyWork <= IndexSchema.MAX_INLINE_WORK) {
      writes.addWrite(put.checkIndexValues());
    } else {
      uncheckedPuts.add(put);
      writes.addWriteOutsidePlan(put);
    }
  }

  @Override
  public void restoreRow(TableSchema table, Row deletedRow, @Nullable Object[] values) {
    Row row =
        deletedRow.restoreWith(values, Row.generateStamp(state.getGateway().loop().getRandom()));
    addUncheckedPut(
        new RowWrite.Put(table, null, row, table.getRowCodec().encodePayloadWithoutLimit(row)));
  }

  @Override
  public void updateRow(
      TableSchema table, Row row, @Nullable Object[] values, Set<Integer> assignedColumnIds) {
    attempt.checkUnchanged(row);
    addUncheckedPut(
        RowWrite.createUncheckedPut(
            table, row, values, assignedColumnIds, state.getGateway().loop().getRandom()));
  }

  @Override
  public void backfillRow(
      TableSchema table, Row row, @Nullable Object[] values, BackfillMark mark) {
    addUncheckedPut(
        RowWrite.createUncheckedPut(table, row, values, state.getGateway().loop().getRandom())
            .withBackfillMark(mark));
  }

  @Override
  public void deleteRow(TableSchema table, Row row) {
    attempt.checkUnchanged(row);
    writes.addWrite(new RowWrite.Delete(table, row));
  }

  @Override
  public Promise<Boolean> deleteByKey(TableSchema table, @Nullable Object[] keyValues) {
    byte[] key = table.getPrimaryKeyCodec().encodePrefix(keyValues);
    if (key == null || writes.isWritten(key)) {
      return Promise.of(false);
    }
    if (allowsShortcut(Shortcut.BLIND_DELETE, table)) {
      writes.addWrite(new RowWrite.BlindDelete(table, key));
      return Promise.of(true);
    }
    Promise<List<@Nullable Row>> read =
        !attempt.locksWrites()
            ? attempt.getReads().getRows(table, List.<Object[]>of(keyValues))
            : lockByKey(table, keyValues);
    return read.map(
        rows -> {
          Row row = rows.getFirst();
          if (row == null || !Arrays.equals(row.key(), key) || writes.isWritten(key)) {
            return false;
          }
          deleteRow(table, row);
          return true;
        });
  }

  @Override
  public Promise<Unit> awaitWriteMemory() {
    return state.getBuffer().awaitBatchMemory(attempt.settings.cancellation()::throwIfCancelled);
  }

  private Promise<List<@Nullable Row>> lockByKey(TableSchema table, @Nullable Object[] keyValues) {
    RowLocks locks = attempt.getLocks();
    return locks
        .getRowToLock(table, keyValues, RowLockMode.DELETE)
        .then(
            rows -> {
              Row row = rows.getFirst();
              return row == null
                  ? Promise.of(rows)
                  : locks.lockRows(
                      List.of(new RowToLock(table, row, RowLockMode.DELETE)), WaitPolicy.WAIT);
            });
  }

  @Override
  public boolean offerPatch(TableSchema table, @Nullable Object[] keyValues, RowPatch rowPatch) {
    checkLocalInvariant(
        patch == null, "tableId=%d gets the second patch of one attempt", table.getId());
    boolean isBlind = allowsShortcut(Shortcut.BLIND_PATCH, table);
    if (isBlind || allowsShortcut(Shortcut.SHARED_PATCH, table)) {
      patch =
          new Write.PatchRow(
              requireNonNull(table.getPrimaryKeyCodec().encodePrefix(keyValues)), rowPatch);
    }
    return isBlind;
  }

  boolean sharesPatchLock() {
    return patch != null && attempt.locksWrites();
  }

  boolean hasOnlyInserts() {
    return patch == null && writes.hasOnlyInserts();
  }

  /** Returns whether a write has {@code key} as its old or new row key, or as a new UNIQUE key. */
  boolean hasKey(byte[] key) {
    return writes.isWritten(key) || writes.findNewRow(key) != null;
  }

  /** Must follow {@link #findConflicts}. */
  ConflictFinder getConflictFinder() {
    return requireNonNull(conflictFinder);
  }

  /** Moves the writes of the finished body to {@code newSchema}, or throws SQLSTATE 40001. */
  void moveToSchema(Schema newSchema) {
    if (newSchema.getVersion() == writeSchema.getVersion()) {
      return;
    }
    WriteScope scope =
        WriteScope.createReadOnly(
            state.getGateway(),
            newSchema,
            null,
            state.getErrors(),
            attempt.settings.cancellation());
    List<RowWrite> moved =
        SchemaAdoption.moveStatementWrites(writeSchema, writes.listUnbufferedWrites(), scope);
    writes = new RequestedWrites(state.getBuffer(), _ -> null);
    moved.forEach(writes::addWrite);
    writeSchema = newSchema;
  }
}
