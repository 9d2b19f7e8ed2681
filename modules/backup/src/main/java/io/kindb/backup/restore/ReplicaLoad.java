package io.kindb.backup.restore;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.BaseChunk;
import io.kindb.backup.archive.BaseManifest;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogChunk;
import io.kindb.backup.archive.LogInterval;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.partition.protocol.LoggedEntry;
import io.kindb.partition.state.ChangeListener;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.partition.state.PartitionState;
import io.kindb.partition.state.StaleEntryStore;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Builds one node's replicas from a backup: each partition's base, and then its log. All replicas
 * of a partition reach the same state, so their group can start from it. Runs on loop 0.
 */
final class ReplicaLoad {
  /**
   * A partition whose state contains its entries up to {@code baseTimestamp}, and maybe later ones.
   */
  private record Partition(PartitionState state, long baseTimestamp) {}

  private static final int MAX_WORKER_COUNT = 12;

  /** A worker holds an object before and after its decompression, and a copy of each. */
  private static final long BYTES_PER_WORKER = 4L * DataObject.TARGET_BYTES;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Storage storage;
  private final Archive archive;
  private final BackupRequest.Load request;
  private final NavigableSet<Integer> partitionIds;
  private final int workerCount;

  /** Each state is used only by its partition's loop. */
  private final Map<Integer, Partition> partitionsById = new ConcurrentHashMap<>();

  private boolean isCancelled;

  ReplicaLoad(NodeRuntime runtime, Storage storage, Archive archive, BackupRequest.Load request) {
    this.runtime = runtime;
    this.storage = storage;
    this.archive = archive;
    this.request = request;
    loop = runtime.getEventLoop(0);
    partitionIds = new TreeSet<>(request.partitionIds());
    workerCount =
        Math.clamp(
            runtime.getMemoryBudget().getCapacityBytes() / BYTES_PER_WORKER,
            1,
            Math.min(MAX_WORKER_COUNT, 2 + 2 * runtime.getEventLoops().size()));
  }

  /** Completes when the sessions have all writes. */
  Promise<Unit> loadReplicas() {
    ArchiveIndex.RestorePoint point = request.point();
    return runBlocking(() -> archive.readBaseManifest(point.base().id()))
        .then(this::loadBases)
        .then(_ -> runBlocking(() -> archive.listIntervals(point.base(), point.timestamp())))
        .then(intervals -> Parallel.map(intervals, workerCount, this::listLogObjects))
        .then(objects -> replayLog(objects.stream().flatMap(List::stream).toList()))
        .then(_ -> Parallel.forEach(request.partitionIds(), this::storeState))
        .then(_ -> raiseClock());
  }

  /** Makes {@link #loadReplicas} fail soon. */
  void cancel() {
    isCancelled = true;
  }

  private Promise<Unit> loadBases(BaseManifest manifest) {
    Map<Integer, List<DataObject>> objectsByPartitionId =
        manifest.objects().stream().collect(Collectors.groupingBy(DataObject::firstPartitionId));
    return Parallel.forEach(
        partitionIds,
        workerCount,
        partitionId ->
            runOnSession(partitionId, session -> session.openGroupLoader(partitionId))
                .then(
                    loader ->
                        Parallel.forEach(
                                requireNonNull(objectsByPartitionId.get(partitionId)),
                                1,
                                object -> loadChunk(loader, object))
                            .then(
                                _ ->
                                    runBlocking(
                                        () -> {
                                          loader.finish();
                                          return Unit.VALUE;
                                        }))
                            .andFinally(loader::close)));
  }

  private Promise<Unit> loadChunk(GroupLoader loader, DataObject object) {
    return runBlocking(
            () -> {
              BaseChunk chunk = archive.readBaseChunk(object);
              for (var pairs = new ByteReader(chunk.pairs()); pairs.getRemaining() > 0; ) {
                loader.put(pairs.readBytes(), pairs.readBytes());
              }
              return Optional.ofNullable(chunk.state());
            })
        .then(
            state ->
                state.isEmpty()
                    ? Promise.done()
                    : addPartition(object.firstPartitionId(), state.get()));
  }

