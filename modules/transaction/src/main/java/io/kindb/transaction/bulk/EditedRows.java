package io.kindb.transaction.bulk;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.EntryChanges;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.RowConditions;
import io.kindb.transaction.migration.TableScan;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The stored rows that a list of edits concerns, and the net effect of those edits on them. */
final class EditedRows {
  private static final class Slot {
    final TableSchema table;
    final byte[] key;
    @Nullable Row storedRow;
    @Nullable Object @Nullable [] values;
    boolean isEdited;

    Slot(TableSchema table, byte[] key) {
      this.table = table;
      this.key = key;
    }
  }

  private record SlotWrites(RowWrite.@Nullable Put put, List<EntryChanges> entryChanges) {}

  /** An entry is held in the commit, in its message and in the log entry. */
  private static final int ENTRY_COPY_COUNT = 3;

  private final ConstraintErrors errors;
  private final EventLoop loop;
  private final long maxStoredBytes;
  private final Map<byte[], Slot> slotsByKey = KeyMap.createMap();

  /** The live rows of the tables whose identity lacks the primary key. Several can be equal. */
  private final Map<byte[], ArrayDeque<Slot>> slotsByIdentity = KeyMap.createLookupMap();

  private final Map<byte[], List<byte[]>> oldEntriesByUniqueKey = KeyMap.createLookupMap();
  private final Map<byte[], RowWrite.Put> putsByUniqueKey = KeyMap.createMap();
  private long storedBytes;

  EditedRows(ConstraintErrors errors, EventLoop loop, long maxStoredBytes) {
    this.errors = errors;
    this.loop = loop;
    this.maxStoredBytes = maxStoredBytes;
  }

  /**
   * Reads the old rows of {@code edits}. Fails with 54000 if they exceed {@code maxStoredBytes}.
   */
  Promise<Unit> readRows(KeyReader reader, List<RowEdit> edits) {
    Map<byte[], Integer> countsByIdentity = KeyMap.createLookupMap();
    var scannedTables = new TreeMap<Integer, RowEdit>();
    for (RowEdit edit : edits) {
      if (edit.oldValues() != null && edit.hasKeyIdentity()) {
        getSlot(edit.table(), edit.encodeKey(edit.oldValues()));
      } else if (edit.oldValues() != null) {
        countsByIdentity.merge(edit.encodeIdentity(edit.oldValues()), 1, Integer::sum);
        scannedTables.put(edit.table().getId(), edit);
      }
    }
    return readByKey(reader, List.copyOf(slotsByKey.keySet()))
        .then(
            _ ->
                Parallel.forEach(
                    scannedTables.values(), 1, edit -> scanTable(reader, edit, countsByIdentity)));
  }

  private Promise<Unit> readByKey(KeyReader reader, List<byte[]> keys) {
    int[] readCount = {0};
    return Promise.repeatWhile(
        () ->
            reader
                .getFirstRows(keys.subList(readCount[0], keys.size()))
                .map(
                    rows -> {
                      for (StoredRow row : rows) {
                        Slot slot = requireNonNull(slotsByKey.get(keys.get(readCount[0]++)));
                        if (row.value() != null) {
                          setStoredRow(
                              slot, slot.table.getRowCodec().decodeRow(slot.key, row.value()));
                        }
                      }
                      return readCount[0] < keys.size();
                    }));
  }

  private Promise<Unit> scanTable(
      KeyReader reader, RowEdit edit, Map<byte[], Integer> countsByIdentity) {
    return TableScan.visitRows(
            reader,
            edit.table(),
            row -> {
              byte[] identity = edit.encodeIdentity(row.values());
              Integer editCount = countsByIdentity.get(identity);
              if (editCount != null && getEqualRows(identity).size() < editCount) {
                Slot slot = getSlot(edit.table(), row.key());
                setStoredRow(slot, row);
                getEqualRows(identity).add(slot);
              }
            })
        .map(_ -> Unit.VALUE);
  }

  private void setStoredRow(Slot slot, Row row) {
    slot.storedRow = row;
    slot.values = row.values();
    addHeapBytes(HeapSizes.estimateRowBytes(row.values()));
  }

