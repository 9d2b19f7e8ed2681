package io.kindb.partition.leader.lock;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.ClockHistory;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.RecentWrites;
import io.kindb.partition.lock.RowLockClaim;
import io.kindb.partition.lock.RowLockHolder;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.HeldLocks;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.LockResult.Status;
import io.kindb.partition.protocol.PartitionRequest.AcquireLocks;
import io.kindb.partition.protocol.PartitionRequest.ReleaseLocks;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for row locks.
 *
 * <p>Invariant (I17): a lock is reported only after the commits that passed the row locks before it
 * have been applied, or are known to have committed. Later ones find the lock and are refused. So
 * the reported row stays the newest one, and a transaction that voted under a lock of an earlier
 * leader has ended.
 *
 * <p>Leadership is confirmed when a request arrives, while it waits. That suffices for the row to
 * include every commit acknowledged before the request (I6), and a commit verifies the lock itself.
 */
public final class RowLockHandler {
  private static final long BLOCKER_POLL_MILLIS = 100;
  private static final long CLOSED_RANGE_POLL_MILLIS = 10;

  /**
   * The rows of one response. Each has an equal part, and at least {@link #MIN_ROW_LIMIT_BYTES}.
   */
  private static final int RESPONSE_BYTES = 32 << 10;

  private static final int MIN_ROW_LIMIT_BYTES = 2 << 10;

  private static final long HEAP_BYTES_PER_CLAIM = 300;

  /** Fewer new claims than this survive a young collection in a short pause. */
  private static final int CLAIMS_PER_COLLECTION = 131_072;

  /** A transaction with at most this many locks in a partition is never refused for memory. */
  private static final int MAX_UNREFUSED_CLAIM_COUNT = 2_048;

  private final Leadership leadership;
  private final CascadeLockWaits lockWaits;
  private final CatalogFence fence;
  private final RowLockTable table;
  private final NewestRows rows;

  /** Completes when no later leader can adopt the locks that this one has adopted. */
  private final Promise<Unit> handoverConsumed = new Promise<>();

  public RowLockHandler(Leadership leadership, CascadeLockWaits lockWaits, CatalogFence fence) {
    this.leadership = leadership;
    this.lockWaits = lockWaits;
    this.fence = fence;
    table = leadership.rowLocks;
    rows = new NewestRows(leadership);
    List<HeldLocks> inheritedLocks = leadership.state.getHandedOverLocks();
    inheritedLocks.forEach(held -> table.adoptHolder(held.owner(), held.token(), held.locks()));
    if (inheritedLocks.isEmpty()) {
      handoverConsumed.complete(Unit.VALUE);
    } else {
      leadership.propose(
          new Effect.HandOverLocks(List.of()), () -> handoverConsumed.complete(Unit.VALUE));
    }
  }

  /** Returns the granted locks for the next leader. This one must answer nothing afterwards. */
  public List<HeldLocks> listHeldLocks() {
    return table.getHolders().stream()
        .filter(holder -> holder.getOwner().hasGateway())
        .map(
            holder ->
                new HeldLocks(holder.getOwner(), holder.getToken(), holder.listGrantedLocks()))
        .toList();
  }

  public Promise<PartitionResponse> acquireLocks(AcquireLocks request) {
    PartitionResponse refusal =
        fence.findWriteRefusal(request.tag(), () -> request.locks().stream().map(LockRequest::key));
    if (refusal != null) {
      return Promise.of(refusal);
    }
    if (!leadership.closedPrefixes.isEmpty()
        && request.locks().stream().map(LockRequest::key).anyMatch(leadership::isClosed)) {
      return getLoop().sleep(CLOSED_RANGE_POLL_MILLIS).then(_ -> acquireLocks(request));
    }
    if (exceedsClaimLimit(request)) {
      return Promise.of(new PartitionResponse.Overloaded());
    }
    Promise<Boolean> confirmation =
        handoverConsumed.then(
            _ ->
                leadership.formsMajorityWith(request.owner().getNodeId(), request.followedTerm())
                    ? Promise.of(true)
                    : leadership.confirmLeadership());
    return (request.probes() ? probeLocks(request) : grantLocks(request))
        .then(
            response ->
                confirmation.map(confirmed -> confirmed ? response : leadership.createNotLeader()));
  }

