package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeletePage.DeletedRow;
import io.kindb.partition.protocol.DeletePage.NulledReference;
import io.kindb.partition.protocol.DeletePage.ParentKey;
import io.kindb.partition.protocol.DeletePage.ParentState;
import io.kindb.partition.protocol.DeletePage.WrittenRow;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.constraint.Edges;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The records of a deleting transaction whose meaning depends on what its cascades removed after
 * the commit: its own writes, and the references that it cleared to rows that were still stored.
 * They are read first, and decided as the passes read the deleted rows. The decisions depend only
 * on the pages, so every repetition makes the same ones.
 */
final class UndecidedChanges {
  private static final int HEAP_BYTES_PER_CHANGE = 160;

  /** Identifies a reference by its row and its foreign key. */
  private record ReferenceId(
      int tableId,
      ByteBuffer primaryKeyValues,
      List<Integer> childColumnIds,
      int parentTableId,
      List<Integer> parentColumnIds) {
    ReferenceId(NulledReference reference, ParentKey parent) {
      this(
          reference.tableId(),
          ByteBuffer.wrap(reference.primaryKeyValues()),
          parent.childColumnIds(),
          parent.tableId(),
          parent.columnIds());
    }
  }

  private final Schema schema;
  private final Map<ReferenceId, NulledReference> replacedReferencesById = new HashMap<>();
  private final Map<byte[], WrittenRow> writtenRowsByKey = KeyMap.createLookupMap();

  /** The keys of the written rows that the delete has removed. */
  private final Set<byte[]> replacedKeys = KeyMap.createLookupSet();

  /** The referenced keys that the transaction gave to rows which return with their earlier ones. */
  private final Set<byte[]> assignedIdentities = KeyMap.createLookupSet();

  /** For the parent of each undecided reference, whether the delete has removed it. */
  private final Map<byte[], Boolean> deletionsByIdentity = KeyMap.createLookupMap();

  private final Map<Integer, Set<List<Integer>>> keyColumnIdsByParentId = new HashMap<>();

  /** The tables that have a deleted row whose values are unknown. */
  private final Set<Integer> unreadableTableIds = new HashSet<>();

  private long heapBytes;

