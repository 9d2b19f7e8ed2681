package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.DeleteLog;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.CommitGuard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Which changes of some pages have been undone. Each page has an internal row with two bits for
 * each change. That row outlives the page, and holds no value of a table.
 *
 * <p>Invariant (U3): a change is undone by the transaction that sets its bit, and so at most once.
 */
final class UndoProgress implements CommitGuard {
  /** Above the buckets of advisory locks, and below the ids of any catalog. */
  private static final int RELATION_ID = 8_210;

  private static final int FORMAT = 1;

  private final Gateway gateway;
  private final Map<UndoItem.PageAddress, Integer> indexesByPage = new HashMap<>();
  private final List<byte[]> keys = new ArrayList<>();
  private List<StoredRow> storedRows = List.of();
  private List<BitSet> storedBits = List.of();

  /** The rows that the latest attempt replaces, by their index in {@link #keys}. */
  private final SortedMap<Integer, BitSet> newBitsByIndex = new TreeMap<>();

  private UndoProgress(Gateway gateway) {
    this.gateway = gateway;
  }

  static Promise<UndoProgress> readProgress(
      Gateway gateway, TransactionId deleteId, List<UndoItem> items) {
    var progress = new UndoProgress(gateway);
    for (UndoItem item : items) {
      UndoItem.PageAddress page = item.page();
      if (progress.indexesByPage.putIfAbsent(page, progress.keys.size()) == null) {
        progress.keys.add(
            Keys.replaceRelation(
                DeleteLog.createKey(page.partitionId(), deleteId, page.pageId()), RELATION_ID));
      }
    }
    return progress
        .readRows()
        .map(
            rows -> {
              progress.storedRows = rows;
              progress.storedBits = rows.stream().map(UndoProgress::decodeBits).toList();
              return progress;
            });
  }

  boolean isUndone(UndoItem item) {
    return storedBits.get(getIndex(item)).get(2 * item.index());
  }

  /** Returns whether the row of {@code item} was restored without one of its references. */
  boolean lacksReference(UndoItem item) {
    return storedBits.get(getIndex(item)).get(2 * item.index() + 1);
  }

  void beginAttempt() {
    newBitsByIndex.clear();
  }

  void markUndone(UndoItem item, boolean lacksReference) {
    BitSet bits =
        newBitsByIndex.computeIfAbsent(
            getIndex(item), index -> (BitSet) storedBits.get(index).clone());
    bits.set(2 * item.index());
    bits.set(2 * item.index() + 1, lacksReference);
  }

  @Override
  public List<Condition> listConditions() {
    return newBitsByIndex.keySet().stream()
        .map(
            index ->
                InternalRows.createCondition(
                    keys.get(index), storedRows.get(index).value(), /* keepsStamp= */ true))
        .toList();
  }

  @Override
  public List<Write> listWrites() {
    var writes = new ArrayList<Write>();
    newBitsByIndex.forEach(
        (index, bits) -> {
          ByteWriter payload = InternalRows.startPayload(FORMAT);
          payload.writeBytes(bits.toByteArray());
          writes.add(new Write.PutRow(keys.get(index), payload.toByteArray()));
        });
    return writes;
  }

  /** Fails with SQLSTATE 40001 if another attempt or undo has changed a row since it was read. */
  @Override
  public Promise<Unit> confirmLocks() {
    return readRows()
        .map(
            rows -> {
              if (!rows.stream().map(UndoProgress::decodeBits).toList().equals(storedBits)) {
                throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "another session is undoing the same delete");
              }
              return Unit.VALUE;
            });
  }

  private int getIndex(UndoItem item) {
    return requireNonNull(indexesByPage.get(item.page()));
  }

  private Promise<List<StoredRow>> readRows() {
    return InternalRows.executeWithRetries(gateway, rows -> rows.readRows(keys));
  }

  private static BitSet decodeBits(StoredRow row) {
    byte[] storedValue = row.value();
    return storedValue == null
        ? new BitSet()
        : BitSet.valueOf(InternalRows.openContent(storedValue, FORMAT).readBytes());
  }
}
