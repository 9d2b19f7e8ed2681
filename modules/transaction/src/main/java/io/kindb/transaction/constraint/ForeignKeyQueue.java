package io.kindb.transaction.constraint;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ForeignKeyEvents;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the foreign keys of a statement's writes one write after the other, as PostgreSQL does. Each
 * event has the result that it would have alone, but a <i>window</i> of successive writes shares
 * its round trips: its children are prefetched, and its new references are checked in advance.
 */
public final class ForeignKeyQueue implements ForeignKeyEvents {
  /** The statement whose events these are. */
  public interface Statement {
    /** Returns its own writes, in their order. */
    List<RowWrite> listWrites();

    WriteScope createScope();

    /** See {@link ForeignKeyEvents#tryApplyWrites}. */
    Promise<Boolean> tryApplyWrites();

    /** The caller need not have called {@link RowWrite.Put#checkIndexValues}. */
    void addActionWrite(RowWrite write);

    boolean hasUnbufferedWrites();

    /** Buffers the writes so far, without their foreign keys. */
    Promise<Unit> bufferWrites();

    /** Expands the transaction's tombstones that cascade into {@code table}. */
    Promise<Unit> expandCascades(TableSchema table);

    /** Keeps the locks so far if a nested statement fails. */
    void retainLocks();

    /**
     * Checks the references and deferrable keys that buffered {@code puts} have given their rows.
     * Without {@code reportsViolation}, it yields false for one.
     */
    Promise<Boolean> checkPuts(List<RowWrite.Put> puts, boolean reportsViolation);

    /** Declares that the foreign keys of all writes have acted. */
    void finishWrites();
  }

  private static final int MAX_WINDOW_WRITE_COUNT = 4_096;
  private static final int MAX_WINDOW_REMOVAL_COUNT = 1_024;

  private final Statement statement;
  private final WriteBuffer buffer;
  private final ConstraintTiming timing;
  private final boolean allowsTombstones;
  private final BlockerEvents blockers;
  private final ActionEvents actions;
  private final UnbufferedActions unbuffered = new UnbufferedActions();

  /** An element is null once its events have run. */
  private final List<@Nullable RowWrite> writes;

  /** The remaining removals of the window. */
  private final ArrayDeque<KeyRemoval> removals = new ArrayDeque<>(0);

  /** Has the prefix of each pending removal among the first {@link #hashedWriteCount} writes. */
  private final LongSet removedPrefixHashes = new LongOpenHashSet(0);

  private int hashedWriteCount;

  /** The puts whose checks follow all actions. */
  private final List<RowWrite.Put> postponedPuts = new ArrayList<>(0);

  private @Nullable ExpansionCounter counter;
  private int levelEndIndex;
  private int windowEndIndex;

  /** Whether the puts of the window have passed their checks in advance. */
  private boolean isWindowValid;

  public ForeignKeyQueue(Statement statement) {
    this.statement = statement;
    writes = new ArrayList<>(statement.listWrites());
    WriteScope scope = statement.createScope();
    buffer = scope.buffer();
    timing = scope.timing();
    allowsTombstones = scope.repeatableView() == null;
    blockers = new BlockerEvents(buffer, timing, statement::createScope);
    actions = new ActionEvents(scope, blockers, this::addActionWrite);
  }

  @Override
  public Work classifyWrites() {
    List<RowWrite> ownWrites = statement.listWrites();
    if (ownWrites.stream()
        .allMatch(
            write ->
                KeyRemoval.listRemovals(0, write, timing).stream()
                    .noneMatch(KeyRemoval::isAction))) {
      return Work.CHECKS;
    }
    return allowsTombstones && ownWrites.stream().allMatch(RowWrite.Delete.class::isInstance)
        ? Work.DELETE_ACTIONS
        : Work.OTHER_ACTIONS;
  }

  @Override
  public Promise<Boolean> tryApplyWrites() {
    return statement.tryApplyWrites();
  }

  @Override
  public Promise<Unit> beginLevel() {
    if (levelEndIndex > 0) {
      actions.beginLaterLevel();
    }
    levelEndIndex = writes.size();

    return bufferWrites();
  }

  @Override
  public int getWriteCount() {
    return writes.size();
  }

  private RowWrite getWrite(int index) {
    return requireNonNull(writes.get(index));
  }

