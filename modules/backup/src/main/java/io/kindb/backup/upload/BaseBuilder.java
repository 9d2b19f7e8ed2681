package io.kindb.backup.upload;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.BaseManifest;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.backup.archive.Timestamps;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.TaskTable;
import io.kindb.control.metadata.MetadataState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Adds a base to a backup. Each partition is copied at a time of its own, so the base is restorable
 * only from the time of the last copy on.
 */
record BaseBuilder(BackupContext context) {

  private static final long MAX_INTERVAL_SECONDS = TimeUnit.DAYS.toSeconds(1);

  /** Bounds the index. */
  private static final int MAX_BASE_COUNT = 256;

  private static final long MIN_LOG_BYTES_PER_BASE = 1L << 30;

  /**
   * A new base lets old data expire, and bounds the log that a restore replays. It needs every
   * entry up to the chain's end, which is closed (L2) only once an interval has been archived.
   */
  boolean isBaseDue() {
    BackupState.Chain chain = context.findChain();
    if (chain == null || chain.endOffset() == BackupState.Chain.UNKNOWN_OFFSET) {
      return false;
    }
    List<ArchiveIndex.Base> bases = context.getState().index().bases();
    if (bases.isEmpty() || bases.getLast().chainId() != chain.id()) {
      return true;
    }
    RestorableRange range = bases.getLast().range();
    if (context.getPhase() != BackupState.Phase.RUNNING || range.isEmpty()) {
      return false;
    }
    long retentionSeconds = context.getState().retentionSeconds();
    boolean isLogLong =
        chain.bytesSinceBase() > Math.max(MIN_LOG_BYTES_PER_BASE, bases.getLast().sizeBytes());
    long intervalSeconds =
        Math.min(MAX_INTERVAL_SECONDS, retentionSeconds / (isLogLong ? MAX_BASE_COUNT : 2));
    // Either clock suffices, and so does a step back: an early base loses nothing.
    long ageMillis =
        Math.max(
            Duration.between(range.earliest().getTime(), chain.end().getTime()).abs().toMillis(),
            chain.end().elapsedMillis() - range.earliest().elapsedMillis());
    return ageMillis > TimeUnit.SECONDS.toMillis(Math.max(1, intervalSeconds));
  }

  /** Must be called only while {@link #isBaseDue}. */
  Promise<BackupState> addBase() {
    BackupState.Chain chain = requireNonNull(context.findChain());
    long baseId = context.gateway.clock().nextTimestamp();
    // The proposal makes sure that the chain's end is replicated, and closed in the metadata group.
    return context
        .saveState(context.getState())
        .then(
            _ -> {
              MetadataState metadata =
                  context.leadership.getLog().findState(chain.id(), chain.endTimestamp());
              if (metadata == null) {
                throw new BackupException(
                    "the metadata group lacks its state at %s",
                    Timestamps.toInstant(chain.endTimestamp()));
              }
              return context
                  .awaitOwnership(chain.id(), "starting a base")
                  .then(_ -> uploadPartitions(chain.id(), baseId))
                  .then(objects -> finishBase(chain, baseId, new BaseManifest(metadata, objects)));
            });
  }

  private Promise<List<DataObject>> uploadPartitions(long chainId, long baseId) {
    var partitionIdsByNodeId = new TreeMap<Integer, List<Integer>>();
    for (int partitionId = 1; partitionId <= context.getPartitionCount(); partitionId++) {
      partitionIdsByNodeId
          .computeIfAbsent(listReplicaNodeIds(partitionId).getFirst(), _ -> new ArrayList<>())
          .add(partitionId);
    }
    var objects = new ArrayList<DataObject>();
    Function<Integer, Promise<Unit>> upload =
        partitionId ->
            context
                .retryInChain(
                    chainId,
                    "copying partition " + partitionId,
                    _ -> uploadPartition(chainId, baseId, partitionId))
                .map(
                    uploaded -> {
                      objects.addAll(uploaded.objects());
                      return Unit.VALUE;
                    });
    return Parallel.forEach(
            partitionIdsByNodeId.values(),
            partitionIdsByNodeId.size(),
            partitionIds -> Parallel.forEach(partitionIds, TaskTable.MAX_BASE_UPLOAD_COUNT, upload))
        .map(_ -> objects);
  }

  /** Asks each replica in turn, until one leads. */
  private Promise<BackupResponse.Uploaded> uploadPartition(
      long chainId, long baseId, int partitionId) {
    var task =
        new BackupRequest.UploadBase(
            context.loop.getRandom().nextLong(),
            context.createDestination(chainId),
            baseId,
            partitionId);
    Iterator<Integer> nodeIds = listReplicaNodeIds(partitionId).iterator();
    return Promise.repeatUntilPresent(
        () -> {
          if (!nodeIds.hasNext()) {
            throw new BackupException("it has no reachable leader");
          }
          return context
              .runTask(chainId, nodeIds.next(), task)
              .handle(
                  response ->
                      Promise.of(
                          response instanceof BackupResponse.Uploaded uploaded
                              ? Optional.of(uploaded)
                              : Optional.empty()),
                  failure ->
                      failure instanceof UnreachableException
                          ? Promise.of(Optional.empty())
                          : Promise.failed(failure));
        });
  }

  private List<Integer> listReplicaNodeIds(int partitionId) {
    return context.getImage().topology().assignments().get(partitionId).listNodeIds();
  }

  private Promise<BackupState> finishBase(
      BackupState.Chain start, long baseId, BaseManifest manifest) {
    Cut earliest = context.drawCut();
    return context
        .writeManifest(
            start.id(),
            "writing the manifest of a base",
            writer -> writer.writeBaseManifest(baseId, manifest))
        .then(
            _ -> {
              BackupState.Chain chain = context.getChain(start.id());
              var base =
                  new ArchiveIndex.Base(
                      baseId,
                      chain.id(),
                      start.endTimestamp(),
                      new RestorableRange(earliest, chain.end()),
                      DataObject.sumSizes(manifest.objects()));
              BackupState state = context.getState();
              return context.saveState(
                  state
                      .withIndex(state.index().withBase(base))
                      .withChain(
                          new BackupState.Chain(chain.id(), chain.end(), chain.endOffset(), 0)));
            });
  }
}
