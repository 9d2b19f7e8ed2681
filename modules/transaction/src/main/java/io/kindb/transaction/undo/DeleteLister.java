package io.kindb.transaction.undo;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Merges the deletes of all partitions, from the newest. It holds two responses of each at most.
 * The roots of a delete that exceed a response are read when it is their turn, a page at a time.
 */
final class DeleteLister {
  static final TransactionId MAX_ID = new TransactionId(Long.MAX_VALUE, 0);

  private static final int MAX_ROUND_BYTES = 8 << 20;
  private static final int ROUND_BUDGET_DIVISOR = 128;

  /** A leader decodes whole pages for each request, so this bounds its memory. */
  private static final int REQUESTS_PER_NODE = 11;

  private static final int MAX_REQUEST_WINDOW = 512;

  private static final int MIN_RESPONSE_BYTES = 1 << 10;
  private static final int MAX_RESULT_COUNT = 1_024;

  private static final class Cursor {
    final int partitionId;
    final ArrayDeque<DeleteSummary> deletes = new ArrayDeque<>();
    final Map<TransactionId, Integer> omittedRootCountsById = new HashMap<>(0);
    TransactionId maxId;
    int lastResponseCount;
    boolean hasMore = true;

    Cursor(int partitionId, TransactionId maxId) {
      this.partitionId = partitionId;
      this.maxId = maxId;
    }
  }

  /**
   * The roots of a delete that one partition has still to send.
   *
   * @param delete the sums of all partitions
   */
  private record UnreadRoots(
      DeleteSummary delete, int partitionId, long afterPageId, int rootCount) {}

  private final Gateway gateway;
  private final List<Cursor> cursors;
  private final int roundBytes;
  private final ArrayDeque<UnreadRoots> unreadRoots = new ArrayDeque<>();

  /** Some partition lacks the pages of the earlier deletes. */
  private long startTimestamp;

  /** Lists the deletes up to {@code maxId}. */
  DeleteLister(Gateway gateway, TransactionId maxId) {
    this.gateway = gateway;
    cursors =
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            .mapToObj(partitionId -> new Cursor(partitionId, maxId))
            .toList();
    long budgetBytes = gateway.loop().getMemoryBudget().getCapacityBytes();
    roundBytes = (int) Math.min(MAX_ROUND_BYTES, budgetBytes / ROUND_BUDGET_DIVISOR);
  }

  static int computeRequestWindow(Gateway gateway) {
    int nodeCount = Math.max(3, gateway.cluster().getMemberIds().size());
    return Math.min(REQUESTS_PER_NODE * nodeCount, MAX_REQUEST_WINDOW);
  }

  static TransactionId computePredecessor(TransactionId id) {
    return id.origin() == 0
        ? new TransactionId(id.timestamp() - 1, Integer.MAX_VALUE)
        : new TransactionId(id.timestamp(), id.origin() - 1);
  }

  /**
   * Yields the next deletes, or an empty list at the end. A delete with many roots appears several
   * times in a row, with the same sums and a part of its roots each.
   */
  Promise<List<DeleteSummary>> fetchDeletes() {
    EventLoop loop = gateway.loop();
    return loop.getMemoryBudget()
        .createReservation(MemoryClass.READS)
        .runWithSize(
            loop,
            roundBytes,
            /* waitCheck= */ null,
            () -> unreadRoots.isEmpty() ? readSummaries() : readRoots(unreadRoots.remove()));
  }

  private Promise<List<DeleteSummary>> readRoots(UnreadRoots unread) {
    DeleteSummary delete = unread.delete;
    var request =
        new PartitionRequest.ReadDeletePages(
            delete.deleteId(), unread.afterPageId, delete.tableIds(), DeletePage.MAX_BYTES);
    return gateway
        .router()
        .sendOrRefuse(unread.partitionId, request)
        .map(
            response -> {
              var parts = new ArrayList<>(List.of(delete));
              int remainingCount = unread.rootCount;
              for (DeletePage page : response.pages()) {
                parts.add(delete.withRoots(page.roleId(), page.roots()));
                remainingCount -= page.roots().size();
              }
              if (remainingCount > 0 && response.hasMore()) {
                unreadRoots.addFirst(
                    new UnreadRoots(
                        delete,
                        unread.partitionId,
                        response.pages().getLast().pageId(),
                        remainingCount));
              }
              return parts;
            });
  }

  private Promise<List<DeleteSummary>> readSummaries() {
    boolean needsRound =
        cursors.stream().anyMatch(cursor -> cursor.hasMore && cursor.deletes.isEmpty());
    List<Cursor> depleted =
        cursors.stream()
            .filter(
                cursor ->
                    needsRound
                        && cursor.hasMore
                        && cursor.deletes.size() <= cursor.lastResponseCount / 2)
            .toList();
    return Parallel.forEach(depleted, computeRequestWindow(gateway), this::fillCursor)
        .map(_ -> mergeCursors());
  }

  private Promise<Unit> fillCursor(Cursor cursor) {
    var request =
        new PartitionRequest.ListDeletes(
            cursor.maxId,
            Math.max(MIN_RESPONSE_BYTES, roundBytes / cursors.size()),
            /* limitsRoots= */ true);
    return gateway
        .router()
        .sendOrRefuse(cursor.partitionId, request)
        .map(
            response -> {
              startTimestamp = Math.max(startTimestamp, response.startTimestamp());
              cursor.deletes.addAll(response.deletes());
              response
                  .omittedRoots()
                  .forEach(
                      roots ->
                          cursor.omittedRootCountsById.put(roots.deleteId(), roots.rootCount()));
              cursor.lastResponseCount = response.deletes().size();
              cursor.hasMore = response.hasMore();
              if (cursor.hasMore) {
                cursor.maxId = computePredecessor(response.deletes().getLast().deleteId());
              }
              return Unit.VALUE;
            });
  }

  private List<DeleteSummary> mergeCursors() {
    Function<Cursor, TransactionId> firstId = cursor -> cursor.deletes.getFirst().deleteId();
    var queue = new PriorityQueue<>(Comparator.comparing(firstId).reversed());
    cursors.stream().filter(cursor -> !cursor.deletes.isEmpty()).forEach(queue::add);
    var deletes = new ArrayList<DeleteSummary>();
    boolean needsRound = false;
    while (!needsRound
        && unreadRoots.isEmpty()
        && !queue.isEmpty()
        && deletes.size() < MAX_RESULT_COUNT) {
      TransactionId id = firstId.apply(queue.element());
      if (id.timestamp() < startTimestamp) {
        break;
      }
      var parts = new ArrayList<DeleteSummary>(2);
      var rootCountsByPartitionId = new TreeMap<Integer, Integer>();
      while (!queue.isEmpty() && firstId.apply(queue.element()).equals(id)) {
        Cursor cursor = queue.remove();
        parts.add(cursor.deletes.remove());
        Integer rootCount = cursor.omittedRootCountsById.remove(id);
        if (rootCount != null) {
          rootCountsByPartitionId.put(cursor.partitionId, rootCount);
        }
        if (cursor.deletes.isEmpty()) {
          needsRound |= cursor.hasMore;
        } else {
          queue.add(cursor);
        }
      }
      deletes.add(DeleteSummary.mergeParts(parts));
      DeleteSummary sums = deletes.getLast().withRoots(/* newRoleId= */ 0, List.of());
      rootCountsByPartitionId.forEach(
          (partitionId, rootCount) ->
              unreadRoots.add(new UnreadRoots(sums, partitionId, /* afterPageId= */ 0, rootCount)));
    }
    return deletes;
  }
}
