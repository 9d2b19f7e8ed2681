package io.kindb.replication.snapshot;

import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.raft.CatchUp;
import io.kindb.replication.snapshot.SnapshotRequest.Chunk;
import io.kindb.replication.snapshot.SnapshotRequest.Finish;
import io.kindb.replication.snapshot.SnapshotRequest.Offer;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the snapshots of one event loop's leaders, a limited number at a time. */
public final class SnapshotSender {
  /** The leader's replica. It is asked only while the {@link CatchUp} is current. */
  public interface Source {
    int getGroupId();

    Offer createSnapshotOffer(long transferId, long estimatedBytes);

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

  /** The sender keeps one temporary file for each transfer, so a full disk sends pairs. */
  private static final long MIN_FREE_BYTES_FOR_FILES = 2L << 30;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Storage storage;
  private final StorageSession session;
  private final CatchUpThrottle throttle;
  private final ReplicationOptions options;
  private final ArrayDeque<Transfer> waitingTransfers = new ArrayDeque<>();
  private int runningCount;

  public SnapshotSender(
      NodeRuntime runtime,
      EventLoop loop,
      Storage storage,
      CatchUpThrottle throttle,
      ReplicationOptions options) {
    this.runtime = runtime;
    this.loop = loop;
    this.storage = storage;
    session = storage.getSession(loop);
    this.throttle = throttle;
    this.options = options;
  }

  /** Queues a transfer. The queue holds at most one current request per group and member. */
  public void sendSnapshot(Source source, CatchUp catchUp) {
    waitingTransfers.add(new Transfer(source, catchUp));
    loop.execute(this::startTransfers);
  }

  /** Blocks. */
  private boolean allowsFiles() {
    return runtime.getDisk().getFreeBytes() >= MIN_FREE_BYTES_FOR_FILES;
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
    if (transfer.offset >= SnapshotFile.MIN_LOGGED_BYTES) {
      LOGGER.info(
          "sent a snapshot of groupId={} to nodeId={}: sizeBytes={}, durationMillis={}, isAccepted={}",
          transfer.source.getGroupId(),
          transfer.catchUp.getNodeId(),
          transfer.offset,
          loop.getMonotonicMillis() - transfer.requestMillis,
          failure == null && transfer.isAccepted);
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
    private final long requestMillis = loop.getMonotonicMillis();
    private List<byte[]> unsentChunks = List.of();
    private long offset;
    private boolean isAccepted = true;

    Transfer(Source source, CatchUp catchUp) {
      this.source = source;
      this.catchUp = catchUp;
    }

    Promise<Boolean> run() {
      return estimateBytes()
          .then(this::sendOffer)
          .then(isOpen -> isOpen ? sendState() : Promise.of(false));
    }

    private Promise<Long> estimateBytes() {
      int groupId = source.getGroupId();
      return loop.executeBlocking(() -> storage.estimateGroupBytes(groupId));
    }

    private Promise<Boolean> sendOffer(long estimatedBytes) {
      return catchUp.isCurrent()
          ? call(source.createSnapshotOffer(transferId, estimatedBytes), OFFER_TIMEOUT_MILLIS)
          : Promise.of(false);
    }

    private Promise<Boolean> sendState() {
      SnapshotHeader header = source.createSnapshotHeader();
      var reader =
          new ChunkReader(
              session.createSnapshot(source.getGroupId()),
              source.getGroupId(),
              options.snapshotChunkBytes(),
              SnapshotSender.this::allowsFiles);
      return Promise.repeatWhile(() -> runStep(reader))
          .andFinally(() -> closeReader(reader))
          .then(_ -> isAccepted ? sendFinish(header) : Promise.of(false));
    }

    private void closeReader(ChunkReader reader) {
      loop.executeBlocking(
              () -> {
                reader.close();
                return Unit.VALUE;
              })
          .onValue(_ -> {});
    }

    /** Sends the chunks of the previous step while it reads more. Yields whether it has any. */
    private Promise<Boolean> runStep(ChunkReader reader) {
      Promise<Boolean> sent = Promise.of(true);
      for (byte[] chunk : unsentChunks) {
        sent = sent.then(isOpen -> isOpen ? sendFragments(chunk, 0) : Promise.of(false));
      }
      Promise<Boolean> read =
          throttle
              .executeBlocking(
                  loop,
                  reader::readChunks,
                  chunks -> chunks.stream().mapToLong(chunk -> chunk.length).sum())
              .map(
                  chunks -> {
                    unsentChunks = chunks;
                    return !chunks.isEmpty();
                  });
      return Promise.all(List.of(sent, read)).map(results -> !results.contains(false));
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
