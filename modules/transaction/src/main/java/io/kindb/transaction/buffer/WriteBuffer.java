package io.kindb.transaction.buffer;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange.Kind;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted changes of one transaction, as a log. A savepoint is a length of the log.
 *
 * <p>Invariant: {@code latestChanges} holds the last change of each key, and {@code rowsByEntry}
 * holds the entries of the live rows among them, for the indexes that have been searched so far.
 */
public final class WriteBuffer {
  private static final long HEAP_BYTES_PER_SEARCHED_ENTRY = 56;

  private final EventLoop loop;
  private final TransactionSize transactionSize;
  private final List<RowChange> log = new ArrayList<>();
  private final NavigableMap<byte[], RowChange> latestChanges = new TreeMap<>(Keys.LOGICAL_ORDER);
  private final NavigableMap<byte[], Row> rowsByEntry = new TreeMap<>(Keys.LOGICAL_ORDER);
  private final SortedMap<Integer, List<IndexSchema>> searchedIndexesByTableId = new TreeMap<>();
  private final SortedMap<Integer, Integer> tombstoneCountsByTableId = new TreeMap<>();

  /** Includes every table of the log. It spares the search for the parents of inserted rows. */
  private final IntSet writtenTableIds = new IntArraySet();

  private final Map<Integer, Integer> exemptStatementCountsByKeyId = new TreeMap<>();

  /** Links the two changes of each primary-key update. A truncation leaves unreachable links. */
  private final Int2IntMap movePositionsByRemovalPosition = new Int2IntOpenHashMap(0);

  /** Has the {@link #getActionStatement} of each early change whose foreign keys have acted. */
  private final Int2IntMap actionStatementsByPosition = new Int2IntOpenHashMap(0);

  /** The positions of the changes whose foreign keys have yet to act. */
  private final BitSet pendingPositions = new BitSet(0);

  private Set<Integer> droppedTableIds = Set.of();
  private int liveRowCount;
  private long rowCount;
  private long byteCount;
  private long decodedBytes;
  private long searchedEntryBytes;
  private int statementCount;
  private final LongSupplier wallClockMicros;
  private int statementNumber;
  private long modificationCount;
  private boolean isExpansionRequired;

  public WriteBuffer(Gateway gateway) {
    wallClockMicros = gateway.wallClockMicros();
    loop = gateway.loop();
    transactionSize = new TransactionSize(loop, gateway.cluster()::getMinMemoryBudgetBytes);
  }

  public long getWallClockMicros() {
    return wallClockMicros.getAsLong();
  }

  public EventLoop getLoop() {
    return loop;
  }

  public int getSize() {
    return log.size();
  }

  /** Returns a number that increases whenever a change is added, replaced or undone. */
  long getModificationCount() {
    return modificationCount;
  }

  public boolean hasLiveRows() {
    return liveRowCount > 0;
  }

  /** Returns how many statements have begun to write, including those that were undone. */
  public int getStatementCount() {
    return statementCount;
  }

  /** Later changes belong to a new statement. */
  public void beginStatement() {
    statementNumber = ++statementCount;
  }

  /** Changes until the next {@link #beginStatement} are the effects of an earlier statement. */
  public void resumeStatement(int earlierNumber) {
    statementNumber = earlierNumber;
  }

  /** Leaves the foreign keys of {@code change} to a later statement. */
  public void recordEarlyChange(RowChange change) {
    pendingPositions.set(change.position());
  }

  /** Makes the current statement the {@link #getActionStatement} of the early {@code change}. */
  public void recordLateActions(RowChange change) {
    actionStatementsByPosition.put(change.position(), statementNumber);
    pendingPositions.clear(change.position());
  }

  /** Returns whether the foreign keys of some change have yet to act. */
  public boolean hasPendingActions() {
    return !pendingPositions.isEmpty();
  }

  public boolean hasPendingActions(RowChange change) {
    return getActionStatement(change) == Integer.MAX_VALUE;
  }

  /**
   * Returns the number under which the foreign keys of {@code change} have acted and were checked.
   * It exceeds the change's own number if its statement interleaves rows with nested statements.
   */
  public int getActionStatement(RowChange change) {
    // A change of CallerWrites has no number and no position.
    if (change.statementNumber() == 0) {
      return 0;
    }
    return pendingPositions.get(change.position())
        ? Integer.MAX_VALUE
        : actionStatementsByPosition.getOrDefault(change.position(), change.statementNumber());
  }

