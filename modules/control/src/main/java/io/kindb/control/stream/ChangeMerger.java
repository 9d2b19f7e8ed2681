package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Merges the change logs of all partitions into whole transactions, by commit timestamp and id.
 *
 * <p>Invariant: a partition's buffer has all its unreturned changes up to its resolved timestamp. A
 * transaction is returned only when every partition is resolved up to it.
 */
final class ChangeMerger {
  private static final long MAX_BUFFER_BYTES = 64 << 20;
  private static final int MIN_PAGE_BYTES = 1 << 10;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int ROW_OVERHEAD_BYTES = 160;
  private static final int EVENT_OVERHEAD_BYTES = 48;
  private static final int READ_CONCURRENCY = 64;

  private static final int MAX_RESULT_COUNT = 512;
  private static final long MIN_POLL_INTERVAL_MILLIS = 100;

  /** Limits the requests for an idle log, in a cluster with many partitions. */
  private static final int POLLS_PER_MILLISECOND = 10;

  private static final long PENDING_VOTE_DELAY_MILLIS = 25;
  private static final Comparator<CommittedChange> COMMIT_ORDER =
      Comparator.comparingLong(CommittedChange::timestamp)
          .thenComparing(CommittedChange::transactionId);

  private static final class PartitionBuffer {
    final int partitionId;
    final ArrayDeque<CommittedChange> changes = new ArrayDeque<>(1);
    long resolvedTimestamp;
    long sizeBytes;

    /** Whether the next page may have a log entry above {@code MAX_PAGE_BYTES}. */
    boolean expectsLargeEntry;

    PartitionBuffer(int partitionId, long resolvedTimestamp) {
      this.partitionId = partitionId;
      this.resolvedTimestamp = resolvedTimestamp;
    }
  }

  private final SlotHold hold;
  private final EventLoop loop;
  private final MemoryReservation reservation;
  private final MemoryReservation decoderReservation;
  private final long targetBytes;
  private final int pageBytes;
  private final List<PartitionBuffer> buffers;
  private final TreeSet<PartitionBuffer> filledBuffers =
      new TreeSet<>(
          Comparator.<PartitionBuffer, CommittedChange>comparing(
                  buffer -> buffer.changes.getFirst(), COMMIT_ORDER)
              .thenComparingInt(buffer -> buffer.partitionId));
  private long sizeBytes;
  private long resolvedTimestamp;
  private long returnedTimestamp;
  private long lsn;

  /** A partition that is resolved up to this timestamp is not read again before the next poll. */
  private long pollTimestamp;

  private long nextPollMillis;
  private boolean hasBacklog;
  private boolean closed;

