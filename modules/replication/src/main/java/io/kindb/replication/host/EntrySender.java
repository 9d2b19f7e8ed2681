package io.kindb.replication.host;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.peer.MessageBatch;
import io.kindb.replication.peer.PeerLinks;
import io.kindb.replication.raft.CatchUp;
import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.raft.RaftLog;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.snapshot.CatchUpThrottle;
import io.kindb.replication.store.GroupJournal;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Sends the entries that do not fit the normal message flow: those that must be read back from the
 * WAL, and very large ones.
 *
 * <p>Each event loop of each peer gets one bounded batch at a time, for as many groups as fit. A
 * restarted node therefore catches up as fast as it can take entries in, and no faster.
 *
 * <p>The group that lacks the fewest entries goes first. So a large entry never waits for a long
 * catch-up, and a catch-up ends even if it is slower than the writes of all groups together.
 */
final class EntrySender {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_ENTRIES = 1_024;

  private record Destination(int nodeId, int shard) {}

  private record Request(
      GroupReplica replica, CatchUp catchUp, long missingEntryCount, long sequenceNumber) {}

  private static final Comparator<Request> REQUEST_ORDER =
      Comparator.comparingLong(Request::missingEntryCount)
          .thenComparingLong(Request::sequenceNumber);

  private final NodeServices node;
  private final EventLoop loop;
  private final PeerLinks links;
  private final CatchUpThrottle throttle;
  private long requestCount;

  /** A destination has a queue exactly while a batch for it is in progress. */
  private final Map<Destination, PriorityQueue<Request>> queues = new HashMap<>();

  EntrySender(NodeServices node, EventLoop loop, PeerLinks links, CatchUpThrottle throttle) {
    this.throttle = throttle;
    this.node = node;
    this.loop = loop;
    this.links = links;
  }

  void sendEntries(GroupReplica replica, CatchUp catchUp) {
    int nodeId = catchUp.getNodeId();
    var destination = new Destination(nodeId, links.getPeerShard(nodeId, replica.getGroupId()));
    if (!queues.containsKey(destination)) {
      loop.execute(() -> sendNextBatch(destination));
    }
    long missingEntryCount = replica.getLog().getLastIndex() + 1 - catchUp.getFirstIndex();
    queues
        .computeIfAbsent(destination, _ -> new PriorityQueue<>(REQUEST_ORDER))
        .add(new Request(replica, catchUp, missingEntryCount, requestCount++));
  }

  private void sendNextBatch(Destination destination) {
    List<Load> loads = planLoads(requireNonNull(queues.get(destination)));
    if (loads.isEmpty()) {
      queues.remove(destination);
      return;
    }
    throttle
        .executeBlocking(loop, () -> readLoads(loads), Long::longValue)
        .then(_ -> sendLoads(destination, loads))
        .onComplete(
            (_, failure) -> {
              if (failure != null && !(failure instanceof OperationalFailure)) {
                node.reportFailure(failure);
              }
              loads.forEach(load -> load.finish(/* isDelivered= */ failure == null));
              loop.execute(() -> sendNextBatch(destination));
            });
  }

  private static List<Load> planLoads(PriorityQueue<Request> queue) {
    var loads = new ArrayList<Load>();
    int remainingEntries = MAX_BATCH_ENTRIES;
    while (remainingEntries > 0 && !queue.isEmpty()) {
      Request request = queue.remove();
      if (request.catchUp.isCurrent()) {
        var load = new Load(request, remainingEntries);
        loads.add(load);
        remainingEntries -= 1 + load.walPositions.length + load.cachedEntries.size();
      }
    }
    return loads;
  }

  /** Returns the number of bytes that came from the WAL. */
  private long readLoads(List<Load> loads) {
    long remainingBytes = MAX_BATCH_BYTES;
    for (Load load : loads) {
      remainingBytes = load.readEntries(node.wal(), remainingBytes);
    }
    return loads.stream().mapToLong(load -> load.walBytes).sum();
  }

  private Promise<Unit> sendLoads(Destination destination, List<Load> loads) {
    var batch = new MessageBatch();
    loads.forEach(load -> load.addTo(batch));
    return batch.isEmpty()
        ? Promise.done()
        : links.sendInBulk(destination.nodeId, destination.shard, batch);
  }

  /** One group's part of a batch. Only {@link #readEntries} runs on a worker. */
  private static final class Load {
    private final Request request;
    private final long[] walPositions;
    private final List<LogEntry> cachedEntries;
    private final List<LogEntry> entries = new ArrayList<>();
    private boolean isReclaimed;
    private int sentCount;
    private long walBytes;

    /** Cached entries are included, or a busy group would evict them before their turn came. */
    Load(Request request, int maxEntries) {
      this.request = request;
      RaftLog log = request.replica.getLog();
      long firstIndex = request.catchUp.getFirstIndex();
      boolean isCompacted = firstIndex <= log.getCompactedIndex();
      long uncachedCount = log.getFirstCachedIndex() - firstIndex;
      walPositions = new long[isCompacted ? 0 : Math.clamp(uncachedCount, 0, maxEntries)];
      Arrays.setAll(walPositions, i -> log.getWalPosition(firstIndex + i));
      cachedEntries =
          isCompacted || uncachedCount > maxEntries
              ? List.of()
              : log.getCachedEntries(firstIndex + walPositions.length, MAX_BATCH_BYTES);
      if (firstIndex + walPositions.length + cachedEntries.size() > log.getLastIndex()) {
        // Otherwise the entries that arrive during this batch would need another, without end.
        log.suspendEviction();
      }
    }

    /**
     * Reads entries until they exceed {@code maxBytes}, and returns what is left of that budget.
     */
    long readEntries(WriteAheadLog wal, long maxBytes) {
      long remainingBytes = maxBytes;
      int entryCount = walPositions.length + cachedEntries.size();
      for (int i = 0; i < entryCount && remainingBytes > 0; i++) {
        LogEntry entry =
            i < walPositions.length
                ? GroupJournal.readEntry(wal, walPositions[i])
                : cachedEntries.get(i - walPositions.length);
        if (entry == null) {
          isReclaimed = true;
          break;
        }
        entries.add(entry);
        remainingBytes -= entry.payload().length;
        walBytes += i < walPositions.length ? entry.payload().length : 0;
      }
      return remainingBytes;
    }

    void addTo(MessageBatch batch) {
      RaftMessage append = entries.isEmpty() ? null : request.catchUp.createAppend(entries);
      if (append != null) {
        batch.addMessage(request.replica.getGroupId(), append);
        sentCount = entries.size();
      }
    }

    void finish(boolean isDelivered) {
      CatchUp catchUp = request.catchUp;
      request.replica.updateRaft(
          _ -> {
            request.replica.getLog().resumeEviction();
            if (isReclaimed) {
              request.replica.getLog().compactThrough(catchUp.getFirstIndex() + entries.size());
            }
            if (isDelivered) {
              catchUp.finishWithEntries(sentCount);
            } else {
              catchUp.finish();
            }
          });
    }
  }
}
