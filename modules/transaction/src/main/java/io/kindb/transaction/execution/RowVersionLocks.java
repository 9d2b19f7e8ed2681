package io.kindb.transaction.execution;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.RowMove;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ConflictToLock;
import io.kindb.transaction.RowLocks;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.constraint.AttemptLocks;
import io.kindb.transaction.constraint.Edges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows that one run of a statement's body has read, and finds their newest versions.
 *
 * <p>A statement that reads one row by key tries its lock on that same request. The lock is
 * <i>tentative</i> until the statement asks for it, since the row may fail the statement's
 * condition.
 *
 * <p>A row may also fail the condition after a wait. So a delete waits only for the holders that
 * block FOR UPDATE, and for those of ancestor locks (I10) once its checks begin. A write lock on a
 * row that the body does not write ends as a read lock.
 */
final class RowVersionLocks {
  private record TentativeLock(LockTarget target, long mark) {}

  private final TransactionState state;
  private final Set<Integer> tableIds = new IntArraySet(1);
  private final Set<Integer> deletedTableIds = new IntArraySet(0);
  private final AttemptFence fence;
  private final AttemptLocks locks;
  private final Supplier<KeyReader> latestReaderFactory;
  private final Snapshot snapshot;
  private final long startMark;
  private final int earlierStatementCount;
  private final long catalogVersion;
  private @Nullable TentativeLock tentativeLock;
  private boolean hasLockedRows;

  RowVersionLocks(
      TransactionState state,
      Schema schema,
      Runnable cancellationCheck,
      Snapshot snapshot,
      int earlierStatementCount) {
    this.earlierStatementCount = earlierStatementCount;
    this.snapshot = snapshot;
    this.state = state;
    catalogVersion = schema.getVersion();
    fence = state.createFence(schema, tableIds, deletedTableIds);
    locks = state.createAttemptLocks(fence, cancellationCheck);
    latestReaderFactory =
        () -> new KeyReader(state.getGateway(), schema, null, fence, cancellationCheck);
    startMark = state.getLockMark();
  }

  /**
   * Records that a read has confirmed the catalog version, so that unrelated DDL ends no lock
   * request.
   */
  void recordConfirmation() {
    fence.recordConfirmation();
  }

  boolean hasResponse() {
    return fence.isConfirmed();
  }

  /** Returns whether {@link #readAndTryLock} may replace the read of {@code target}. */
  boolean canLockOnRead(LockTarget target) {
    return state.getRepeatableSnapshot() == null
        && !snapshot.hasNoUncertaintyInterval()
        && !hasLockedRows
        && tentativeLock == null
        && state.getBuffer().findChange(target.key()) == null
        && !state.getLocks().isHeld(target);
  }

  /** Yields the newest stored value of the row, whether or not its lock was free. */
  Promise<LockResult> readAndTryLock(LockTarget target) {
    addTable(Keys.getRelationId(target.key()));
    tentativeLock = new TentativeLock(target, state.getLockMark());
    return locks.acquireLocks(List.of(target), OnConflict.SKIP).map(List::getFirst);
  }

  /** Ends the body, which has written the rows whose keys satisfy {@code isWritten}. */
  Promise<Unit> finishBody(Predicate<byte[]> isWritten) {
    return releaseTentativeLock()
        .then(
            _ ->
                locks.downgradeLocks(
                    startMark,
                    key -> isWritten.test(key) || state.getBuffer().findChange(key) != null));
  }

  /** Releases a tentative lock that the statement has not asked for. */
  private Promise<Unit> releaseTentativeLock() {
    TentativeLock released = tentativeLock;
    tentativeLock = null;
    return released == null ? Promise.done() : state.releaseStatementLocks(released.mark);
  }

  /** See {@link RowLocks#lockRows}. With {@code repeatable}, a changed row fails the attempt. */
  Promise<List<@Nullable Row>> lockRows(
      List<RowToLock> rows, WaitPolicy policy, boolean repeatable) {
    if (repeatable) {
      return acquireLocks(rows, _ -> List.of(), policy, RowVersionLocks::checkSnapshotVersion)
          .map(results -> selectVersions(rows, results, policy, true));
    }
    return acquireLocks(rows, _ -> List.of(), policy, null)
        .then(results -> followMoves(rows, results, policy));
  }

