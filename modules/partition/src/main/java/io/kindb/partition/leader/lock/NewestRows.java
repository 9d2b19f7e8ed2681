package io.kindb.partition.leader.lock;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the newest version of a row for its lock, including every acknowledged commit (I6).
 *
 * <p>A commit of several partitions is durable once all have voted. Its row therefore passes to the
 * next holder when the outcome arrives, one replication round before that is applied. The holder's
 * other reads and its own commit still wait for it.
 */
record NewestRows(Leadership leadership) {
  /** Completes when {@link #readRow} has the result of each earlier commit on {@code locks}. */
  Promise<List<Unit>> awaitCommits(List<LockRequest> locks) {
    var owners = new ArrayList<LockOwner>(0);
    for (LockRequest lock : locks) {
      for (LockOwner owner : listCommitters(lock)) {
        if (hasKnownResult(owner, lock)) {
          owner.requestRelease();
        } else {
          owners.add(owner);
        }
      }
    }
    return Leadership.awaitReleases(owners);
  }

  byte @Nullable [] readRow(LockRequest lock) {
    for (LockOwner owner : listCommitters(lock)) {
      LockOwner.Commit commit = hasKnownResult(owner, lock) ? owner.findCommit() : null;
      Write write = commit == null ? null : commit.findWrite(lock.key());
      if (commit != null && write != null) {
        return commit.createStoredValue(write);
      }
    }
    return leadership.storage.get(lock.key());
  }

  private List<LockOwner> listCommitters(LockRequest lock) {
    boolean exclusive = lock.mode().getCommitMode() == LockMode.EXCLUSIVE;
    return leadership.locks.findConflicts(
        new RowLock(lock.key(), exclusive ? LockMode.EXCLUSIVE : LockMode.UPDATE));
  }

  /** The lock of a new key also reports stored entries and tombstones, so it needs the storage. */
  private static boolean hasKnownResult(LockOwner owner, LockRequest lock) {
    return owner.findCommit() != null && lock.mode() != RowLockMode.INSERT;
  }
}