  /** Exempts the statements so far from a foreign key that the transaction adds as NOT VALID. */
  public void exemptStatements(int foreignKeyId) {
    exemptStatementCountsByKeyId.put(foreignKeyId, statementCount);
  }

  /** Returns how many of the first statements {@code edge} does not apply to, or -1 for none. */
  public int countExemptStatements(Edge edge) {
    return edge.getForeignKey().validated()
        ? -1
        : exemptStatementCountsByKeyId.getOrDefault(edge.getForeignKey().id(), -1);
  }

  /**
   * Declares that the transaction itself has dropped the written tables that {@code view} lacks.
   */
  public void recordDroppedTables(Schema view) {
    droppedTableIds = new TreeSet<>(writtenTableIds);
    droppedTableIds.removeIf(tableId -> view.findTable(tableId) != null);
  }

  /** Returns the tables in which a row is written. */
  public SortedSet<Integer> listChangedTableIds() {
    var tableIds = new TreeSet<Integer>();
    for (RowChange change : log) {
      tableIds.add(change.tableId());
    }
    return tableIds;
  }

  /** Returns a view of all changes, including those that were replaced since. */
  public List<RowChange> listChanges() {
    return Collections.unmodifiableList(log);
  }

  /** Visits every row that was written to the table, including those that were replaced since. */
  public void forEachPut(int tableId, Consumer<RowChange> visitor) {
    for (RowChange change : log) {
      if (change.tableId() == tableId && change.kind() == Kind.PUT) {
        visitor.accept(change);
      }
    }
  }

  /** Runs a pass over the transaction's rows or locks, in {@link Slices} if they are many. */
  public <T> Promise<Unit> runPass(Collection<T> items, Consumer<T> action) {
    return Slices.forEach(loop, items, action);
  }

  /** Returns false if the buffer has no change of the table, and possibly true otherwise. */
  public boolean mayHaveChanges(int tableId) {
    return writtenTableIds.contains(tableId);
  }

  /**
   * Replaces every change of a table with the result of {@code rewriter}, which receives it and the
   * replacement of its predecessor. If that throws, the buffer is unchanged.
   */
  void rewriteChanges(int tableId, BiFunction<RowChange, @Nullable RowChange, RowChange> rewriter) {
    var rewrittenLog = new ArrayList<>(log);
    for (RowChange change : log) {
      if (change.tableId() == tableId) {
        RowChange previous = change.previous();
        rewrittenLog.set(
            change.position(),
            rewriter.apply(
                change, previous == null ? null : rewrittenLog.get(previous.position())));
      }
    }
    searchedIndexesByTableId.clear();
    rowsByEntry.clear();
    searchedEntryBytes = 0;
    for (RowChange change : rewrittenLog) {
      if (change.tableId() == tableId) {
        RowChange original = log.set(change.position(), change);
        updateSize(original, -1);
        updateSize(change, 1);
        updateLookups(latestChanges.put(change.key(), change), false);
        updateLookups(change, true);
      }
    }
  }

