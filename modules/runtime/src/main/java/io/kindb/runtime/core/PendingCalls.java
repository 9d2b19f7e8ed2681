package io.kindb.runtime.core;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One loop's unanswered calls. A single timer serves all their timeouts: it is set to the earliest
 * deadline and is not cancelled when that call is answered, so a call costs no timer operation.
 *
 * <p>A response may arrive on any connection. So a call id holds the index of its loop, and the ids
 * of each process start at a random number, which keeps a late response from a later process.
 */
final class PendingCalls {
  /** The call fails when {@code connection} closes, unless that is null. */
  record Call<R>(
      Service<?, R> service,
      Promise<R> response,
      @Nullable Connection connection,
      long deadlineMillis) {
    void fail(String reason) {
      fail(CallFailure.inTransport(reason));
    }

    void fail(CallFailure failure) {
      response.fail(failure.createException(service.id()));
    }
  }

  private static final int LOOP_INDEX_BITS = 10;
  private static final long MIN_SWEEP_INTERVAL_MILLIS = 5;

  private final EventLoop loop;
  private final Long2ObjectLinkedOpenHashMap<Call<?>> callsById =
      new Long2ObjectLinkedOpenHashMap<>();
  private long lastCallId;
  private long sweepTimeMillis = Long.MAX_VALUE;
  private EventLoop.@Nullable Timer sweepTimer;

  PendingCalls(EventLoop loop) {
    this.loop = loop;
    checkInvariant(
        loop.getIndex() < 1 << LOOP_INDEX_BITS, "loopIndex=%d exceeds a call id", loop.getIndex());
    lastCallId = (loop.getRandom().nextLong() << LOOP_INDEX_BITS) | loop.getIndex();
  }

  static int getLoopIndex(long callId) {
    return (int) callId & ((1 << LOOP_INDEX_BITS) - 1);
  }

  /** Registers a call and returns its id. */
  <R> long addCall(
      Service<?, R> service,
      Promise<R> response,
      @Nullable Connection connection,
      long timeoutMillis) {
    long deadlineMillis = loop.getMonotonicMillis() + Math.min(timeoutMillis, Integer.MAX_VALUE);
    lastCallId += 1 << LOOP_INDEX_BITS;
    callsById.put(lastCallId, new Call<>(service, response, connection, deadlineMillis));
    if (deadlineMillis < sweepTimeMillis) {
      scheduleSweep(deadlineMillis);
    }
    return lastCallId;
  }

  boolean isPending(long callId) {
    return callsById.containsKey(callId);
  }

  /** Returns null if the call has already ended. */
  @Nullable Call<?> removeCall(long callId) {
    return callsById.remove(callId);
  }

  void failCall(long callId, CallFailure failure) {
    Call<?> call = removeCall(callId);
    if (call != null) {
      call.fail(failure);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void failCallsOn(Connection connection) {
    String reason =
        "the connection to nodeId=" + connection.getPeerNodeId() + " was refused or closed";
    removeCalls(call -> call.connection() == connection).forEach(call -> call.fail(reason));
  }

  private void scheduleSweep(long timeMillis) {
    if (sweepTimer != null) {
      sweepTimer.cancel();
    }
    sweepTimeMillis = timeMillis;
    sweepTimer =
        loop.schedule(Math.max(0, timeMillis - loop.getMonotonicMillis()), this::failExpiredCalls);
  }

  private void failExpiredCalls() {
    long nowMillis = loop.getMonotonicMillis();
    sweepTimer = null;
    sweepTimeMillis = Long.MAX_VALUE;
    List<Call<?>> expiredCalls = removeCalls(call -> call.deadlineMillis() <= nowMillis);
    if (!callsById.isEmpty()) {
      long earliestMillis = Long.MAX_VALUE;
      for (Call<?> call : callsById.values()) {
        earliestMillis = Math.min(earliestMillis, call.deadlineMillis());
      }
      scheduleSweep(Math.max(earliestMillis, nowMillis + MIN_SWEEP_INTERVAL_MILLIS));
    }
    expiredCalls.forEach(call -> call.fail("the timeout expired"));
  }

  private List<Call<?>> removeCalls(Predicate<Call<?>> condition) {
    var removedCalls = new ArrayList<Call<?>>();
    for (Iterator<Call<?>> iterator = callsById.values().iterator(); iterator.hasNext(); ) {
      Call<?> call = iterator.next();
      if (condition.test(call)) {
        iterator.remove();
        removedCalls.add(call);
      }
    }
    return removedCalls;
  }
}
