package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Tombstone;
import java.util.List;
import java.util.stream.Stream;

/**
 * The summary of one cascade's spilled tombstones in one partition. Its size does not depend on
 * their number. It lasts until the cascade is complete, so {@code pending.end} never decreases
 * before that.
 *
 * @param catalogVersion the least version of the tombstones
 * @param tableId the table of the first tombstone
 * @param foreignKeyIds the foreign keys of their child ranges
 * @param overlaps the other cascades that their steps have met
 * @param pending the batches of tombstones whose steps are not done
 * @param finished the batches of tombstones that only wait for the cascade and its overlaps
 */
public record SpilledCascade(
    CascadeAddress address,
    long catalogVersion,
    int tableId,
    List<Integer> foreignKeyIds,
    List<CascadeAddress> overlaps,
    BatchQueue pending,
    BatchQueue finished) {

  /** The stored batches with the numbers in {@code [start, end)}. */
  public record BatchQueue(long start, long end) {
    public boolean isEmpty() {
      return start == end;
    }
  }

  static SpilledCascade createEmpty(Tombstone first) {
    return new SpilledCascade(
        first.getCascade().toSpilled(),
        first.catalogVersion(),
        Keys.getRelationId(first.rowKey()),
        List.of(),
        List.of(),
        new BatchQueue(0, 0),
        new BatchQueue(0, 0));
  }

  public BatchQueue getQueue(boolean stepsDone) {
    return stepsDone ? finished : pending;
  }

  public boolean isEmpty() {
    return pending.isEmpty() && finished.isEmpty();
  }

  SpilledCascade withQueue(boolean stepsDone, BatchQueue queue) {
    return new SpilledCascade(
        address,
        catalogVersion,
        tableId,
        foreignKeyIds,
        overlaps,
        stepsDone ? pending : queue,
        stepsDone ? queue : finished);
  }

  /** Adds the catalog versions, foreign keys and overlaps of {@code spill}. */
  SpilledCascade mergeBatch(Effect.SpillTombstones spill) {
    Stream<Integer> addedKeyIds =
        spill.tombstones().stream()
            .flatMap(tombstone -> tombstone.childRanges().stream())
            .map(Tombstone.ChildRange::foreignKeyId);
    Stream<CascadeAddress> addedOverlaps =
        spill.overlaps().stream().filter(overlap -> !overlap.id().equals(address.id()));
    return new SpilledCascade(
        address,
        spill.tombstones().stream()
            .mapToLong(Tombstone::catalogVersion)
            .reduce(catalogVersion, Math::min),
        tableId,
        Stream.concat(foreignKeyIds.stream(), addedKeyIds).distinct().toList(),
        Stream.concat(overlaps.stream(), addedOverlaps).distinct().toList(),
        pending,
        finished);
  }
}
