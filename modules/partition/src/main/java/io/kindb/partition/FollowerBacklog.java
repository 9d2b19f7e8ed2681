package io.kindb.partition;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayDeque;

/**
 * Bounds the committed commands that the followers of one event loop have not applied yet. Nothing
 * reads from a follower, and commands that are applied together share their cache misses.
 *
 * <p>A full backlog can hold thousands of deletions. So it is applied one replica at a time, the
 * oldest first: as new commands need room, and in tasks of the scheduler after each tick.
 */
final class FollowerBacklog {
  private static final int MAX_SIZE_BYTES = 96 << 10;

  /** The size of a deletion in a command, whose application costs about one point read. */
  private static final int BYTES_PER_COST = 32;

  private final EventLoop loop;
  private final ArrayDeque<PartitionReplica> replicas = new ArrayDeque<>();
  private int sizeBytes;

  /** The number of first {@code replicas} that were registered before the last tick. */
  private int dueCount;

  private boolean isTaskSubmitted;

  FollowerBacklog(EventLoop loop) {
    this.loop = loop;
  }

  /** Registers a replica that defers its first command. */
  void addReplica(PartitionReplica replica) {
    replicas.add(replica);
  }

  void addCommandBytes(int byteCount) {
    sizeBytes += byteCount;
    while (sizeBytes > MAX_SIZE_BYTES) {
      applyOldest();
    }
  }

  /** Notes that a replica has applied or discarded its deferred commands. */
  void removeCommandBytes(int byteCount) {
    sizeBytes -= byteCount;
  }

  void handleTick() {
    dueCount = replicas.size();
    submitTask();
  }

  private void submitTask() {
    if (dueCount > 0 && !isTaskSubmitted) {
      isTaskSubmitted = true;
      loop.getScheduler()
          .submitTask(WorkPriority.createFifo(WorkClass.CLEANUP, loop), this::applyDueReplicas);
    }
  }

  private int applyDueReplicas() {
    int cost = 0;
    while (dueCount > 0 && cost < WorkScheduler.MAX_TASK_COST) {
      int previousSizeBytes = sizeBytes;
      applyOldest();
      cost += (previousSizeBytes - sizeBytes) / BYTES_PER_COST;
    }
    isTaskSubmitted = false;
    submitTask();
    return cost;
  }

  private void applyOldest() {
    dueCount = Math.max(0, dueCount - 1);
    replicas.remove().applyDeferredCommands();
  }
}
