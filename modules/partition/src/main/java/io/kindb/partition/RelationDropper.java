package io.kindb.partition;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.leader.sequence.SequenceAllocator;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Deletes the data of the tables, indexes and sequences that no live catalog version has. */
record RelationDropper(Leadership leadership, SequenceAllocator sequences) {
  /** A larger relation is dropped as a range, which slows reads for a while. */
  private static final int MAX_POINT_DELETE_COUNT = 200;

  /**
   * A cascade step's transaction may still be prepared after its version has drained, and would
   * write after the drop. A few hundred range deletions fill a memtable, so thousands at once would
   * stall the store.
   */
  Promise<PartitionResponse> dropRelationsWhenWritable(int[] relationIds) {
    return awaitWriters(leadership, relationIds)
        .then(_ -> stopMarking(relationIds))
        .then(_ -> leadership.storage.preloadReads(storage -> planDrop(storage, relationIds)))
        .then(_ -> leadership.storage.awaitWriteCapacity())
        .then(
            _ ->
                leadership.isActive()
                    ? dropRelations(relationIds)
                    : Promise.of(leadership.createNotLeader()));
  }

  /** Completes when the writes to {@code relationIds} that are pending now have ended. */
  static Promise<List<Unit>> awaitWriters(Leadership leadership, int... relationIds) {
    var writers = new ArrayList<LockOwner>();
    for (int relationId : relationIds) {
      byte[] prefix = Keys.createRelationPrefix(leadership.getPartitionId(), relationId);
      leadership.pendingWrites.collectOwners(
          prefix, Bytes.computePrefixEnd(prefix), Long.MAX_VALUE, writers);
    }
    return Leadership.awaitReleases(writers);
  }

  /** A rewrite that is undone drops its markers, but not their table. */
  private Promise<List<PartitionResponse>> stopMarking(int[] relationIds) {
    return Promise.all(
        leadership.state.getChangeMarkers().createImage().stream()
            .filter(
                mark -> Arrays.stream(relationIds).anyMatch(id -> id == mark.markerRelationId()))
            .map(mark -> new Effect.MarkChanges(mark.tableId(), Effect.MarkChanges.STOP))
            .map(leadership::replicateEffect)
            .toList());
  }

  private Promise<PartitionResponse> dropRelations(int[] relationIds) {
    Arrays.stream(relationIds).forEach(sequences::forgetSequence);
    Effect.Cleanup drop = planDrop(leadership.storage, relationIds);
    if (drop.isEmpty()) {
      return leadership.confirmResponse(PartitionResponse.DONE);
    }
    // The dropped keys have no before-images, and a pin is not fenced.
    long timestamp = leadership.nextTimestamp();
    for (int relationId : relationIds) {
      leadership.history.recordBulkRemoval(computeRelationRange(relationId), timestamp);
    }
    return leadership.replicateEffect(drop);
  }

  private Effect.Cleanup planDrop(StorageReader storage, int[] relationIds) {
    var drop = Effect.Cleanup.createEmpty();
    for (int relationId : relationIds) {
      Effect.KeySpan range = computeRelationRange(relationId);
      EntryPage page =
          EntryPage.read(storage, range.startKey(), range.endKey(), MAX_POINT_DELETE_COUNT);
      if (!page.hasMore()) {
        drop.keys().addAll(page.entryKeys());
      } else {
        drop.ranges().add(range);
      }
    }
    return drop;
  }

  private Effect.KeySpan computeRelationRange(int relationId) {
    byte[] prefix = Keys.createRelationPrefix(leadership.getPartitionId(), relationId);
    return new Effect.KeySpan(prefix, Bytes.computePrefixEnd(prefix));
  }
}
