package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.EntryChanges;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.RowMove;
import io.kindb.partition.protocol.Write;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit requires and writes for one row, whether it comes from the buffer or an {@link
 * InsertPlan}.
 */
public final class RowConditions {
  private RowConditions() {}

  /** Returns the prefix in {@code index} that no row but {@code row} may have, or null. */
  public static byte @Nullable [] computeUniqueKey(IndexSchema index, Row row) {
    return index.isUnique() && index.getIndex().state().isWritable()
        ? Edges.computeUniqueKey(index.getKeyCodec(), row.values())
        : null;
  }

  /** Returns the UNIQUE value that {@code delta} newly takes in {@code index}, or null. */
  static byte @Nullable [] computeNewUniqueKey(IndexSchema index, RowDelta delta) {
    Row row = delta.getNewRow();
    return row != null && index.isUnique() && delta.changesEntry(index)
        ? computeUniqueKey(index, row)
        : null;
  }

  /**
   * Requires a live parent or ancestor, with {@code keyStamp} unless that is {@link Condition#ANY}.
   */
  static Condition.RowLive createParentCondition(byte[] key, long keyStamp, RowLockMode mode) {
    return new Condition.RowLive(key, mode.getCommitMode(), Condition.ANY, keyStamp, mode);
  }

  /** Requires that {@code row} is unchanged in the columns of {@link Edges#listPathColumnIds}. */
  static Condition.RowLive createPathCondition(WriteScope scope, Row row, RowLockMode mode) {

    List<Integer> columnIds =
        Edges.listPathColumnIds(scope.schema().getTable(Keys.getRelationId(row.key())));
    return new Condition.RowLive(
        row.key(),
        mode.getCommitMode(),
        Condition.ANY,
        row.computeStamp(columnIds),
        mode,
        columnIds,
        null);
  }

  static void addInsert(CommitRequest request, TableSchema table, Row row, byte[] payload) {
    addInsertedRow(request, row, payload);
    addEntryWrites(request, table, row.key(), computeEntryChanges(table, null, row));
  }

  private static void addInsertedRow(CommitRequest request, Row row, byte[] payload) {
    request.addCondition(new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE));
    request.addWrite(new Write.PutRow(row.key(), payload));
    request.recordNewData();
  }

  /** The leader finds the entries of a row that it replaces with a tombstone. Thread-safe. */
  static List<EntryChanges> computeEntryChanges(RowDelta delta) {
    RowChange change = delta.change();
    return change.kind().createsTombstone()
        ? List.of()
        : computeEntryChanges(delta.table(), change.base(), change.row());
  }

  static long estimateKeyWork(RowDelta delta) {
    RowChange change = delta.change();
    return change.kind().createsTombstone() || hasSameEntries(change.base(), change.row())
        ? 0
        : delta.table().estimateKeyWork(change.base())
            + delta.table().estimateKeyWork(change.row());
  }

  /**
   * {@code delta} must span all changes of its key, and {@code entryChanges} must be its {@link
   * #computeEntryChanges}.
   */
  static void addDelta(
      WriteScope scope, CommitRequest request, RowDelta delta, List<EntryChanges> entryChanges) {
    RowChange change = delta.change();
    byte[] key = change.key();
    Row base = change.base();
    if (base == null && change.kind() == Kind.PUT) {
      addInsertedRow(request, requireNonNull(change.row()), requireNonNull(change.payload()));
      addEntryWrites(request, delta.table(), key, entryChanges);
      return;
    }
    if (base == null && change.kind() != Kind.BLIND_DELETE) {
      request.addCondition(new Condition.RowAbsent(key, LockMode.EXCLUSIVE));
      return;
    }
    RowLockMode rowLockMode = delta.getRowLockMode();
    long version = base == null ? Condition.ANY : base.version();
    request.addCondition(
        new Condition.RowLive(
            key,
            delta.getLockMode(),
            version,
            Condition.ANY,
            rowLockMode,
            null,
            base != null && rowLockMode == RowLockMode.KEY_UPDATE ? findMove(scope, base) : null));
    request.addWrite(
        switch (change.kind()) {
          case DELETE, BLIND_DELETE -> new Write.DeleteRow(key);
          case PUT -> new Write.PutRow(key, requireNonNull(change.payload()));
          case REMOVE -> new Write.RemoveRow(key);
        });
    if (change.kind() == Kind.PUT && assignsValue(change)) {
      request.recordNewData();
    }
    addEntryWrites(request, delta.table(), key, entryChanges);
  }

  private static boolean assignsValue(RowChange update) {
    @Nullable Object[] values = requireNonNull(update.row()).values();
    for (int columnId = 0; columnId < values.length; columnId++) {
      if (values[columnId] != null && update.writesColumn(columnId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the last primary key that the transaction has given {@code base}, or null if none. */
  private static @Nullable RowMove findMove(WriteScope scope, Row base) {
    Row row = base;
    RowChange removal = scope.buffer().findRemoval(row);
    while (removal != null && removal.rekeyed()) {
      row = scope.buffer().getMovedRow(removal);
      removal = scope.buffer().findRemoval(row);
    }
    return base.isSameRow(row)
        ? null
        : new RowMove(
            base.creationStamp(), removal == null ? row.key() : null, row.creationStamp());
  }

  /** Returns the changes of each index of {@code table}, or none at all. Thread-safe. */
  public static List<EntryChanges> computeEntryChanges(
      TableSchema table, @Nullable Row oldRow, @Nullable Row newRow) {
    if (hasSameEntries(oldRow, newRow)) {
      return List.of();
    }
    var entryChanges = new ArrayList<EntryChanges>(table.getIndexes().size());
    for (IndexSchema index : table.getIndexes()) {
      entryChanges.add(index.computeEntryChanges(oldRow, newRow));
    }
    return entryChanges;
  }

  private static boolean hasSameEntries(@Nullable Row oldRow, @Nullable Row newRow) {
    return oldRow != null
        && newRow != null
        && oldRow.creationStamp() == newRow.creationStamp()
        && Arrays.equals(oldRow.columnStamps(), newRow.columnStamps());
  }

  /**
   * An index that is delete-only loses the old entry and gets no new one. A UNIQUE entry is removed
   * by the commit itself, since it would refuse the next writer of its key.
   */
  public static void addEntryWrites(
      CommitRequest request, TableSchema table, byte[] rowKey, List<EntryChanges> entryChanges) {
    for (int position = 0; position < entryChanges.size(); position++) {
      IndexSchema index = table.getIndexes().get(position);
      EntryChanges changes = entryChanges.get(position);
      for (byte[] oldEntry : changes.removedKeys()) {
        if (index.isUnique()) {
          request.addWrite(new Write.RemoveEntry(oldEntry));
        } else {
          request.addLateEntryRemoval(oldEntry, rowKey);
        }
      }
      for (byte[] newEntry : changes.addedKeys()) {
        if (index.getIndex().state().isWritable()) {
          request.addWrite(new Write.PutEntry(newEntry));
        }
      }
    }
  }
}
