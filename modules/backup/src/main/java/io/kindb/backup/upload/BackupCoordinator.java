package io.kindb.backup.upload;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.control.metadata.LogHoldUpdate;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the cluster's backup for one {@link MetadataLeadership}. Owned by loop 0.
 *
 * <p>Invariant: objects are written before the metadata group records them, and that precedes the
 * index, which precedes trimming and garbage collection. So each index leads to a whole backup.
 */
public final class BackupCoordinator {
  private static final long ARCHIVE_INTERVAL_MILLIS = 5_000;
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;
  private static final Duration MAX_NORMAL_LAG = Duration.ofSeconds(30);

  /** How long a stop waits for the last interval. */
  private static final long STOP_TIMEOUT_MILLIS = 20_000;

  /** Keeps each task of a worker thread short. */
  private static final int MAX_DELETION_COUNT = 256;

  private final BackupContext context;
  private final MetadataLeadership leadership;

  /** The last index that this coordinator has written. */
  private @Nullable ArchiveIndex publishedIndex;

  private long nextIntervalMillis;
  private List<Long> collectedBaseIds = List.of();
  private boolean isStarting;

  /** {@code gateway} is that of loop 0. */
  public BackupCoordinator(
      NodeRuntime runtime,
      Gateway gateway,
      MetadataLeadership leadership,
      ObjectStore.Factory stores) {
    this.leadership = leadership;
    context = new BackupContext(runtime, gateway, leadership, stores);
  }

  public void start() {
    var bases = new BaseBuilder(context);
    repeatWhenDue(
        "archiving the log",
        () -> context.getPhase() != BackupState.Phase.STOPPED,
        this::archiveNextInterval);
    repeatWhenDue(
        "taking a base", bases::isBaseDue, () -> bases.addBase().map(_ -> requestInterval()));
    repeatWhenDue(
        "stopping",
        () -> context.getPhase() == BackupState.Phase.STOPPING,
        this::enforceStopTimeout);
    repeatWhenDue("releasing the logs", this::hasEndedChain, this::releaseEndedChain);
    repeatWhenDue("deleting expired objects", this::mayHaveGarbage, this::deleteGarbage);
  }

  /** Fails with {@link UnreachableException} if the leadership ends first. */
  public Promise<BackupResponse> handleCommand(BackupRequest.Command command) {
    return leadership
        .confirm()
        .then(
            _ ->
                switch (command) {
                  case BackupRequest.Start start -> startBackup(start);
                  case BackupRequest.Stop _ -> stopBackup();
                  case BackupRequest.GetStatus _ -> Promise.of(getStatus());
                });
  }

  private BackupResponse.Status getStatus() {
    BackupState state = context.findState();
    if (state == null) {
      return BackupResponse.Status.NONE;
    }
    BackupState.Chain chain = state.chain();
    boolean isRangeOpen =
        chain != null
            && publishedIndex != null
            && publishedIndex.listRestorableBases().stream()
                .anyMatch(base -> base.chainId() == chain.id());
    return new BackupResponse.Status(
        state.url(),
        state.phase() != BackupState.Phase.STOPPED,
        state.publishedRanges(),
        isRangeOpen,
        findProblem(state));
  }

  private @Nullable String findProblem(BackupState state) {
    String failure = context.findFailure();
    BackupState.Chain chain = state.chain();
    if (failure != null || chain == null || chain.endTimestamp() == 0) {
      return failure;
    }
    Cut end = chain.end();
    Duration lag = Duration.between(end.getTime(), context.drawCut().getTime());
    if (lag.compareTo(MAX_NORMAL_LAG) > 0) {
      return "the last %d s are not archived: a partition or the destination is slow or unavailable"
          .formatted(lag.toSeconds());
    }
    return end.hasSynchronizedClocks()
        ? null
        : "the nodes' clocks are %d ms apart, so only the ends of the log's intervals are restorable"
            .formatted(end.computeClockOffset().toMillis());
  }

