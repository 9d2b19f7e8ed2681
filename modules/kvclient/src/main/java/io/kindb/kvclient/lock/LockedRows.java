package io.kindb.kvclient.lock;

import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the rows of which a lock's response has only the header, because they are large. A row that
 * is read after its lock was granted is as new as the lock requires.
 */
final class LockedRows {
  private LockedRows() {}

  /** Yields {@code results}, one for each target, with whole rows. */
  static Promise<List<LockResult>> completeRows(
      Gateway gateway, LockContext context, List<LockTarget> targets, List<LockResult> results) {
    int firstIndex = 0;
    while (firstIndex < results.size() && !lacksRow(results.get(firstIndex))) {
      firstIndex++;
    }
    if (firstIndex == results.size()) {
      return Promise.of(results);
    }
    Schema schema = gateway.cluster().getSchemas().findSchema(context.fence().getTag().version());
    if (schema == null) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG);
    }
    List<Integer> indexes =
        IntStream.range(firstIndex, results.size())
            .filter(index -> lacksRow(results.get(index)))
            .boxed()
            .toList();
    return new KeyReader(gateway, schema, null, context.cancellationCheck())
        .getRows(indexes.stream().map(index -> targets.get(index).key()).toList())
        .map(
            rows -> {
              var completed = new ArrayList<>(results);
              Iterator<StoredRow> remaining = rows.iterator();
              indexes.forEach(
                  index -> completed.set(index, addRow(results.get(index), remaining.next())));
              return completed;
            });
  }

  private static boolean lacksRow(LockResult result) {
    return result.value() != null && RowCodec.isHeaderOnly(result.value());
  }

  /** A row can have been deleted only if its lock is not held. */
  private static LockResult addRow(LockResult result, StoredRow row) {
    if (row.value() == null && result.isLocked()) {
      throw new RetryException(RetryException.Reason.LOCKS_LOST);
    }
    return result.withValue(row.value());
  }
}
