package io.kindb.control.stream;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One session's use of a slot.
 *
 * <p>Invariant: the holds advance only to a stored position, and a position is stored only after
 * the consumer has confirmed its LSN. So every unconfirmed transaction can be decoded again, on any
 * node. No position or confirmed LSN within a joined transaction is stored.
 */
public final class SlotReader {
  private static final long HOLD_ADVANCE_INTERVAL_MILLIS = 10_000;
  private static final int MAX_UNCONFIRMED_POSITION_COUNT = 10_000;

  /** A position with more delayed deletes is not stored, so the holds wait for their cascade. */
  private static final long MAX_POSITION_BYTES = 512 << 10;

  /** Limits the writes, and the memory, of the positions that have delayed deletes. */
  private static final long POSITION_BYTES_PER_MILLI = 32;

  private static final long MAX_UNCONFIRMED_BYTES = 2 << 20;

  private final SlotStore store;
  private final SlotHold hold;
  private final ReplicationSlot acquired;
  private final long startLsn;
  private final ChangeMerger merger;
  private final ChangeDecoder decoder;
  private final TransactionJoiner joiner;
  private final ArrayDeque<StreamPosition> unconfirmedPositions = new ArrayDeque<>();
  private final ArrayDeque<JoinPlanner.Range> unconfirmedRanges = new ArrayDeque<>();
  private StreamPosition confirmedPosition;
  private long confirmedLsn;

  /** No transaction at or above this LSN has been passed to the consumer. */
  private long decodedLsn;

  /**
   * The highest report of the consumer, up to {@link #startLsn}. It may precede the decoding, and a
   * subscriber that fails at its first transaction does not repeat it.
   */
  private long reportedLsn;

  private long nextAdvanceMillis;
  private long lastPositionMillis;
  private long unconfirmedBytes;

  SlotReader(
      SlotStore store,
      SlotHold hold,
      ReplicationSlot acquired,
      List<String> publicationNames,
      long requestedLsn,
      boolean joinsTransactions,
      Supplier<TemporaryFile> fileFactory) {
    this.store = store;
    this.hold = hold;
    this.acquired = acquired;
    confirmedPosition = acquired.position();
    confirmedLsn = acquired.confirmedLsn();
    startLsn = Math.max(requestedLsn, confirmedLsn);
    merger = new ChangeMerger(hold, confirmedPosition);
    decoder = new ChangeDecoder(hold, acquired, publicationNames, startLsn, merger::checkOpen);
    joiner =
        new TransactionJoiner(
            hold.gateway().loop(),
            decoder.createJoinPlanner(),
            joinsTransactions,
            fileFactory,
            startLsn,
            this::recordRange);
  }

  /** Returns the LSN below which no commit is sent again. */
  public long getConfirmedLsn() {
    return confirmedLsn;
  }

  /**
   * Passes the next transactions, which may be none, to {@code consumer} in turn. Yields an LSN
   * that is above their commits, and below all later transactions.
   */
  public Promise<Long> readTransactions(Function<DecodedTransaction, Promise<Unit>> consumer) {
    return merger
        .readTransactions(Long.MAX_VALUE)
        .then(
            transactions ->
                Parallel.forEach(
                    transactions, 1, transaction -> passTransaction(transaction, consumer)))
        .handle(_ -> Promise.of(recordPosition()), this::recordIfLost);
  }

  private Promise<Unit> passTransaction(
      LoggedTransaction transaction, Function<DecodedTransaction, Promise<Unit>> consumer) {
    return decoder
        .decodeTransaction(transaction)
        .then(
            decoded -> {
              merger.checkOpen();
              return joiner.addTransaction(decoded, part -> passPart(part, consumer));
            })
        .map(
            unit -> {
              if (!joiner.isWaiting()) {
                decodedLsn = transaction.getEndLsn();
              }
              return unit;
            });
  }

  private Promise<Unit> passPart(
      DecodedTransaction part, Function<DecodedTransaction, Promise<Unit>> consumer) {
    if (!part.isContinued()) {
      decodedLsn = part.source().getEndLsn();
    }
    return acquired.isTableCopy()
        ? consumer.apply(createEmptyPredecessor(part.source())).then(_ -> consumer.apply(part))
        : consumer.apply(part);
  }

  /**
   * A table's copy ends with its first commit at or above the position of the main slot, which then
   * supplies all later commits. That commit must have no changes, since the main slot may send them
   * in a {@link JoinedTransaction} with a later commit.
   */
  private static DecodedTransaction createEmptyPredecessor(LoggedTransaction next) {
    long lsn = next.beginLsn() - 1;
    return new DecodedTransaction(
        new LoggedTransaction(next.timestamp(), lsn, lsn, List.of()),
        List.of(),
        List.of(),
        /* isContinued= */ false);
  }

