package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.integrity.RowEvaluator;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies a table that nothing changes to one with another primary key. The copy keeps the hidden
 * key column, which tells a row that an earlier attempt copied from a duplicate key.
 */
final class RowCopier implements PageProcessor {
  /** Decoded rows are many small objects, and are sorted in one turn of the event loop. */
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private final PartitionAccess access;
  private final TableSchema source;
  private final TableSchema target;
  private final Violations violations;
  private final NavigableMap<byte[], Row> rowsByKey = new TreeMap<>(Bytes.ORDER);
  private long bufferedBytes;

  RowCopier(
      PartitionAccess access, TableSchema source, TableSchema target, RowEvaluator evaluator) {
    this.access = access;
    this.source = source;
    this.target = target;
    violations = new Violations(target.getTable(), evaluator);
  }

  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanRows(source.getId(), cursor)
        .map(
            page -> {
              for (int index = 0; index < page.keys().size(); index++) {
                byte[] storedValue = requireNonNull(page.values().get(index));
                Row row = source.getRowCodec().decodeRow(page.keys().get(index), storedValue);
                Row copy = target.createRow(row.values(), row.creationStamp());
                if (rowsByKey.put(copy.key(), copy) != null) {
                  throw createDuplicateError(copy);
                }
                bufferedBytes += storedValue.length + copy.key().length;
              }
              return PartitionAccess.findNextCursor(page);
            });
  }

  @Override
  public boolean isBufferFull() {
    return bufferedBytes >= Math.min(MAX_BUFFER_BYTES, access.getBufferBytes());
  }

  @Override
  public Promise<Unit> flush() {
    return access.runInBatches(rowsByKey.values(), Row::key, this::insertRows);
  }

  private Promise<Unit> insertRows(List<Row> rows) {
    if (rows.isEmpty()) {
      return Promise.done();
    }
    List<Condition> conditions =
        rows.stream()
            .<Condition>map(row -> new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE))
            .toList();
    List<Write> writes =
        rows.stream()
            .<Write>map(row -> new Write.PutRow(row.key(), target.getRowCodec().encodePayload(row)))
            .toList();
    return access
        .commitWrites(conditions, writes)
        .then(
            committed -> committed ? Promise.done() : findMissingRows(rows).then(this::insertRows));
  }

  private Promise<List<Row>> findMissingRows(List<Row> rows) {
    return access
        .getRows(rows.stream().map(Row::key).toList())
        .map(
            response -> {
              var missingRows = new ArrayList<Row>();
              for (int index = 0; index < rows.size(); index++) {
                Row row = rows.get(index);
                byte[] storedValue = response.values().get(index);
                if (storedValue == null) {
                  missingRows.add(row);
                } else if (!Arrays.equals(
                    computeSourceKey(row),
                    computeSourceKey(target.getRowCodec().decodeRow(row.key(), storedValue)))) {
                  throw createDuplicateError(row);
                }
              }
              return missingRows;
            });
  }

  private byte @Nullable [] computeSourceKey(Row row) {
    KeyCodec keyCodec = source.getPrimaryKeyCodec();
    return keyCodec.encodePrefix(keyCodec.extractValues(row.values()));
  }

  private SqlException createDuplicateError(Row row) {
    Table table = target.getTable();
    return violations.createDuplicateError(
        table.primaryKeyName(), table.primaryKeyColumnIds(), row);
  }
}
