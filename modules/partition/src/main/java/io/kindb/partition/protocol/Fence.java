package io.kindb.partition.protocol;

import static io.kindb.catalog.CatalogVersions.getGeneration;
import static io.kindb.catalog.CatalogVersions.getSequenceNumber;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's range of catalog versions, {@code minStep <= minTransaction <= installed}, and the
 * backfills that it is proven to have.
 *
 * @param completedVersion the last version whose backfills and copies have ended, or 0 if none was
 *     recorded
 * @param completedIdBound the relations with lower ids were created by jobs that have ended
 * @param incompleteIds the relations that may lack data, since the partition has lost versions
 * @param repairedIdBound the incomplete relations with lower ids have the reverse-index entries of
 *     all stored rows
 */
public record Fence(
    long minStepVersion,
    long minTransactionVersion,
    long installedVersion,
    @Since(4) long completedVersion,
    @Since(4) int completedIdBound,
    @Since(4) List<IdRange> incompleteIds,
    @Since(4) int repairedIdBound) {
  public static final Fence INITIAL = new Fence(1, 1, 1);

  /** The relation ids in {@code [startId, endId)}. */
  public record IdRange(int startId, int endId) {
    public boolean containsId(int relationId) {
      return startId <= relationId && relationId < endId;
    }
  }

  public Fence(long minStepVersion, long minTransactionVersion, long installedVersion) {
    this(minStepVersion, minTransactionVersion, installedVersion, 0, 0, List.of(), 0);
  }

  public Fence withCompletion(long version, int idBound) {
    return new Fence(
        minStepVersion,
        minTransactionVersion,
        installedVersion,
        version,
        idBound,
        incompleteIds,
        repairedIdBound);
  }

  public Fence withIncompleteIds(IdRange range) {
    return advanceTo(new Fence(0, 0, 0, 0, 0, List.of(range), 0));
  }

  /** Returns the least fence that records this one's incomplete relations as repaired. */
  public Fence createRepairedFence() {
    int idBound = incompleteIds.stream().mapToInt(IdRange::endId).max().orElse(0);
    return new Fence(0, 0, 0, 0, 0, List.of(), idBound);
  }

  public boolean hasPendingRepair() {
    return !incompleteIds.isEmpty()
        && incompleteIds.stream().anyMatch(range -> range.endId() > repairedIdBound);
  }

  /** Returns whether a cascade could miss entries of the reverse index {@code relationId}. */
  public boolean isAwaitingRepair(int relationId) {
    return !incompleteIds.isEmpty()
        && relationId >= repairedIdBound
        && incompleteIds.stream().anyMatch(range -> range.containsId(relationId));
  }

  /**
   * Returns null if {@code version} continues this partition's history. Otherwise returns the
   * relations below {@code nextId} that may lack data: the later ones if the partition has not
   * completed the predecessor, and all if it has installed versions that the cluster has abandoned.
   */
  public @Nullable IdRange findUnprovenIds(long version, int nextId) {
    int firstId = Catalog.INITIAL.nextId();
    if (getGeneration(version) > getGeneration(installedVersion)
        && getSequenceNumber(version) < getSequenceNumber(installedVersion)) {
      return new IdRange(firstId, nextId);
    }
    long provenVersion = completedVersion == 0 ? installedVersion : completedVersion;
    return version > provenVersion
            && getSequenceNumber(version) > getSequenceNumber(provenVersion) + 1
        ? new IdRange(Math.max(firstId, completedIdBound), nextId)
        : null;
  }

  /** Returns the fence with the greater value of each number, and the ranges of both. */
  public Fence advanceTo(Fence other) {
    return new Fence(
        Math.max(minStepVersion, other.minStepVersion),
        Math.max(minTransactionVersion, other.minTransactionVersion),
        Math.max(installedVersion, other.installedVersion),
        Math.max(completedVersion, other.completedVersion),
        Math.max(completedIdBound, other.completedIdBound),
        Stream.concat(incompleteIds.stream(), other.incompleteIds.stream()).distinct().toList(),
        Math.max(repairedIdBound, other.repairedIdBound));
  }
}
