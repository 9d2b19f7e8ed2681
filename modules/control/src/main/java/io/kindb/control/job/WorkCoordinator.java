package io.kindb.control.job;

import io.kindb.control.image.Member;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Work} on all partitions. Each event loop of each node works through the
 * partitions that it leads, one task at a time; the cursors stay here. When a task fails, its
 * partitions go to their current leaders. Each timeout doubles the next, without a limit, so the
 * work advances at any pace.
 */
final class WorkCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkCoordinator.class);
  private static final long FIRST_TASK_TIMEOUT_MILLIS = 12_000;

  private static final long RETRY_DELAY_MILLIS = 100;

  private record Worker(int nodeId, int loopIndex) {}

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final PartitionBroadcast broadcast;
  private final Work work;
  private final BitSet completedPartitionIds;
  private final BooleanSupplier isCancelled;
  private final Map<Worker, Integer> bufferBytesByWorker = new HashMap<>();
  private @Nullable JobError error;
  private boolean interrupted;

  WorkCoordinator(
      Gateway gateway,
      MetadataLeadership leadership,
      Work work,
      BitSet completedPartitionIds,
      BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.gateway = gateway;
    this.leadership = leadership;
    this.work = work;
    this.completedPartitionIds = completedPartitionIds;
    broadcast = new PartitionBroadcast(leadership, gateway.router());
    // Yields for the first second, until every worker has reported whether it sees clients.

  }

  /** Completes when the work is done, has found an error, or was cancelled. */
  Promise<Unit> runWork() {
    List<Cursor> cursors =
        broadcast.listPartitionIds().stream()
            .filter(partitionId -> !completedPartitionIds.get(partitionId))
            .map(partitionId -> new Cursor(partitionId, new byte[0]))
            .toList();
    return distributeCursors(cursors, FIRST_TASK_TIMEOUT_MILLIS);
  }

  Work getWork() {
    return work;
  }

  BitSet getCompletedPartitionIds() {
    return completedPartitionIds;
  }

  @Nullable JobError getError() {
    return error;
  }

  /** Returns whether some task ended without an answer, and so may have been left half done. */
  boolean wasInterrupted() {
    return interrupted;
  }

  private Promise<Unit> distributeCursors(List<Cursor> cursors, long timeoutMillis) {
    var cursorsByWorker = new LinkedHashMap<Worker, List<Cursor>>();
    for (Cursor cursor : cursors) {
      cursorsByWorker
          .computeIfAbsent(findWorker(cursor.partitionId()), _ -> new ArrayList<>())
          .add(cursor);
    }
    return Parallel.forEach(
        cursorsByWorker.entrySet(),
        cursorsByWorker.size(),
        entry -> runTasks(entry.getKey(), entry.getValue(), timeoutMillis));
  }

  private Worker findWorker(int partitionId) {
    int nodeId = gateway.router().getLeaderNodeId(partitionId);
    Member member = leadership.getState().image().topology().members().get(nodeId);
    return new Worker(nodeId, member == null ? 0 : partitionId % member.descriptor().loopCount());
  }

  private Promise<Unit> runTasks(Worker worker, List<Cursor> initialCursors, long timeoutMillis) {
    var cursors = new ArrayList<>(initialCursors);
    long[] taskStartMillis = {0};
    return Promise.repeatWhile(
            () -> {
              taskStartMillis[0] = gateway.loop().getMonotonicMillis();
              return cursors.isEmpty() || isStopped()
                  ? Promise.of(false)
                  : runTask(worker, cursors, timeoutMillis);
            })
        .reportDefect(gateway.loop(), "the coordination of a schema change")
        .recover(
            _ -> {
              long taskMillis = gateway.loop().getMonotonicMillis() - taskStartMillis[0];
              return redistributeCursors(cursors, Math.max(timeoutMillis, 2 * taskMillis));
            });
  }

  private Promise<Boolean> runTask(Worker worker, List<Cursor> cursors, long timeoutMillis) {
    int bufferBytes =
        Objects.requireNonNullElse(bufferBytesByWorker.remove(worker), ScanTask.MIN_BUFFER_BYTES);
    // The step's version is renumbered if lost versions are skipped.
    long catalogVersion = leadership.getState().getCatalogVersion();
    var task = new ScanTask(catalogVersion, work, bufferBytes, List.copyOf(cursors));
    long startMillis = gateway.loop().getMonotonicMillis();
    return gateway
        .loop()
        .getMessenger()
        .call(ScanTask.SERVICE, worker.nodeId(), worker.loopIndex(), task, timeoutMillis)
        .map(
            result -> {
              long taskMillis = gateway.loop().getMonotonicMillis() - startMillis;
              LOGGER.debug(
                  "{} on {} with bufferBytes={} took {} ms", work, worker, bufferBytes, taskMillis);
              bufferBytesByWorker.put(
                  worker, ScanTask.computeNextBufferBytes(bufferBytes, taskMillis));
              return recordResult(result, cursors);
            });
  }

  /** Replaces {@code cursors} with those that remain. Returns false if the task found an error. */
  private boolean recordResult(ScanTask.Result result, List<Cursor> cursors) {
    if (result.error() != null) {
      error = error == null ? result.error() : error;
      return false;
    }
    cursors.forEach(cursor -> completedPartitionIds.set(cursor.partitionId()));
    cursors.clear();
    cursors.addAll(result.remainingCursors());
    cursors.forEach(cursor -> completedPartitionIds.clear(cursor.partitionId()));
    return true;
  }

  private Promise<Unit> redistributeCursors(List<Cursor> cursors, long timeoutMillis) {
    LOGGER.info(
        "A task of {} was interrupted; its {} partitions go to their leaders",
        work,
        cursors.size());
    interrupted = true;
    return leadership
        .sleep(RETRY_DELAY_MILLIS)
        .then(_ -> broadcast.findLeaders(cursors.stream().map(Cursor::partitionId).toList()))
        .then(_ -> distributeCursors(cursors, timeoutMillis));
  }

  private boolean isStopped() {
    return error != null || !leadership.isActive() || isCancelled.getAsBoolean();
  }
}
