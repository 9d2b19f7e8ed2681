package io.kindb.partition.lock;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit or batch of cascade steps in a {@link LockTable}. It waits until the conflicting
 * owners that arrived before it are released, and then holds all its locks.
 */
public final class LockOwner {
  /** Writes that every participant has voted for, and that this partition has yet to apply. */
  public record Commit(long timestamp, List<Write> writes) {
    /** Returns the write of {@code key}, or null. */
    public @Nullable Write findWrite(byte[] key) {
      for (Write write : writes) {
        if (Arrays.equals(write.key(), key)) {
          return write;
        }
      }
      return null;
    }

    /** Returns the value that {@code write} leaves at the key of a row, or null. */
    public byte @Nullable [] createStoredValue(Write write) {
      return write instanceof Write.PutRow put
          ? RowCodec.createStoredValue(timestamp, put.payload())
          : null;
    }
  }

  final Promise<Unit> granted = new Promise<>();
  final Promise<Unit> released = new Promise<>();

  /** The oldest age among this owner and the owners that it waits for, directly or not. */
  TransactionId effectiveAge;

  /** Emptied when the table keeps only the hashes of the keys. */
  List<RowLock> locks;

  boolean decided;
  int blockerCount;

  /** The claims of {@code locks}, once they are enqueued. */
  LockTable.Claim[] claims = LockTable.NO_CLAIMS;

  private boolean awaited;
  private @Nullable Commit commit;
  private @Nullable Runnable waitListener;
  private @Nullable Promise<Unit> readable;

  public LockOwner(TransactionId age, List<RowLock> locks) {
    this.effectiveAge = age;
    this.locks = locks;
  }

  /** Completes when the owner holds its locks, unless it is released first. */
  public Promise<Unit> awaitGrant() {
    return granted;
  }

  public Promise<Unit> awaitRelease() {
    return released;
  }

  /** Like {@link #awaitRelease}, for a caller whose own work is delayed until then. */
  public Promise<Unit> requestRelease() {
    Runnable listener = waitListener;
    waitListener = null;
    awaited = true;
    if (listener != null) {
      listener.run();
    }
    return released;
  }

  /** Runs {@code listener} once, as soon as {@link #requestRelease} has been called. */
  public void runWhenAwaited(Runnable listener) {
    if (awaited) {
      listener.run();
    } else {
      waitListener = listener;
    }
  }

  public @Nullable Commit findCommit() {
    return commit;
  }

  public void setCommit(Commit commit) {
    this.commit = commit;
    if (readable != null) {
      readable.complete(Unit.VALUE);
    }
  }

  /** Completes when the commit becomes known or, if it is known already, at the release. */
  public Promise<Unit> awaitProgress() {
    if (commit != null) {
      return requestRelease();
    }
    if (readable == null) {
      readable = new Promise<>();
      requestRelease().forwardTo(readable);
    }
    return readable;
  }

  /** Notes that only this partition's log stands between the owner and its release. */
  public void markDecided() {
    decided = true;
  }

  public boolean isDecided() {
    return decided;
  }

  /**
   * Applies wait-die for a requester that holds locks elsewhere. Effective ages never decrease
   * along a chain of waits and increase wherever it crosses partitions, so there is no cycle.
   */
  public boolean canBeAwaitedBy(TransactionId requesterAge) {
    return decided || requesterAge.compareTo(effectiveAge) < 0;
  }
}