  @Override
  public TableSchema getWrittenTable(int writeIndex) {
    return getWrite(writeIndex).table();
  }

  @Override
  public Promise<Unit> runEvents(int writeIndex, Function<Action, Promise<Unit>> actionRunner) {
    checkLocalInvariant(
        writeIndex <= windowEndIndex && writeIndex < levelEndIndex,
        "writeIndex=%d is beyond windowEndIndex=%d or levelEndIndex=%d",
        writeIndex,
        windowEndIndex,
        levelEndIndex);
    if (writeIndex == windowEndIndex) {
      return loadWindow().then(_ -> runEvents(writeIndex, actionRunner));
    }
    return Promise.repeatWhile(
            () ->
                removals.isEmpty() || removals.getFirst().writeIndex != writeIndex
                    ? Promise.of(false)
                    : runRemoval(removals.removeFirst(), actionRunner).map(_ -> true))
        .then(_ -> checkWrite(getWrite(writeIndex)))
        .map(
            unit -> {
              writes.set(writeIndex, null);
              hashedWriteCount = Math.max(hashedWriteCount, writeIndex + 1);
              return unit;
            });
  }

  private Promise<Unit> loadWindow() {
    int maxEndIndex = Math.min(levelEndIndex, windowEndIndex + MAX_WINDOW_WRITE_COUNT);
    int startIndex = windowEndIndex;
    var puts = new ArrayList<RowWrite.Put>(0);
    while (windowEndIndex < maxEndIndex && removals.size() < MAX_WINDOW_REMOVAL_COUNT) {
      RowWrite write = getWrite(windowEndIndex);
      removals.addAll(KeyRemoval.listRemovals(windowEndIndex++, write, timing));
      if (write instanceof RowWrite.Put put
          && needsCheck(put)
          && isCurrent(put)
          && !referencesRemovedKey(put)) {
        puts.add(put);
      }
    }
    return prefetchChildren(startIndex)
        .then(
            _ ->
                puts.isEmpty()
                    ? Promise.of(true)
                    : statement.checkPuts(puts, /* reportsViolation= */ false))
        .map(
            isValid -> {
              isWindowValid = isValid;
              return Unit.VALUE;
            });
  }

  private Promise<Unit> prefetchChildren(int startIndex) {
    if (removals.isEmpty()) {
      return Promise.done();
    }
    List<KeyRemoval> window = List.copyOf(removals);
    Promise<Unit> expanded = Promise.done();
    for (TableSchema table :
        window.stream().map(event -> event.edge.getChild()).distinct().toList()) {
      expanded = expanded.then(_ -> statement.expandCascades(table));
    }
    long heldRowCount = statement.hasUnbufferedWrites() ? writes.size() - levelEndIndex : 0;
    return expanded
        .then(
            _ ->
                ChildPrefetcher.prefetchRows(
                    statement.createScope(),
                    window,
                    heldRowCount,
                    rowCount -> checkExpansionSize(startIndex, rowCount)))
        .map(
            unit -> {
              statement.retainLocks();
              return unit;
            });
  }

  /** Starts to count below the level's deletes from {@code startIndex} on, if they are large. */
  private void checkExpansionSize(int startIndex, long foundRowCount) {
    if (counter != null) {
      counter.throwIfRefused();
    } else if (foundRowCount >= ExpansionCounter.MIN_ROW_COUNT) {
      counter = new ExpansionCounter(statement.createScope());
      for (int index = startIndex; index < levelEndIndex; index++) {
        for (KeyRemoval removal : KeyRemoval.listRemovals(index, getWrite(index), timing)) {
          if (removal.isAction() && removal.newParent == null) {
            counter.addPrefix(removal.edge, removal.prefix);
          }
        }
      }
      counter.start();
    }
  }

  private Promise<Unit> runRemoval(
      KeyRemoval removal, Function<Action, Promise<Unit>> actionRunner) {
    return statement
        .expandCascades(removal.edge.getChild())
        .then(_ -> dependsOnUnbufferedWrites(removal) ? bufferWrites() : Promise.done())
        .then(
            _ ->
                removal.isAction()
                    ? actions.runAction(removal, removal.listCurrentRows(buffer), actionRunner)
                    : blockers.runCheck(removal));
  }

