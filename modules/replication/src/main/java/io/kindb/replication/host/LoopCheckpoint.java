package io.kindb.replication.host;

import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.raft.RaftLog;
import io.kindb.replication.snapshot.SnapshotFile;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One event loop's share of a checkpoint: it saves the groups that changed, a few per turn, and
 * forgets the log entries that every member has.
 */
final class LoopCheckpoint {
  /** {@code oldestNeededPosition} is that of the oldest entry that some follower may still need. */
  record Result(long oldestNeededPosition, List<SnapshotFile> obsoleteFiles) {}

  private static final int IMAGES_PER_ITERATION = 2;

  // An image includes the uncommitted entries. Copying very large ones would stall the loop, so the
  // checkpoint waits for them to commit, unless that takes so long that the WAL must be released.
  // It waits alike for sliced writes, which an image would have to apply at once.
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;
  private static final long DEFERRAL_MILLIS = 100;
  private static final int MAX_DEFERRAL_COUNT = 300;

  private final LoopServices services;
  private final ArrayDeque<GroupSlot> remainingSlots;
  private final List<SnapshotFile> obsoleteFiles;
  private final long walStartPosition;
  private final Promise<Result> result = new Promise<>();
  private int deferralCount;
  private long oldestNeededPosition = Long.MAX_VALUE;

  private LoopCheckpoint(SlotTable slots, long walStartPosition) {
    services = slots.services;
    remainingSlots = new ArrayDeque<>(slots.listSlots());
    obsoleteFiles = services.snapshotLoader.takeLoadedFiles();
    this.walStartPosition = walStartPosition;
  }

  /** Completes when all images are submitted to storage. Never completes on a stopped loop. */
  static Promise<Result> run(SlotTable slots, long walStartPosition) {
    var checkpoint = new LoopCheckpoint(slots, walStartPosition);
    checkpoint.saveSomeSlots();
    return checkpoint.result;
  }

  private void saveSomeSlots() {
    if (services.isStopped) {
      return;
    }
    for (int savedCount = 0; savedCount < IMAGES_PER_ITERATION && !remainingSlots.isEmpty(); ) {
      GroupReplica replica = remainingSlots.getFirst().getReplica();
      if ((services.session.hasSlicedWrites()
              || (replica != null && hasLargeUncommittedLog(replica.getLog())))
          && deferralCount++ < MAX_DEFERRAL_COUNT) {
        services.loop.schedule(DEFERRAL_MILLIS, this::saveSomeSlots);
        return;
      }
      savedCount += remainingSlots.remove().saveImage() ? 1 : 0;
      if (replica != null) {
        compactLog(replica.getLog());
      }
    }
    if (!remainingSlots.isEmpty()) {
      services.loop.executeNextIteration(this::saveSomeSlots);
    } else {
      services.session.submit();
      result.complete(new Result(oldestNeededPosition, obsoleteFiles));
    }
  }

  private static boolean hasLargeUncommittedLog(RaftLog log) {
    List<LogEntry> entries = log.getCachedEntries(log.getCommitIndex() + 1, MAX_UNCOMMITTED_BYTES);
    return entries.stream().mapToLong(entry -> entry.payload().length).sum()
        >= MAX_UNCOMMITTED_BYTES;
  }

  private void compactLog(RaftLog log) {
    log.compactThrough(log.getReplicatedIndex());
    log.compactBelowPosition(walStartPosition);
    if (log.getCompactedIndex() < log.getCommitIndex()) {
      oldestNeededPosition =
          Math.min(oldestNeededPosition, log.getWalPosition(log.getCompactedIndex() + 1));
    }
  }
}
