package io.kindb.transaction.undo;

import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import java.util.SortedMap;
import java.util.SortedSet;

/** The pages of one delete whose cascades have ended. */
public interface DeleteSource {
  /** Returns the summary of each partition that has a page, by its id. */
  SortedMap<Integer, DeleteSummary> getSummaries();

  /** Yields the next pages, as {@link PartitionRequest.ReadDeletePages} selects them. */
  Promise<PartitionResponse.DeletePages> readPages(
      int partitionId, long afterPageId, SortedSet<Integer> tableIds);

  default void close() {}
}
