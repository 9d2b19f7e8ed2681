package io.kindb.transaction.migration;

import io.kindb.catalog.Column;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Table;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.TimeUnit;

/**
 * Records that concurrent writes have failed a block with an online backfill, so that its next
 * attempt locks the table instead. Under steady writes, every online attempt would fail.
 *
 * <p>Each such table has an internal row. It applies until a later column is published, or for
 * {@link #RETENTION_MICROS}. No safety property depends on it.
 */
final class BackfillRetries {
  /** Follows the relation of {@link io.kindb.transaction.execution.TableClaims}. */
  private static final int RELATION_ID = 8_221;

  private static final int FORMAT = 1;

  /** Later, the table may have become too large for a lock. */
  private static final long RETENTION_MICROS = TimeUnit.DAYS.toMicros(1);

  private final Gateway gateway;

  BackfillRetries(Gateway gateway) {
    this.gateway = gateway;
  }

  /** {@code table} must have the failed block's columns. */
  Promise<Unit> recordFailure(Table table) {
    byte[] key = encodeKey(table);
    ByteWriter payload = InternalRows.startPayload(FORMAT);
    payload.writeInt(table.columns().size());
    payload.writeLong(gateway.wallClockMicros().getAsLong() + RETENTION_MICROS);
    return InternalRows.executeWithRetries(
        gateway,
        rows ->
            rows.readRow(key)
                .then(stored -> rows.replaceRow(key, stored.orElse(null), payload.toByteArray()))
                .map(
                    timestamp -> {
                      if (timestamp.isEmpty()) {
                        throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
                      }
                      return Unit.VALUE;
                    }));
  }

  /** Yields whether a backfill of {@code table}, as other sessions have it, follows a failure. */
  Promise<Boolean> isRetry(Table table) {
    return InternalRows.executeWithRetries(gateway, rows -> rows.readRow(encodeKey(table)))
        .map(stored -> stored.isPresent() && appliesToTable(stored.orElseThrow(), table));
  }

  private boolean appliesToTable(byte[] storedValue, Table table) {
    ByteReader reader = InternalRows.openContent(storedValue, FORMAT);
    int columnCount = reader.readInt();
    long expiryMicros = reader.readLong();
    return gateway.wallClockMicros().getAsLong() < expiryMicros
        && table.columns().stream().skip(columnCount).noneMatch(Column::isOrWasPublic);
  }

  private static byte[] encodeKey(Table table) {
    var writer = new ByteWriter();
    writer.writeRaw(Keys.createRelationPrefix(/* partitionId= */ 1, RELATION_ID));
    writer.writeInt(table.id());
    return writer.toByteArray();
  }
}
