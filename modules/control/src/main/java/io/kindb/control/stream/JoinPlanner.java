package io.kindb.control.stream;

import io.kindb.catalog.Keys;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.control.stream.DeleteDelayer.EarlyRelease;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transactions that must be sent as one (L6): from the release of a row to the last one
 * that removes a reference to it. A release is <i>open</i> while such a transaction may follow.
 *
 * <p>Invariant: no {@link Range} is missed by a planner that starts between two ranges.
 */
final class JoinPlanner {
  static final long NO_LSN = Long.MAX_VALUE;

  /** From the begin of one transaction to the commit of a later one. */
  record Range(long beginLsn, long commitLsn) {
    boolean containsLsn(long lsn) {
      return beginLsn <= lsn && lsn <= commitLsn;
    }
  }

  private static final class OpenRelease {
    final long beginLsn;
    final List<byte[]> keys;
    final Set<TransactionId> cascadeIds;

    /** The commit at which the {@code cascadeIds} were found to have ended. */
    long endedLsn = NO_LSN;

    /** The first keys, which no delayed row references any longer. */
    int unreferencedCount;

    OpenRelease(long beginLsn, List<byte[]> keys, Set<TransactionId> cascadeIds) {
      this.beginLsn = beginLsn;
      this.keys = keys;
      this.cascadeIds = new HashSet<>(cascadeIds);
    }
  }

  private final EventLoop loop;
  private final DeleteDelayer delayer;
  private final ArrayDeque<OpenRelease> releases = new ArrayDeque<>();
  private final Map<byte[], ArrayDeque<OpenRelease>> releasesByKey = KeyMap.createLookupMap();
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /** Stands for the releases that omit keys. It is assumed to have all keys of their relations. */
  private @Nullable OpenRelease bulkRelease;

  private final Set<Integer> bulkRelationIds = new HashSet<>(0);

  JoinPlanner(EventLoop loop, DeleteDelayer delayer) {
    this.loop = loop;
    this.delayer = delayer;
  }

  /** Takes each transaction right after its decoding, also an empty one. */
  Promise<Unit> addTransaction(DecodedTransaction transaction) {
    LoggedTransaction source = transaction.source();
    boolean truncatesChildren =
        transaction.truncatedTables().stream().anyMatch(table -> !table.getParentEdges().isEmpty());
    long[] beginLsn = {bulkRelease != null && truncatesChildren ? bulkRelease.beginLsn : NO_LSN};
    return Slices.forEach(
            loop,
            releasesByKey.isEmpty() && bulkRelease == null ? List.of() : transaction.changes(),
            change -> beginLsn[0] = Math.min(beginLsn[0], findParentReleaseLsn(change)))
        .map(
            unit -> {
              if (beginLsn[0] != NO_LSN) {
                addRange(beginLsn[0], source.commitLsn());
              }
              // A node of the previous release, which sends no joined transaction and does not end
              // a table's copy before one, may serve a slot until the upgrade is finished.
              if (precedesUpgrade(source.changes().getFirst())) {
                delayer.forgetEarlyReleases();
              }
              EarlyRelease release = delayer.takeEarlyRelease();
              if (release != null
                  && transaction.changes().stream().anyMatch(JoinPlanner::mayRemoveParent)) {
                openRelease(source.beginLsn(), release);
              }
              closeReleases(source.commitLsn());
              return unit;
            });
  }

  /**
   * Returns the begin of the first transaction that may still be joined with a later one, or {@link
   * #NO_LSN}.
   */
  long findUndecidedLsn() {
    long lsn =
        Math.min(
            releases.isEmpty() ? NO_LSN : releases.getFirst().beginLsn,
            bulkRelease == null ? NO_LSN : bulkRelease.beginLsn);
    for (Range range : ranges) {
      if (lsn <= range.commitLsn) {
        return Math.min(lsn, range.beginLsn);
      }
    }
    return lsn;
  }

