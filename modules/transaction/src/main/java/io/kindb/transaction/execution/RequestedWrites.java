package io.kindb.transaction.execution;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Bytes;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.TransactionSize;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.InsertPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one run of a statement's body has asked for. They are not buffered yet. They are
 * all in an {@link InsertPlan} until one does not fit it or they are listed or looked up.
 */
final class RequestedWrites {
  /** Creates the plan for inserts into a table, or returns null if they need the buffer. */
  interface InsertPlanner {
    @Nullable InsertPlan createPlan(TableSchema table);
  }

  private final WriteBuffer buffer;
  private final InsertPlanner planner;
  private final List<RowWrite> writes = new ArrayList<>();

  /** The index of the last write of each row key. */
  private Map<byte[], Integer> writeIndexesByKey = Map.of();

  /** Has only the unbuffered rows, since a nested statement may have changed the others. */
  private Map<byte[], Row> newRowsByUniqueKey = Map.of();

  private @Nullable InsertPlan insertPlan;
  private int writeCount;
  private int indexedWriteCount;
  private long byteCount;
  private long decodedBytes;
  private int insertCount;
  private int blindDeleteCount;

  /** The number of the first writes that are in the buffer, for a nested statement. */
  private int bufferedCount;

  private int classifiedCount;

  /** Has the unbuffered writes among the first {@link #exposedCount}. */
  private @Nullable CallerWrites callerWrites;

  private int exposedCount;
  private Set<TableSchema> unbufferedTables = Set.of();

  RequestedWrites(WriteBuffer buffer, InsertPlanner planner) {
    this.buffer = buffer;
    this.planner = planner;
  }

  /** Returns the plan that holds all the writes, if there is one. */
  @Nullable InsertPlan findInsertPlan() {
    return insertPlan;
  }

  List<RowWrite> getWrites() {
    discardInsertPlan();
    return writes;
  }

  List<RowWrite> listUnbufferedWrites() {
    return bufferedCount == 0 && classifiedCount == 0
        ? getWrites()
        : List.copyOf(writes.subList(bufferedCount, writes.size()));
  }

  Set<TableSchema> getUnbufferedTables() {
    for (; classifiedCount < getWrites().size(); classifiedCount++) {
      if (unbufferedTables.isEmpty()) {
        unbufferedTables = new HashSet<>();
      }
      unbufferedTables.add(writes.get(classifiedCount).table());
    }
    return unbufferedTables;
  }

  /** Returns the unbuffered writes for a nested query, or null if there is none. */
  @Nullable CallerWrites exposeUnbufferedWrites() {
    for (; exposedCount < getWrites().size(); exposedCount++) {
      if (callerWrites == null) {
        callerWrites = new CallerWrites();
      }
      callerWrites.addWrite(writes.get(exposedCount));
    }
    return callerWrites;
  }

  /** Keeps the writes so far only for lookups. */
  void markBuffered() {
    bufferedCount = classifiedCount = exposedCount = getWrites().size();
    callerWrites = null;
    newRowsByUniqueKey = Map.of();
    unbufferedTables = Set.of();
    byteCount = 0;
    decodedBytes = 0;
  }

  /** Forgets the writes from {@code startIndex} on, which must all be buffered. */
  void discardWrites(int startIndex) {
    writeCount -= writes.size() - startIndex;
    writes.subList(startIndex, writes.size()).clear();
    bufferedCount = classifiedCount = exposedCount = startIndex;
    indexedWriteCount = Math.min(indexedWriteCount, startIndex);
  }

  void addWrite(RowWrite write) {
    addWrite(write, /* allowsPlan= */ true);
  }

  /** Ends the insert plan, which would compute the entries of {@code write} at once. */
  void addWriteOutsidePlan(RowWrite write) {
    addWrite(write, /* allowsPlan= */ false);
  }

