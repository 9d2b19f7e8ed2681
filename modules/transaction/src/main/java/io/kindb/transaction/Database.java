package io.kindb.transaction;

import io.kindb.catalog.Sequence;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/** One event loop's entry point for statements. Not thread-safe. */
public interface Database {
  /** Runs {@code body} as a transaction of its own, and yields its result once it has committed. */
  <T> Promise<T> executeAutocommit(StatementSettings settings, StatementBody<T> body);

  /** Yields a bulk insert once it has its memory. {@code token} must hold the database's lock. */
  Promise<BulkInsert> beginBulkInsert(
      TableSchema table, String token, long chunkId, Runnable cancellationCheck);

  /** Starts a transaction block. It holds nothing in the cluster until it reads. */
  Transaction beginTransaction(IsolationLevel isolationLevel);

  /**
   * Returns the next value of {@code sequence}, which the calling statement found in {@code
   * catalogVersion}. If it has been dropped since, the statement is run again.
   */
  default Promise<Long> getNextValue(Sequence sequence, long catalogVersion) {
    return getNextValue(sequence, catalogVersion, /* fenced= */ false);
  }

  /** If {@code fenced}, the statement is also run again if {@code catalogVersion} is stale. */
  Promise<Long> getNextValue(Sequence sequence, long catalogVersion, boolean fenced);

  /** Discards this node's cached values if a {@code setval} has followed their allocation. */
  Promise<Unit> verifyCachedValues(Sequence sequence);

  /**
   * Implements {@code setval}. Other nodes keep their cached values until they verify them. From
   * cluster version 4 on, the call does not take effect under the next holder of the locks of
   * {@code guard}.
   */
  Promise<Unit> setValue(
      Sequence sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Runnable cancellationCheck,
      CommitGuard guard);

  /** Tries to take the cluster-wide lock on {@code key} for the session {@code processId}. */
  Promise<AdvisoryLocks.Acquisition> tryAdvisoryLock(
      AdvisoryKey key, int databaseId, int processId);

  /**
   * Yields the sessions whose row locks or schema change the session {@code processId} of this loop
   * waits for.
   */
  Promise<List<Integer>> listBlockers(int processId);
}
