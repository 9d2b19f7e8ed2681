package io.kindb.kvclient.advisory;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.advisory.LockBucket.Holder;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's advisory locks.
 *
 * <p>A replicated row names each key's holder, and only the holder's own loop knows whether it
 * still holds the key. Invariant: a stored holder is replaced only after its loop has denied
 * holding the key, or does not answer and its node is dead or removed. Such a node may still be
 * running, so a session calls {@link Lock#confirm} before each statement. Replacing such a holder,
 * or one of an earlier run of its loop, also changes the row's key stamp, which is a condition of
 * the session's commits. A schema change can outlast its session's process, so the holders of a
 * failed node stay active until that node's change has ended.
 */
public final class AdvisoryLocks {
  /** {@code mayCommit}: a commit under the holder may still be in flight. */
  private record HolderStatus(
      boolean active, @Since(4) int processId, @Since(4) boolean mayCommit) {}

  private enum HolderState {
    ACTIVE,
    ENDED,
    /** Its node is dead or removed but may still be running, or a commit of it may be in flight. */
    EXPIRED
  }

  private static final Service<Holder, HolderStatus> HOLDER_SERVICE =
      new Service<>(39, RecordCodec.create(Holder.class), RecordCodec.create(HolderStatus.class));
  private static final long QUERY_TIMEOUT_MILLIS = 1_000;
  private static final long ERASE_POLL_MILLIS = 10;

  /** The bits that all tokens of one run of a loop share. */
  private static final long RUN_MASK = -1L << 36;

  /** The outcome of an attempt at a key. */
  public sealed interface Acquisition {}

  /** Another session holds the key. */
  public non-sealed interface Conflict extends Acquisition {
    /** Yields the process id of that session if it is known to hold the key still. Never fails. */
    Promise<List<Integer>> listHolders();
  }

  /** A held lock. */
  public non-sealed interface Lock extends Acquisition {
    /**
     * Any later attempt at the key finds it free. After {@link #recordUnknownCommit}, that holds
     * only once no schema change of this node can still take effect.
     */
    void release();

    /** Declares that a commit or schema change under the lock may still take effect. */
    void recordUnknownCommit();

    /** Yields whether the stored holder is still this one. Fails with SQLSTATE 40001. */
    Promise<Boolean> confirm();

    /**
     * Returns a condition that fails if the lock may have been taken since its last confirmation.
     */
    Condition createCondition();
  }

  private final Gateway gateway;

  /** The acquisitions that are held or in progress. */
  private final Map<Holder, Integer> processIdsByHolder = new HashMap<>();

  private final ErasureQueue erasures;

  /** The latest token, or 0 before the first. */
  private long lastToken;

  /** Must be called on the gateway's loop when the node starts, to answer for its earlier runs. */
  public AdvisoryLocks(Gateway gateway) {
    this.gateway = gateway;
    erasures = new ErasureQueue(gateway.loop(), this::eraseHolders);
    gateway.loop().getMessenger().serve(HOLDER_SERVICE, (_, holder) -> describeHolder(holder));
  }

  /**
   * Tries to lock {@code sessionKey} in {@code databaseId} for the session {@code processId}. Fails
   * with SQLSTATE 40001 or 54000.
   */
  public Promise<Acquisition> tryAcquire(AdvisoryKey sessionKey, int databaseId, int processId) {
    AdvisoryKey key =
        gateway.clusterVersion().isActive(ClusterFeature.DATABASE_ADVISORY_LOCKS)
            ? new AdvisoryKey(sessionKey.value(), sessionKey.pair(), databaseId)
            : sessionKey;
    lastToken =
        lastToken == 0
            ? gateway.loop().getRandom().nextLong()
            : (lastToken & RUN_MASK) | ((lastToken + 1) & ~RUN_MASK);
    var holder =
        new Holder(key, gateway.network().getLocalNodeId(), gateway.loop().getIndex(), lastToken);
    processIdsByHolder.put(holder, processId);
    return InternalRows.executeWithRetries(gateway, rows -> attemptAcquisition(rows, holder))
        .handle(
            acquisition -> {
              if (acquisition instanceof Conflict) {
                processIdsByHolder.remove(holder);
              }
              return Promise.of(acquisition);
            },
            failure -> {
              releaseLock(holder, /* hasUnknownCommit= */ false);
              return Promise.failed(failure);
            });
  }

  /**
   * Yields true once no lock is held and no erasure is in progress, or false after {@code
   * timeoutMillis}.
   */
  public Promise<Boolean> awaitErasures(long timeoutMillis) {
    long deadlineMillis = gateway.loop().getMonotonicMillis() + timeoutMillis;
    return Promise.repeatWhile(
            () ->
                hasHolders() && gateway.loop().getMonotonicMillis() < deadlineMillis
                    ? gateway.loop().sleep(ERASE_POLL_MILLIS).map(_ -> true)
                    : Promise.of(false))
        .map(_ -> !hasHolders());
  }

  private boolean hasHolders() {
    return !processIdsByHolder.isEmpty() || !erasures.isEmpty();
  }

  private Promise<HolderStatus> describeHolder(Holder holder) {
    if (((holder.token() ^ lastToken) & RUN_MASK) != 0 && !processIdsByHolder.containsKey(holder)) {
      return mayChangeSchema(holder).map(isActive -> new HolderStatus(isActive, 0, true));
    }
    return Promise.of(
        new HolderStatus(
            processIdsByHolder.containsKey(holder),
            processIdsByHolder.getOrDefault(holder, 0),
            false));
  }

  /**
   * Yields whether a schema change of the failed {@code holder} may still take effect. One that has
   * not started must confirm its locks again.
   */
  private Promise<Boolean> mayChangeSchema(Holder holder) {
    return gateway
        .cluster()
        .fetchSchemaChangeOwner(gateway.loop(), true)
        .handle(
            owner -> Promise.of(owner.mayOutlastSessionOf(holder.nodeId())), _ -> Promise.of(true));
  }

  private final class HeldLock implements Lock {
    private final Holder holder;
    private final byte[] rowKey;
    private long keyStamp;
    private boolean hasUnknownCommit;

    HeldLock(Holder holder, byte[] rowKey, long keyStamp) {
      this.holder = holder;
      this.rowKey = rowKey;
      this.keyStamp = keyStamp;
    }

    @Override
    public void release() {
      if (hasUnknownCommit) {
        // As one of an earlier run, the stored holder makes its successor change the key stamp.
        lastToken = 0;
      }
      releaseLock(holder, hasUnknownCommit);
    }

    @Override
    public void recordUnknownCommit() {
      hasUnknownCommit = true;
    }

    @Override
    public Promise<Boolean> confirm() {
      return InternalRows.executeWithRetries(gateway, rows -> rows.readRow(rowKey))
          .map(
              stored -> {
                boolean isHeld = LockBucket.decode(stored.orElse(null)).holders().contains(holder);
                if (isHeld) {
                  keyStamp = InternalRows.getKeyStamp(stored.orElse(null));
                }
                return isHeld;
              });
    }

    @Override
    public Condition createCondition() {
      return new Condition.RowLive(
          rowKey, LockMode.KEY_SHARE, Condition.ANY, keyStamp, RowLockMode.KEY_SHARE);
    }
  }

  private Promise<Acquisition> attemptAcquisition(InternalRows rows, Holder holder) {
    byte[] rowKey = LockBucket.createRowKey(holder.key(), rows.getPartitionCount());
    return rows.readRow(rowKey)
        .then(
            stored ->
                fetchStates(LockBucket.decode(stored.orElse(null)), holder.key())
                    .then(states -> addHolder(rows, holder, stored.orElse(null), states)));
  }

  /** Drops the holders that are not active. {@code states} has the order of the stored holders. */
  private Promise<Acquisition> addHolder(
      InternalRows rows, Holder holder, byte @Nullable [] stored, List<HolderState> states) {
    List<Holder> storedHolders = LockBucket.decode(stored).holders();
    List<Holder> holders =
        IntStream.range(0, states.size())
            .filter(index -> states.get(index) == HolderState.ACTIVE)
            .mapToObj(storedHolders::get)
            .toList();
    for (Holder other : holders) {
      if (other.key().conflictsWith(holder.key())) {
        return Promise.of(createConflict(other));
      }
    }
    if (holders.size() >= LockBucket.MAX_HOLDER_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "more than %d advisory locks have the same hash".formatted(LockBucket.MAX_HOLDER_COUNT));
    }
    var bucket = new LockBucket(Stream.concat(holders.stream(), Stream.of(holder)).toList());
    byte[] rowKey = LockBucket.createRowKey(holder.key(), rows.getPartitionCount());
    long keyStamp =
        InternalRows.getKeyStamp(stored) + (states.contains(HolderState.EXPIRED) ? 1 : 0);
    return rows.replaceRow(rowKey, stored, bucket.encodePayload(keyStamp))
        .then(
            timestamp -> {
              if (timestamp.isEmpty()) {
                throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the partition of the advisory lock is unavailable");
              }
              var lock = new HeldLock(holder, rowKey, keyStamp);
              return IntStream.range(0, states.size())
                  .filter(index -> states.get(index) == HolderState.EXPIRED)
                  .mapToObj(storedHolders::get)
                  .filter(expired -> expired.key().conflictsWith(holder.key()))
                  .findAny()
                  .map(expired -> confirmTakeover(lock, expired))
                  .orElseGet(() -> Promise.of(lock));
            });
  }

  /**
   * Until it was replaced, {@code expired} could confirm its lock and start a schema change. It
   * gets the lock back if it may have done so.
   */
  private Promise<Acquisition> confirmTakeover(HeldLock lock, Holder expired) {
    return mayChangeSchema(expired)
        .then(
            isActive ->
                isActive
                    ? InternalRows.executeWithRetries(
                            gateway,
                            rows -> replaceHolders(rows, List.of(lock.holder), List.of(expired), 0))
                        .<Acquisition>map(_ -> createConflict(expired))
                    : Promise.<Acquisition>of(lock));
  }

  private Conflict createConflict(Holder holder) {
    return () ->
        queryHolder(holder)
            .handle(
                status -> Promise.of(status.processId == 0 ? List.of() : List.of(status.processId)),
                _ -> Promise.of(List.of()));
  }

  /** The holders of other keys are asked only if the bucket is full. */
  private Promise<List<HolderState>> fetchStates(LockBucket bucket, AdvisoryKey key) {
    boolean full = bucket.holders().size() >= LockBucket.MAX_HOLDER_COUNT;
    return Promise.all(
        bucket.holders().stream()
            .map(
                holder ->
                    full || holder.key().conflictsWith(key)
                        ? fetchState(holder)
                        : Promise.of(HolderState.ACTIVE))
            .toList());
  }

  private Promise<HolderState> fetchState(Holder holder) {
    return queryHolder(holder)
        .map(
            status ->
                status.active
                    ? HolderState.ACTIVE
                    : status.mayCommit ? HolderState.EXPIRED : HolderState.ENDED)
        .recover(
            _ ->
                gateway.cluster().isNodeDeadOrRemoved(holder.nodeId())
                    ? mayChangeSchema(holder)
                        .map(isActive -> isActive ? HolderState.ACTIVE : HolderState.EXPIRED)
                    : Promise.of(HolderState.ACTIVE));
  }

  private Promise<HolderStatus> queryHolder(Holder holder) {
    return gateway
        .loop()
        .getMessenger()
        .call(HOLDER_SERVICE, holder.nodeId(), holder.loopIndex(), holder, QUERY_TIMEOUT_MILLIS);
  }

  /**
   * Also erases the stored holder if it can, so that the key stays free if this node then fails.
   */
  private void releaseLock(Holder holder, boolean hasUnknownCommit) {
    processIdsByHolder.remove(holder);
    erasures.addHolder(holder, hasUnknownCommit, gateway.getLatestSchema().getPartitionCount());
  }

  /**
   * After an unknown commit, it erases {@code holders} as their successors would: with a new key
   * stamp, and only once no schema change of this node can take effect.
   */
  private Promise<Boolean> eraseHolders(List<Holder> holders, boolean hasUnknownCommit) {
    int keyStampIncrement = hasUnknownCommit ? 1 : 0;
    return (hasUnknownCommit ? mayChangeSchema(holders.getFirst()) : Promise.of(false))
        .then(
            isActive ->
                isActive
                    ? Promise.of(false)
                    : InternalRows.executeWithRetries(
                        gateway,
                        rows -> replaceHolders(rows, holders, List.of(), keyStampIncrement)));
  }

  /** Yields false if the outcome is unknown. All of {@code replaced} belong to one bucket. */
  private static Promise<Boolean> replaceHolders(
      InternalRows rows, List<Holder> replaced, List<Holder> replacements, int keyStampIncrement) {
    byte[] rowKey = LockBucket.createRowKey(replaced.getFirst().key(), rows.getPartitionCount());
    return rows.readRow(rowKey)
        .then(
            stored -> {
              var holders = new ArrayList<>(LockBucket.decode(stored.orElse(null)).holders());
              holders.addAll(replacements);
              return holders.removeAll(replaced)
                  ? rows.replaceRow(
                          rowKey,
                          stored.orElse(null),
                          new LockBucket(holders)
                              .encodePayload(
                                  InternalRows.getKeyStamp(stored.orElse(null))
                                      + keyStampIncrement))
                      .map(Optional::isPresent)
                  : Promise.of(true);
            });
  }
}