  /** An unlimited budget spills no stale entry, which each replica would decide differently. */
  private Promise<Unit> addPartition(int partitionId, BaseChunk.State base) {
    return runOnSession(
        partitionId,
        session -> {
          var state =
              new PartitionState(
                  partitionId,
                  session,
                  runtime.getClusterVersion(),
                  new StaleEntryStore.Budget(Long.MAX_VALUE),
                  ChangeListener.NONE,
                  base.serializedState());
          partitionsById.put(partitionId, new Partition(state, base.timestamp()));
          return Unit.VALUE;
        });
  }

  private Promise<List<DataObject>> listLogObjects(LogInterval interval) {
    return runBlocking(
        () ->
            archive.readLogManifest(interval).objects().stream()
                .filter(
                    object ->
                        !partitionIds
                            .subSet(object.firstPartitionId(), object.lastPartitionId() + 1)
                            .isEmpty())
                .toList());
  }

  /** An object may hold a whole transaction, so the sizes also limit the reads ahead. */
  private Promise<Unit> replayLog(List<DataObject> objects) {
    var reads = new ArrayDeque<Promise<LogChunk>>();
    int[] nextIndex = {0};
    long maxReadBytes = (long) workerCount * DataObject.TARGET_BYTES;
    return Promise.repeatWhile(
        () -> {
          while (reads.size() < workerCount && nextIndex[0] < objects.size()) {
            List<DataObject> window =
                objects.subList(nextIndex[0] - reads.size(), nextIndex[0] + 1);
            if (!reads.isEmpty() && DataObject.sumSizes(window) > maxReadBytes) {
              break;
            }
            DataObject object = objects.get(nextIndex[0]++);
            reads.add(runBlocking(() -> archive.readLogChunk(object)));
          }
          return reads.isEmpty()
              ? Promise.of(false)
              : reads
                  .remove()
                  .then(
                      chunk ->
                          LoopCalls.callAll(runtime, loopIndex -> applyChunk(loopIndex, chunk)))
                  .map(_ -> true);
        });
  }

  private Promise<Unit> applyChunk(int loopIndex, LogChunk chunk) {
    for (LogChunk.Section section : chunk.sections()) {
      Partition partition = partitionsById.get(section.partitionId());
      if (partition == null
          || runtime.getEventLoop(section.partitionId()).getIndex() != loopIndex) {
        continue;
      }
      for (LoggedEntry entry : section.entries()) {
        if (partition.baseTimestamp < entry.timestamp()
            && entry.timestamp() <= request.point().timestamp()) {
          PartitionFormat.decodeEffects(
              runtime.getClusterVersion(), entry.command(), partition.state::apply);
        }
      }
    }
    return storage.getSession(runtime.getEventLoop(loopIndex)).awaitWriteCapacity();
  }

  private Promise<Unit> storeState(int partitionId) {
    return runOnSession(
        partitionId,
        session -> {
          PartitionState state = requireNonNull(partitionsById.remove(partitionId)).state;
          session.put(
              RestoredStore.createStateKey(partitionId),
              state.serializeForBackup(runtime.getClusterVersion()));
          return Unit.VALUE;
        });
  }

  /** The new cluster's timestamps must follow the restored ones, whatever its wall clocks say. */
  private Promise<Unit> raiseClock() {
    return Promise.repeatWhile(
        () ->
            runtime.getClock().tryObserveTimestamp(request.point().timestamp())
                ? Promise.of(false)
                : loop.sleep(1).map(_ -> true));
  }

  private <T> Promise<T> runOnSession(int partitionId, Function<StorageSession, T> action) {
    EventLoop owner = runtime.getEventLoop(partitionId);
    return LoopCalls.callLoop(
        loop, owner, () -> Promise.of(action.apply(storage.getSession(owner))));
  }

  private <T> Promise<T> runBlocking(Supplier<T> work) {
    return isCancelled
        ? Promise.failed(new BackupException("another initialization has replaced the restore"))
        : loop.executeBlocking(work);
  }
}