  private void addHeapBytes(long byteCount) {
    storedBytes += byteCount;
    if (storedBytes > maxStoredBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the old rows and the index entries of the edits exceed %d bytes"
              .formatted(maxStoredBytes));
    }
  }

  void applyEdit(RowEdit edit) {
    @Nullable Object @Nullable [] previousValues = null;
    Table table = edit.table().getTable();
    if (edit.oldValues() != null) {
      Slot slot =
          edit.hasKeyIdentity()
              ? slotsByKey.get(edit.encodeKey(edit.oldValues()))
              : getEqualRows(edit.encodeIdentity(edit.oldValues())).poll();
      if (slot == null || slot.values == null) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"%s\" has no row %s"
                    .formatted(
                        table.name(),
                        errors.formatKey(table, edit.identityColumnIds(), edit.oldValues())))
            .withTable(table);
      }
      previousValues = slot.values;
      slot.values = null;
      slot.isEdited = true;
    }
    if (edit.newValues() != null) {
      @Nullable Object[] values = edit.mergeValues(previousValues);
      if (previousValues == null) {
        BulkLoader.assignHiddenKey(table, values, loop.getRandom());
      }
      Slot slot = getSlot(edit.table(), edit.encodeKey(values));
      if (slot.values != null) {
        throw createDuplicateError(slot.key);
      }
      slot.values = values;
      slot.isEdited = true;
      if (!edit.hasKeyIdentity()) {
        getEqualRows(edit.encodeIdentity(values)).add(slot);
      }
    }
  }

  /**
   * Adds the net effect. A delete and an insert of one key become an update. Fails with 54000 if
   * the index entries and the old rows exceed {@code maxStoredBytes}.
   */
  Promise<Unit> addWrites(CommitRequest request) {
    List<Slot> slots = slotsByKey.values().stream().filter(slot -> slot.isEdited).toList();
    var random = new SplittableRandom(loop.getRandom().nextLong());
    return IndexWork.forEach(
            loop,
            slots,
            EditedRows::estimateKeyWork,
            slot -> computeWrites(slot, random),
            (slot, writes) -> addSlotWrites(request, slot, writes))
        .map(
            _ -> {
              for (byte[] key : putsByUniqueKey.keySet()) {
                request.addCondition(
                    new Condition.NoEntries(
                        key, oldEntriesByUniqueKey.getOrDefault(key, List.of())));
              }
              return Unit.VALUE;
            });
  }

  private static long estimateKeyWork(Slot slot) {
    return IndexSchema.estimateKeyWork(slot.table.getIndexes(), slot.values)
        + slot.table.estimateKeyWork(slot.storedRow);
  }

  private static SlotWrites computeWrites(Slot slot, RandomGenerator random) {
    RowWrite.Put put =
        slot.values == null
            ? null
            : RowWrite.createPut(slot.table, slot.storedRow, slot.values, random);
    return new SlotWrites(
        put,
        RowConditions.computeEntryChanges(
            slot.table, slot.storedRow, put == null ? null : put.row()));
  }

  private void addSlotWrites(CommitRequest request, Slot slot, SlotWrites writes) {
    Row stored = slot.storedRow;
    RowWrite.Put put = writes.put;
    if (stored == null && put == null) {
      return;
    }
    request.addCondition(
        stored == null
            ? new Condition.RowAbsent(slot.key, LockMode.EXCLUSIVE)
            : new Condition.RowLive(
                slot.key,
                LockMode.EXCLUSIVE,
                stored.version(),
                Condition.ANY,
                put == null ? RowLockMode.DELETE : RowLockMode.UPDATE));
    request.addWrite(
        put == null ? new Write.RemoveRow(slot.key) : new Write.PutRow(slot.key, put.payload()));
    long previousEntryBytes = request.getEntryBytes();
    RowConditions.addEntryWrites(request, slot.table, slot.key, writes.entryChanges);
    addHeapBytes(ENTRY_COPY_COUNT * (request.getEntryBytes() - previousEntryBytes));
    for (IndexSchema index : slot.table.getIndexes()) {
      if (index.getIndex().isDeferrable()) {
        continue;
      }
      byte[] oldKey = stored == null ? null : RowConditions.computeUniqueKey(index, stored);
      if (oldKey != null) {
        oldEntriesByUniqueKey.put(oldKey, index.computeEntryKeys(stored));
      }
      byte[] newKey = put == null ? null : RowConditions.computeUniqueKey(index, put.row());
      if (newKey != null && putsByUniqueKey.put(newKey, put) != null) {
        throw createDuplicateError(newKey);
      }
    }
  }

  /**
   * Fails with 23505 if a row that the edits do not change has the UNIQUE {@code key}. An entry
   * alone proves nothing, since the previous batch may not have removed it yet.
   */
  Promise<Unit> checkUniqueKey(RowReader reader, byte[] key) {
    TableSchema table = requireNonNull(putsByUniqueKey.get(key)).table();
    return reader
        .matchPrefix(table, table.getIndex(Keys.getRelationId(key)), key)
        .map(
            matches -> {
              for (Row row : matches.getRows()) {
                Slot slot = slotsByKey.get(row.key());
                if (slot == null || !slot.isEdited) {
                  throw createDuplicateError(key);
                }
              }
              return Unit.VALUE;
            });
  }

  /** {@code key} is the primary key or a UNIQUE key of a written row. */
  SqlException createDuplicateError(byte[] key) {
    RowWrite.Put put = putsByUniqueKey.get(key);
    if (put != null) {
      return errors.createDuplicateKey(
          put.table(), put.table().getIndex(Keys.getRelationId(key)), put.row());
    }
    Slot slot = requireNonNull(slotsByKey.get(key));
    return errors.createDuplicateKey(
        slot.table, null, slot.table.createRow(requireNonNull(slot.values), 1));
  }

  private Slot getSlot(TableSchema table, byte[] key) {
    return slotsByKey.computeIfAbsent(key, _ -> new Slot(table, key));
  }

  private ArrayDeque<Slot> getEqualRows(byte[] identity) {
    return slotsByIdentity.computeIfAbsent(identity, _ -> new ArrayDeque<>(1));
  }
}