  /**
   * As {@link #lockRows} under READ COMMITTED, but follows {@code onBusy} instead of a wait for one
   * of {@code rows}.
   */
  Promise<List<@Nullable Row>> tryLockRows(
      List<RowToLock> rows, Supplier<Promise<List<@Nullable Row>>> onBusy) {
    return acquireLocks(rows, _ -> List.of(), WaitPolicy.NOWAIT, null)
        .then(
            results ->
                results.stream().anyMatch(RowVersionLocks::isBusy)
                    ? onBusy.get()
                    : followMoves(rows, results, WaitPolicy.WAIT));
  }

  /** Locks the {@code rows} that have new primary keys at those, and yields all newest versions. */
  private Promise<List<@Nullable Row>> followMoves(
      List<RowToLock> rows, List<@Nullable LockResult> results, WaitPolicy policy) {
    var movedRows = new ArrayList<RowToLock>(0);
    var movedIndexes = new IntArrayList(0);
    for (int index = 0; index < rows.size(); index++) {
      RowMove move = findMove(rows.get(index).row(), results.get(index));
      if (move == null) {
        continue;
      }
      byte[] newKey = move.newKey();
      if (newKey == null) {
        results.set(index, new LockResult(LockResult.Status.ABSENT, null));
      } else {
        movedRows.add(createMovedRow(rows.get(index), newKey, move.newStamp()));
        movedIndexes.add(index);
        results.set(index, null);
      }
    }
    List<@Nullable Row> versions = selectVersions(rows, results, policy, false);
    if (movedRows.isEmpty()) {
      return Promise.of(versions);
    }
    return lockRows(movedRows, policy, false)
        .map(
            movedVersions -> {
              for (int index = 0; index < movedRows.size(); index++) {
                Row version = movedVersions.get(index);
                // The transaction had locked or written the new key, so it has lost that lock.
                if (version != null && version.version() == movedRows.get(index).row().version()) {
                  throw new RetryException(RetryException.Reason.KEY_CONFLICT);
                }
                versions.set(movedIndexes.getInt(index), version);
              }
              return versions;
            });
  }

  private static @Nullable RowMove findMove(Row row, @Nullable LockResult result) {
    RowMove move = result == null ? null : result.lastMove();
    return move == null || move.oldStamp() != row.creationStamp() || row.version() == 0
        ? null
        : move;
  }

  /** Returns {@code target} with its new key and creation stamp and its old contents. */
  private static RowToLock createMovedRow(RowToLock target, byte[] newKey, long newStamp) {
    Row row = target.row();
    return new RowToLock(
        target.table(),
        new Row(newKey, row.version(), row.keyStamp(), newStamp, row.columnStamps(), row.values()),
        target.mode());
  }

  private static boolean isBusy(@Nullable LockResult result) {
    return result != null && result.status() == LockResult.Status.BUSY;
  }

  /**
   * Locks the conflicts of an upsert. One that loses its keys fails the attempt, and ends its wait.
   */
  Promise<List<@Nullable Row>> lockConflicts(
      List<ConflictToLock> conflicts, ConflictFinder finder) {
    List<RowToLock> rows = conflicts.stream().map(ConflictToLock::row).toList();
    return acquireLocks(
            rows,
            index -> listPrecedingTargets(conflicts.get(index)),
            WaitPolicy.WAIT,
            (row, result) -> checkKeys(finder, row, result))
        .map(results -> selectVersions(rows, results, WaitPolicy.WAIT, false));
  }

  private static List<LockTarget> listPrecedingTargets(ConflictToLock conflict) {
    var targets = new ArrayList<LockTarget>();
    for (ConflictToLock.FreeKey free : conflict.precedingKeys()) {
      byte[] key =
          Edges.computeUniqueKey(
              free.index() == null
                  ? conflict.row().table().getPrimaryKeyCodec()
                  : free.index().getKeyCodec(),
              free.values());
      if (key != null) {
        targets.add(new LockTarget(key, RowLockMode.INSERT));
      }
    }
    return targets;
  }

