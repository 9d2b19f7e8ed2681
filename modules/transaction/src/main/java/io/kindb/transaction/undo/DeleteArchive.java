package io.kindb.transaction.undo;

import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The deletes in the archive of the cluster's backup, for one event loop. */
public interface DeleteArchive {
  /**
   * Opens a scan of the deletes whose ids are in {@code [minTimestamp, maxTimestamp]}, about from
   * the oldest. Its calls yield an empty list at the end.
   */
  Supplier<Promise<List<DeleteSummary>>> scanDeletes(
      long minTimestamp, long maxTimestamp, Runnable cancellationCheck);

  /** Yields nothing if no archive covers the start of the delete. */
  Promise<Optional<DeleteSource>> openDelete(TransactionId id, Runnable cancellationCheck);
}
