package io.kindb.backup.upload;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.ArchiveWriter;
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
import java.time.Instant;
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

  /** The unarchived shares of the metadata log at which an interval is due, and blocks wait. */
  private static final double DUE_LOG_USAGE = 0.125;

  private static final double BACKPRESSURE_LOG_USAGE = 0.5;

  /** A migration may hold locks, so it waits no longer for an interval, and causes a gap. */
  private static final long BACKPRESSURE_TIMEOUT_MILLIS = 2_000;

  /** Keeps each task of a worker thread short. */
  private static final int MAX_DELETION_COUNT = 256;

  private final BackupContext context;
  private final MetadataLeadership leadership;

  /** The last index that this coordinator has written. */
  private @Nullable ArchiveIndex publishedIndex;

  private long intervalStartMillis;
  private long nextIntervalMillis;
  private List<Long> collectedBaseIds = List.of();

  /** The URL of the last start, until its destination has answered. */
  private @Nullable String startingUrl;

  /** Follows the last stop request, or at least the start of this leadership. */
  private long stopTimestamp;

  /** The monotonic time at which the last published interval, or else the work, has begun. */
  private long publishedMillis;

  /** {@code gateway} is that of loop 0. */
  public BackupCoordinator(
      NodeRuntime runtime,
      Gateway gateway,
      MetadataLeadership leadership,
      ObjectStore.Factory stores,
      OwnershipFile ownershipFile) {
    this.leadership = leadership;
    context = new BackupContext(runtime, gateway, leadership, stores, ownershipFile);
    stopTimestamp = gateway.clock().nextTimestamp();
    publishedMillis = context.loop.getMonotonicMillis();
  }

  public void start() {
    var bases = new BaseBuilder(context);
    leadership.setBackpressure(
        () ->
            computeLogUsage() > BACKPRESSURE_LOG_USAGE
                && context.findFailure() == null
                && context.loop.getMonotonicMillis() - intervalStartMillis
                    < BACKPRESSURE_TIMEOUT_MILLIS);
    repeatWhenDue(
        "archiving the log",
        () -> context.getPhase() != BackupState.Phase.STOPPED,
        this::archiveNextInterval);
    repeatWhenDue(
        "taking a base", bases::isBaseDue, () -> bases.addBase().map(_ -> requestInterval()));
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(() -> context.findState() != null, IDLE_TIMEOUT_MILLIS)
                .then(hasState -> hasState ? context.ownership.informMembers() : Promise.done()));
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
                  case BackupRequest.Start start ->
                      context.findState() == null
                          ? startBackup(start, /* isOwner= */ false)
                          : context
                              .ownership
                              .confirmOwnership()
                              .then(isOwner -> startBackup(start, isOwner));
                  case BackupRequest.Stop _ -> stopBackup();
                  case BackupRequest.ForceStop _ -> forceStop();
                  case BackupRequest.CancelStop _ -> cancelStop();
                  case BackupRequest.GetStatus _ -> reportStatus();
                });
  }

  private BackupResponse.Status getStatus() {
    BackupState state = context.findState();
    if (state == null) {
      return BackupResponse.Status.NONE;
    }
    String delay = findDelay(state);
    return new BackupResponse.Status(
        state.url(),
        state.phase() != BackupState.Phase.STOPPED,
        state.publishedRanges(),
        state.isRangeOpen(),
        delay != null ? delay : findRestriction(state),
        delay == null,
        state.phase() == BackupState.Phase.STOPPING,
        state.retentionSeconds());
  }

  /** Returns why the backup makes no progress, or null. */
  private @Nullable String findDelay(BackupState state) {
    String failure = context.findFailure();
    if (failure != null || state.phase() == BackupState.Phase.STOPPED) {
      return failure;
    }
    long lagMillis = context.loop.getMonotonicMillis() - publishedMillis;
    if (publishedIndex == null && state.isRangeOpen()) {
      // Only the wall clock knows how far an earlier leader was behind.
      Instant endTime = state.publishedRanges().getLast().latest().getTime();
      lagMillis =
          Math.max(lagMillis, Duration.between(endTime, context.drawCut().getTime()).toMillis());
    }
    return lagMillis > MAX_NORMAL_LAG.toMillis()
        ? "the last %d s are not archived: a partition or the destination is slow or unavailable"
            .formatted(lagMillis / 1_000)
        : null;
  }

  /** Returns what a backup that makes progress cannot restore, or null. */
  private @Nullable String findRestriction(BackupState state) {
    if (state.phase() == BackupState.Phase.STOPPED) {
      return null;
    }
    if (!state.isRangeOpen()) {
      return "the latest writes are not restorable until a new base is complete";
    }
    Cut end = state.publishedRanges().getLast().latest();
    return end.hasSynchronizedClocks()
        ? null
        : "the nodes' clocks are or were %d ms apart, so only the ends of the log's intervals are restorable"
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

  /** {@code isOwner} tells whether this cluster owns the backup in its replicated state. */
  private Promise<BackupResponse> startBackup(BackupRequest.Start request, boolean isOwner) {
    String url = request.url();
    if (url.equals(startingUrl) || context.getPhase() == BackupState.Phase.STOPPING) {
      return Promise.of(new BackupResponse.Pending());
    }
    if (context.getPhase() == BackupState.Phase.RUNNING) {
      BackupState state = context.getState();
      if (!state.url().equals(url)) {
        throw new BackupException("a backup to %s is running; stop it first", state.url());
      } else if (!isOwner && !request.isForced()) {
        throw OwnershipExchange.createRefusal(url);
      }
      return saveAsOwner(
          state.withSettings(selectRetention(request, state.index()), state.phase()));
    }
    // A start to another URL supersedes this one, whose destination may never answer.
    startingUrl = url;
    return claimDestination(url)
        .then(
            index -> {
              if (!url.equals(startingUrl) || context.getPhase() != BackupState.Phase.STOPPED) {
                throw new BackupException("another start has superseded the one to %s", url);
              }
              return beginBackup(request, index, isOwner);
            })
        .andFinally(() -> startingUrl = url.equals(startingUrl) ? null : startingUrl);
  }

  /** Yields the destination's index, which is new unless this cluster has written there before. */
  private Promise<ArchiveIndex> claimDestination(String url) {
    Archive archive = context.openArchive(url);
    var emptyIndex =
        new ArchiveIndex(
            context.getImage().clusterId(),
            context.getPartitionCount(),
            0,
            List.of(),
            0,
            List.of(),
            0);
    return context.loop.executeBlocking(() -> ArchiveWriter.claimDestination(archive, emptyIndex));
  }

  /** The timestamps of the indexes ascend across URLs, so a later one is not this cluster's. */
  private Promise<BackupResponse> beginBackup(
      BackupRequest.Start request, ArchiveIndex storedIndex, boolean isOwner) {
    BackupState previous = context.findState();
    long timestamp = previous == null ? 0 : previous.index().timestamp();
    if (storedIndex.timestamp() > timestamp) {
      throw ExpectedIndex.createCopyError(request.url());
    }
    ArchiveIndex index = storedIndex.withOwnerId(selectOwnerId(request, storedIndex, isOwner));
    var state =
        new BackupState(
            request.url(),
            selectRetention(request, index),
            BackupState.Phase.RUNNING,
            // One timestamp must not name two indexes: the other may return with its mount.
            index.timestamp() == timestamp ? index : index.withTimestamp(timestamp + 1),
            index.listRanges(),
            null,
            previous == null ? List.of() : previous.endedChainIds());
    publishedIndex = null;
    publishedMillis = context.loop.getMonotonicMillis();
    context.adoptBackup(state);
    context.clearProblems();
    requestInterval();
    return saveAsOwner(state);
  }

  /**
   * A copy gets an id of its own with its first destination, so it never owns the original's.
   * Throws if {@code index} is another owner's.
   */
  private long selectOwnerId(BackupRequest.Start request, ArchiveIndex index, boolean isOwner) {
    BackupState previous = context.findState();
    if (index.timestamp() != 0 && !request.isForced()) {
      if (!isOwner) {
        throw OwnershipExchange.createRefusal(request.url());
      } else if (index.ownerId() != requireNonNull(previous).index().ownerId()) {
        throw new BackupException(
            "the backup at %s belongs to a copy or the original of this cluster, so this cluster needs another URL",
            request.url());
      }
    }
    if (index.timestamp() != 0) {
      return index.ownerId();
    } else if (isOwner) {
      return requireNonNull(previous).index().ownerId();
    }
    return context.loop.getRandom().nextLong();
  }

  private Promise<BackupResponse> saveAsOwner(BackupState state) {
    return context.ownership.grantOwnership(context.saveState(state)).then(_ -> reportStatus());
  }

  /** {@code index} is that of the request's URL. */
  private long selectRetention(BackupRequest.Start request, ArchiveIndex index) {
    BackupState previous = context.findState();
    if (request.retentionSeconds() != BackupRequest.Start.STORED_RETENTION) {
      return request.retentionSeconds();
    } else if (previous != null && previous.url().equals(request.url())) {
      return previous.retentionSeconds();
    } else if (index.retentionSeconds() != 0) {
      return index.retentionSeconds();
    } else if (index.bases().isEmpty()) {
      return BackupRequest.Start.DEFAULT_RETENTION_SECONDS;
    }
    throw new BackupException(
        "the backup at %s does not record its retention; pass --retention", request.url());
  }

  private Promise<BackupResponse> stopBackup() {
    if (context.getPhase() == BackupState.Phase.STOPPED) {
      return reportStatus();
    }
    stopTimestamp = context.gateway.clock().nextTimestamp();
    requestInterval();
    return saveAndReport(context.getState().withPhase(BackupState.Phase.STOPPING));
  }

  private Promise<BackupResponse> cancelStop() {
    return context.getPhase() == BackupState.Phase.STOPPING
        ? saveAndReport(context.getState().withPhase(BackupState.Phase.RUNNING))
        : reportStatus();
  }

  private Promise<BackupResponse> forceStop() {
    if (context.getPhase() == BackupState.Phase.STOPPED) {
      return reportStatus();
    }
    Promise<BackupState> saved = finishStop();
    context.recordProblem("the last interval", "the backup has stopped without the latest writes");
    return saved.then(_ -> reportStatus());
  }

  private Promise<BackupState> finishStop() {
    context.clearProblems();
    return context.saveState(
        context.getState().withoutChain().withPhase(BackupState.Phase.STOPPED));
  }

  private Promise<BackupResponse> saveAndReport(BackupState state) {
    return context.saveState(state).then(_ -> reportStatus());
  }

  /** A stop is reported only once it is replicated: the next leader would otherwise continue. */
  private Promise<BackupResponse> reportStatus() {
    BackupResponse.Status status = getStatus();
    return context.awaitReplication().map(_ -> status);
  }

  private Unit requestInterval() {
    nextIntervalMillis = 0;
    leadership.signalChange();
    return Unit.VALUE;
  }

  private double computeLogUsage() {
    BackupState.Chain chain = context.findChain();
    return chain == null || chain.endTimestamp() == 0
        ? 0
        : leadership.getLog().computeUsageAfter(chain.endTimestamp());
  }

  private Promise<?> archiveNextInterval() {
    long delayMillis = Math.max(0, nextIntervalMillis - context.loop.getMonotonicMillis());
    return leadership
        .waitUntil(() -> nextIntervalMillis == 0 || computeLogUsage() > DUE_LOG_USAGE, delayMillis)
        .then(
            _ -> {
              if (context.getPhase() == BackupState.Phase.STOPPED) {
                return Promise.done();
              }
              long startMillis = context.loop.getMonotonicMillis();
              intervalStartMillis = startMillis;
              nextIntervalMillis = startMillis + ARCHIVE_INTERVAL_MILLIS;
              BackupState.Chain chain = context.findChain();
              long startTimestamp = chain == null ? 0 : chain.endTimestamp();
              return new LogArchiver(context)
                  .archiveInterval()
                  .then(state -> publishIndex(state, startMillis))
                  .then(state -> continueChain(requireNonNull(state.chain()), startTimestamp));
            });
  }

  /**
   * A stop needs two intervals after its request. The first reads from every partition, and so
   * raises this node's clock above each acknowledged write, whatever the clock of its leader.
   */
  private Promise<Unit> continueChain(BackupState.Chain chain, long intervalStartTimestamp) {
    context.getChain(chain.id());
    if (context.getPhase() == BackupState.Phase.STOPPING && context.getState().isRangeOpen()) {
      if (intervalStartTimestamp > stopTimestamp) {
        return finishStop().map(_ -> Unit.VALUE);
      }
      requestInterval();
    }
    return advanceHolds(chain);
  }

  private Promise<BackupState> publishIndex(BackupState state, long startMillis) {
    long chainId = requireNonNull(state.chain()).id();
    ArchiveIndex index = state.index();
    return context
        .retryInChain(
            chainId,
            "writing the index",
            _ -> context.accessArchive(writer -> writer.writeIndex(index)))
        .then(
            _ -> {
              context.getChain(chainId);
              context.getExpectedIndex().recordPublication(index.timestamp());
              publishedIndex = index;
              publishedMillis = startMillis;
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
        .accessArchive(writer -> writer.deleteGarbage(index, MAX_DELETION_COUNT))
        .map(
            hasDeleted -> {
              collectedBaseIds = hasDeleted ? List.of() : index.listBaseIds();
              return Unit.VALUE;
            });
  }
}