  private void addWrite(RowWrite write, boolean allowsPlan) {
    if (write instanceof RowWrite.Put put) {
      byteCount += put.row().key().length + put.payload().length;
      insertCount += put.oldRow() == null ? 1 : 0;
    }

    blindDeleteCount += write instanceof RowWrite.BlindDelete ? 1 : 0;

    if (!(allowsPlan && addToInsertPlan(write))) {
      getWrites().add(write);
      decodedBytes += estimateDecodedBytes(write);
    }
    writeCount++;
    if (insertPlan == null) {
      buffer.checkCapacity(writeCount - bufferedCount, byteCount, decodedBytes);
    } else {
      buffer.checkCapacity(writeCount, byteCount, insertPlan.getRequest());
    }
  }

  private static long estimateDecodedBytes(RowWrite write) {
    return write instanceof RowWrite.Put put
        ? TransactionSize.estimateDecodedBytes(put.oldRow(), put.payload())
            + TransactionSize.estimateDecodedBytes(put.row(), put.payload())
        : TransactionSize.estimateDecodedBytes(write.getOldRow(), null);
  }

  boolean isEmpty() {
    return writeCount == 0;
  }

  boolean hasOnlyInserts() {
    return insertCount == writeCount;
  }

  boolean hasBlindDeletes() {
    return blindDeleteCount > 0;
  }

  /** Returns whether blind deletes are combined with writes that may depend on the deleted rows. */
  boolean mixesBlindDeletes() {
    return blindDeleteCount > 0 && blindDeleteCount < writeCount;
  }

  boolean isWritten(byte[] rowKey) {
    indexWrites();
    return writeIndexesByKey.containsKey(rowKey);
  }

  boolean hasUnbufferedWrite(byte[] rowKey) {
    indexWrites();
    return writeIndexesByKey.getOrDefault(rowKey, -1) >= bufferedCount;
  }

  /**
   * Returns the unbuffered row that this statement has given a row key or a prefix in a UNIQUE
   * index.
   */
  @Nullable Row findNewRow(byte[] uniqueKey) {
    indexWrites();
    return newRowsByUniqueKey.get(uniqueKey);
  }

  private boolean addToInsertPlan(RowWrite write) {
    if (!(write instanceof RowWrite.Put put && put.oldRow() == null)) {
      return false;
    }
    if (writeCount == 0) {
      insertPlan = planner.createPlan(put.table());
    }
    return insertPlan != null && insertPlan.addRow(put);
  }

  private void discardInsertPlan() {
    if (insertPlan != null) {
      writes.addAll(
          insertPlan.listWrites(
              write -> {
                decodedBytes += estimateDecodedBytes(write);
                buffer.checkCapacity(writeCount, byteCount, decodedBytes);
              }));
      insertPlan = null;
    }
  }

  /** Most statements never look up their own writes, so the lookup maps are filled on demand. */
  private void indexWrites() {
    discardInsertPlan();
    if (indexedWriteCount == 0 && !writes.isEmpty()) {
      writeIndexesByKey = new TreeMap<>(Bytes.ORDER);
    }
    for (; indexedWriteCount < writes.size(); indexedWriteCount++) {
      RowWrite write = writes.get(indexedWriteCount);
      writeIndexesByKey.put(write.getKey(), indexedWriteCount);
      if (write instanceof RowWrite.Put put) {
        writeIndexesByKey.put(put.row().key(), indexedWriteCount);
        if (indexedWriteCount >= bufferedCount) {
          indexNewRow(put.table(), put.row());
        }
      }
    }
  }

  private void indexNewRow(TableSchema table, Row row) {
    if (newRowsByUniqueKey.isEmpty()) {
      newRowsByUniqueKey = new TreeMap<>(Bytes.ORDER);
    }

    newRowsByUniqueKey.put(row.key(), row);
    for (IndexSchema index : table.getIndexes()) {
      byte[] prefix =
          index.isUnique() ? Edges.computeUniqueKey(index.getKeyCodec(), row.values()) : null;
      if (prefix != null) {
        newRowsByUniqueKey.put(prefix, row);
      }
    }
  }
}
