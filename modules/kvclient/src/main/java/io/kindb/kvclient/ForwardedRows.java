package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives the answers to the {@link ForwardedRead}s of one event loop's scans. It never retries:
 * the caller reads a row without an answer itself.
 */
public final class ForwardedRows {
  /** With fewer peers, the gateway confirms most reads itself, and they share batches. */
  private static final int MIN_PEER_COUNT = 5;

  /**
   * No node notices the loss of a forwarded read, so a timeout turns them off for this long, or
   * until its answers arrive after all.
   */
  private static final long SUSPENSION_MILLIS = 3_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final Long2ObjectMap<Scan> scansById = new Long2ObjectOpenHashMap<>();

  /** The number of missing answers of each scan whose timeout has suspended the forwarding. */
  private final Long2IntOpenHashMap overdueCountsByScanId = new Long2IntOpenHashMap();

  ForwardedRows(EventLoop loop, PartitionRouter router) {
    this.loop = loop;
    this.router = router;
    loop.getMessenger()
        .subscribe(ForwardedRead.Answer.GATEWAY_TOPIC, (_, _, answer) -> handleAnswer(answer));
    loop.getMessenger()
        .subscribe(
            ForwardedRead.Failure.TOPIC,
            (_, _, failure) -> Arrays.stream(failure.partitionIds()).forEach(router::refreshRoute));
  }

  /** Returns null if a scan of the partition's entries should not have its reads forwarded now. */
  public @Nullable Scan openScan(int partitionId) {
    if (router.getPeerCount() < MIN_PEER_COUNT
        || !overdueCountsByScanId.isEmpty()
        || !router.startsNewBatch(partitionId)) {
      return null;
    }
    var scan = new Scan(partitionId);
    scansById.put(scan.recipient.scanId(), scan);
    return scan;
  }

  private void handleAnswer(ForwardedRead.Answer answer) {
    router.getNodeClocks().recordClock(answer.leaderNodeId(), answer.answers().clock());
    long scanId = answer.request().recipient().scanId();
    Scan scan = scansById.get(scanId);
    if (scan != null) {
      scan.addAnswer(answer);
    } else {
      overdueCountsByScanId.computeIfPresent(scanId, (_, count) -> count > 1 ? count - 1 : null);
    }
  }

  /** The rows of one page of entries. Its owner must call {@link #fillFetch} or {@link #close}. */
  public final class Scan {
    private final int partitionId;
    private final ForwardedRead.Recipient recipient =
        new ForwardedRead.Recipient(loop.getIndex(), loop.getRandom().nextLong());

    /** The answers that have arrived before the page. */
    private final List<ForwardedRead.Answer> earlyAnswers = new ArrayList<>(0);

    private final BitSet pendingPositions = new BitSet();
    private final IntArrayList failedPartitionIds = new IntArrayList(0);
    private @Nullable RowFetch fetch;

    private Scan(int partitionId) {
      this.partitionId = partitionId;
    }

    public ForwardedRead.Recipient getRecipient() {
      return recipient;
    }

    /**
     * Completes {@code target}, which has the page's timestamp and keys, and then closes the scan.
     */
    public void fillFetch(RowFetch target) {
      fetch = target;
      pendingPositions.set(0, target.keys.size());
      EventLoop.Timer timer =
          loop.schedule(ReadBatcher.computeTimeoutMillis(loop), () -> handleTimeout(target));
      target
          .awaitRows()
          .onValue(
              _ -> {
                timer.cancel();
                close();
              });
      earlyAnswers.forEach(this::addAnswer);
      earlyAnswers.clear();
      for (int position = 0; position < target.keys.size(); position++) {
        if (pendingPositions.get(position)
            && router.findBatchNodeId(Keys.getPartitionId(target.keys.get(position)))
                == Network.NO_NODE) {
          failRead(target, position);
        }
      }
    }

    public void close() {
      scansById.remove(recipient.scanId());
      if (!failedPartitionIds.isEmpty()) {
        loop.getMessenger()
            .send(
                ForwardedRead.Failure.TOPIC,
                router.getLeaderNodeId(partitionId),
                partitionId,
                new ForwardedRead.Failure(failedPartitionIds.toIntArray()));
      }
    }

    /**
     * A repeated scan has its own timestamp, and its answers are not those of the accepted page.
     */
    private void addAnswer(ForwardedRead.Answer answer) {
      if (fetch == null) {
        if (earlyAnswers.size() == ForwardedRead.MAX_ROW_COUNT) {
          earlyAnswers.removeFirst();
        }
        earlyAnswers.add(answer);
        return;
      }
      ReadBatch.RowRead read = answer.request().read();
      int position = pendingPositions.nextSetBit(0);
      while (position >= 0 && !Arrays.equals(fetch.keys.get(position), read.key())) {
        position = pendingPositions.nextSetBit(position + 1);
      }
      if (position < 0 || read.timestamp() != fetch.timestamp) {
        return;
      }
      if (answer.answers().rows().getFirst() == null) {
        failRead(fetch, position);
      } else {
        pendingPositions.clear(position);
        fetch.setRow(position, answer.leaderNodeId(), answer.answers(), 0);
      }
    }

    private void handleTimeout(RowFetch target) {
      long scanId = recipient.scanId();
      overdueCountsByScanId.put(scanId, pendingPositions.cardinality());
      loop.schedule(SUSPENSION_MILLIS, () -> overdueCountsByScanId.remove(scanId));
      for (int position : pendingPositions.stream().toArray()) {
        failRead(target, position);
      }
    }

    private void failRead(RowFetch target, int position) {
      pendingPositions.clear(position);
      failedPartitionIds.add(Keys.getPartitionId(target.keys.get(position)));
      target.finishRead();
    }
  }
}
