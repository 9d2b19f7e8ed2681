package io.kindb.transaction.execution;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The key lookups of ON CONFLICT in one run of a statement's body. A pending-delete row is no
 * conflict: the statement waits for its cascade and runs again (I10).
 *
 * <p>The lookups see the writes of the statement's functions and triggers.
 *
 * <p>Under REPEATABLE READ the lookups see the newest keys, and a conflict with a row that is newer
 * than the snapshot is a serialization failure.
 */
final class ConflictFinder {
  private final RowReader reader;
  private final RequestedWrites writes;
  private final DeletedAncestorCheck deletedAncestorCheck;
  private final boolean keysOnly;
  private final Set<byte[]> checkedHolderKeys = new TreeSet<>(Bytes.ORDER);

  /** The holder of each key that has been read, or null if the key was free. */
  private final Map<byte[], @Nullable Row> holdersByKey = new TreeMap<>(Bytes.ORDER);

  /** The keys that were free before the last {@link #discardLookups}. */
  private final Set<byte[]> earlierAbsentKeys = new TreeSet<>(Bytes.ORDER);

  private int statementCount;

  ConflictFinder(
      RowReader reader,
      RequestedWrites writes,
      DeletedAncestorCheck deletedAncestorCheck,
      boolean keysOnly) {
    this.keysOnly = keysOnly;
    this.deletedAncestorCheck = deletedAncestorCheck;
    this.reader = reader;
    this.writes = writes;
  }

  /** Returns whether a lookup found {@code key} free. */
  boolean wasAbsent(byte[] key) {
    return (holdersByKey.containsKey(key) && holdersByKey.get(key) == null)
        || earlierAbsentKeys.contains(key);
  }

  /** Discards the cached lookups if a nested statement has written since the last call. */
  void discardLookups(int newStatementCount) {
    if (newStatementCount != statementCount) {
      statementCount = newStatementCount;
      holdersByKey.keySet().stream().filter(this::wasAbsent).forEach(earlierAbsentKeys::add);
      holdersByKey.clear();
    }
  }

  /**
   * Replaces the holders that have changed since they were read with {@code versions} of {@code
   * rows}.
   *
   * @param maxVersion the newest version that the transaction may act on
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged row is the same object.
  Unit replaceHolders(List<RowToLock> rows, List<@Nullable Row> versions, long maxVersion) {
    Map<byte[], Row> versionsByKey = KeyMap.createLookupMap();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index).row();
      Row version = versions.get(index);
      if (version == null || !keepsSearchedKeys(rows.get(index), version)) {
        throw new RetryException(RetryException.Reason.KEY_CONFLICT);
      }
      if (version.version() > maxVersion) {
        throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
      }
      if (version != row) {
        versionsByKey.put(row.key(), version);
      }
    }
    if (!versionsByKey.isEmpty()) {
      holdersByKey.replaceAll(
          (_, holder) -> holder == null ? null : versionsByKey.getOrDefault(holder.key(), holder));
    }
    return Unit.VALUE;
  }

  /**
   * Returns whether {@code version} has the same ones of the searched keys as the row of {@code
   * holder}.
   */
  boolean keepsSearchedKeys(RowToLock holder, Row version) {
    for (IndexSchema index : holder.table().getIndexes()) {
      if (index.isUnique()) {
        byte[] oldKey = Edges.computeUniqueKey(index.getKeyCodec(), holder.row().values());
        byte[] newKey = Edges.computeUniqueKey(index.getKeyCodec(), version.values());
        if (!Arrays.equals(oldKey, newKey) && (wasSearched(oldKey) || wasSearched(newKey))) {
          return false;
        }
      }
    }
    return holder.row().isSameRow(version);
  }

  private boolean wasSearched(byte @Nullable [] key) {
    return key != null && holdersByKey.containsKey(key);
  }

  Promise<List<@Nullable Row>> findConflicts(
      TableSchema table, @Nullable IndexSchema index, List<@Nullable Object[]> rowValues) {
    KeyCodec codec = index == null ? table.getPrimaryKeyCodec() : index.getKeyCodec();
    var keys = new ArrayList<byte @Nullable []>(rowValues.size());
    var unreadKeys = new ArrayList<byte[]>();
    for (@Nullable Object[] values : rowValues) {
      byte[] key = Edges.computeUniqueKey(codec, values);
      keys.add(key);
      if (key != null && !holdersByKey.containsKey(key)) {
        unreadKeys.add(key);
      }
    }
    Promise<Unit> read =
        index == null
            ? readRowKeys(table, unreadKeys)
            : Parallel.forEach(unreadKeys, key -> readPrefix(table, index, key));
    return read.then(_ -> checkHolders(table, keys, rowValues))
        .map(
            _ -> {
              var conflicts = new ArrayList<@Nullable Row>(keys.size());
              keys.forEach(key -> conflicts.add(key == null ? null : findHolder(key)));
              return conflicts;
            });
  }

  /**
   * A holder with the parents of its proposed row usually needs no check: if it is pending
   * deletion, so is that row. So an upsert that keeps its parents reads no ancestor.
   */
  private Promise<Unit> checkHolders(
      TableSchema table, List<byte @Nullable []> keys, List<@Nullable Object[]> rowValues) {
    var holders = new ArrayList<Row>(0);
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      Row holder = key == null ? null : holdersByKey.get(key);
      if (holder != null
          && !DeletedAncestorCheck.hasAllParentsOf(table, holder, rowValues.get(index))
          && checkedHolderKeys.add(holder.key())) {
        holders.add(holder);
      }
    }
    return holders.isEmpty()
        ? Promise.done()
        : deletedAncestorCheck.requireLiveAncestors(
            table, holders, RetryException.Reason.KEY_CONFLICT);
  }

  private @Nullable Row findHolder(byte[] key) {
    Row newRow = writes.findNewRow(key);
    if (newRow != null) {
      return newRow;
    }
    Row earlierRow = holdersByKey.get(key);
    return earlierRow == null || writes.hasUnbufferedWrite(earlierRow.key()) ? null : earlierRow;
  }

  private Promise<Unit> readRowKeys(TableSchema table, List<byte[]> keys) {
    return reader
        .getRows(table, keys)
        .map(
            rows -> {
              for (int index = 0; index < keys.size(); index++) {
                addHolder(table, keys.get(index), rows.get(index));
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> readPrefix(TableSchema table, IndexSchema index, byte[] prefix) {
    return reader
        .matchPrefix(table, index, prefix)
        .map(
            matches -> {
              reader.releaseRows(matches);
              addHolder(
                  table, prefix, matches.getRows().isEmpty() ? null : matches.getRows().getFirst());
              return Unit.VALUE;
            });
  }

  private void addHolder(TableSchema table, byte[] key, @Nullable Row row) {
    Row holder = keysOnly && row != null ? table.clearUnindexedValues(row) : row;
    reader.holdRow(holder);
    holdersByKey.put(key, holder);
  }
}
