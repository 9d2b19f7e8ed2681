package io.kindb.kvclient.advisory;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.InternalRows;
import io.kindb.kvclient.advisory.LockBucket.Holder;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One event loop's advisory locks.
 *
 * <p>A replicated row names each key's holder, and only the holder's own loop knows whether it
 * still holds the key. Invariant: a stored holder is replaced only after its loop has denied
 * holding the key, or does not answer and its node is dead or removed. Such a node may still be
 * running, so a session calls {@link Lock#confirm} before each statement.
 */
public final class AdvisoryLocks {
  private record HolderStatus(boolean active) {}

  private static final Service<Holder, HolderStatus> HOLDER_SERVICE =
      new Service<>(39, RecordCodec.create(Holder.class), RecordCodec.create(HolderStatus.class));
  private static final long QUERY_TIMEOUT_MILLIS = 1_000;

  /** A held lock. */
  public interface Lock {
    /** Takes effect at once: any later attempt at the key finds it free. */
    void release();

    /** Yields whether the stored holder is still this one. Fails with SQLSTATE 40001. */
    Promise<Boolean> confirm();
  }

  private final Gateway gateway;

  /** The acquisitions that are held or in progress. */
  private final Set<Holder> activeHolders = new HashSet<>();

  /** Must be called on the gateway's loop when the node starts, to answer for its earlier runs. */
  public AdvisoryLocks(Gateway gateway) {
    this.gateway = gateway;
    gateway
        .loop()
        .getMessenger()
        .serve(
            HOLDER_SERVICE,
            (_, holder) -> Promise.of(new HolderStatus(activeHolders.contains(holder))));
  }

  /** Yields the lock, or nothing if the key has a holder. Fails with SQLSTATE 40001 or 54000. */
  public Promise<Optional<Lock>> tryAcquire(AdvisoryKey key) {
    var holder =
        new Holder(
            key,
            gateway.network().getLocalNodeId(),
            gateway.loop().getIndex(),
            gateway.loop().getRandom().nextLong());
    activeHolders.add(holder);
    return InternalRows.executeWithRetries(gateway, rows -> attemptAcquisition(rows, holder))
        .handle(
            acquired -> {
              if (!acquired) {
                activeHolders.remove(holder);
              }
              return Promise.of(acquired ? Optional.of(createLock(holder)) : Optional.empty());
            },
            failure -> {
              releaseLock(holder);
              return Promise.failed(failure);
            });
  }

  private Lock createLock(Holder holder) {
    return new Lock() {
      @Override
      public void release() {
        releaseLock(holder);
      }

      @Override
      public Promise<Boolean> confirm() {
        return InternalRows.executeWithRetries(
            gateway,
            rows ->
                rows.readRow(LockBucket.createRowKey(holder.key(), rows.getPartitionCount()))
                    .map(
                        stored ->
                            LockBucket.decode(stored.orElse(null)).holders().contains(holder)));
      }
    };
  }

  private Promise<Boolean> attemptAcquisition(InternalRows rows, Holder holder) {
    byte[] rowKey = LockBucket.createRowKey(holder.key(), rows.getPartitionCount());
    return rows.readRow(rowKey)
        .then(
            stored ->
                listActiveHolders(LockBucket.decode(stored.orElse(null)), holder.key())
                    .then(
                        holders -> {
                          if (holders.stream()
                              .anyMatch(other -> other.key().equals(holder.key()))) {
                            return Promise.of(false);
                          }
                          if (holders.size() >= LockBucket.MAX_HOLDER_COUNT) {
                            throw new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "more than %d advisory locks have the same hash"
                                    .formatted(LockBucket.MAX_HOLDER_COUNT));
                          }
                          var bucket =
                              new LockBucket(
                                  Stream.concat(holders.stream(), Stream.of(holder)).toList());
                          return rows.replaceRow(
                                  rowKey, stored.orElse(null), bucket.encodePayload())
                              .map(
                                  timestamp -> {
                                    if (timestamp.isEmpty()) {
                                      throw new SqlException(
                                          SqlState.SERIALIZATION_FAILURE,
                                          "the partition of the advisory lock is unavailable");
                                    }
                                    return true;
                                  });
                        }));
  }

  /** Drops ended holders. Those of other keys are asked only if the bucket is full. */
  private Promise<List<Holder>> listActiveHolders(LockBucket bucket, AdvisoryKey key) {
    List<Holder> holders = bucket.holders();
    boolean full = holders.size() >= LockBucket.MAX_HOLDER_COUNT;
    List<Promise<Boolean>> answers =
        holders.stream()
            .map(
                holder -> full || holder.key().equals(key) ? mayBeActive(holder) : Promise.of(true))
            .toList();
    return Promise.all(answers)
        .map(
            active ->
                IntStream.range(0, holders.size())
                    .filter(active::get)
                    .mapToObj(holders::get)
                    .toList());
  }

  private Promise<Boolean> mayBeActive(Holder holder) {
    return gateway
        .loop()
        .getMessenger()
        .call(HOLDER_SERVICE, holder.nodeId(), holder.loopIndex(), holder, QUERY_TIMEOUT_MILLIS)
        .map(HolderStatus::active)
        .recover(_ -> Promise.of(!gateway.cluster().isNodeDeadOrRemoved(holder.nodeId())));
  }

  /**
   * Also erases the stored holder if it can, so that the key stays free if this node then fails.
   */
  private void releaseLock(Holder holder) {
    activeHolders.remove(holder);
    InternalRows.executeWithRetries(gateway, rows -> eraseHolder(rows, holder));
  }

  private static Promise<Unit> eraseHolder(InternalRows rows, Holder holder) {
    byte[] rowKey = LockBucket.createRowKey(holder.key(), rows.getPartitionCount());
    return rows.readRow(rowKey)
        .then(
            stored -> {
              var holders = new ArrayList<>(LockBucket.decode(stored.orElse(null)).holders());
              return holders.remove(holder)
                  ? rows.replaceRow(
                          rowKey, stored.orElse(null), new LockBucket(holders).encodePayload())
                      .map(_ -> Unit.VALUE)
                  : Promise.done();
            });
  }
}
