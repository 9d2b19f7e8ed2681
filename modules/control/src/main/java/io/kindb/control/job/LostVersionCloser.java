package io.kindb.control.job;

import io.kindb.catalog.CatalogVersions;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataState;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the catalog versions and ids that a restored store may have lost from being reused (I12),
 * and has each partition compare its own history with the log's.
 */
public final class LostVersionCloser {
  /** The step is random, because the lost end of the log may hold an earlier one. */
  private static final int MAX_GENERATION_STEP = 1 << 10;

  private static final long IDLE_WAIT_MILLIS = 60_000;
  private static final long REPAIR_POLL_MILLIS = 5_000;

  private final EventLoop loop;
  private final MetadataLeadership leadership;
  private final PartitionBroadcast broadcast;
  private final RelationRepairer repairer;

  /** Does not wait for the partitions that the operator has given up. */
  private final PartitionBroadcast survivorBroadcast;

  /** The nodes that have reported in this leadership that their catalog is not ahead of the log. */
  private final Set<Integer> verifiedNodeIds = new HashSet<>();

  private Promise<Unit> resolution = Promise.done();
  private long checkedRestoreCount;

  /** The {@code restoreCount} whose fence check was followed by a repair. */
  private long repairedRestoreCount;

  /** The {@code restoreCount} for which {@link #resolution} has started a generation. */
  private long skippedRestoreCount;

  public LostVersionCloser(Gateway gateway, MetadataLeadership leadership) {
    this.leadership = leadership;
    loop = gateway.loop();
    broadcast = new PartitionBroadcast(leadership, gateway.router());
    repairer = new RelationRepairer(gateway, leadership);
    survivorBroadcast = new PartitionBroadcast(leadership, gateway.router(), this::isAbandoned);
  }

  public void start() {
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(this::needsFenceCheck, IDLE_WAIT_MILLIS)
                .then(_ -> needsFenceCheck() ? checkFences() : Promise.done()));
    leadership.repeatWhileActive(
        () ->
            leadership
                .waitUntil(this::needsRepair, IDLE_WAIT_MILLIS)
                .then(_ -> needsRepair() ? repairRelations() : Promise.done()));
  }

  public void recordWatch(int nodeId, long catalogVersion) {
    if (catalogVersion <= leadership.getState().getCatalogVersion()) {
      verifiedNodeIds.add(nodeId);
    }
  }

  /**
   * Starts an attempt to resolve the restores. That is left to the first DDL statement, since until
   * then a returning node can still supply the lost versions.
   */
  public void startResolution() {
    MetadataState state = leadership.getState();
    if (resolution.isDone()
        && state.job() == null
        && repairedRestoreCount == state.restoreCount()) {
      resolution =
          broadcast
              .fetchMaxInstalledVersion()
              .then(installedVersion -> resolveRestores(state.restoreCount(), installedVersion))
              .reportDefect(loop, "the resolution of restored stores");
    }
  }

  /**
   * Yields the generation in which the log's catalog supersedes {@code nodeVersion}. Yields 0 if
   * that cannot be skipped, or if a partition has a later version than the log.
   */
  public Promise<Long> selectUndoGeneration(long nodeVersion) {
    if (!leadership.getState().canSkipCatalogVersion(nodeVersion)) {
      return Promise.of(0L);
    }
    return survivorBroadcast
        .fetchMaxInstalledVersion()
        .then(
            installedVersion -> {
              MetadataState state = leadership.getState();
              long logVersion = state.getCatalogVersion();
              if (installedVersion > logVersion || !state.canSkipCatalogVersion(nodeVersion)) {
                return Promise.of(0L);
              }
              // No later version has the rules of the predecessor, so a job must drain it first.
              Promise<Unit> drain =
                  state.job() == null
                      ? Promise.done()
                      : survivorBroadcast.rollOutVersion(logVersion, /* hasBackfill= */ true);
              return drain.map(_ -> selectGenerationAfter(nodeVersion));
            });
  }

  /** A running job checks the fences with its own versions. */
  private boolean needsFenceCheck() {
    MetadataState state = leadership.getState();
    return state.hasUnresolvedRestore()
        && state.job() == null
        && checkedRestoreCount < state.restoreCount();
  }

  private Promise<Unit> checkFences() {
    MetadataState state = leadership.getState();
    return broadcast
        .completeVersion(state.getCatalogVersion())
        .map(
            done -> {
              checkedRestoreCount = state.restoreCount();
              leadership.signalChange();
              return done;
            });
  }

  private boolean needsRepair() {
    MetadataState state = leadership.getState();
    return state.hasUnresolvedRestore() && repairedRestoreCount < state.restoreCount();
  }

  /**
   * Also runs before the fence check. A running job can mark relations as incomplete, and then wait
   * for a cascade that awaits their repair.
   */
  private Promise<Unit> repairRelations() {
    long checkedCount = checkedRestoreCount;
    return repairer
        .repairRelations()
        .then(
            isRepaired -> {
              if (isRepaired && checkedCount == leadership.getState().restoreCount()) {
                repairedRestoreCount = checkedCount;
                return Promise.done();
              }
              return leadership
                  .waitUntil(() -> checkedRestoreCount > checkedCount, REPAIR_POLL_MILLIS)
                  .map(_ -> Unit.VALUE);
            });
  }

  private Promise<Unit> resolveRestores(long restoreCount, long installedVersion) {
    MetadataState state = leadership.getState();
    if (state.restoreCount() != restoreCount || state.job() != null) {
      return Promise.done();
    }
    List<Member> unverifiedMembers =
        state.image().topology().members().values().stream()
            .filter(member -> !verifiedNodeIds.contains(member.nodeId()))
            .toList();
    if (installedVersion > state.getCatalogVersion()) {
      // That partition would refuse all relations, so wait for an image that has its version.
      if (unverifiedMembers.stream().anyMatch(member -> member.state() != Member.State.LEAVING)) {
        return Promise.done();
      }
    } else if (unverifiedMembers.isEmpty() || skippedRestoreCount == restoreCount) {
      return leadership.propose(new MetadataCommand.ResolveRestores(restoreCount));
    }
    // The adoption counts as a restore, so the fences are checked again before the resolution.
    skippedRestoreCount = restoreCount + 1;
    return leadership.propose(
        new MetadataCommand.AdoptImage(state.image(), selectGenerationAfter(installedVersion)));
  }

  /** Returns whether the partition has no majority without the decommissioned nodes. */
  private boolean isAbandoned(int partitionId) {
    Topology topology = leadership.getState().image().topology();
    Assignment assignment = topology.assignments().get(partitionId);
    List<Integer> voters = assignment.getVotersBeforeMove();
    long leavingCount =
        voters.stream()
            .map(nodeId -> topology.members().get(nodeId))
            .filter(member -> member == null || member.state() == Member.State.LEAVING)
            .count();
    return 2 * leavingCount >= voters.size();
  }

  private long selectGenerationAfter(long version) {
    return CatalogVersions.getGeneration(version)
        + 1
        + loop.getRandom().nextInt(MAX_GENERATION_STEP);
  }
}
