package io.kindb.backup.upload;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogInterval;
import io.kindb.backup.archive.LogManifest;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.control.image.Member;
import io.kindb.control.metadata.LogHoldUpdate;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.replication.Replica;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Extends a backup's chain by one interval. All groups end it at the same timestamp, so its end is
 * a cut (L3).
 *
 * <p>Each node gets a range of consecutive partitions, so that a restoring node can skip most
 * objects.
 */
record LogArchiver(BackupContext context) {
  /** Yields the replicated state that includes the interval. */
  Promise<BackupState> archiveInterval() {
    return establishChain()
        .then(
            chain ->
                context
                    .awaitOwnership(chain.id(), "archiving an interval")
                    .then(_ -> context.getClock().drawCut(chain.end(), listPeerVoterIds()))
                    .then(
                        end ->
                            uploadShares(
                                    chain.id(),
                                    new LogInterval(chain.endTimestamp(), end.timestamp()))
                                .then(shares -> finishInterval(chain, end, shares))));
  }

  private List<Integer> listPeerVoterIds() {
    int localNodeId = context.gateway.network().getLocalNodeId();
    return context
        .getImage()
        .topology()
        .assignments()
        .get(Replica.METADATA_GROUP_ID)
        .listNodeIds()
        .stream()
        .filter(nodeId -> nodeId != localNodeId)
        .toList();
  }

  /** The holder id is replicated before any group has it, so that every hold is released. */
  private Promise<BackupState.Chain> establishChain() {
    BackupState.Chain chain = context.findChain();
    if (chain != null && chain.endTimestamp() != 0) {
      return Promise.of(chain);
    }
    long chainId = chain != null ? chain.id() : context.loop.getRandom().nextLong();
    return saveNewChain(chainId, Cut.NONE)
        .then(
            _ ->
                context.updateHolds(
                    new LogHoldUpdate(chainId, LogHoldUpdate.Action.ACQUIRE, 0),
                    new PartitionRequest.AcquireLogHold(chainId, /* needsRows= */ false)))
        .then(_ -> saveNewChain(context.getChain(chainId).id(), context.drawCut()))
        .map(_ -> context.getChain(chainId));
  }

  private Promise<BackupState> saveNewChain(long chainId, Cut start) {
    return context.saveState(
        context
            .getState()
            .withChain(new BackupState.Chain(chainId, start, BackupState.Chain.UNKNOWN_OFFSET, 0)));
  }

  private Promise<List<BackupResponse.Uploaded>> uploadShares(long chainId, LogInterval interval) {
    int partitionCount = context.getPartitionCount();
    int shareCount = Math.min(partitionCount, listNodeIds().size());
    return Parallel.map(
        IntStream.range(0, shareCount).boxed().toList(),
        share -> {
          int firstId = 1 + share * partitionCount / shareCount;
          int lastId = (share + 1) * partitionCount / shareCount;
          return context.retryInChain(
              chainId,
              "archiving the log of partitions %d to %d".formatted(firstId, lastId),
              attemptCount ->
                  uploadShare(
                      share + attemptCount,
                      new BackupRequest.UploadLog(
                          context.loop.getRandom().nextLong(),
                          context.createDestination(chainId),
                          interval,
                          firstId,
                          lastId)));
        });
  }

  private Promise<BackupResponse.Uploaded> uploadShare(
      int nodePosition, BackupRequest.UploadLog task) {
    List<Integer> nodeIds = listNodeIds();
    long chainId = task.destination().chainId();
    return context
        .runTask(chainId, nodeIds.get(nodePosition % nodeIds.size()), task)
        .then(
            response ->
                response instanceof BackupResponse.LogLost(int partitionId)
                    ? context.endChain(
                        chainId, "partition %d has dropped its log".formatted(partitionId))
                    : Promise.of((BackupResponse.Uploaded) response));
  }

  private List<Integer> listNodeIds() {
    int localNodeId = context.gateway.network().getLocalNodeId();
    return context.getImage().topology().members().values().stream()
        .filter(member -> member.state() == Member.State.ACTIVE || member.nodeId() == localNodeId)
        .map(Member::nodeId)
        .toList();
  }

  private Promise<BackupState> finishInterval(
      BackupState.Chain chain, Cut end, List<BackupResponse.Uploaded> shares) {
    long startOffset = shares.stream().mapToLong(BackupResponse.Uploaded::startOffset).sum();
    long endOffset = shares.stream().mapToLong(BackupResponse.Uploaded::endOffset).sum();
    if (chain.endOffset() != BackupState.Chain.UNKNOWN_OFFSET && startOffset != chain.endOffset()) {
      // An operator's override has let a group continue without some of its archived entries.
      return context.endChain(
          chain.id(),
          "the logs continue at offset %d instead of %d".formatted(startOffset, chain.endOffset()));
    }
    List<DataObject> objects = shares.stream().flatMap(share -> share.objects().stream()).toList();
    // An applied proposal closes the earlier timestamps of the metadata group (L2).
    return context
        .saveState(context.getState())
        .then(_ -> writeManifest(chain, end, objects))
        .then(_ -> findMinBaseId(chain.id(), end))
        .then(
            minBaseId ->
                saveInterval(chain.id(), end, endOffset, endOffset - startOffset, minBaseId));
  }

  private Promise<Unit> writeManifest(BackupState.Chain chain, Cut end, List<DataObject> objects) {
    long chainId = chain.id();
    var interval = new LogInterval(chain.endTimestamp(), end.timestamp());
    List<MetadataCommand.Stamped> commands =
        context
            .leadership
            .getLog()
            .findCommands(chainId, interval.startTimestamp(), interval.endTimestamp());
    if (commands == null) {
      return context.endChain(chainId, "the metadata group has dropped its log");
    }
    var manifest = new LogManifest(end, commands, objects);
    return context.writeManifest(
        chainId,
        "writing the manifest of the log",
        writer -> writer.writeLogManifest(interval, manifest));
  }

  /** Yields the id of the last complete base that covers the retention, or 0 if none expires. */
  private Promise<Long> findMinBaseId(long chainId, Cut end) {
    BackupState state = context.getState();
    List<ArchiveIndex.Base> bases =
        state.index().listReplacingBases(Duration.ofSeconds(state.retentionSeconds()), end);
    if (bases.isEmpty()) {
      return Promise.of(0L);
    }
    return context
        .retryInChain(
            chainId,
            "checking a base",
            _ ->
                context.accessArchive(
                    writer ->
                        bases.stream()
                            .map(ArchiveIndex.Base::id)
                            .filter(writer.archive()::isBaseComplete)
                            .findFirst()
                            .orElse(0L)))
        .map(
            baseId ->
                context.getState().retentionSeconds() == state.retentionSeconds() ? baseId : 0);
  }

  private Promise<BackupState> saveInterval(
      long chainId, Cut end, long endOffset, long sizeBytes, long minBaseId) {
    BackupState.Chain chain = context.getChain(chainId);
    BackupState state = context.getState();
    ArchiveIndex index =
        context
            .getClock()
            .findStep(chain.end(), end)
            .map(state.index()::withClockStep)
            .orElse(state.index())
            .withLogEnd(chainId, end)
            .withoutBasesBefore(minBaseId)
            .withRetention(state.retentionSeconds())
            .withTimestamp(context.getExpectedIndex().drawTimestamp(context.loop.getRandom()));
    return context.saveState(
        state
            .withChain(
                new BackupState.Chain(chainId, end, endOffset, chain.bytesSinceBase() + sizeBytes))
            .withIndex(index));
  }
}
