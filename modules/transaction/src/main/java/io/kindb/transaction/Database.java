package io.kindb.transaction;

import io.kindb.catalog.Sequence;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Optional;

/** One event loop's entry point for statements. Not thread-safe. */
public interface Database {
  /** Runs {@code body} as a transaction of its own, and yields its result once it has committed. */
  <T> Promise<T> executeAutocommit(StatementSettings settings, StatementBody<T> body);

  /** Starts a transaction block. It holds nothing in the cluster until it reads. */
  Transaction beginTransaction(IsolationLevel isolationLevel);

  /**
   * Returns the next value of {@code sequence}, which the calling statement found in {@code
   * catalogVersion}. If it has been dropped since, the statement is run again.
   */
  Promise<Long> getNextValue(Sequence sequence, long catalogVersion);

  /** Implements {@code setval}. Other nodes first use up the blocks that they have reserved. */
  Promise<Unit> setValue(Sequence sequence, long catalogVersion, long value, boolean isCalled);

  /** Yields the cluster-wide lock on {@code key}, or nothing if any session holds it. */
  Promise<Optional<AdvisoryLocks.Lock>> tryAdvisoryLock(AdvisoryKey key);

  /** Yields the sessions whose row locks the session {@code processId} of this loop waits for. */
  Promise<List<Integer>> listBlockers(int processId);
}