  UndecidedChanges(Schema schema) {
    this.schema = schema;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Must precede {@link #resolveItem}. {@code memoryCheck} runs after each round of pages. */
  Promise<Unit> readChanges(DeleteSource source, Runnable memoryCheck) {
    var reader =
        new PageReader(
            source,
            new TreeSet<>(),
            PageReader.DEFAULT_MAX_PARTITION_COUNT,
            summary -> summary.undecidedCount() > 0);
    return Promise.repeatWhile(
        () -> {
          while (reader.hasBufferedPage()) {
            reader.removePage().forEach(item -> addChange(item.change()));
          }
          memoryCheck.run();
          return reader.hasUnreadPages() ? reader.readRound().map(_ -> true) : Promise.of(false);
        });
  }

  /**
   * Returns what is to be undone for {@code item}, or null if it is no part of the delete. All rows
   * must precede the references.
   */
  @Nullable UndoItem resolveItem(UndoItem item) {
    DeletePage.Change change =
        switch (item.change()) {
          case DeletedRow row -> resolveRow(row);
          case NulledReference reference ->
              reference.hasParentState(ParentState.REPLACED)
                  ? null
                  : resolveReference(selectParent(reference));
          case WrittenRow _ -> null;
        };
    return change == null ? null : item.withChange(change);
  }

  private void addChange(DeletePage.Change change) {
    if (change instanceof WrittenRow row) {
      writtenRowsByKey.put(row.key(), row);
      heapBytes += HEAP_BYTES_PER_CHANGE + row.computeSizeBytes();
    } else if (change instanceof NulledReference reference
        && (isUndecided(reference) || reference.hasParentState(ParentState.REPLACED))) {
      ParentKey parent = requireNonNull(reference.parent());
      if (parent.state() == ParentState.REPLACED) {
        replacedReferencesById.put(new ReferenceId(reference, parent), reference);
        heapBytes += 3 * HEAP_BYTES_PER_CHANGE + reference.computeSizeBytes();
      }
      keyColumnIdsByParentId
          .computeIfAbsent(parent.tableId(), _ -> new LinkedHashSet<>())
          .add(parent.columnIds());
      byte[] identity = findParentIdentity(reference);
      if (identity != null && deletionsByIdentity.put(identity, false) == null) {
        heapBytes += HEAP_BYTES_PER_CHANGE + identity.length;
      }
    }
  }

  private @Nullable DeletedRow resolveRow(DeletedRow row) {
    WrittenRow written = writtenRowsByKey.isEmpty() ? null : writtenRowsByKey.get(row.key());
    DeletedRow resolved = row;
    if (written != null
        && row.storedValue().length > 0
        && RowCodec.getCreationStamp(row.storedValue()) == written.creationStamp()) {
      replacedKeys.add(written.key());
      resolved = written.earlierRow();
      recordAssignedKeys(row, resolved);
    }
    if (resolved != null && keyColumnIdsByParentId.containsKey(resolved.tableId())) {
      recordParent(resolved);
    }
    return resolved;
  }

  private void recordParent(DeletedRow deleted) {
    TableSchema table = schema.findTable(deleted.tableId());
    if (table == null || deleted.storedValue().length == 0) {
      unreadableTableIds.add(deleted.tableId());
      return;
    }
    Row row = table.getRowCodec().decodeRow(deleted.key(), deleted.storedValue());
    for (List<Integer> columnIds : requireNonNull(keyColumnIdsByParentId.get(table.getId()))) {
      byte[] identity = encodeIdentity(table, columnIds, row);
      if (identity != null) {
        deletionsByIdentity.replace(identity, true);
      }
    }
  }

  /**
   * The parent from before the transaction has precedence. A reference to a key that the
   * transaction has assigned is reported, since after the undo that key may be another row's.
   */
  private NulledReference selectParent(NulledReference reference) {
    ParentKey parent = reference.parent();
    if (parent == null || (replacedReferencesById.isEmpty() && assignedIdentities.isEmpty())) {
      return reference;
    }
    NulledReference replaced = replacedReferencesById.get(new ReferenceId(reference, parent));
    NulledReference committed =
        replaced != null && isParentDeleted(replaced) ? reference.findWithValuesOf(replaced) : null;
    if (committed != null) {
      return committed;
    }
    byte[] identity = findParentIdentity(reference);
    return identity != null && assignedIdentities.contains(identity)
        ? reference.withParent(parent.withState(ParentState.NOT_RETAINED))
        : reference;
  }

  private void recordAssignedKeys(DeletedRow removed, @Nullable DeletedRow earlier) {
    TableSchema table = schema.findTable(removed.tableId());
    if (table == null
        || table.getChildEdges().isEmpty()
        || earlier == null
        || earlier.storedValue().length == 0) {
      return;
    }
    Row removedRow = table.getRowCodec().decodeRow(removed.key(), removed.storedValue());
    Row earlierRow = table.getRowCodec().decodeRow(earlier.key(), earlier.storedValue());
    for (Edge edge : table.getChildEdges()) {
      List<Integer> columnIds = edge.getForeignKey().parentColumnIds();
      byte[] identity = encodeIdentity(table, columnIds, removedRow);
      if (identity != null
          && !Arrays.equals(identity, encodeIdentity(table, columnIds, earlierRow))
          && assignedIdentities.add(identity)) {
        heapBytes += HEAP_BYTES_PER_CHANGE + identity.length;
      }
    }
  }

  private static byte @Nullable [] encodeIdentity(
      TableSchema table, List<Integer> columnIds, Row row) {
    return Edges.encodeParentIdentity(table.getTable(), columnIds, row.values(), columnIds);
  }

  private boolean isParentDeleted(NulledReference reference) {
    byte[] identity = findParentIdentity(reference);
    return identity != null && deletionsByIdentity.getOrDefault(identity, false);
  }

  /** A reference that cannot be decided is kept, so that it is reported. */
  private @Nullable NulledReference resolveReference(NulledReference reference) {
    TableSchema table = schema.findTable(reference.tableId());
    if (table == null) {
      return reference;
    }
    // The earlier version of a written row has the references that it had then.
    if (!replacedKeys.isEmpty() && replacedKeys.contains(computeRowKey(table, reference))) {
      return null;
    }
    if (!isUndecided(reference)) {
      return reference;
    }
    ParentKey parent = requireNonNull(reference.parent());
    if (isParentDeleted(reference)) {
      return reference;
    }
    return unreadableTableIds.contains(parent.tableId())
        ? reference.withParent(parent.withState(ParentState.NOT_RETAINED))
        : null;
  }

  /** Returns null if the table of the reference or of its parent is gone. */
  private byte @Nullable [] findParentIdentity(NulledReference reference) {
    ParentKey key = requireNonNull(reference.parent());
    TableSchema child = schema.findTable(reference.tableId());
    TableSchema parent = schema.findTable(key.tableId());
    return child == null || parent == null
        ? null
        : Edges.encodeParentIdentity(
            parent.getTable(),
            key.columnIds(),
            reference.decodeOldValues(child.getTable()),
            key.childColumnIds());
  }

  private static byte[] computeRowKey(TableSchema table, NulledReference reference) {
    List<Object> keyValues = table.getTable().decodePrimaryKeyValues(reference.primaryKeyValues());
    return requireNonNull(table.getPrimaryKeyCodec().encodePrefix(keyValues.toArray()));
  }

  private static boolean isUndecided(NulledReference reference) {
    return reference.hasParentState(ParentState.UNDECIDED);
  }
}
