package io.kindb.replication.host;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.raft.EntryId;
import io.kindb.replication.raft.RaftGroup;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.raft.StoreTrust;
import io.kindb.replication.snapshot.GroupRange;
import io.kindb.replication.snapshot.SnapshotHeader;
import io.kindb.replication.snapshot.SnapshotRequest.Offer;
import io.kindb.replication.store.CheckpointStore;
import io.kindb.replication.store.GroupJournal;
import io.kindb.replication.store.RecoveredReplica;
import io.kindb.replication.store.RecoveryState;
import io.kindb.replication.store.ReplicaImage;
import io.kindb.replication.store.ReplicaImage.Phase;
import io.kindb.replication.store.StoreIdentity;
import io.kindb.runtime.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's life cycle on this node. The slot has either a running replica or an inactive image.
 *
 * <p>A slot outlives its replica. The image of a removed replica keeps its term and vote, and stops
 * a repeated bootstrap or a delayed snapshot from bringing the replica back.
 */
final class GroupSlot {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSlot.class);

  /** How long the other initial voters leave the first election to the preferred leader. */
  private static final int BOOTSTRAP_DELAY_TICKS = 40;

  final int groupId;
  final GroupJournal journal;
  private final LoopServices services;
  private @Nullable GroupReplica replica;
  private @Nullable ReplicaImage inactiveImage;
  private @Nullable RecoveryState recoveryState;

  // What the last checkpoint saved. A sequence of -1 forces the next one to save the slot.
  private long savedSequence = -1;
  private long savedAppliedIndex;

  GroupSlot(LoopServices services, int groupId, long sequence) {
    this.services = services;
    this.groupId = groupId;
    journal = new GroupJournal(services.walWriter, groupId, sequence);
  }

  @Nullable GroupReplica getReplica() {
    return replica;
  }

  @Nullable RecoveryState getRecoveryState() {
    return recoveryState;
  }

  /** The store's suspicion also covers a replica that is created later: it may have had one. */
  StoreTrust getTrust() {
    long suspectBootId = services.node.identity().getSuspectBootId();
    if (suspectBootId == 0) {
      return services.fileTrust;
    }
    if (recoveryState != null && recoveryState.clearedBootId() == suspectBootId) {
      return StoreTrust.PROVEN;
    }
    return services.fileTrust == StoreTrust.RESTORED ? StoreTrust.RESTORED : StoreTrust.UNPROVEN;
  }

  /** Returns whether the slot is a voter that has no replica until its snapshot is installed. */
  boolean isInstallingVoter() {
    return inactiveImage != null
        && inactiveImage.phase() == Phase.INSTALLING
        && inactiveImage.configuration().isVoter(services.localNodeId);
  }

  void saveRecoveryState(long reservedEpoch, boolean isSuspect, long commitIndex) {
    long clearedBootId = isSuspect ? 0 : services.node.identity().getSuspectBootId();
    recoveryState = new RecoveryState(reservedEpoch, clearedBootId);
    journal.appendRecoveryState(recoveryState, commitIndex);
  }

  /** Resumes from the durable state, and repeats an unfinished installation or erasure. */
  void recover(RecoveredReplica recovered) {
    ReplicaImage image = recovered.getImage();
    recoveryState = recovered.getRecoveryState();
    if (recovered.isCheckpointed()) {
      savedSequence = image.sequence();
      savedAppliedIndex = image.appliedId().index();
    }
    switch (image.phase()) {
      case ACTIVE -> startReplica(recovered, 0);
      case INSTALLING -> resumeInstallation(recovered);
      case ERASING -> eraseKeys(image);
      case REMOVED -> inactiveImage = image;
    }
  }

  /**
   * A founder trusts the replicas of its first boot, or no group could start without all voters.
   */
  void bootstrap(List<Integer> voters, int preferredLeaderNodeId) {
    StoreIdentity identity = services.node.identity();
    if (identity.isFirstBoot() && identity.getSuspectBootId() != 0) {
      recoveryState = new RecoveryState(/* reservedEpoch= */ 0, identity.getSuspectBootId());
    }
    ReplicaImage image = ReplicaImage.createInitial(voters, recoveryState);
    journal.appendImage(image);
    var recovered = new RecoveredReplica(image, false);
    if (preferredLeaderNodeId == services.localNodeId) {
      createReplica(recovered).updateRaft(RaftGroup::startAsCandidate);
    } else {
      startReplica(recovered, voters.contains(preferredLeaderNodeId) ? BOOTSTRAP_DELAY_TICKS : 0);
    }
  }

  void handleMessage(int sourceNodeId, RaftMessage message) {
    if (replica != null) {
      replica.handleMessage(sourceNodeId, message);
    } else if (isRemoved()) {
      services.reportAbsence(
          sourceNodeId, groupId, message, getTerm(), requireNonNull(inactiveImage).appliedId());
    }
  }

  boolean acceptOffer(Offer offer) {
    if (replica != null) {
      replica.updateRaft(
          raft -> raft.checkSnapshotHistory(offer.termStarts(), offer.compactedId()));
    }
    return needsSnapshot(offer.compactedId())
        || (replica != null && replica.getRaft().isCatchUpPaused());
  }

  private boolean needsSnapshot(EntryId entryId) {
    return replica == null
        ? isRemoved()
        : !replica.getRaft().isDiverged()
            && !replica.getLog().matchesEntry(entryId.term(), entryId.index());
  }

  /** Returns whether a complete snapshot is newer than everything that the slot has known. */
  boolean canInstall(EntryId appliedId) {
    return needsSnapshot(appliedId)
        && (inactiveImage == null || appliedId.index() > inactiveImage.appliedId().index());
  }

  void installSnapshot(SnapshotHeader header, long fileId) {
    long localTerm = getTerm();
    var image =
        new ReplicaImage(
            Phase.INSTALLING,
            journal.getSequence() + 1,
            Math.max(localTerm, header.term()),
            localTerm >= header.term() ? getVotedForNodeId() : Network.NO_NODE,
            header.appliedId(),
            header.configuration(),
            header.state(),
            List.of(),
            fileId,
            recoveryState,
            header.termStarts());
    deactivate(image, () -> loadSnapshot(image));
  }

  void removeReplica(EntryId removalId) {
    var image =
        new ReplicaImage(
            Phase.ERASING,
            journal.getSequence() + 1,
            getTerm(),
            getVotedForNodeId(),
            removalId,
            requireNonNull(replica).getLog().getCommittedConfiguration(),
            null,
            List.of(),
            0,
            recoveryState,
            List.of());
    deactivate(image, () -> eraseKeys(image));
  }

  /** Writes the slot's image to storage if it has changed. Returns whether it did. */
  boolean saveImage() {
    long appliedIndex = replica == null ? savedAppliedIndex : replica.getLog().getCommitIndex();
    if (savedSequence == journal.getSequence() && savedAppliedIndex == appliedIndex) {
      return false;
    }
    savedSequence = journal.getSequence();
    savedAppliedIndex = appliedIndex;
    ReplicaImage image = replica != null ? replica.createImage() : requireNonNull(inactiveImage);
    CheckpointStore.putImage(services.session, groupId, image);
    return true;
  }

  /** Stops the replica without changing the durable state. */
  void closeReplica() {
    GroupReplica closed = replica;
    replica = null;
    if (closed != null) {
      closed.close();
    }
  }

  /**
   * Storage may change only once {@code image} is durable, or a crash would revive a part of it.
   */
  private void deactivate(ReplicaImage image, Runnable storageChange) {
    LOGGER.debug("groupId={} is {} at {}", groupId, image.phase(), image.appliedId());
    inactiveImage = image;
    closeReplica();
    journal.appendImage(image);
    services.walWriter.runWhenDurable(storageChange);
  }

  /** An image cannot describe the entries that followed it, so a slot with some must start now. */
  private void resumeInstallation(RecoveredReplica recovered) {
    ReplicaImage image = recovered.getImage();
    if (recovered.getSequence() == image.sequence()) {
      inactiveImage = image;
      loadSnapshot(image);
    } else {
      services.snapshotLoader.loadNow(groupId, image.snapshotFileId());
      startReplica(recovered, 0);
    }
  }

  private void loadSnapshot(ReplicaImage image) {
    services
        .snapshotLoader
        .loadInBackground(groupId, image.snapshotFileId())
        .onComplete((_, failure) -> finishInstallation(image, failure));
  }

  private void finishInstallation(ReplicaImage image, @Nullable RuntimeException failure) {
    if (failure != null) {
      services.node.reportFailure(failure);
    } else if (!services.isStopped) {
      savedSequence = -1;
      startReplica(new RecoveredReplica(image, false), 0);
    }
  }

  private void eraseKeys(ReplicaImage image) {
    GroupRange.of(groupId).deleteAll(services.session);
    inactiveImage = image.withPhase(Phase.REMOVED);
    savedSequence = -1;
  }

  private void startReplica(RecoveredReplica recovered, int electionDelayTicks) {
    createReplica(recovered).updateRaft(raft -> raft.startAsFollower(electionDelayTicks));
  }

  private GroupReplica createReplica(RecoveredReplica recovered) {
    inactiveImage = null;
    replica = new GroupReplica(services, this, recovered);
    return replica;
  }

  private boolean isRemoved() {
    return inactiveImage != null && inactiveImage.phase() == Phase.REMOVED;
  }

  private long getTerm() {
    if (replica != null) {
      return replica.getRaft().getTerm();
    }
    return inactiveImage == null ? 0 : inactiveImage.term();
  }

  private int getVotedForNodeId() {
    if (replica != null) {
      return replica.getRaft().getVotedForNodeId();
    }
    return inactiveImage == null ? Network.NO_NODE : inactiveImage.votedForNodeId();
  }
}
