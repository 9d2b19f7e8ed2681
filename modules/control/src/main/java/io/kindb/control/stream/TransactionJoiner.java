package io.kindb.control.stream;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps foreign keys valid (L6) when a delayed row is released before its children, because a write
 * needs its key, its table changes, or too many rows are delayed. The stream then waits for the
 * row's cascade, and sends all transactions up to that cascade's end as one {@link
 * JoinedTransaction}.
 *
 * <p>That ends early if it is full, or before a transaction that it cannot take. So it does before
 * the snapshot of a new slot, since a subscriber that has copied a table there would apply the
 * earlier changes again.
 *
 * <p>Invariant: no position is stored, and no LSN reported, within the waiting transactions. So
 * this state need not survive its reader.
 */
final class TransactionJoiner {
  private final EventLoop loop;
  private final Supplier<ChangeSpool> spoolFactory;
  private final long startLsn;
  private @Nullable JoinedTransaction joined;
  private boolean excludesNewSnapshots;

  /** Drops the transactions that have committed below {@code startLsn}, and the empty ones. */
  TransactionJoiner(
      EventLoop loop, Supplier<ChangeSpool> spoolFactory, StreamPosition start, long startLsn) {
    this.loop = loop;
    this.spoolFactory = spoolFactory;
    this.startLsn = startLsn;
    excludesNewSnapshots = start.excludesNewSnapshots();
  }

  boolean isWaiting() {
    return joined != null;
  }

  long getHeapBytes() {
    return joined == null ? 0 : joined.estimateHeapBytes();
  }

  /** See {@link StreamPosition#excludesNewSnapshots}. */
  boolean excludesNewSnapshots() {
    return excludesNewSnapshots;
  }

  void setSlotCreationRunning(boolean isRunning) {
    excludesNewSnapshots = !isRunning;
  }

  /**
   * Passes to {@code consumer} what can be sent after {@code transaction}.
   *
   * @param hasEarlyRelease whether it has a row whose children may follow later
   * @param leavesOrphans whether a row may lack its parent after it
   */
  Promise<Unit> addTransaction(
      DecodedTransaction transaction,
      boolean hasEarlyRelease,
      boolean leavesOrphans,
      Function<DecodedTransaction, Promise<Unit>> consumer) {
    JoinedTransaction current = joined;
    // A consumer that restarts from the LSN of a change lacks the whole joined transaction. One
    // that restarts between two transactions has got the earlier ones from an earlier release.
    if (current != null
        && (!excludesNewSnapshots
            || !current.canAdd(transaction)
            || (current.getCommitLsn() < startLsn && startLsn < transaction.source().beginLsn()))) {
      return sendJoined(current, consumer)
          .then(_ -> addTransaction(transaction, hasEarlyRelease, leavesOrphans, consumer));
    }
    if (current == null) {
      if (transaction.isEmpty()) {
        return Promise.done();
      }
      if (!hasEarlyRelease || !leavesOrphans || !excludesNewSnapshots) {
        return transaction.source().commitLsn() >= startLsn
            ? consumer.apply(transaction)
            : Promise.done();
      }
      current = new JoinedTransaction(loop, spoolFactory.get(), transaction.source());
      joined = current;
    }
    JoinedTransaction extended = current;
    return extended
        .addTransaction(transaction, hasEarlyRelease)
        .then(
            _ ->
                leavesOrphans && !extended.isFull()
                    ? Promise.done()
                    : sendJoined(extended, consumer));
  }

  void close() {
    if (joined != null) {
      joined.close();
    }
  }

  private Promise<Unit> sendJoined(
      JoinedTransaction transaction, Function<DecodedTransaction, Promise<Unit>> consumer) {
    Promise<Unit> sent =
        transaction.getCommitLsn() >= startLsn ? transaction.sendParts(consumer) : Promise.done();
    return sent.map(
        unit -> {
          transaction.close();
          joined = null;
          return unit;
        });
  }
}
