package io.kindb.transaction.execution;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a block's unique violation with SQLSTATE 40001 if another session has taken one of the
 * inserted keys since the block's first read of that {@linkplain CopySources copy source}. In
 * PostgreSQL, that session would have waited for the block.
 */
final class DuplicateKeyCheck {
  private final CopySources sources;
  private final WriteBuffer buffer;
  private final Function<@Nullable Snapshot, KeyReader> readerFactory;

  DuplicateKeyCheck(
      CopySources sources,
      WriteBuffer buffer,
      Function<@Nullable Snapshot, KeyReader> readerFactory) {
    this.sources = sources;
    this.buffer = buffer;
    this.readerFactory = readerFactory;
  }

  Promise<Unit> checkWrites(List<RowWrite> writes) {
    List<Integer> sourceIds = sources.listSourceIds();
    return Parallel.forEach(
        writes,
        write ->
            write instanceof RowWrite.Put put
                    && put.oldRow() == null
                    && sourceIds.contains(put.table().getId())
                ? checkInsert(put.table(), put.row())
                : Promise.done());
  }

  private Promise<Unit> checkInsert(TableSchema table, Row row) {
    return new RowReader(readerFactory.apply(null), buffer)
        .getRows(table, List.of(row.key()))
        .then(holders -> checkHolder(table, table.getPrimaryKeyCodec(), holders.getFirst()))
        .then(_ -> Parallel.forEach(table.getIndexes(), index -> checkIndex(table, index, row)));
  }

  private Promise<Unit> checkIndex(TableSchema table, IndexSchema index, Row row) {
    KeyCodec codec = index.getKeyCodec();
    byte[] key = index.isUnique() ? Edges.computeUniqueKey(codec, row.values()) : null;
    return key == null
        ? Promise.done()
        : new RowReader(readerFactory.apply(null), buffer)
            .matchPrefix(table, index, key)
            .then(
                matches ->
                    Parallel.forEach(
                        matches.getRows(), holder -> checkHolder(table, codec, holder)));
  }

  /** Fails if {@code holder} did not have its key of {@code codec} at the first read. */
  private Promise<Unit> checkHolder(TableSchema table, KeyCodec codec, @Nullable Row holder) {
    if (holder == null || !sources.isConcurrentWrite(table.getId(), holder)) {
      return Promise.done();
    }
    return sources.checkFirstSnapshot(
        table.getTable(),
        readerFactory,
        keys ->
            new RowReader(keys, buffer)
                .getRows(table, List.of(holder.key()))
                .map(oldRows -> keepsKey(codec, oldRows.getFirst(), holder)));
  }

  private static boolean keepsKey(KeyCodec codec, @Nullable Row oldRow, Row newRow) {
    return oldRow != null
        && oldRow.isSameRow(newRow)
        && Arrays.equals(
            Edges.computeUniqueKey(codec, oldRow.values()),
            Edges.computeUniqueKey(codec, newRow.values()));
  }
}