  private boolean dependsOnUnbufferedWrites(KeyRemoval removal) {
    forgetBufferedWrites();
    if (unbuffered.isEmpty()) {
      return false;
    }
    List<Row> rows = removal.listCurrentRows(buffer);
    // A check that has found a row also looks for the key's successor, and may read further rows.
    return unbuffered.hasReference(removal.prefix, buffer.findOriginKey(removal.oldParent))
        || (removal.isAction()
            ? rows.stream().anyMatch(unbuffered::hasRow)
            : !rows.isEmpty() || removal.hasUnreadRows);
  }

  /** A nested statement may have buffered them. */
  private void forgetBufferedWrites() {
    if (!unbuffered.isEmpty() && !statement.hasUnbufferedWrites()) {
      unbuffered.clear();
    }
  }

  private Promise<Unit> bufferWrites() {
    unbuffered.clear();
    return statement.bufferWrites();
  }

  private void addActionWrite(RowWrite write, Edge edge, byte @Nullable [] parentOriginKey) {
    forgetBufferedWrites();
    unbuffered.addWrite(write, edge, parentOriginKey);
    writes.add(write);
    statement.addActionWrite(write);
  }

  /**
   * A check in advance holds unless the statement removes the parent, since a nested statement that
   * does so judges the row itself. The event of that removal decides instead, as it would without
   * triggers. A row that has been written again is judged by that write, and at the end.
   */
  private Promise<Unit> checkWrite(RowWrite write) {
    if (!(write instanceof RowWrite.Put put) || !needsCheck(put)) {
      return Promise.done();
    }
    forgetBufferedWrites();
    if (!isCurrent(put) || unbuffered.hasRow(put.row()) || referencesRemovedKey(put)) {
      postponedPuts.add(put);
      return Promise.done();
    }
    return isWindowValid
        ? Promise.done()
        : checkPut(put, /* reportsViolation= */ false)
            .then(
                isValid ->
                    isValid
                        ? Promise.of(true)
                        : bufferWrites().then(_ -> checkPut(put, /* reportsViolation= */ true)))
            .map(_ -> Unit.VALUE);
  }

  private Promise<Boolean> checkPut(RowWrite.Put put, boolean reportsViolation) {
    return statement.checkPuts(List.of(put), reportsViolation);
  }

  private boolean referencesRemovedKey(RowWrite.Put put) {

    for (; hashedWriteCount < writes.size(); hashedWriteCount++) {
      for (KeyRemoval removal : KeyRemoval.listRemovals(0, getWrite(hashedWriteCount), timing)) {
        removedPrefixHashes.add(Keys.computeHash(removal.prefix));
      }
    }
    for (Edge edge : put.table().getParentEdges()) {
      byte[] prefix = Edges.computeReferencePrefix(edge, put.row());
      if (prefix != null && removedPrefixHashes.contains(Keys.computeHash(prefix))) {
        return true;
      }
    }
    return false;
  }

  /** As in PostgreSQL, an update of an uncommitted row checks all its references. */
  private static boolean needsCheck(RowWrite.Put put) {
    Row oldRow = put.oldRow();
    return oldRow == null || oldRow.version() == 0 || oldRow.keyStamp() != put.row().keyStamp();
  }

  private boolean isCurrent(RowWrite.Put put) {
    RowChange change = requireNonNull(buffer.findChange(put.row().key()));
    return put.row().equals(change.row());
  }

  @Override
  public Promise<Unit> finishEvents() {
    checkLocalInvariant(
        windowEndIndex == writes.size() && removals.isEmpty(),
        "the events end at windowEndIndex=%d of writeCount=%d",
        windowEndIndex,
        writes.size());
    actions.checkKeptRows();
    return blockers
        .finishChecks()
        .then(
            _ ->
                postponedPuts.isEmpty()
                    ? Promise.of(true)
                    : statement.checkPuts(postponedPuts, /* reportsViolation= */ true))
        .map(
            _ -> {
              statement.finishWrites();
              return Unit.VALUE;
            });
  }

  @Override
  public RuntimeException createRestart() {
    return new RetryException(RetryException.Reason.WRITE_CONFLICT);
  }

  @Override
  public void close() {
    if (counter != null) {
      counter.stop();
    }
  }
}
