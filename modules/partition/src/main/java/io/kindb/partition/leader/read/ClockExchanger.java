package io.kindb.partition.leader.read;

import io.kindb.partition.protocol.BarrierArbiter;
import io.kindb.partition.protocol.ClockQuery;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Exchanges clocks with the arbiters of barriers, for all partitions of one event loop.
 *
 * <p>Invariant (I6): a caller shares only a query that is sent after its call.
 */
public final class ClockExchanger {
  private final EventLoop loop;
  private final NodeRuntime runtime;
  private final HybridClock clock;
  private final Map<BarrierArbiter, Promise<Boolean>> unsentExchanges = new HashMap<>();

  /** The arbiters for which a call of {@link #sendQuery} is scheduled. */
  private final Set<BarrierArbiter> scheduledArbiters = new HashSet<>();

  public ClockExchanger(EventLoop loop, NodeRuntime runtime) {
    this.loop = loop;
    this.runtime = runtime;
    clock = runtime.getClock();
    loop.getMessenger().serve(ClockQuery.SERVICE, (_, query) -> Promise.of(answerQuery(query)));
  }

  /**
   * Yields true when each of the two nodes has observed a clock that the other had after this call,
   * and false if {@code arbiter} has not answered in time or has restarted.
   */
  Promise<Boolean> exchangeClocks(BarrierArbiter arbiter) {
    if (arbiter.nodeId() == runtime.getNetwork().getLocalNodeId()) {
      return Promise.of(arbiter.restartTimestamp() == clock.getRestartTimestamp());
    }
    if (scheduledArbiters.add(arbiter)) {
      loop.executeAtEndOfIteration(() -> sendQuery(arbiter));
    }
    return unsentExchanges.computeIfAbsent(arbiter, _ -> new Promise<>());
  }

  private ClockQuery.Answer answerQuery(ClockQuery query) {
    clock.observeTimestamp(query.timestamp());
    return new ClockQuery.Answer(clock.nextTimestamp(), clock.getRestartTimestamp());
  }

  private void sendQuery(BarrierArbiter arbiter) {
    Promise<Boolean> exchange = unsentExchanges.remove(arbiter);
    if (exchange == null) {
      scheduledArbiters.remove(arbiter);
      return;
    }
    loop.schedule(arbiter.intervalMillis(), () -> sendQuery(arbiter));
    loop.getMessenger()
        .call(
            ClockQuery.SERVICE,
            arbiter.nodeId(),
            /* shard= */ runtime.getNetwork().getLocalNodeId(),
            new ClockQuery(clock.nextTimestamp()),
            arbiter.timeoutMillis())
        .handle(
            answer -> {
              clock.observeTimestamp(answer.timestamp());
              return Promise.of(answer.restartTimestamp() == arbiter.restartTimestamp());
            },
            _ -> Promise.of(false))
        .forwardTo(exchange);
  }
}