  /** Returns the range that contains {@code lsn}, and forgets the earlier ones. */
  @Nullable Range findRange(long lsn) {
    while (!ranges.isEmpty() && ranges.getFirst().commitLsn < lsn) {
      ranges.removeFirst();
    }
    return !ranges.isEmpty() && ranges.getFirst().containsLsn(lsn) ? ranges.getFirst() : null;
  }

  /** Continues as a planner that starts here. */
  void forgetTransactions() {
    releases.clear();
    releasesByKey.clear();
    ranges.clear();
    bulkRelease = null;
  }

  private long findParentReleaseLsn(Change change) {
    long lsn = NO_LSN;
    if (change.oldValue() != null && !change.table().getParentEdges().isEmpty()) {
      for (byte[] key : RowKeys.listParentKeys(change.table(), change.decodeOldRow())) {
        ArrayDeque<OpenRelease> keyReleases = releasesByKey.get(key);
        if (keyReleases != null) {
          lsn = Math.min(lsn, keyReleases.getFirst().beginLsn);
        }
        if (bulkRelease != null && bulkRelationIds.contains(Keys.getRelationId(key))) {
          lsn = Math.min(lsn, bulkRelease.beginLsn);
        }
      }
    }
    return lsn;
  }

  /** The end of a tombstone never states its cluster version, and opens no wait by itself. */
  private static boolean precedesUpgrade(CommittedChange change) {
    return !change.followsUpgrade() && change.endedTombstoneKeys().isEmpty();
  }

  private static boolean mayRemoveParent(Change change) {
    return change.oldValue() != null && !change.table().getChildEdges().isEmpty();
  }

  private void addRange(long beginLsn, long commitLsn) {
    long mergedLsn = beginLsn;
    while (!ranges.isEmpty() && ranges.getLast().commitLsn >= beginLsn) {
      mergedLsn = Math.min(mergedLsn, ranges.removeLast().beginLsn);
    }
    ranges.add(new Range(mergedLsn, commitLsn));
  }

  private void openRelease(long beginLsn, EarlyRelease release) {
    if (!release.omittedRelationIds().isEmpty()) {
      if (bulkRelease == null) {
        bulkRelease = new OpenRelease(beginLsn, List.of(), Set.of());
        bulkRelationIds.clear();
      }
      bulkRelationIds.addAll(release.omittedRelationIds());
      release.keys().forEach(key -> bulkRelationIds.add(Keys.getRelationId(key)));
      bulkRelease.cascadeIds.addAll(release.cascadeIds());
      bulkRelease.endedLsn = NO_LSN;
    } else {
      var opened = new OpenRelease(beginLsn, release.keys(), release.cascadeIds());
      releases.add(opened);
      opened.keys.forEach(
          key -> releasesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(opened));
    }
  }

  /** When a row's cascade has ended, each of its children was sent or is delayed. */
  private void closeReleases(long commitLsn) {
    if (bulkRelease != null
        && hasEnded(bulkRelease, commitLsn)
        && !delayer.hasDeleteBelow(bulkRelease.endedLsn)) {
      bulkRelease = null;
    }
    while (!releases.isEmpty()
        && hasEnded(releases.getFirst(), commitLsn)
        && isUnreferenced(releases.getFirst())) {
      OpenRelease closed = releases.removeFirst();
      for (byte[] key : closed.keys) {
        releasesByKey.computeIfPresent(
            key, (_, others) -> others.remove(closed) && others.isEmpty() ? null : others);
      }
    }
  }

  private boolean hasEnded(OpenRelease release, long commitLsn) {
    if (release.endedLsn == NO_LSN && release.cascadeIds.stream().noneMatch(delayer::isAwaited)) {
      release.endedLsn = commitLsn;
    }
    return release.endedLsn != NO_LSN;
  }

  private boolean isUnreferenced(OpenRelease release) {
    while (release.unreferencedCount < release.keys.size()
        && !delayer.isReferenced(release.keys.get(release.unreferencedCount))) {
      release.unreferencedCount++;
    }
    return release.unreferencedCount == release.keys.size();
  }
}
