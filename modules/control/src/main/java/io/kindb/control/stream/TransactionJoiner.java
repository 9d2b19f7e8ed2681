package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.control.stream.JoinPlanner.Range;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps foreign keys valid (L6) when a delayed row is released before its children, because a write
 * needs its key, its table changes, or too many rows are delayed. Transactions wait in a spool
 * until the {@link JoinPlanner} has decided them. Those of a range are then sent as one {@link
 * JoinedTransaction}, and the others as they are.
 *
 * <p>Invariant: nothing but the log ends a wait, and no LSN is reported within a range. So this
 * state need not survive its reader.
 */
final class TransactionJoiner {
  private final EventLoop loop;
  private final @Nullable JoinPlanner planner;
  private final boolean isEnabled;
  private final Supplier<TemporaryFile> fileFactory;
  private final long startLsn;
  private final Consumer<Range> rangeListener;
  private @Nullable ChangeSpool spool;
  private @Nullable JoinedTransaction joined;
  private boolean isClosed;
  private long lastCommitLsn;
  private long undecidedLsn = JoinPlanner.NO_LSN;

  /**
   * Drops the transactions that have committed below {@code startLsn}, and the empty ones. {@code
   * rangeListener} gets each range before the consumer does.
   */
  TransactionJoiner(
      EventLoop loop,
      @Nullable JoinPlanner planner,
      boolean isEnabled,
      Supplier<TemporaryFile> fileFactory,
      long startLsn,
      Consumer<Range> rangeListener) {
    this.loop = loop;
    this.planner = planner;
    this.isEnabled = isEnabled;
    this.fileFactory = fileFactory;
    this.startLsn = startLsn;
    this.rangeListener = rangeListener;
  }

  boolean isWaiting() {
    return spool != null;
  }

  long getHeapBytes() {
    return spool == null ? 0 : ChangeSpool.MAX_BUFFER_BYTES + PagedLists.CACHE_BYTES;
  }

  /** Passes to {@code consumer} what can be sent after {@code transaction}. */
  Promise<Unit> addTransaction(
      DecodedTransaction transaction, Function<DecodedTransaction, Promise<Unit>> consumer) {
    if (planner == null) {
      return sendTransaction(transaction, consumer);
    }
    // A consumer that restarts from the LSN of a change lacks its whole range. One that restarts
    // between two transactions has got the earlier ones, perhaps with other options.
    if (lastCommitLsn < startLsn && startLsn < transaction.source().beginLsn()) {
      planner.forgetTransactions();
      closeSpool();
    }
    lastCommitLsn = transaction.source().commitLsn();
    return planner.addTransaction(transaction).then(_ -> passTransaction(transaction, consumer));
  }

  void close() {
    isClosed = true;
    closeSpool();
  }

  private TemporaryFile createFile() {
    if (isClosed) {
      throw ChangeMerger.createEndedError();
    }
    return fileFactory.get();
  }

  private void closeSpool() {
    closeJoined();
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }

  private Promise<Unit> passTransaction(
      DecodedTransaction transaction, Function<DecodedTransaction, Promise<Unit>> consumer) {
    if (!isEnabled) {
      requireNonNull(planner).forgetTransactions();
    }
    long previousLsn = undecidedLsn;
    undecidedLsn = requireNonNull(planner).findUndecidedLsn();
    if (spool == null) {
      if (undecidedLsn == JoinPlanner.NO_LSN) {
        return sendTransaction(transaction, consumer);
      }
      spool = new ChangeSpool(loop, createFile());
    }
    ChangeSpool queue = spool;
    return (transaction.isEmpty() ? Promise.done() : queue.addTransaction(transaction))
        .then(
            _ ->
                undecidedLsn == previousLsn
                    ? Promise.done()
                    : Promise.repeatWhile(() -> sendFirstPart(queue, consumer)));
  }

  private Promise<Unit> sendTransaction(
      DecodedTransaction transaction, Function<DecodedTransaction, Promise<Unit>> consumer) {
    return transaction.isEmpty() || transaction.source().commitLsn() < startLsn
        ? Promise.done()
        : consumer.apply(transaction);
  }

  /** Yields false if no transaction in {@code queue} is decided. */
  private Promise<Boolean> sendFirstPart(
      ChangeSpool queue, Function<DecodedTransaction, Promise<Unit>> consumer) {
    if (queue.isEmpty()) {
      closeSpool();
      return Promise.of(false);
    }
    return queue
        .readFirstPart()
        .then(
            part -> {
              if (part.source().beginLsn() >= undecidedLsn) {
                return Promise.of(false);
              }
              queue.removeFirstPart(part);
              Range range = requireNonNull(planner).findRange(part.source().beginLsn());
              return (range == null
                      ? sendTransaction(part.toTransaction(), consumer)
                      : joinPart(queue, part, range, consumer))
                  .map(_ -> true);
            });
  }

  private Promise<Unit> joinPart(
      ChangeSpool queue,
      ChangeSpool.Part part,
      Range range,
      Function<DecodedTransaction, Promise<Unit>> consumer) {
    boolean isLast = !part.isContinued() && part.source().commitLsn() == range.commitLsn();
    if (isLast) {
      rangeListener.accept(range);
    }
    if (range.commitLsn() < startLsn) {
      return Promise.done();
    }
    if (joined == null) {
      joined = new JoinedTransaction(loop, queue, createFile(), range);
    }
    JoinedTransaction current = joined;
    return current
        .addPart(part)
        .then(
            _ ->
                isLast
                    ? current
                        .sendParts(part.source().timestamp(), consumer)
                        .andFinally(this::closeJoined)
                    : Promise.done());
  }

  private void closeJoined() {
    if (joined != null) {
      joined.close();
      joined = null;
    }
  }
}