  /** Each gateway bounds only its own locks. A partition takes twice as many as one can hold. */
  private boolean exceedsClaimLimit(AcquireLocks request) {
    RowLockHolder holder = table.findHolder(request.owner());
    return holder != null
        && holder.getClaimCount() > MAX_UNREFUSED_CLAIM_COUNT
        && !request.probes()
        && !request.tag().cascadeStep()
        && table.getHolders().stream().mapToLong(RowLockHolder::getClaimCount).sum()
                * HEAP_BYTES_PER_CLAIM
            > 2
                * MemoryClass.WRITE_BUFFERS.computeShareBytes(
                    getLoop().getMemoryBudget().getCapacityBytes());
  }

  private Promise<PartitionResponse> probeLocks(AcquireLocks request) {
    return rows.awaitCommits(request.locks())
        .map(
            _ -> {
              PartitionResponse refusal = findRefusal(request.tag());
              return refusal != null
                  ? refusal
                  : new PartitionResponse.Locks(
                      0,
                      request.locks().stream()
                          .map(lock -> probeLock(request.owner(), lock))
                          .toList());
            });
  }

  private LockResult probeLock(TransactionId owner, LockRequest lock) {
    if (rows.readRow(lock) == null) {
      return createAbsentResult(lock.key());
    }
    boolean blocked = table.isBlocked(lock.key(), lock.mode(), owner);
    return new LockResult(blocked ? Status.BUSY : Status.LOCKED, null);
  }

  private Promise<PartitionResponse> grantLocks(AcquireLocks request) {
    RowLockHolder holder = table.getOrAddHolder(request.owner());
    if (request.stagesSchema()) {
      holder.recordStagedSchema();
    }
    int earlierClaimCount = holder.getClaimCount();
    List<RowLockClaim> claims = claimLocks(holder, request);
    if (holder.getClaimCount() / CLAIMS_PER_COLLECTION
        > earlierClaimCount / CLAIMS_PER_COLLECTION) {
      getLoop().getMemoryBudget().requestYoungCollection();
    }
    if (claims.stream().allMatch(RowLockClaim::isGranted)) {
      return reportClaims(request.tag(), holder, claims);
    }
    boolean waits = claims.getFirst().isWaiting();
    boolean blockedByMigration = claims.stream().anyMatch(this::isBlockedByMigration);
    // The holder's commit may have been acknowledged, with its outcome still on the way here.
    Promise<PartitionResponse> report =
        waits
            ? awaitGrant(claims.getFirst(), request.waitMillis())
                .then(_ -> reportClaims(request.tag(), holder, claims))
            : awaitCommits(claims)
                .then(_ -> reportClaims(request.tag(), holder, claimLocks(holder, request)));
    return report.map(
        response ->
            response instanceof PartitionResponse.Locks locks
                ? new PartitionResponse.Locks(
                    locks.token(), locks.results(), waits, blockedByMigration)
                : response);
  }

  private boolean isBlockedByMigration(RowLockClaim claim) {
    LockRequest lock = claim.getRequest();
    return !claim.isGranted()
        && table.isBlockedBy(lock.key(), lock.mode(), RowLockHolder::hasStagedSchema);
  }

  public Promise<PartitionResponse> releaseLocks(ReleaseLocks request) {
    RowLockHolder holder = table.findHolder(request.owner());
    if (holder != null && request.endNumber() == ReleaseLocks.END_OF_TRANSACTION) {
      table.removeHolder(holder);
    } else if (holder != null) {
      table.releaseRange(holder, request.startNumber(), request.endNumber());
    }
    return Promise.of(PartitionResponse.DONE);
  }