  public boolean hasSeveralStatements() {
    for (RowChange change : log) {
      if (change.statementNumber() != log.getFirst().statementNumber()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the heap of the buffered writes, without what may exceed the transaction's share. */
  public long estimateWriteBytes() {
    return TransactionSize.estimateWriteBytes(rowCount, byteCount);
  }

  /** Throws SQLSTATE 54000 if {@link #estimateWriteBytes} cannot reach this. Reserves nothing. */
  public void checkWriteBytes(long projectedBytes) {
    transactionSize.checkHeapBytes(projectedBytes);
  }

  /** Throws SQLSTATE 54000 if the transaction cannot have this many rows. Reserves nothing. */
  public void checkRowCount(long projectedRowCount) {
    transactionSize.checkRowCount(projectedRowCount);
  }

  /** Throws unless the transaction may grow by this much. */
  public void checkCapacity(long extraRowCount, long extraByteCount) {
    checkCapacity(extraRowCount, extraByteCount, 0);
  }

  /**
   * Throws unless the transaction may hold {@code lockCount} row locks. It counts until a
   * truncation.
   */
  public void reserveLocks(long lockCount) {
    transactionSize.setLockCount(lockCount);
    checkCapacity(0, 0);
  }

  /**
   * Also counts {@code extraHeapBytes} of decoded rows and keys. The reservation lasts until {@link
   * #close}.
   */
  public void checkCapacity(long extraRowCount, long extraByteCount, long extraHeapBytes) {
    reserveMemory(extraRowCount, extraByteCount, extraHeapBytes, 0);
  }

  /** Also counts the index entries of {@code request}. */
  public void checkCapacity(long extraRowCount, long extraByteCount, CommitRequest request) {
    reserveMemory(extraRowCount, extraByteCount, 0, request.getEntryBytes());
  }

  private void reserveMemory(
      long extraRowCount, long extraByteCount, long extraHeapBytes, long entryBytes) {
    transactionSize.reserve(
        rowCount + extraRowCount,
        byteCount + extraByteCount,
        decodedBytes + searchedEntryBytes + extraHeapBytes,
        entryBytes);
  }

  /** See {@link TransactionSize#reserveAncestorLocks}. */
  public void reserveAncestorLocks(int lockCount) {
    transactionSize.reserveAncestorLocks(lockCount);
  }

  /** See {@link TransactionSize#awaitBatchMemory}. */
  public Promise<Unit> awaitBatchMemory(Runnable cancellationCheck) {
    return transactionSize.awaitBatchMemory(cancellationCheck);
  }

  public long getReservedBytes() {
    return transactionSize.getReservedBytes();
  }

  /** Sets the connection that the writes count for, or null. It must precede the first write. */
  public void setAccount(@Nullable ConnectionAccount account) {
    transactionSize.setAccount(account);
  }

  public @Nullable RowChange findChange(byte[] key) {
    return writtenTableIds.contains(Keys.getRelationId(key)) ? latestChanges.get(key) : null;
  }

  /** Returns the last change of {@code key} among the first {@code size} changes. */
  public @Nullable RowChange findChange(byte[] key, int size) {
    RowChange change = size == 0 ? null : latestChanges.get(key);
    while (change != null && change.position() >= size) {
      change = change.previous();
    }
    return change;
  }

  /** Returns the last change that wrote {@code row}, whose key it may since have lost. */
  public @Nullable RowChange findChange(Row row) {
    RowChange change = findChange(row.key());
    while (change != null
        && (change.row() == null || change.row().creationStamp() != row.creationStamp())) {
      change = change.previous();
    }
    return change;
  }

  /** Returns the key that {@code row} had before the transaction's primary-key updates. */
  public byte[] findOriginKey(Row row) {
    RowChange change = findChange(row);
    return change == null || change.originKey() == null ? row.key() : change.originKey();
  }

  /** Returns the change that deleted {@code row} or gave it a new primary key. */
  public @Nullable RowChange findRemoval(Row row) {
    RowChange change = findChange(row.key());
    return change == null ? null : change.findRemoval(row);
  }

  /** Returns the row that the primary-key update of {@code removal} wrote at the new key. */
  public Row getMovedRow(RowChange removal) {
    return requireNonNull(log.get(getMovePosition(removal)).row());
  }

  /** Returns the position of the change that has written {@link #getMovedRow}. */
  int getMovePosition(RowChange removal) {
    return movePositionsByRemovalPosition.get(removal.position());
  }

  /** Makes the next attempt at the commit expand all cascades. */
  public void requireExpansion() {
    isExpansionRequired = true;
  }

  public boolean isExpansionRequired() {
    return isExpansionRequired;
  }

  /** Returns the tables in which the commit would create tombstones. */
  public Set<Integer> getTombstoneTableIds() {
    return tombstoneCountsByTableId.keySet();
  }

  /**
   * Appends a change of {@code key}.
   *
   * @param observedRow the row that the writer saw at the key, which is the base of a first change
   * @param put the new row, for {@link Kind#PUT}
   */
  public void append(
      Kind kind,
      int tableId,
      byte[] key,
      @Nullable Row observedRow,
      RowWrite.@Nullable Put put,
      boolean rekeyed) {
    appendChange(kind, tableId, key, observedRow, put, rekeyed, null, List.of(), false);
  }

  /** Appends the row that a primary-key update has removed from its old key. */
  public void appendMove(RowWrite.Put put, List<Integer> keptForeignKeyIds) {
    Row oldRow = requireNonNull(put.oldRow());
    movePositionsByRemovalPosition.put(requireNonNull(findRemoval(oldRow)).position(), log.size());
    byte[] originKey = findOriginKey(oldRow);
    appendChange(
        Kind.PUT,
        put.table().getId(),
        put.row().key(),
        null,
        put,
        true,
        originKey,
        keptForeignKeyIds,
        false);
  }

  /** Appends the delete of {@code row}, by the statement itself or by its cascade. */
  public void appendDelete(Kind kind, int tableId, Row row, boolean cascaded) {
    appendChange(kind, tableId, row.key(), row, null, false, null, List.of(), cascaded);
  }

  private void appendChange(
      Kind kind,
      int tableId,
      byte[] key,
      @Nullable Row observedRow,
      RowWrite.@Nullable Put put,
      boolean rekeyed,
      byte @Nullable [] originKey,
      List<Integer> keptForeignKeyIds,
      boolean cascaded) {
    RowChange previous = findChange(key);
    Row row = put != null ? put.row() : null;
    var change =
        new RowChange(
            kind,
            tableId,
            key,
            previous == null ? observedRow : previous.base(),
            row,
            put == null ? null : put.payload(),
            rekeyed || (put != null && previous != null && previous.rekeyed()),
            originKey == null && put != null && previous != null ? previous.originKey() : originKey,
            keptForeignKeyIds,
            cascaded,
            statementNumber,
            log.size(),
            previous);
    log.add(change);
    writtenTableIds.add(tableId);
    latestChanges.put(key, change);
    updateLookups(previous, false);
    updateLookups(change, true);
    updateSize(change, 1);
    checkCapacity(0, 0);
  }

  /** Undoes all changes after the first {@code size}. */
  public void truncate(int size) {
    transactionSize.setLockCount(0);

    pendingPositions.clear(size, Math.max(size, log.size()));
    boolean updatesLatestChanges = size >= log.size() / 2;
    if (!updatesLatestChanges) {
      // Adding the remaining changes is faster than removing each of the others.
      latestChanges.clear();
      log.subList(0, size).forEach(change -> latestChanges.put(change.key(), change));
    }
    while (log.size() > size) {
      RowChange change = log.removeLast();
      actionStatementsByPosition.remove(change.position());
      RowChange previous = change.previous();
      if (updatesLatestChanges && previous == null) {
        latestChanges.remove(change.key());
      } else if (updatesLatestChanges) {
        latestChanges.put(change.key(), previous);
      }
      updateLookups(change, false);
      updateLookups(previous, true);
      updateSize(change, -1);
    }
  }

  /** Returns the memory reservation to the node. The buffer is not used afterwards. */
  public void close() {
    transactionSize.release();
  }

  /**
   * Returns the net effect of the changes after the first {@code size}, in the order of writing. It
   * omits the tables that {@code schema} lacks, which must be {@link #recordDroppedTables dropped}.
   */
  public List<RowDelta> collectDeltas(Schema schema, int size) {
    var deltas = new ArrayList<RowDelta>(log.size() - size);
    log.subList(size, log.size()).forEach(change -> addDelta(schema, size, change, deltas));
    return deltas;
  }

  /**
   * As {@link #collectDeltas}, in a {@link #runPass pass}. The buffer must not change meanwhile.
   */
  public Promise<List<RowDelta>> collectDeltasInSlices(Schema schema, int size) {
    List<RowDelta> deltas = new ArrayList<>(log.size() - size);
    return runPass(log.subList(size, log.size()), change -> addDelta(schema, size, change, deltas))
        .map(_ -> deltas);
  }

  private void addDelta(Schema schema, int size, RowChange change, List<RowDelta> deltas) {
    TableSchema table = schema.findTable(change.tableId());
    if (table == null) {
      checkLocalInvariant(
          droppedTableIds.contains(change.tableId()),
          "catalog version=%d lacks tableId=%d, which has buffered rows",
          schema.getVersion(),
          change.tableId());
      return;
    }
    boolean keysAreDistinct = log.size() == latestChanges.size();
    if (keysAreDistinct
        || requireNonNull(latestChanges.get(change.key())).position() == change.position()) {
      RowChange earlier = findChange(change.key(), size);
      deltas.add(new RowDelta(table, earlier == null ? change.base() : earlier.row(), change));
    }
  }

  /**
   * Returns a copy of the live rows in {@code range}, by row key or by their entry in {@code
   * index}.
   */
  public NavigableMap<byte[], Row> findRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange range) {
    if (liveRowCount == 0 || range.isEmpty()) {
      return Collections.emptyNavigableMap();
    }
    if (index != null) {
      addSearchedIndex(table, index);
      return new TreeMap<>(rowsByEntry.subMap(range.startKey(), range.endKey()));
    }
    var rows = new TreeMap<byte[], Row>(Keys.LOGICAL_ORDER);
    for (RowChange change : listLatestChanges(range)) {
      if (change.row() != null) {
        rows.put(change.key(), change.row());
      }
    }
    return rows;
  }

  Collection<RowChange> listLatestChanges(KeyRange range) {
    return latestChanges.subMap(range.startKey(), range.endKey()).values();
  }

  /** Returns a copy of the live rows whose entries on {@code edge} are under {@code prefix}. */
  public Collection<Row> findChildren(Edge edge, byte[] prefix) {
    TableSchema table = edge.getChild();
    return findRows(table, edge.getReverseIndex(), KeyRange.forPrefix(prefix, table.getId()))
        .values();
  }

  /**
   * Builds the lookup that {@link #findRows} needs for {@code index}, in a {@link #runPass pass}.
   * The buffer must not change meanwhile.
   */
  public Promise<Unit> prepareSearch(TableSchema table, IndexSchema index) {
    return isSearched(table, index)
        ? Promise.done()
        : runPass(listLiveRows(table), row -> updateEntry(index, row, true))
            .andFinally(() -> markSearched(table, index));
  }

  private void addSearchedIndex(TableSchema table, IndexSchema index) {
    if (!isSearched(table, index)) {
      listLiveRows(table).forEach(row -> updateEntry(index, row, true));
      markSearched(table, index);
    }
  }

  private boolean isSearched(TableSchema table, IndexSchema index) {
    for (IndexSchema searched : searchedIndexesByTableId.getOrDefault(table.getId(), List.of())) {
      if (searched.getIndex().id() == index.getIndex().id()) {
        return true;
      }
    }
    return false;
  }

  private void markSearched(TableSchema table, IndexSchema index) {
    if (!isSearched(table, index)) {
      searchedIndexesByTableId.computeIfAbsent(table.getId(), _ -> new ArrayList<>()).add(index);
    }
  }

  private List<Row> listLiveRows(TableSchema table) {
    byte[] tablePrefix = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, table.getId());
    KeyRange range = KeyRange.forPrefix(tablePrefix, 0);
    var rows = new ArrayList<Row>();
    for (RowChange change : listLatestChanges(range)) {
      if (change.row() != null) {
        rows.add(change.row());
      }
    }
    return rows;
  }

  private void updateLookups(@Nullable RowChange change, boolean present) {
    if (change == null) {
      return;
    }
    int step = present ? 1 : -1;
    Row row = change.row();
    if (row != null) {
      liveRowCount += step;
      for (IndexSchema index : searchedIndexesByTableId.getOrDefault(change.tableId(), List.of())) {
        updateEntry(index, row, present);
      }
    } else if (change.kind().createsTombstone()
        && tombstoneCountsByTableId.merge(change.tableId(), step, Integer::sum) == 0) {
      tombstoneCountsByTableId.remove(change.tableId());
    }
  }

  private void updateEntry(IndexSchema index, Row row, boolean present) {
    for (byte[] entryKey : index.computeEntryKeys(row)) {
      int oldSize = rowsByEntry.size();
      if (present) {
        rowsByEntry.put(entryKey, row);
      } else {
        rowsByEntry.remove(entryKey);
      }
      searchedEntryBytes +=
          (rowsByEntry.size() - oldSize) * (HEAP_BYTES_PER_SEARCHED_ENTRY + entryKey.length);
    }
  }

  /** A primary-key update counts as one row. */
  private void updateSize(RowChange change, int sign) {
    modificationCount++;
    byte[] payload = change.payload();
    rowCount += change.kind() == Kind.REMOVE && change.rekeyed() ? 0 : sign;
    byteCount += (long) sign * (change.key().length + (payload == null ? 0 : payload.length));
    decodedBytes += sign * TransactionSize.estimateDecodedBytes(change.row(), payload);
    if (change.previous() == null) {
      decodedBytes += sign * TransactionSize.estimateDecodedBytes(change.base(), payload);
    }
  }
}
