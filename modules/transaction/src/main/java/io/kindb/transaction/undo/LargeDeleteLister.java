package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the deletes of at least {@code minRowCount} rows, and some smaller ones, from the newest.
 * Each partition reports only the deletes of which it has {@code minRowCount / (2 *
 * partitionCount)} rows. The omitted parts of a delete are then less than half of {@code
 * minRowCount}, so it is a <i>candidate</i> only if its reported parts are more than half. A {@link
 * DeleteLister} reads those.
 */
final class LargeDeleteLister {
  /** A lower limit would omit few deletes. */
  private static final int MIN_PARTITION_ROW_COUNT = 4;

  /** A partition that is this far ahead of the others is not asked. */
  private static final int MAX_BUFFERED_PART_COUNT = 16;

  /** About that many summaries. */
  private static final int RESPONSE_BYTES = 4 << 10;

  private record Part(TransactionId deleteId, long rowCount) {}

  private static final class Cursor {
    final int partitionId;
    final ArrayDeque<Part> parts = new ArrayDeque<>(0);

    /** Null at the end. */
    @Nullable TransactionId maxId = DeleteLister.MAX_ID;

    Cursor(int partitionId) {
      this.partitionId = partitionId;
    }
  }

  private final Gateway gateway;
  private final long minRowCount;
  private final List<Cursor> cursors;
  private final ArrayDeque<TransactionId> candidateIds = new ArrayDeque<>();

  /** Reads the first of {@link #candidateIds}. */
  private @Nullable DeleteLister candidateLister;

  /** Requires {@link #isUsefulFor}. */
  LargeDeleteLister(Gateway gateway, long minRowCount) {
    this.gateway = gateway;
    this.minRowCount = minRowCount;
    cursors =
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            .mapToObj(Cursor::new)
            .toList();
  }

  static boolean isUsefulFor(Gateway gateway, long minRowCount) {
    return computePartitionRowCount(gateway, minRowCount) >= MIN_PARTITION_ROW_COUNT;
  }

  /** As {@link DeleteLister#fetchDeletes}. {@code cancellationCheck} runs before each round. */
  Promise<List<DeleteSummary>> fetchDeletes(Runnable cancellationCheck) {
    return Promise.repeatUntilPresent(
        () -> {
          cancellationCheck.run();
          if (!candidateIds.isEmpty()) {
            return readCandidate().map(parts -> Optional.of(parts).filter(_ -> !parts.isEmpty()));
          }
          List<Cursor> depleted =
              cursors.stream()
                  .filter(
                      cursor ->
                          cursor.maxId != null && cursor.parts.size() < MAX_BUFFERED_PART_COUNT)
                  .toList();
          return depleted.isEmpty()
              ? Promise.of(Optional.of(List.<DeleteSummary>of()))
              : Parallel.forEach(
                      depleted, DeleteLister.computeRequestWindow(gateway), this::fillCursor)
                  .map(
                      _ -> {
                        selectCandidates();
                        return Optional.empty();
                      });
        });
  }

  private static long computePartitionRowCount(Gateway gateway, long minRowCount) {
    return minRowCount / (2L * gateway.getLatestSchema().getPartitionCount());
  }

  private Promise<List<DeleteSummary>> readCandidate() {
    TransactionId id = candidateIds.element();
    if (candidateLister == null) {
      candidateLister = new DeleteLister(gateway, id);
    }
    return candidateLister
        .fetchDeletes()
        .map(
            deletes -> {
              List<DeleteSummary> parts =
                  deletes.stream().filter(part -> part.deleteId().equals(id)).toList();
              if (deletes.isEmpty() || parts.size() < deletes.size()) {
                candidateIds.remove();
                candidateLister = null;
              }
              return parts;
            });
  }

  private Promise<Unit> fillCursor(Cursor cursor) {
    var request =
        new PartitionRequest.ListDeletes(
            requireNonNull(cursor.maxId),
            RESPONSE_BYTES,
            /* limitsRoots= */ true,
            computePartitionRowCount(gateway, minRowCount));
    return gateway
        .router()
        .sendOrRefuse(cursor.partitionId, request)
        .map(
            response -> {
              response
                  .deletes()
                  .forEach(part -> cursor.parts.add(new Part(part.deleteId(), part.rowCount())));
              cursor.maxId =
                  response.hasMore()
                      ? DeleteLister.computePredecessor(response.deletes().getLast().deleteId())
                      : null;
              return Unit.VALUE;
            });
  }

  /** Decides the deletes that every partition has passed. */
  private void selectCandidates() {
    TransactionId maxUnreadId =
        cursors.stream()
            .flatMap(cursor -> Stream.ofNullable(cursor.maxId))
            .max(Comparator.naturalOrder())
            .orElse(new TransactionId(0, 0));
    var rowCountsById = new TreeMap<TransactionId, Long>(Comparator.reverseOrder());
    for (Cursor cursor : cursors) {
      while (!cursor.parts.isEmpty()
          && cursor.parts.element().deleteId.compareTo(maxUnreadId) > 0) {
        Part part = cursor.parts.remove();
        rowCountsById.merge(part.deleteId, part.rowCount, Long::sum);
      }
    }
    rowCountsById.forEach(
        (id, rowCount) -> {
          if (rowCount > minRowCount / 2) {
            candidateIds.add(id);
          }
        });
  }
}