  /**
   * Yields a result for each of {@code rows}, or null if it is not stored. {@code precedingTargets}
   * returns, by index, what is locked before each.
   */
  private Promise<List<@Nullable LockResult>> acquireLocks(
      List<RowToLock> rows,
      IntFunction<List<LockTarget>> precedingTargets,
      WaitPolicy policy,
      @Nullable BiConsumer<RowToLock, LockResult> resultCheck) {
    var targets = new ArrayList<LockTarget>(rows.size());
    var rowPositions = new BitSet();
    for (int index = 0; index < rows.size(); index++) {
      RowToLock row = rows.get(index);
      addTable(row.table().getId());
      if (row.mode() == RowLockMode.DELETE) {
        addDeletedTable(row.table().getId());
      }
      // New storage gets no lock while a version with the old storage is live.
      if (row.table().getTable().state() != ElementState.PUBLIC) {
        throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
      }
      targets.addAll(precedingTargets.apply(index));
      if (isStored(row.row())) {
        rowPositions.set(targets.size());
        targets.add(
            new LockTarget(
                row.row().key(),
                row.mode(),
                row.mode() == RowLockMode.DELETE ? RowLockMode.FOR_UPDATE : row.mode(),
                resultCheck == null || row.row().version() == 0
                    ? null
                    : result -> resultCheck.accept(row, result),
                findStoredVersion(row.row())));
      }
    }
    hasLockedRows = true;
    if (!rows.isEmpty() && rows.getFirst().mode().isReadLock()) {
      state
          .getBuffer()
          .checkCapacity(
              (long) state.getLocks().getReadLockCount() + targets.size(),
              0,
              state.getLocks().estimateReadLockKeyBytes(targets));
    }
    if (tentativeLock != null
        && !targets.isEmpty()
        && isSameLock(tentativeLock.target, targets.getFirst())) {
      tentativeLock = null;
    }
    OnConflict onConflict =
        switch (policy) {
          case WAIT -> OnConflict.WAIT;
          case NOWAIT -> OnConflict.STOP;
          case SKIP_LOCKED -> OnConflict.SKIP;
        };
    return releaseTentativeLock()
        .then(_ -> locks.acquireLocks(targets, onConflict))
        .map(
            results -> {
              Iterator<LockResult> stored = rowPositions.stream().mapToObj(results::get).iterator();
              var rowResults = new ArrayList<@Nullable LockResult>(rows.size());
              rows.forEach(row -> rowResults.add(isStored(row.row()) ? stored.next() : null));
              return rowResults;
            });
  }

