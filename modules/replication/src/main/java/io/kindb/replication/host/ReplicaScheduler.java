package io.kindb.replication.host;

import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Runs the deferred work of one event loop's replicas. Each kind of work has one queue and at most
 * one timer, which runs only while some replica has asked for it.
 */
final class ReplicaScheduler {
  private static final long MIN_OVERDUE_CHECK_MILLIS = 15;

  /** A congested network delays every response, and asking more peers would congest it further. */
  private static final int OVERDUE_CHECK_QUEUE_DELAYS = 3;

  /** Calls back at the end of the turn. */
  final WorkQueue flushQueue;

  /** Calls back at the next tick. Ticks are half a heartbeat interval apart. */
  final WorkQueue tickQueue;

  /** Calls back when a leadership confirmation or a commit could be overdue. */
  final WorkQueue overdueQueue;

  ReplicaScheduler(EventLoop loop, ReplicationOptions options) {
    long tickMillis = options.heartbeatIntervalMillis() / 2;
    flushQueue = new WorkQueue(1, loop::executeAtEndOfIteration, GroupReplica::flush);
    tickQueue = new WorkQueue(2, task -> loop.schedule(tickMillis, task), GroupReplica::tick);
    overdueQueue =
        new WorkQueue(
            4,
            task -> loop.schedule(computeOverdueCheckMillis(loop), task),
            GroupReplica::checkOverdue);
  }

  private static long computeOverdueCheckMillis(EventLoop loop) {
    long queueDelayMillis = loop.getMessenger().getQueueDelayNanos() / 1_000_000;
    return Math.max(MIN_OVERDUE_CHECK_MILLIS, OVERDUE_CHECK_QUEUE_DELAYS * queueDelayMillis);
  }

  /** A set of replicas. Membership is a bit in {@link GroupReplica#queueMask}. */
  static final class WorkQueue {
    private final int bit;
    private final Consumer<Runnable> trigger;
    private final Consumer<GroupReplica> work;
    private final ArrayDeque<GroupReplica> replicas = new ArrayDeque<>();
    private final Runnable runTask = this::run;
    private boolean isTriggered;

    private WorkQueue(int bit, Consumer<Runnable> trigger, Consumer<GroupReplica> work) {
      this.bit = bit;
      this.trigger = trigger;
      this.work = work;
    }

    void add(GroupReplica replica) {
      if ((replica.queueMask & bit) == 0) {
        replica.queueMask |= bit;
        replicas.add(replica);
        requestRun();
      }
    }

    private void requestRun() {
      if (!isTriggered) {
        isTriggered = true;
        trigger.accept(runTask);
      }
    }

    private void run() {
      isTriggered = false;
      for (int remaining = replicas.size(); remaining > 0; remaining--) {
        GroupReplica replica = replicas.remove();
        replica.queueMask &= ~bit;
        if (!replica.isClosed()) {
          work.accept(replica);
        }
      }
    }
  }
}
