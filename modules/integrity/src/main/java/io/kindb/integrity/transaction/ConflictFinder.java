package io.kindb.integrity.transaction;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.buffer.RowReader;
import io.kindb.integrity.constraint.Edges;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The key lookups of ON CONFLICT in one run of a statement's body. */
final class ConflictFinder {
  private final RowReader reader;
  private final StatementWrites writes;

  /** The holder of each key that has been read, or null if the key was free. */
  private final Map<byte[], @Nullable Row> holdersByKey = new TreeMap<>(Bytes.ORDER);

  ConflictFinder(RowReader reader, StatementWrites writes) {
    this.reader = reader;
    this.writes = writes;
  }

  /** Returns whether a lookup found {@code key} free. */
  boolean wasAbsent(byte[] key) {
    return holdersByKey.containsKey(key) && holdersByKey.get(key) == null;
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
    return read.map(
        _ -> {
          var conflicts = new ArrayList<@Nullable Row>(keys.size());
          keys.forEach(key -> conflicts.add(key == null ? null : findHolder(key)));
          return conflicts;
        });
  }

  private @Nullable Row findHolder(byte[] key) {
    Row newRow = writes.findNewRow(key);
    if (newRow != null) {
      return newRow;
    }
    Row earlierRow = holdersByKey.get(key);
    return earlierRow == null || writes.isWritten(earlierRow.key()) ? null : earlierRow;
  }

  private Promise<Unit> readRowKeys(TableSchema table, List<byte[]> keys) {
    return reader
        .getRows(table, keys)
        .map(
            rows -> {
              for (int index = 0; index < keys.size(); index++) {
                holdersByKey.put(keys.get(index), rows.get(index));
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> readPrefix(TableSchema table, IndexSchema index, byte[] prefix) {
    return reader
        .matchPrefix(table, index, prefix)
        .map(
            matches -> {
              holdersByKey.put(
                  prefix, matches.getRows().isEmpty() ? null : matches.getRows().getFirst());
              return Unit.VALUE;
            });
  }
}
