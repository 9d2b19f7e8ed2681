package io.kindb.kvclient.lock;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The gateway's record of the row locks that one transaction holds. It sends nothing. */
final class HeldLockSet {
  /** One lock, in a list with the earlier ones on its key. */
  static final class Lock {
    LockRequest request;
    final @Nullable Lock earlier;

    /** Of the row, it has only the header, whose version shows a later request to be stale. */
    final LockResult result;

    private Lock(LockRequest request, LockResult result, @Nullable Lock earlier) {
      this.request = request;
      byte[] value = result.value();
      this.result = value == null ? result : result.withValue(RowCodec.copyHeader(value));
      this.earlier = earlier;
    }
  }

  /** Clearing the maps takes time for their capacity, so fewer locks are removed one by one. */
  private static final int MIN_CLEARED_LOCK_COUNT = 1_024;

  /** In the order of their numbers. */
  private final List<Lock> locks = new ArrayList<>();

  private final Map<byte[], Lock> lastLocksByKey = KeyMap.createLookupMap();
  private final Int2LongMap tokensByPartitionId = new Int2LongLinkedOpenHashMap(2);
  private final Int2IntMap lockCountsByPartitionId = new Int2IntOpenHashMap(2);
  private int readLockCount;
  private long readLockKeyBytes;

  int getSize() {
    return locks.size();
  }

  int getReadLockCount() {
    return readLockCount;
  }

  long getReadLockKeyBytes() {
    return readLockKeyBytes;
  }

  /**
   * Returns the heap of a lock on {@code key} beyond that of a short key, at gateway and leader.
   */
  static long estimateKeyBytes(byte[] key) {
    return 2L * Math.max(0, key.length - Keys.MAX_SHORT_KEY_LENGTH);
  }

  /** Returns the ids of the tables and indexes in which locks are held. */
  IntSet listRelationIds() {
    var relationIds = new IntLinkedOpenHashSet();
    locks.forEach(lock -> relationIds.add(Keys.getRelationId(lock.request.key())));
    return relationIds;
  }

  /** Returns whether a lock makes updates of its row wait. */
  boolean excludesWriters() {
    return locks.stream().anyMatch(lock -> RowLockMode.UPDATE.isBlockedBy(lock.request.mode()));
  }

  /** Returns the tokens of the partitions in which locks are held. */
  Int2LongMap getTokens() {
    return tokensByPartitionId;
  }

  /** Returns the last lock on {@code key} whose mode satisfies {@code predicate}. */
  @Nullable Lock findLock(byte[] key, Predicate<RowLockMode> predicate) {
    Lock lock = locks.isEmpty() ? null : lastLocksByKey.get(key);
    while (lock != null && !predicate.test(lock.request.mode())) {
      lock = lock.earlier;
    }
    return lock;
  }

  /** Throws if {@code token} shows that the earlier locks in the partition are lost. */
  void checkToken(int partitionId, long token) {
    if (tokensByPartitionId.getOrDefault(partitionId, token) != token) {
      throw new RetryException(RetryException.Reason.LOCKS_LOST);
    }
  }

  void addLock(LockRequest request, LockResult result, long token) {
    int partitionId = Keys.getPartitionId(request.key());
    var lock = new Lock(request, result, lastLocksByKey.get(request.key()));
    locks.add(lock);
    countReadLock(request, 1);
    lastLocksByKey.put(request.key(), lock);
    tokensByPartitionId.put(partitionId, token);
    lockCountsByPartitionId.put(partitionId, lockCountsByPartitionId.get(partitionId) + 1);
  }

  /** Removes the locks from {@code startNumber} on, and returns their partitions. */
  IntSet removeLocks(long startNumber) {
    if (locks.size() >= MIN_CLEARED_LOCK_COUNT
        && locks.getFirst().request.number() >= startNumber) {
      return removeAllLocks();
    }
    var partitionIds = new IntLinkedOpenHashSet(2);
    while (!locks.isEmpty() && locks.getLast().request.number() >= startNumber) {
      Lock lock = locks.removeLast();
      countReadLock(lock.request, -1);
      int partitionId = Keys.getPartitionId(lock.request.key());
      partitionIds.add(partitionId);
      if (lock.earlier == null) {
        lastLocksByKey.remove(lock.request.key());
      } else {
        lastLocksByKey.put(lock.request.key(), lock.earlier);
      }
      if (lockCountsByPartitionId.put(partitionId, lockCountsByPartitionId.get(partitionId) - 1)
          == 1) {
        tokensByPartitionId.remove(partitionId);
      }
    }
    return partitionIds;
  }

  private IntSet removeAllLocks() {
    var partitionIds = new IntLinkedOpenHashSet(tokensByPartitionId.keySet());
    locks.clear();
    lastLocksByKey.clear();
    tokensByPartitionId.clear();
    lockCountsByPartitionId.clear();
    readLockCount = 0;
    readLockKeyBytes = 0;
    return partitionIds;
  }

  /** Returns the write locks from {@code startNumber} on, from the newest. */
  List<Lock> listWriteLocks(long startNumber) {
    var writeLocks = new ArrayList<Lock>(0);
    for (Lock lock : locks.reversed()) {
      if (lock.request.number() < startNumber) {
        break;
      }
      if (lock.request.mode().getReadMode() != lock.request.mode()) {
        writeLocks.add(lock);
      }
    }
    return writeLocks;
  }

  /** Changes a write lock to its read mode, and returns the changed request. */
  LockRequest downgradeLock(Lock lock) {
    LockRequest request = lock.request;
    lock.request = new LockRequest(request.number(), request.key(), request.mode().getReadMode());
    countReadLock(lock.request, 1);
    return lock.request;
  }

  /**
   * Removes and returns the locks from {@code startNumber} on whose key satisfies {@code
   * isRemoved}.
   */
  List<LockRequest> removeLocksIf(long startNumber, Predicate<byte[]> isRemoved) {
    List<Lock> candidates =
        locks.reversed().stream().takeWhile(lock -> lock.request.number() >= startNumber).toList();
    Int2LongMap tokens = new Int2LongLinkedOpenHashMap(tokensByPartitionId);
    removeLocks(startNumber);

    var removed = new ArrayList<LockRequest>();
    for (Lock lock : candidates.reversed()) {
      if (isRemoved.test(lock.request.key())) {
        removed.add(lock.request);
      } else {
        addLock(lock.request, lock.result, tokens.get(Keys.getPartitionId(lock.request.key())));
      }
    }
    return removed;
  }

  private void countReadLock(LockRequest request, int delta) {
    if (request.mode().isReadLock()) {
      readLockCount += delta;
      readLockKeyBytes += delta * estimateKeyBytes(request.key());
    }
  }
}