  public Promise<PartitionResponse> describeLocks(TransactionId owner) {
    RowLockHolder holder = table.findHolder(owner);
    List<TransactionId> blockers =
        (holder == null ? List.<RowLockClaim>of() : holder.listWaitingClaims())
            .stream()
                .flatMap(claim -> table.listBlockers(claim).stream())
                .map(RowLockHolder::getOwner)
                .distinct()
                .toList();
    return confirmResponse(
        new PartitionResponse.LockStatus(
            holder == null ? 0 : holder.getToken(),
            blockers,
            holder != null && table.blocksUrgentClaim(holder)));
  }

  /**
   * Runs {@code action} when a cascade step may change the row {@code key}. The action must take
   * the row's commit lock before it returns.
   */
  public void runUnderLock(TransactionId cascadeId, byte[] key, RowLockMode mode, Runnable action) {
    RowLockHolder holder =
        table.getOrAddHolder(TransactionId.createLocal(leadership.nextTimestamp()));
    RowLockClaim claim = claimLock(holder, new LockRequest(0, key, mode), true, cascadeId);
    claim
        .awaitEndOfWait()
        .onValue(
            _ ->
                getLoop()
                    .execute(
                        () -> {
                          if (claim.isGranted() && leadership.isActive()) {
                            action.run();
                          }
                          table.removeHolder(holder);
                        }));
  }

  private List<RowLockClaim> claimLocks(RowLockHolder holder, AcquireLocks request) {
    var claims = new ArrayList<RowLockClaim>(request.locks().size());
    for (LockRequest lock : request.locks()) {
      claims.add(
          claimLock(
              holder,
              lock,
              request.waitMillis() > 0,
              request.tag().cascadeStep() ? request.owner() : null));
    }
    return claims;
  }

  private RowLockClaim claimLock(
      RowLockHolder holder, LockRequest lock, boolean waits, @Nullable TransactionId cascadeId) {
    RowLockClaim claim = table.acquire(holder, lock, waits, cascadeId != null);
    if (cascadeId != null && claim.isWaiting()) {
      long originMillis = leadership.getMonotonicMillis() - lockWaits.getWaitMillis(cascadeId);
      Runnable waitRecorder =
          () -> lockWaits.recordWait(cascadeId, leadership.getMonotonicMillis() - originMillis);
      claim.awaitEndOfWait().onValue(_ -> waitRecorder.run());
      getLoop().execute(() -> breakBlockers(claim, cascadeId, waitRecorder));
    }
    return claim;
  }

  /** Other steps that wait for the row may be granted first, and release it at once. */
  private void breakBlockers(RowLockClaim claim, TransactionId cascadeId, Runnable waitRecorder) {
    if (leadership.isActive() && claim.isWaiting()) {
      waitRecorder.run();
      table.listBlockers(claim).stream()
          .filter(holder -> holder.getOwner().hasGateway() && isOverdue(holder, cascadeId))
          .forEach(table::removeHolder);
      getLoop().schedule(BLOCKER_POLL_MILLIS, () -> breakBlockers(claim, cascadeId, waitRecorder));
    }
  }

  private boolean isOverdue(RowLockHolder holder, TransactionId cascadeId) {
    ClockHistory clock = leadership.context.clockHistory();
    return CascadeLockWaits.breaksLock(
        lockWaits.getWaitMillis(cascadeId),
        clock.computeAgeMillis(cascadeId),
        clock.computeAgeMillis(holder.getOwner()));
  }

  /** Completes in a task of its own, so that the table is not changed within one of its calls. */
  private Promise<Unit> awaitGrant(RowLockClaim claim, long timeoutMillis) {
    var ended = new Promise<Unit>();
    EventLoop.Timer timer = getLoop().schedule(timeoutMillis, () -> ended.complete(Unit.VALUE));
    claim.awaitEndOfWait().onValue(unit -> getLoop().execute(() -> ended.complete(unit)));
    return ended.andFinally(timer::cancel);
  }

  private Promise<PartitionResponse> reportClaims(
      FenceTag tag, RowLockHolder holder, List<RowLockClaim> claims) {
    return claims.getFirst().isWaiting()
        ? readRows(tag, holder, claims)
        : awaitCommits(claims).then(_ -> readRows(tag, holder, claims));
  }