  ChangeMerger(SlotHold hold, StreamPosition start) {
    this.hold = hold;
    loop = hold.gateway().loop();
    reservation = loop.getMemoryBudget().createReservation(MemoryClass.WRITE_BUFFERS);
    decoderReservation = loop.getMemoryBudget().createReservation(MemoryClass.PREPARED);
    targetBytes = Math.min(MAX_BUFFER_BYTES, reservation.getLimitBytes() / 16);
    buffers =
        IntStream.rangeClosed(1, hold.gateway().getLatestSchema().getPartitionCount())
            .mapToObj(id -> new PartitionBuffer(id, start.timestamp()))
            .toList();
    pageBytes = Math.clamp(targetBytes / buffers.size() / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    resolvedTimestamp = start.timestamp();
    returnedTimestamp = start.timestamp();
    lsn = start.lsn();
  }

  /** Returns the position after the transactions that were yielded, without a decoder's state. */
  StreamPosition getPosition() {
    return new StreamPosition(returnedTimestamp, lsn, 0);
  }

  /**
   * Yields the next transactions up to {@code endTimestamp}. After one round of reads, there may be
   * none.
   */
  Promise<List<LoggedTransaction>> readTransactions(long endTimestamp) {
    Promise<Unit> ready =
        returnedTimestamp < resolvedTimestamp
            ? Slices.awaitNextIteration(loop)
            : awaitRound().then(_ -> readRound());
    return ready.map(_ -> takeTransactions(Math.min(endTimestamp, resolvedTimestamp)));
  }

  /** Counts memory of the stream's later stages, which cannot be refused. */
  void setDecoderBytes(long byteCount) {
    decoderReservation.forceResize(byteCount);
  }

  void close() {
    decoderReservation.close();
    closed = true;
    reservation.close();
  }

  void checkOpen() {
    if (closed) {
      throw createEndedError();
    }
  }

  static SqlException createEndedError() {
    return new SqlException(SqlState.QUERY_CANCELED, "the replication stream has ended");
  }

  private Promise<Unit> awaitRound() {
    if (resolvedTimestamp < pollTimestamp) {
      return hasBacklog ? Promise.done() : loop.sleep(PENDING_VOTE_DELAY_MILLIS);
    }
    return loop.sleep(Math.max(0, nextPollMillis - loop.getMonotonicMillis()))
        .map(
            unit -> {
              pollTimestamp = hold.gateway().clock().nextTimestamp();
              nextPollMillis =
                  loop.getMonotonicMillis()
                      + Math.max(MIN_POLL_INTERVAL_MILLIS, buffers.size() / POLLS_PER_MILLISECOND);
              return unit;
            });
  }

  /**
   * The size of a large log entry is unknown before it arrives, so those are read one at a time.
   */
  private Promise<Unit> readRound() {
    hasBacklog = false;
    List<PartitionBuffer> pending =
        buffers.stream()
            .filter(
                buffer -> buffer.resolvedTimestamp < pollTimestamp && buffer.sizeBytes < pageBytes)
            .sorted(Comparator.comparingLong(buffer -> buffer.resolvedTimestamp))
            .toList();
    Map<Boolean, List<PartitionBuffer>> groups =
        pending.stream().collect(Collectors.partitioningBy(buffer -> buffer.expectsLargeEntry));
    return Parallel.forEach(
            requireNonNull(groups.get(false)),
            READ_CONCURRENCY,
            buffer -> readPage(buffer, MAX_PAGE_BYTES))
        .then(
            _ ->
                Parallel.forEach(
                    requireNonNull(groups.get(true)),
                    1,
                    buffer -> readPage(buffer, /* maxEntryBytes= */ 0)))
        .map(
            unit -> {
              resolvedTimestamp =
                  buffers.stream()
                      .mapToLong(buffer -> buffer.resolvedTimestamp)
                      .min()
                      .orElseThrow();
              return unit;
            });
  }

  /** Without spare memory, only the partitions that hold the stream back are read. */
  private Promise<Unit> readPage(PartitionBuffer buffer, int maxEntryBytes) {
    checkOpen();
    long afterTimestamp = buffer.resolvedTimestamp;
    if (sizeBytes > targetBytes / 2 && afterTimestamp > resolvedTimestamp) {
      hasBacklog = true;
      return Promise.done();
    }
    return hold.readChanges(buffer.partitionId, afterTimestamp, pageBytes, maxEntryBytes)
        .map(
            page -> {
              checkOpen();
              if (page.isPresent() && buffer.resolvedTimestamp == afterTimestamp) {
                addPage(buffer, page.get());
              }
              return Unit.VALUE;
            });
  }

  private void addPage(PartitionBuffer buffer, PartitionResponse.Changes page) {
    hasBacklog |= page.hasMore();
    buffer.expectsLargeEntry =
        (page.hasMore() && page.resolvedTimestamp() == buffer.resolvedTimestamp)
            || page.changes().stream().anyMatch(change -> estimateBytes(change) > MAX_PAGE_BYTES);
    buffer.resolvedTimestamp = page.resolvedTimestamp();
    if (page.changes().isEmpty()) {
      return;
    }
    buffer.changes.addAll(page.changes());
    filledBuffers.add(buffer);
    page.changes().forEach(change -> addBytes(buffer, estimateBytes(change)));
    while (sizeBytes > targetBytes
        && getFirstTimestamp(filledBuffers.last()) > getFirstTimestamp(filledBuffers.first())) {
      discardChanges(filledBuffers.removeLast());
    }
    if (sizeBytes > targetBytes) {
      discardLaterChanges(buffer);
    }
    if (sizeBytes <= targetBytes) {
      // The stream's later stages may hold the free memory until it has advanced.
      reservation.forceResize(sizeBytes);
    } else if (!reservation.tryResize(sizeBytes)) {
      throw new SqlException(
              sizeBytes > reservation.getLimitBytes()
                  ? SqlState.PROGRAM_LIMIT_EXCEEDED
                  : SqlState.SERIALIZATION_FAILURE,
              "the node has no memory for %d bytes of the replication stream".formatted(sizeBytes))
          .withField(
              SqlException.Field.HINT,
              "The old and new rows of a transaction must fit in the write buffers of the consumer's node.");
    }
  }

  /**
   * A page has at least one log entry, so the pages of all partitions may not fit. The latest are
   * read again.
   */
  private void discardChanges(PartitionBuffer buffer) {
    hasBacklog = true;
    buffer.resolvedTimestamp = getFirstTimestamp(buffer) - 1;
    buffer.changes.clear();
    addBytes(buffer, -buffer.sizeBytes);
  }

  /**
   * Keeps only the changes at the first timestamp of {@code buffer}. A transaction in many
   * partitions begins all their pages, and each page may end with a different large one.
   */
  private void discardLaterChanges(PartitionBuffer buffer) {
    while (!buffer.changes.isEmpty()
        && buffer.changes.getLast().timestamp() > getFirstTimestamp(buffer)) {
      CommittedChange change = buffer.changes.removeLast();
      hasBacklog = true;
      buffer.resolvedTimestamp = change.timestamp() - 1;
      addBytes(buffer, -estimateBytes(change));
    }
  }

  private List<LoggedTransaction> takeTransactions(long endTimestamp) {
    var transactions = new ArrayList<LoggedTransaction>();
    returnedTimestamp = endTimestamp;
    while (!filledBuffers.isEmpty()
        && getFirstTimestamp(filledBuffers.first()) <= returnedTimestamp) {
      var changes = new ArrayList<CommittedChange>(1);
      do {
        changes.add(takeFirstChange());
      } while (!filledBuffers.isEmpty()
          && COMMIT_ORDER.compare(filledBuffers.first().changes.getFirst(), changes.getFirst())
              == 0);
      transactions.add(LoggedTransaction.create(changes, lsn));
      lsn = transactions.getLast().getEndLsn();
      if (transactions.size() == MAX_RESULT_COUNT) {
        returnedTimestamp = transactions.getLast().timestamp();
      }
    }
    lsn = Math.max(lsn, returnedTimestamp);
    if (transactions.isEmpty() && !closed) {
      reservation.forceResize(sizeBytes);
    }
    return transactions;
  }

  private CommittedChange takeFirstChange() {
    PartitionBuffer buffer = filledBuffers.removeFirst();
    CommittedChange change = buffer.changes.removeFirst();
    addBytes(buffer, -estimateBytes(change));
    if (!buffer.changes.isEmpty()) {
      filledBuffers.add(buffer);
    }
    return change;
  }

  private void addBytes(PartitionBuffer buffer, long byteCount) {
    buffer.sizeBytes += byteCount;
    sizeBytes += byteCount;
  }

  private static long getFirstTimestamp(PartitionBuffer buffer) {
    return buffer.changes.getFirst().timestamp();
  }

  private static long estimateBytes(CommittedChange change) {
    return change.computeSizeBytes()
        + (long) ROW_OVERHEAD_BYTES * change.rows().size()
        + (long) EVENT_OVERHEAD_BYTES * change.events().size();
  }
}