  private long recordPosition() {
    merger.setDecoderBytes(decoder.getHeapBytes() + joiner.getHeapBytes());
    StreamPosition position = merger.getPosition();
    if (!joiner.isWaiting()) {
      decodedLsn = position.lsn();
    }
    long nowMillis = hold.gateway().loop().getMonotonicMillis();
    long maxBytes =
        Math.min(MAX_POSITION_BYTES, (nowMillis - lastPositionMillis) * POSITION_BYTES_PER_MILLI);
    if (decoder.getDelayedBytes() <= maxBytes) {
      lastPositionMillis = nowMillis;
      if (unconfirmedPositions.size() == MAX_UNCONFIRMED_POSITION_COUNT
          || unconfirmedBytes > MAX_UNCONFIRMED_BYTES) {
        unconfirmedBytes -= unconfirmedPositions.removeLast().computeDelayedBytes();
      }
      unconfirmedPositions.add(
          new StreamPosition(
              position.timestamp(),
              position.lsn(),
              decoder.getCatalogVersion(),
              decoder.listDelayedDeletes()));
      unconfirmedBytes += unconfirmedPositions.getLast().computeDelayedBytes();
    }
    return decodedLsn;
  }

  /** At the limit, {@code range} extends the last range, which only delays a confirmation. */
  private void recordRange(JoinPlanner.Range range) {
    long beginLsn =
        unconfirmedRanges.size() == MAX_UNCONFIRMED_POSITION_COUNT
            ? unconfirmedRanges.removeLast().beginLsn()
            : range.beginLsn();
    unconfirmedRanges.add(new JoinPlanner.Range(beginLsn, range.commitLsn()));
    discardPositions(range);
  }

  private void discardPositions(JoinPlanner.Range range) {
    for (Iterator<StreamPosition> positions = unconfirmedPositions.descendingIterator();
        positions.hasNext(); ) {
      StreamPosition position = positions.next();
      if (position.lsn() < range.beginLsn()) {
        return;
      }
      if (range.containsLsn(position.lsn())) {
        positions.remove();
        unconfirmedBytes -= position.computeDelayedBytes();
      }
    }
  }

  private Promise<Long> recordIfLost(RuntimeException failure) {
    Promise<Unit> recorded =
        SlotHold.isLost(failure)
            ? store
                .updateSlot(acquired, slot -> slot.withState(ReplicationSlot.State.LOST))
                .then(_ -> hold.release())
            : Promise.done();
    return recorded.then(_ -> Promise.failed(failure));
  }

  /**
   * States that the consumer no longer needs the transactions that committed below {@code lsn}. If
   * that is the end of a transaction, the position stays before it, since the consumer may restart
   * from the LSN of its last change.
   *
   * <p>An LSN within a joined transaction counts as its begin. A subscriber reports such LSNs, and
   * after a reconnection it may end a table's copy at the confirmed one.
   */
  public void confirmLsn(long lsn) {
    reportedLsn = Math.max(reportedLsn, Math.min(lsn, startLsn));
    long flushedLsn = Math.min(lsn, decodedLsn);
    while (!unconfirmedRanges.isEmpty() && unconfirmedRanges.getFirst().commitLsn() < flushedLsn) {
      unconfirmedRanges.removeFirst();
    }
    if (!unconfirmedRanges.isEmpty()) {
      flushedLsn = Math.min(flushedLsn, unconfirmedRanges.getFirst().beginLsn());
    }
    confirmedLsn = Math.max(confirmedLsn, flushedLsn);
    while (!unconfirmedPositions.isEmpty()
        && unconfirmedPositions.getFirst().lsn() < confirmedLsn) {
      confirmedPosition = unconfirmedPositions.removeFirst();
      unconfirmedBytes -= confirmedPosition.computeDelayedBytes();
    }
  }

  /**
   * Stores the confirmed position. Fails if the slot was dropped, or acquired by another session.
   */
  public Promise<Unit> storePosition() {
    confirmLsn(reportedLsn);
    return store
        .updateSlot(acquired, this::applyPosition)
        .map(
            slot -> {
              EventLoop loop = hold.gateway().loop();
              if (loop.getMonotonicMillis() >= nextAdvanceMillis) {
                nextAdvanceMillis = loop.getMonotonicMillis() + HOLD_ADVANCE_INTERVAL_MILLIS;
                // A group that misses this advance gets the next.
                hold.advance(slot.position().timestamp());
              }
              return Unit.VALUE;
            });
  }

  /**
   * Ends all reads, stores the confirmed position, and releases the slot unless it is temporary.
   */
  public Promise<Unit> close() {
    merger.close();
    joiner.close();
    confirmLsn(reportedLsn);
    return store
        .updateSlot(
            acquired,
            slot -> applyPosition(slot).withOwner(slot.isTemporary() ? slot.owner() : null))
        .map(_ -> Unit.VALUE);
  }

  private ReplicationSlot applyPosition(ReplicationSlot slot) {
    return confirmedLsn > slot.confirmedLsn()
            && confirmedPosition.timestamp() >= slot.position().timestamp()
        ? slot.withPosition(confirmedPosition, confirmedLsn, null)
        : slot;
  }
}