  /** The fence may have passed a change of a table that it did not know. */
  private void addTable(int tableId) {
    if (tableIds.add(tableId) && fence.getTag().version() != catalogVersion) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG);
    }
  }

  /**
   * The fence may have passed a change of the foreign keys that a delete from the table follows.
   */
  private void addDeletedTable(int tableId) {
    if (deletedTableIds.add(tableId)
        && fence.getTag().version() != catalogVersion
        && !fence.acceptsLatestVersion()) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG);
    }
  }

  private static void checkKeys(ConflictFinder finder, RowToLock target, LockResult result) {
    byte[] value = result.value();
    if (value == null
        ? !result.isLocked()
        : RowCodec.getVersion(value) > target.row().version()
            && !RowCodec.isHeaderOnly(value)
            && !finder.keepsSearchedKeys(
                target, target.table().getRowCodec().decodeRow(target.row().key(), value))) {
      throw new RetryException(RetryException.Reason.KEY_CONFLICT);
    }
  }

  private static void checkSnapshotVersion(RowToLock target, LockResult result) {
    if (isStale(target, result)) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  /** Returns whether a result, granted or not, already fails a REPEATABLE READ statement. */
  private static boolean isStale(RowToLock target, LockResult result) {
    Row row = target.row();
    byte[] value = result.value();
    if (value == null || RowCodec.getVersion(value) <= row.version()) {
      return value == null && !result.isLocked();
    }
    return target.mode() != RowLockMode.KEY_SHARE
        || result.hasExclusiveWriteAfter(row.version())
        || (!RowCodec.isHeaderOnly(value)
            && !RowToLock.hasSameIdentity(
                target.table(), row, target.table().getRowCodec().decodeRow(row.key(), value)));
  }

  /** See {@link RowLocks#findSkippedRows}. */
  Promise<List<Boolean>> findSkippedRows(List<RowToLock> rows, boolean repeatable) {
    return probeLocks(rows)
        .map(
            results ->
                IntStream.range(0, rows.size())
                    .mapToObj(
                        index ->
                            isStored(rows.get(index).row())
                                && isSkipped(results.get(index), repeatable))
                    .toList());
  }

  /** See {@link RowLocks#readUnlockedVersions}. */
  Promise<List<@Nullable Row>> readUnlockedVersions(List<RowToLock> rows) {
    return probeLocks(rows)
        .then(
            probes ->
                latestReaderFactory
                    .get()
                    .getFirstRows(rows.stream().map(row -> row.row().key()).toList())
                    .map(
                        storedRows -> {
                          var versions = new ArrayList<@Nullable Row>(rows.size());
                          for (int index = 0; index < rows.size(); index++) {
                            byte[] value =
                                index < storedRows.size() ? storedRows.get(index).value() : null;
                            versions.add(
                                selectUnlockedVersion(rows.get(index), probes.get(index), value));
                          }
                          return versions;
                        }));
  }

  /** {@code value} was read after {@code probe}, and is null if it is absent or was not read. */
  private @Nullable Row selectUnlockedVersion(
      RowToLock target, LockResult probe, byte @Nullable [] value) {
    Row row = target.row();
    if (state.getBuffer().findChange(row.key()) != null || !isStored(row)) {
      return row;
    }
    if (value == null) {
      return isDeleted(probe) ? null : row;
    }
    // Only the lock tells whether a key-share lock keeps the version that was read.
    if (target.mode() == RowLockMode.KEY_SHARE) {
      return row;
    }
    Row newest = target.table().getRowCodec().decodeRow(row.key(), value);
    return row.isSameRow(newest) && newest.version() > row.version() ? newest : row;
  }

  private Promise<List<LockResult>> probeLocks(List<RowToLock> rows) {
    return locks.probeLocks(
        rows.stream().map(row -> new LockTarget(row.row().key(), row.mode())).toList());
  }

  /** Under REPEATABLE READ, only the lock request tells whether a row fails the statement. */
  private boolean isSkipped(LockResult probe, boolean repeatable) {
    return !repeatable && (isBusy(probe) || isDeleted(probe));
  }

  private boolean isDeleted(LockResult probe) {
    return probe.status() == LockResult.Status.ABSENT && !mayHaveMoved(probe);
  }

  /**
   * Without a timestamp, the statement has only looked up this primary key. A row that has returned
   * to it is recognized by its lineage.
   */
  private boolean mayHaveMoved(LockResult absent) {
    return snapshot.getTimestamp() != 0 && snapshot.getTimestamp() < absent.lastPossibleMove();
  }

  /** As in PostgreSQL, a portal skips the rows that its transaction has written since its start. */
  private boolean isWrittenLater(Row row) {
    RowChange change = state.getBuffer().findChange(row.key());
    return change != null && change.statementNumber() > earlierStatementCount;
  }

  private List<@Nullable Row> selectVersions(
      List<RowToLock> rows,
      List<@Nullable LockResult> results,
      WaitPolicy policy,
      boolean repeatable) {
    var versions = new ArrayList<@Nullable Row>(rows.size());
    for (RowToLock row : rows) {
      LockResult result = results.get(versions.size());
      if (isBusy(result) && policy == WaitPolicy.NOWAIT) {
        throw new SqlException(
            SqlState.LOCK_NOT_AVAILABLE,
            "could not obtain lock on row in relation \"%s\""
                .formatted(row.table().getTable().name()));
      }
      Row version = result == null ? row.row() : selectVersion(row, result, repeatable);
      versions.add(isWrittenLater(row.row()) ? null : version);
    }
    return versions;
  }

  private @Nullable Row selectVersion(RowToLock target, LockResult result, boolean repeatable) {
    Row row = target.row();
    byte[] value = result.value();
    if (result.status() == LockResult.Status.BUSY) {
      return null;
    }
    boolean unchanged =
        value == null ? result.isLocked() : RowCodec.getVersion(value) <= row.version();
    if (unchanged || state.getBuffer().findChange(row.key()) != null) {
      return row;
    }
    Row newest = value == null ? null : target.table().getRowCodec().decodeRow(row.key(), value);
    if (!repeatable && value == null && mayHaveMoved(result)) {
      throw new RetryException(RetryException.Reason.KEY_CONFLICT);
    }
    // An equal lineage does not prove that the row has left its key and returned.
    if (!repeatable && newest != null && !row.isSameRow(newest)) {
      throw new RetryException(RetryException.Reason.KEY_CONFLICT);
    }
    // As in PostgreSQL, a key-share lock keeps the version that was read after a plain update.
    if (target.mode() == RowLockMode.KEY_SHARE
        && RowToLock.hasSameIdentity(target.table(), row, newest)
        && result.rulesOutExclusiveWrite(row, snapshot.getTimestamp())) {
      return row;
    }
    if (!repeatable) {
      return newest;
    }
    throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
  }

  /** No other transaction sees a row that this one has inserted. */
  private boolean isStored(Row row) {
    return findStoredVersion(row) != null;
  }

  /** Returns {@code row}, or the stored row that the transaction's writes of its key replace. */
  private @Nullable Row findStoredVersion(Row row) {
    RowChange change = state.getBuffer().findChange(row.key());
    if (change != null) {
      return change.base();
    }
    return row.version() == 0 ? null : row;
  }

  private static boolean isSameLock(LockTarget first, LockTarget second) {
    return first.mode() == second.mode() && Arrays.equals(first.key(), second.key());
  }
}