  private void repeatWhenDue(String activity, BooleanSupplier isDue, Supplier<Promise<?>> duty) {
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(isDue, IDLE_TIMEOUT_MILLIS)
                .then(
                    _ ->
                        isDue.getAsBoolean()
                            ? context
                                .tryOnce(activity, () -> duty.get().map(_ -> Unit.VALUE))
                                .map(_ -> Unit.VALUE)
                            : Promise.done()));
  }

  private Promise<BackupResponse> startBackup(BackupRequest.Start request) {

    if (isStarting || context.getPhase() == BackupState.Phase.STOPPING) {
      return Promise.of(new BackupResponse.Pending());
    }
    if (context.getPhase() == BackupState.Phase.RUNNING) {
      BackupState state = context.getState();
      if (!state.url().equals(request.url())) {
        throw new BackupException("a backup to %s is running; stop it first", state.url());
      }
      return context
          .saveState(state.withSettings(request.retentionSeconds(), state.phase()))
          .map(_ -> getStatus());
    }
    isStarting = true;
    return claimDestination(request.url())
        .then(
            index -> {
              BackupState previous = context.findState();
              publishedIndex = null;
              context.clearProblems();
              requestInterval();
              return context.saveState(
                  new BackupState(
                      request.url(),
                      request.retentionSeconds(),
                      BackupState.Phase.RUNNING,
                      index,
                      index.listRanges(),
                      null,
                      previous == null ? List.of() : previous.endedChainIds()));
            })
        .andFinally(() -> isStarting = false)
        .map(_ -> getStatus());
  }

  /** Yields the destination's index, which is new unless this cluster has written there before. */
  private Promise<ArchiveIndex> claimDestination(String url) {
    Archive archive = context.openArchive(url);
    long clusterId = context.getImage().clusterId();
    var emptyIndex = new ArchiveIndex(clusterId, context.getPartitionCount(), 0, List.of());
    return context.loop.executeBlocking(
        () -> {
          if (archive.findIndex().isEmpty()) {
            archive.writeIndex(emptyIndex);
          }
          archive.checkOwner(clusterId);
          return archive.readIndex();
        });
  }

  private Promise<BackupResponse> stopBackup() {
    if (context.getPhase() != BackupState.Phase.RUNNING) {
      return Promise.of(getStatus());
    }
    requestInterval();
    return context
        .saveState(context.getState().withPhase(BackupState.Phase.STOPPING))
        .map(_ -> getStatus());
  }

  private Promise<?> enforceStopTimeout() {
    return leadership
        .waitUntil(() -> context.getPhase() != BackupState.Phase.STOPPING, STOP_TIMEOUT_MILLIS)
        .then(
            hasStopped -> {
              if (!hasStopped) {
                context.recordProblem(
                    "the last interval", "the backup has stopped without the latest writes");
              }
              return finishStop();
            });
  }

  private Promise<Unit> finishStop() {
    return context.getPhase() == BackupState.Phase.STOPPING
        ? context
            .saveState(context.getState().withoutChain().withPhase(BackupState.Phase.STOPPED))
            .map(_ -> Unit.VALUE)
        : Promise.done();
  }

  private Unit requestInterval() {
    nextIntervalMillis = 0;
    leadership.signalChange();
    return Unit.VALUE;
  }

  private Promise<?> archiveNextInterval() {
    long delayMillis = Math.max(0, nextIntervalMillis - context.loop.getMonotonicMillis());
    return leadership
        .waitUntil(() -> nextIntervalMillis == 0, delayMillis)
        .then(
            _ -> {
              BackupState.Phase phase = context.getPhase();
              if (phase == BackupState.Phase.STOPPED) {
                return Promise.done();
              }
              nextIntervalMillis = context.loop.getMonotonicMillis() + ARCHIVE_INTERVAL_MILLIS;
              return new LogArchiver(context)
                  .archiveInterval()
                  .then(
                      state ->
                          publishIndex(state)
                              .then(
                                  _ ->
                                      phase == BackupState.Phase.STOPPING
                                          ? finishStop()
                                          : advanceHolds(requireNonNull(state.chain()))));
            });
  }

  private Promise<BackupState> publishIndex(BackupState state) {
    long chainId = requireNonNull(state.chain()).id();
    ArchiveIndex index = state.index();
    return context
        .retryInChain(
            chainId,
            "writing the index",
            _ ->
                context.accessArchive(
                    archive -> {
                      archive.checkOwner(index.clusterId());
                      return archive.writeIndex(index);
                    }))
        .then(
            _ -> {
              context.getChain(chainId);
              publishedIndex = index;
              return context.saveState(context.getState().withPublishedRanges(index.listRanges()));
            });
  }

  private Promise<Unit> advanceHolds(BackupState.Chain chain) {
    return context.updateHolds(
        new LogHoldUpdate(chain.id(), LogHoldUpdate.Action.ADVANCE, chain.endTimestamp()),
        new PartitionRequest.AdvanceLogHold(chain.id(), chain.endTimestamp()));
  }

  private boolean hasEndedChain() {
    return context.findState() != null && !context.getState().endedChainIds().isEmpty();
  }

  private Promise<?> releaseEndedChain() {
    long chainId = context.getState().endedChainIds().getFirst();
    return context
        .updateHolds(
            new LogHoldUpdate(chainId, LogHoldUpdate.Action.RELEASE, 0),
            new PartitionRequest.ReleaseLogHold(chainId))
        .then(_ -> context.saveState(context.getState().withoutEndedChain(chainId)));
  }

  /** Garbage arises only when the bases change. */
  private boolean mayHaveGarbage() {
    return context.getPhase() == BackupState.Phase.RUNNING
        && publishedIndex != null
        && !publishedIndex.listBaseIds().equals(collectedBaseIds);
  }

  private Promise<?> deleteGarbage() {
    ArchiveIndex index = requireNonNull(publishedIndex);
    return context
        .accessArchive(archive -> archive.deleteGarbage(index, MAX_DELETION_COUNT))
        .map(
            hasDeleted -> {
              collectedBaseIds = hasDeleted ? List.of() : index.listBaseIds();
              return Unit.VALUE;
            });
  }
}
