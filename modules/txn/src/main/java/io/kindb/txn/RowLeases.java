package io.kindb.txn;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.IntentGranted;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Short UPDATE intents that a transaction takes on contended rows, so that it queues instead of
 * failing at commit. Nothing but performance depends on them: the commit still checks row versions.
 *
 * <p>A request waits whatever its age. That can deadlock, and the holder may be an idle client, so
 * all leases end {@link #LEASE_MILLIS} after the first was granted.
 */
public final class RowLeases {
  private static final long LEASE_MILLIS = 1_000;

  private final Gateway gateway;
  private final ContendedKeys contendedKeys;
  private final TransactionId owner;
  private final SortedMap<byte[], Long> tokensByKey = new TreeMap<>(Bytes.ORDER);
  private EventLoop.@Nullable Timer expiry;

  public RowLeases(Gateway gateway, ContendedKeys contendedKeys, TransactionId owner) {
    this.gateway = gateway;
    this.contendedKeys = contendedKeys;
    this.owner = owner;
  }

  /**
   * Leases {@code rows} in key order. Fails with {@link RetryException} if one has changed since it
   * was read; the leases are kept for the next attempt.
   */
  public Promise<Unit> leaseRows(FenceTag tag, List<Row> rows) {
    Promise<Boolean> allUnchanged = Promise.of(true);
    for (Row row : rows.stream().sorted(Comparator.comparing(Row::key, Bytes.ORDER)).toList()) {
      allUnchanged =
          allUnchanged.then(others -> leaseRow(tag, row).map(unchanged -> others && unchanged));
    }
    return allUnchanged.then(
        unchanged ->
            unchanged
                ? Promise.done()
                : Promise.failed(new RetryException(RetryException.Reason.WRITE_CONFLICT)));
  }

  /** Records that a committed transaction has consumed the lease on {@code key}. */
  public void recordConsumed(byte[] key) {
    tokensByKey.remove(key);
  }

  public void release() {
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
    tokensByKey.forEach(
        (key, token) ->
            gateway
                .router()
                .send(Keys.getPartitionId(key), new PartitionRequest.ReleaseIntent(key, token)));
    tokensByKey.clear();
  }

  /** Yields false if the row has changed. A refusal is left for the commit to explain. */
  private Promise<Boolean> leaseRow(FenceTag tag, Row row) {
    if (tokensByKey.containsKey(row.key())) {
      return Promise.of(true);
    }
    var request = new PartitionRequest.AcquireIntent(tag, owner, row.key(), LockMode.UPDATE, false);
    return gateway
        .router()
        .sendOrRefuse(Keys.getPartitionId(row.key()), request)
        .map(response -> !(response instanceof IntentGranted grant) || recordGrant(row, grant));
  }

  private boolean recordGrant(Row row, IntentGranted grant) {
    tokensByKey.put(row.key(), grant.intentToken());
    if (expiry == null) {
      expiry = gateway.loop().schedule(LEASE_MILLIS, this::release);
    }
    boolean unchanged = RowCodec.getVersion(grant.storedValue()) == row.version();
    if (!unchanged) {
      contendedKeys.recordConflict(row.key());
    }
    return unchanged;
  }
}
