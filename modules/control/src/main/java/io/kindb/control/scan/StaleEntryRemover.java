package io.kindb.control.scan;

import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.runtime.Promise;
import java.util.Optional;

/** Confirms every entry of an index, and removes those that no row holds. */
record StaleEntryRemover(EntryConfirmer confirmer, int indexId) implements PageProcessor {
  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return confirmer
        .access()
        .scanEntries(indexId, cursor)
        .then(
            page ->
                confirmer
                    .removeStaleEntries(page.keys())
                    .map(_ -> PartitionAccess.findNextCursor(page)));
  }
}
