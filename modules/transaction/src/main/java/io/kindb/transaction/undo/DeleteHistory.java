package io.kindb.transaction.undo;

import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.Supplier;

/** One event loop's access to the deletes that can be undone. */
public interface DeleteHistory {
  /**
   * Opens a scan, from the newest delete, whose calls yield an empty list at the end. It may omit
   * the deletes of fewer than {@code minRowCount} rows.
   */
  Supplier<Promise<List<DeleteSummary>>> scanDeletes(long minRowCount, Runnable cancellationCheck);

  DeleteArchive archive();

  /**
   * Restores what the delete has removed, as far as that overwrites no later write. After a
   * failure, the same request continues it.
   */
  Promise<UndoReport> undoDelete(UndoRequest request);
}
