package io.kindb.kvclient;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/**
 * Runs one event loop's large commits one at a time, oldest first, if together they would exceed
 * the partitions' budget for prepared writes: always those with very many participants, and all of
 * them for a while after a refusal. A refused attempt costs log entries in all participants, and
 * its prepared parts cause further refusals, so a random pause follows it.
 */
final class LargeCommitQueue {
  private record Waiter(TransactionId age, Promise<Unit> started) {}

  private static final int MAX_CONCURRENT_PARTICIPANT_COUNT = 512;
  private static final long SERIAL_PERIOD_MILLIS = 10_000;
  private static final int WRITES_PER_PAUSE_MILLI = 40;
  private static final int PARTICIPANTS_PER_PAUSE_MILLI = 4;

  /** Lets the refused statement queue again before a younger one starts. */
  private static final long MIN_PAUSE_MILLIS = 100;

  /** A partition keeps its budget's exemption for the oldest transaction for a longer time. */
  private static final long MAX_PAUSE_MILLIS = 2_000;

  private final EventLoop loop;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparing(Waiter::age));
  private long serialEndMillis = Long.MIN_VALUE;
  private boolean running;

  LargeCommitQueue(EventLoop loop) {
    this.loop = loop;
  }

  Promise<CommitOutcome> runAttempt(
      CommitRequest request, TransactionId age, Supplier<Promise<CommitOutcome>> attempt) {
    boolean wide = request.getParticipantCount() > MAX_CONCURRENT_PARTICIPANT_COUNT;
    if (!wide && !request.isLarge()) {
      return attempt.get();
    }
    boolean serial = wide || loop.getMonotonicMillis() < serialEndMillis;
    Promise<CommitOutcome> outcome =
        (serial ? awaitStart(age) : Promise.done()).then(_ -> attempt.get());
    outcome.onComplete(
        (result, _) -> {
          boolean refused =
              result instanceof CommitOutcome.Aborted aborted
                  && aborted.reason() == AbortReason.OVERLOADED;
          if (refused) {
            serialEndMillis = loop.getMonotonicMillis() + SERIAL_PERIOD_MILLIS;
          }
          if (serial) {
            loop.schedule(refused ? drawPauseMillis(request) : 0, this::startOldest);
          }
        });
    return outcome;
  }

  private Promise<Unit> awaitStart(TransactionId age) {
    var waiter = new Waiter(age, new Promise<>());
    waiters.add(waiter);
    if (!running) {
      startOldest();
    }
    return waiter.started;
  }

  private void startOldest() {
    Waiter oldest = waiters.poll();
    running = oldest != null;
    if (oldest != null) {
      oldest.started.complete(Unit.VALUE);
    }
  }

  private long drawPauseMillis(CommitRequest request) {
    long boundMillis =
        MIN_PAUSE_MILLIS
            + request.getWriteCount() / WRITES_PER_PAUSE_MILLI
            + request.getParticipantCount() / PARTICIPANTS_PER_PAUSE_MILLI;
    return loop.getRandom().nextLong(MIN_PAUSE_MILLIS, Math.min(boundMillis, MAX_PAUSE_MILLIS));
  }
}
