package io.kindb.backup.upload;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.runtime.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's backup, as its metadata group stores it. Phases go from RUNNING to STOPPING, and then
 * to STOPPED or back.
 *
 * @param index is copied to the destination after it has been replicated
 * @param publishedRanges those of the last index that is known to have reached the destination
 * @param chain null until the backup has drawn a holder id
 * @param endedChainIds the holder ids that some groups may not have released yet
 */
record BackupState(
    String url,
    long retentionSeconds,
    Phase phase,
    ArchiveIndex index,
    List<RestorableRange> publishedRanges,
    @Nullable Chain chain,
    List<Long> endedChainIds) {
  enum Phase {
    @Tag(1)
    RUNNING,
    @Tag(2)
    STOPPING,
    @Tag(3)
    STOPPED
  }

  /**
   * Intervals of the log without a gap between them.
   *
   * @param id the holder id in the change logs
   * @param end the end of the archived intervals, or {@link Cut#NONE} until every group has the
   *     hold
   * @param endOffset the sum of the partitions' offsets there, or {@link #UNKNOWN_OFFSET}
   * @param bytesSinceBase the size of the entries that were archived after the last base
   */
  record Chain(long id, Cut end, long endOffset, long bytesSinceBase) {
    static final long UNKNOWN_OFFSET = -1;

    long endTimestamp() {
      return end.timestamp();
    }
  }

  /** Returns whether the destination is known to have a range that the current chain extends. */
  boolean isRangeOpen() {
    return chain != null
        && !publishedRanges.isEmpty()
        && index.listRestorableBases().stream()
            .anyMatch(
                base ->
                    base.chainId() == chain.id
                        && base.range().earliestTimestamp()
                            <= publishedRanges.getLast().latestTimestamp());
  }

  /** Returns the archived cut with the highest measured time. */
  Cut getLastMeasuredCut() {
    return Stream.concat(
            Stream.of(chain == null ? Cut.NONE : chain.end),
            index.bases().stream().map(base -> base.range().latest()))
        .max(Comparator.comparingLong(Cut::elapsedMillis))
        .orElseThrow();
  }

  BackupState withSettings(long newRetentionSeconds, Phase newPhase) {
    return new BackupState(
        url, newRetentionSeconds, newPhase, index, publishedRanges, chain, endedChainIds);
  }

  BackupState withPhase(Phase newPhase) {
    return withSettings(retentionSeconds, newPhase);
  }

  BackupState withIndex(ArchiveIndex newIndex) {
    return new BackupState(
        url, retentionSeconds, phase, newIndex, publishedRanges, chain, endedChainIds);
  }

  BackupState withPublishedRanges(List<RestorableRange> ranges) {
    return new BackupState(url, retentionSeconds, phase, index, ranges, chain, endedChainIds);
  }

  BackupState withChain(Chain newChain) {
    return new BackupState(
        url, retentionSeconds, phase, index, publishedRanges, newChain, endedChainIds);
  }

  BackupState withoutChain() {
    return chain == null
        ? this
        : new BackupState(
            url,
            retentionSeconds,
            phase,
            index,
            publishedRanges,
            null,
            Stream.concat(endedChainIds.stream(), Stream.of(chain.id)).toList());
  }

  BackupState withoutEndedChain(long chainId) {
    return new BackupState(
        url,
        retentionSeconds,
        phase,
        index,
        publishedRanges,
        chain,
        endedChainIds.stream().filter(id -> id != chainId).toList());
  }
}
