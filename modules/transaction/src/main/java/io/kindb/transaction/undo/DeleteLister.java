package io.kindb.transaction.undo;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Merges the deletes of all partitions, from the newest. It holds two responses of each at most.
 */
final class DeleteLister {
  private static final int BYTES_PER_ROUND = 2 << 20;
  private static final int MIN_RESPONSE_BYTES = 1 << 10;
  private static final int MAX_RESULT_COUNT = 1_024;

  private static final class Cursor {
    final int partitionId;
    final ArrayDeque<DeleteSummary> deletes = new ArrayDeque<>();
    TransactionId maxId = new TransactionId(Long.MAX_VALUE, 0);
    int lastResponseCount;
    boolean hasMore = true;

    Cursor(int partitionId) {
      this.partitionId = partitionId;
    }
  }

  private final Gateway gateway;
  private final List<Cursor> cursors;

  /** Some partition lacks the pages of the earlier deletes. */
  private long startTimestamp;

  DeleteLister(Gateway gateway) {
    this.gateway = gateway;
    cursors =
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            .mapToObj(Cursor::new)
            .toList();
  }

  /** Yields the next deletes, or an empty list at the end. */
  Promise<List<DeleteSummary>> fetchDeletes() {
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
    return Parallel.forEach(depleted, this::fillCursor).map(_ -> mergeCursors());
  }

  private Promise<Unit> fillCursor(Cursor cursor) {
    var request =
        new PartitionRequest.ListDeletes(
            cursor.maxId, Math.max(MIN_RESPONSE_BYTES, BYTES_PER_ROUND / cursors.size()));
    return gateway
        .router()
        .sendOrRefuse(cursor.partitionId, request)
        .map(
            response -> {
              startTimestamp = Math.max(startTimestamp, response.startTimestamp());
              cursor.deletes.addAll(response.deletes());
              cursor.lastResponseCount = response.deletes().size();
              cursor.hasMore = response.hasMore();
              if (cursor.hasMore) {
                TransactionId id = response.deletes().getLast().deleteId();
                cursor.maxId =
                    id.origin() == 0
                        ? new TransactionId(id.timestamp() - 1, Integer.MAX_VALUE)
                        : new TransactionId(id.timestamp(), id.origin() - 1);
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
    while (!needsRound && !queue.isEmpty() && deletes.size() < MAX_RESULT_COUNT) {
      TransactionId id = firstId.apply(queue.element());
      if (id.timestamp() < startTimestamp) {
        break;
      }
      var parts = new ArrayList<DeleteSummary>(2);
      while (!queue.isEmpty() && firstId.apply(queue.element()).equals(id)) {
        Cursor cursor = queue.remove();
        parts.add(cursor.deletes.remove());
        if (cursor.deletes.isEmpty()) {
          needsRound |= cursor.hasMore;
        } else {
          queue.add(cursor);
        }
      }
      deletes.add(DeleteSummary.mergeParts(parts));
    }
    return deletes;
  }
}