  private Promise<List<Unit>> awaitCommits(List<RowLockClaim> claims) {
    return rows.awaitCommits(claims.stream().map(RowLockClaim::getRequest).toList());
  }

  /** Tests the fence again, since a table may have been rewritten or dropped during a wait. */
  private @Nullable PartitionResponse findRefusal(FenceTag tag) {
    return leadership.isActive() ? fence.findRefusal(tag) : leadership.createNotLeader();
  }

  private Promise<PartitionResponse> readRows(
      FenceTag tag, RowLockHolder holder, List<RowLockClaim> claims) {
    PartitionResponse refusal = findRefusal(tag);
    return refusal != null
        ? Promise.of(refusal)
        : Promise.of(
            new PartitionResponse.Locks(
                holder.getToken(),
                claims.stream()
                    .map(this::reportClaim)
                    .map(result -> limitRow(tag, claims.size(), result))
                    .toList()));
  }

  /**
   * Leaves only the header of a large row, which the gateway then reads under a reservation. A
   * cascade step has reserved its row's memory already.
   */
  private static LockResult limitRow(FenceTag tag, int lockCount, LockResult result) {
    byte[] value = result.value();
    int limitBytes = Math.max(MIN_ROW_LIMIT_BYTES, RESPONSE_BYTES / lockCount);
    return value == null || value.length <= limitBytes || tag.cascadeStep()
        ? result
        : result.withValue(RowCodec.copyHeader(value));
  }

  /** A lock on a row that does not exist is not kept. */
  private LockResult reportClaim(RowLockClaim claim) {
    byte[] key = claim.getRequest().key();
    RowLockMode mode = claim.getRequest().mode();
    byte[] value = rows.readRow(claim.getRequest());
    if (value == null && mode != RowLockMode.INSERT && !claim.isWaiting()) {
      table.releaseClaim(claim);
      return createAbsentResult(key);
    }
    if (!claim.isGranted()) {
      return new LockResult(Status.BUSY, value);
    }
    if (mode == RowLockMode.DUPLICATE_CHECK) {
      table.releaseClaim(claim);
    }

    if (mode == RowLockMode.KEY_SHARE) {
      RecentWrites writes = leadership.exclusiveWrites;
      return new LockResult(
          Status.LOCKED,
          value,
          writes.getLastPossibleCommit(key),
          writes.getLastWrite(key),
          leadership.movedKeys.findLastMove(key));
    }
    boolean free = mode == RowLockMode.INSERT && value == null && isFree(leadership.storage, key);
    return new LockResult(
        free ? Status.LOCKED_FREE : Status.LOCKED,
        value,
        leadership.movedKeys.getLastPossibleCommit(key),
        0,
        leadership.movedKeys.findLastMove(key));
  }

  private LockResult createAbsentResult(byte[] key) {
    return new LockResult(
        Status.ABSENT,
        null,
        leadership.movedKeys.getLastPossibleCommit(key),
        0,
        leadership.movedKeys.findLastMove(key));
  }

  /** Reads what answering {@code request} will read from storage, so that it can be loaded. */
  public void readLockedKeys(NonBlockingReader storage, AcquireLocks request) {
    storage.getAll(
        request.locks().stream().map(LockRequest::key).toList(), PendingMutation.MAX_READ_BYTES);
    for (LockRequest lock : request.locks()) {
      if (lock.mode() == RowLockMode.INSERT) {
        isFree(storage, lock.key());
      }
    }
  }

  private boolean isFree(StorageReader storage, byte[] key) {
    Schema schema = leadership.context.schemas().findLatestSchema();
    boolean isRowKey = schema != null && schema.findTable(Keys.getRelationId(key)) != null;
    return isRowKey
        ? leadership.state.findTombstone(key) == null
        : storage.scanKeys(key, Bytes.computePrefixEnd(key), 1).isEmpty();
  }

  private Promise<PartitionResponse> confirmResponse(PartitionResponse response) {
    return handoverConsumed.then(_ -> leadership.confirmResponse(response));
  }

  private EventLoop getLoop() {
    return leadership.context.loop();
  }
}
