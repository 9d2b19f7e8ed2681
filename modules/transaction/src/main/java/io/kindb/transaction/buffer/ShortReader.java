package io.kindb.transaction.buffer;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.ShortRead;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes one attempt at a {@link ShortRead}. It handles no unusual case: after a restart, a refusal
 * by a fence or an incomplete page, the statement runs as any other. The rules of snapshots and
 * catalog versions are those of {@link KeyReader}. See journal/design/request-cost.md.
 */
public final class ShortReader<T> {
  private final ShortRead<T> read;
  private final ScanRange range;
  private final Supplier<Promise<T>> fallback;

  private ShortReader(ShortRead<T> read, Supplier<Promise<T>> fallback) {
    this.read = read;
    this.range = read.getRange();
    this.fallback = fallback;
  }

  /**
   * Yields the result of the autocommit statement {@code body}, or else that of {@code fallback}.
   */
  public static <T> Promise<T> executeStatement(
      Gateway gateway,
      StatementSettings settings,
      StatementBody<T> body,
      Supplier<Promise<T>> fallback) {
    Schema schema = gateway.getLatestSchema();
    ShortRead<T> read =
        schema.getVersion() < settings.minCatalogVersion() ? null : body.findShortRead(schema);
    if (read == null || read.getRange().table().getTable().state() != ElementState.PUBLIC) {
      return fallback.get();
    }
    return new ShortReader<>(read, fallback)
        .readRows(gateway, schema, settings.cancellation()::throwIfCancelled);
  }

  private Promise<T> readRows(Gateway gateway, Schema schema, Runnable cancellationCheck) {
    KeyRange keyRange = ScanKeys.computeKeyRange(range);
    if (keyRange.isEmpty() || keyRange.getPartitionId() == KeyCodec.ANY_PARTITION) {
      return fallback.get();
    }
    if (range.index() == null
        && range.prefixValues().length == range.table().getPrimaryKeyCodec().getColumnCount()) {
      // One row is consistent by itself, so it needs no snapshot.
      byte[] key = keyRange.startKey();
      return Promise.start(
              () -> new KeyReader(gateway, schema, null, cancellationCheck).getRows(List.of(key)))
          .handle(stored -> finishRead(decodeRow(key, stored.getFirst())), this::handleFailure);
    }
    var snapshot = new Snapshot(gateway);
    var keys = new KeyReader(gateway, schema, snapshot, cancellationCheck);
    keys.startRecording();
    KeyCursor cursor = KeyCursor.open(keys, keyRange, /* ordered= */ true);
    return Promise.start(() -> cursor.fetchKeys(range.expectedRowCount()))
        .then(
            page ->
                RowReader.fetchFirstRows(keys, page, this::getRowKey)
                    .then(stored -> confirmRows(keys, page, stored, cursor.isExhausted())))
        .andFinally(snapshot::close)
        .handle(this::finishRead, this::handleFailure);
  }

  private List<Row> decodeRow(byte[] key, StoredRow stored) {
    Row row = RowReader.decodeRow(range.table(), key, stored.value());
    return row == null ? List.of() : List.of(row);
  }

  private Promise<List<Row>> confirmRows(
      KeyReader keys, List<KeyValue> page, List<StoredRow> storedRows, boolean isLastPage) {
    var rows = new ArrayList<Row>(storedRows.size());
    for (int position = 0; position < storedRows.size(); position++) {
      Row row =
          RowReader.decodeScannedRow(
              range.table(), range.index(), page.get(position).key(), storedRows.get(position));
      if (row != null) {
        rows.add(row);
      }
    }
    boolean isComplete =
        rows.size() < range.expectedRowCount()
            ? isLastPage && storedRows.size() == page.size()
            : rows.size() == range.expectedRowCount();
    if (!isComplete) {
      read.recordIncompletePage();
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    return keys.validateReads().map(_ -> rows);
  }

  private byte[] getRowKey(byte[] scanKey) {
    return RowReader.getRowKey(range.table(), range.index(), scanKey);
  }

  private Promise<T> finishRead(List<Row> rows) {
    T result = read.acceptRows(rows);
    return result == null ? fallback.get() : Promise.of(result);
  }

  /** An error that may result from the rows is reported only by an attempt that validates them. */
  private Promise<T> handleFailure(RuntimeException failure) {
    boolean isFinal =
        failure instanceof SqlException error
            ? error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                || error.getSqlState() == SqlState.QUERY_CANCELED
            : !(failure instanceof RetryException);
    return isFinal ? Promise.failed(failure) : fallback.get();
  }
}
