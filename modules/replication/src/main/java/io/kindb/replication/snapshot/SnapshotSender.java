package io.kindb.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.raft.CatchUp;
import io.kindb.replication.snapshot.SnapshotRequest.Chunk;
import io.kindb.replication.snapshot.SnapshotRequest.Finish;
import io.kindb.replication.snapshot.SnapshotRequest.Offer;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkClass;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the snapshots of one event loop's leaders, a limited number at a time. */
public final class SnapshotSender {
  /** The leader's replica. It is asked only while the {@link CatchUp} is current. */
  public interface Source {
    int getGroupId();

    Offer createSnapshotOffer(long transferId);

    /** Describes the state that the loop's storage session shows at this moment. */
    SnapshotHeader createSnapshotHeader();

    /** Finishes {@code catchUp}, whether or not the snapshot arrived. */
    void finishSnapshot(CatchUp catchUp);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long OFFER_TIMEOUT_MILLIS = 1_000;
  static final long STEP_TIMEOUT_MILLIS = 5_000;

  /** Allows for the recipient's sync of the file at 10 MB/s. */
  private static final long SYNC_BYTES_PER_MILLI = 10_000;

  private final EventLoop loop;
  private final StorageSession session;
  private final CatchUpThrottle throttle;
  private final ReplicationOptions options;
  private final ArrayDeque<Transfer> waitingTransfers = new ArrayDeque<>();
  private int runningCount;

  public SnapshotSender(
      EventLoop loop,
      StorageSession session,
      CatchUpThrottle throttle,
      ReplicationOptions options) {
    this.loop = loop;
    this.session = session;
    this.throttle = throttle;
    this.options = options;
  }

  /** Queues a transfer. The queue holds at most one current request per group and member. */
  public void sendSnapshot(Source source, CatchUp catchUp) {
    waitingTransfers.add(new Transfer(source, catchUp));
    loop.execute(this::startTransfers);
  }

  private void startTransfers() {
    while (runningCount < options.maxConcurrentSnapshots() && !waitingTransfers.isEmpty()) {
      Transfer transfer = waitingTransfers.remove();
      if (transfer.catchUp.isCurrent()) {
        runningCount++;
        transfer.run().onComplete((_, failure) -> finishTransfer(transfer, failure));
      }
    }
  }

  private void finishTransfer(Transfer transfer, @Nullable RuntimeException failure) {
    if (failure instanceof OperationalFailure) {
      LOGGER.debug("snapshot of groupId={}: {}", transfer.source.getGroupId(), failure.toString());
    } else if (failure != null) {
      throw failure;
    }
    runningCount--;
    transfer.source.finishSnapshot(transfer.catchUp);
    loop.execute(this::startTransfers);
  }

  /** Each step yields false if the recipient declined or the request became obsolete. */
  private final class Transfer {
    private final Source source;
    private final CatchUp catchUp;
    private final long transferId = loop.getRandom().nextLong();
    private final GroupRange range;
    private byte @Nullable [] nextKey;
    private long offset;
    private boolean isAccepted = true;

    Transfer(Source source, CatchUp catchUp) {
      this.source = source;
      this.catchUp = catchUp;
      range = GroupRange.of(source.getGroupId());
      nextKey = range.startKey();
    }

    Promise<Boolean> run() {
      return call(source.createSnapshotOffer(transferId), OFFER_TIMEOUT_MILLIS)
          .then(isOpen -> isOpen ? sendState() : Promise.of(false));
    }

    private Promise<Boolean> sendState() {
      SnapshotHeader header = source.createSnapshotHeader();
      StorageSnapshot snapshot = session.createSnapshot(source.getGroupId());
      return Promise.repeatWhile(() -> sendChunk(snapshot, requireNonNull(nextKey)))
          .andFinally(snapshot::close)
          .then(_ -> isAccepted ? sendFinish(header) : Promise.of(false));
    }

    private Promise<Boolean> sendChunk(StorageSnapshot snapshot, byte[] startKey) {
      return throttle
          .executeBlocking(
              () ->
                  SnapshotChunks.encodeChunk(
                      snapshot, startKey, range.endKey(), options.snapshotChunkBytes()),
              chunk -> chunk.bytes().length)
          .then(
              chunk -> {
                nextKey = chunk.nextKey();
                return sendFragments(chunk.bytes(), 0);
              })
          .map(isOpen -> isOpen && nextKey != null);
    }

    /** A chunk with a wide value goes in fragments, so that heartbeats pass between them. */
    private Promise<Boolean> sendFragments(byte[] chunk, int startOffset) {
      boolean isLast = chunk.length - startOffset <= 2 * options.snapshotChunkBytes();
      int endOffset = isLast ? chunk.length : startOffset + options.snapshotChunkBytes();
      boolean isFragment = endOffset - startOffset < chunk.length;
      byte[] bytes = isFragment ? Arrays.copyOfRange(chunk, startOffset, endOffset) : chunk;
      var request = new Chunk(transferId, offset, bytes, isFragment);
      offset += bytes.length;
      return loop.getScheduler()
          .runOperation(WorkClass.MOVE, () -> call(request, STEP_TIMEOUT_MILLIS))
          .then(isOpen -> isOpen && !isLast ? sendFragments(chunk, endOffset) : Promise.of(isOpen));
    }

    private Promise<Boolean> sendFinish(SnapshotHeader header) {
      return call(
          new Finish(transferId, offset, header),
          STEP_TIMEOUT_MILLIS + offset / SYNC_BYTES_PER_MILLI);
    }

    private Promise<Boolean> call(SnapshotRequest request, long timeoutMillis) {
      return loop.getMessenger()
          .call(
              SnapshotRequest.SERVICE,
              catchUp.getNodeId(),
              source.getGroupId(),
              request,
              timeoutMillis)
          .map(response -> isAccepted = response && catchUp.isCurrent());
    }
  }
}
