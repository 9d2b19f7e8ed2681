package io.kindb.replication.host;

import io.kindb.replication.raft.RaftLog;
import io.kindb.replication.snapshot.SnapshotFile;
import io.kindb.runtime.Promise;
import java.util.Iterator;
import java.util.List;

/**
 * One event loop's share of a checkpoint: it saves the groups that changed, a few per turn, and
 * forgets the log entries that every member has.
 */
final class LoopCheckpoint {
  /** {@code oldestNeededPosition} is that of the oldest entry that some follower may still need. */
  record Result(long oldestNeededPosition, List<SnapshotFile> obsoleteFiles) {}

  private static final int IMAGES_PER_TURN = 16;

  private final LoopServices services;
  private final Iterator<GroupSlot> remainingSlots;
  private final List<SnapshotFile> obsoleteFiles;
  private final long walStartPosition;
  private final Promise<Result> result = new Promise<>();
  private long oldestNeededPosition = Long.MAX_VALUE;

  private LoopCheckpoint(SlotTable slots, long walStartPosition) {
    services = slots.services;
    remainingSlots = slots.listSlots().iterator();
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
    for (int savedCount = 0; savedCount < IMAGES_PER_TURN && remainingSlots.hasNext(); ) {
      GroupSlot slot = remainingSlots.next();
      savedCount += slot.saveImage() ? 1 : 0;
      GroupReplica replica = slot.getReplica();
      if (replica != null) {
        compactLog(replica.getLog());
      }
    }
    if (remainingSlots.hasNext()) {
      services.loop.executeNextTurn(this::saveSomeSlots);
    } else {
      services.session.submit();
      result.complete(new Result(oldestNeededPosition, obsoleteFiles));
    }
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
