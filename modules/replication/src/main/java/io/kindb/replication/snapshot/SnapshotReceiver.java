package io.kindb.replication.snapshot;

import io.kindb.replication.snapshot.SnapshotRequest.Chunk;
import io.kindb.replication.snapshot.SnapshotRequest.Finish;
import io.kindb.replication.snapshot.SnapshotRequest.Offer;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkClass;
import io.kindb.storage.Storage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Stages the incoming snapshots of one event loop: a limited number, one per group, and each only
 * as far as it has reserved disk space.
 */
public final class SnapshotReceiver {
  /** The loop's replicas. */
  public interface Target {
    /** Returns whether the group needs the offered snapshot, and could install it now. */
    boolean needsSnapshot(Offer offer);

    DiskPriority getDiskPriority(int groupId);

    /** Takes over the complete, durable file and returns true, or declines the snapshot. */
    boolean installSnapshot(int groupId, SnapshotHeader header, long fileId);
  }

  private final EventLoop loop;
  private final Disk disk;
  private final Storage storage;
  private final DiskReservations reservations;
  private final int maxTransferCount;
  private final Target target;
  private final Map<Long, Transfer> transfers = new LinkedHashMap<>();

  public SnapshotReceiver(
      EventLoop loop,
      Disk disk,
      Storage storage,
      DiskReservations reservations,
      int maxTransferCount,
      Target target) {
    this.loop = loop;
    this.disk = disk;
    this.storage = storage;
    this.reservations = reservations;
    this.maxTransferCount = maxTransferCount;
    this.target = target;
  }

  public void start() {
    loop.getMessenger()
        .serve(
            SnapshotRequest.SERVICE,
            (_, request) ->
                loop.getScheduler().runOperation(WorkClass.MOVE, () -> handleRequest(request)));
  }

  private Promise<Boolean> handleRequest(SnapshotRequest request) {
    Transfer transfer = transfers.get(request.transferId());
    return switch (request) {
      case Offer offer -> transfer == null ? handleOffer(offer) : Promise.of(true);
      case Chunk chunk -> transfer == null ? Promise.of(false) : transfer.handleChunk(chunk);
      case Finish finish -> transfer == null ? Promise.of(false) : transfer.handleFinish(finish);
    };
  }

  private Promise<Boolean> handleOffer(Offer offer) {
    int groupId = offer.groupId();
    if (target.getDiskPriority(groupId) != DiskPriority.CATCH_UP) {
      return Promise.of(acceptOffer(offer, /* replacedBytes= */ 0));
    }
    return loop.executeBlocking(() -> storage.estimateGroupBytes(groupId))
        .map(
            replacedBytes ->
                transfers.containsKey(offer.transferId()) || acceptOffer(offer, replacedBytes));
  }

  /** A new offer for a group replaces the previous transfer, whose sender may be gone. */
  private boolean acceptOffer(Offer offer, long replacedBytes) {
    if (!target.needsSnapshot(offer)) {
      return false;
    }
    for (Transfer transfer : List.copyOf(transfers.values())) {
      if (transfer.offer.groupId() == offer.groupId() && !transfer.isFinishing) {
        transfer.abandon();
      }
    }
    if (transfers.size() >= maxTransferCount) {
      return false;
    }
    long fileId = loop.getRandom().nextLong();
    var request =
        new DiskReservations.Request(
            offer.groupId(),
            target.getDiskPriority(offer.groupId()),
            offer.estimatedBytes(),
            replacedBytes);
    if (!reservations.tryReserveSnapshot(fileId, request)) {
      return false;
    }
    transfers.put(offer.transferId(), new Transfer(offer, fileId));
    return true;
  }

  private final class Transfer {
    private final Offer offer;

    /** Not the transfer id: a duplicated offer must not reopen a file that is being installed. */
    private final long fileId;

    private final SnapshotFile file;
    private EventLoop.Timer expiry = scheduleExpiry();
    private Promise<Boolean> lastStep = Promise.of(true);
    private long sizeBytes;
    private boolean isFinishing;

    Transfer(Offer offer, long fileId) {
      this.offer = offer;
      this.fileId = fileId;
      file = new SnapshotFile(disk, fileId);
    }

    /**
     * A duplicate gets the answer of the latest step. Fragments are verified when the file is
     * loaded.
     */
    Promise<Boolean> handleChunk(Chunk chunk) {
      if (chunk.offset() != sizeBytes || isFinishing) {
        return lastStep;
      }
      if ((!chunk.isFragment() && !SnapshotChunks.isIntact(chunk.bytes()))
          || !reservations.tryStageBytes(fileId, chunk.bytes().length)) {
        abandon();
        return Promise.of(false);
      }
      sizeBytes += chunk.bytes().length;
      expiry.cancel();
      expiry = scheduleExpiry();
      return runFileStep(() -> file.appendChunk(chunk.bytes()));
    }

    Promise<Boolean> handleFinish(Finish finish) {
      if (finish.sizeBytes() != sizeBytes || isFinishing) {
        return lastStep;
      }
      isFinishing = true;
      expiry.cancel();
      runFileStep(file::finishWriting).onValue(_ -> install(finish.header()));
      return lastStep;
    }

    void abandon() {
      expiry.cancel();
      transfers.remove(offer.transferId());
      runFileStep(file::delete).onValue(_ -> reservations.recordDeletion(fileId));
    }

    private void install(SnapshotHeader header) {
      if (target.installSnapshot(offer.groupId(), header, fileId)) {
        transfers.remove(offer.transferId());
      } else {
        abandon();
      }
    }

    /** Runs {@code step} on a worker after the previous one. A disk failure stops the node. */
    private Promise<Boolean> runFileStep(Runnable step) {
      lastStep =
          lastStep.then(
              _ ->
                  loop.executeBlocking(
                      () -> {
                        step.run();
                        return true;
                      }));
      lastStep.onValue(_ -> {});
      return lastStep;
    }

    private EventLoop.Timer scheduleExpiry() {
      return loop.schedule(SnapshotSender.STEP_TIMEOUT_MILLIS, this::abandon);
    }
  }
}
