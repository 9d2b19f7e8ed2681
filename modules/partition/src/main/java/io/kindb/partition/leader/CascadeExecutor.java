package io.kindb.partition.leader;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/** Does the part of cascades that involves other partitions. */
public interface CascadeExecutor {
  /** Starts the work of a tombstone, after the call has returned. Called once per leader. */
  void driveTombstone(TombstoneHandle handle);

  /** Removes stale entries of one partition. Completes when that is durable, and may fail. */
  Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys);
}
