package io.kindb.replication.store;

import io.kindb.replication.Configuration;
import io.kindb.replication.raft.EntryId;
import io.kindb.replication.raft.LogEntry;
import io.kindb.runtime.Network;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a node knows about one group at one moment, apart from the group's storage keys.
 *
 * @param sequence the number of the last WAL record of the group that this image includes
 * @param appliedId the last applied entry. After a removal, the entry that proved it: an older
 *     snapshot must not create the replica again.
 * @param state the state machine's serialized state, or null if it is new or removed
 * @param unappliedEntries the entries after {@code appliedId}, so that they pin no WAL segment
 * @param snapshotFileId in phase INSTALLING, the file that holds the group's storage keys
 * @param recoveryState null unless the restart rule has given the group one
 * @param termStarts the first entry of each recent term up to {@code appliedId}
 */
public record ReplicaImage(
    Phase phase,
    long sequence,
    long term,
    int votedForNodeId,
    EntryId appliedId,
    Configuration configuration,
    byte @Nullable [] state,
    List<LogEntry> unappliedEntries,
    long snapshotFileId,
    @Since(5) @Nullable RecoveryState recoveryState,
    @Since(5) List<EntryId> termStarts) {
  private static final SealedCodec<ReplicaImage> FORMAT = new SealedCodec<>(ReplicaImage.class, 5);

  /**
   * Transitions: ACTIVE to ERASING to REMOVED; none, ACTIVE or REMOVED to INSTALLING to ACTIVE.
   * ERASING and INSTALLING are durable before storage is touched, and recovery repeats their work.
   */
  public enum Phase {
    @Tag(0)
    ACTIVE,
    @Tag(1)
    INSTALLING,
    @Tag(2)
    ERASING,
    @Tag(3)
    REMOVED
  }

  /** Returns the image of a new group, whose first entry is its committed configuration. */
  public static ReplicaImage createInitial(
      List<Integer> voters, @Nullable RecoveryState recoveryState) {
    var configuration = new Configuration(1, voters.stream().sorted().toList(), List.of(), 0);
    return new ReplicaImage(
        Phase.ACTIVE,
        1,
        1,
        Network.NO_NODE,
        new EntryId(1, 1),
        configuration,
        null,
        List.of(),
        0,
        recoveryState,
        List.of());
  }

  static ReplicaImage decode(byte[] bytes) {
    return FORMAT.decode(bytes);
  }

  byte[] encode() {
    return FORMAT.encode(this);
  }

  public ReplicaImage withPhase(Phase newPhase) {
    return new ReplicaImage(
        newPhase,
        sequence,
        term,
        votedForNodeId,
        appliedId,
        configuration,
        state,
        unappliedEntries,
        snapshotFileId,
        recoveryState,
        termStarts);
  }
}
