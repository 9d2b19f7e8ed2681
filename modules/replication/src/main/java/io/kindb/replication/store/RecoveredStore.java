package io.kindb.replication.store;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.CommittedState;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Disk;
import io.kindb.storage.StorageReader;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a node finds on its disk at start-up. {@code replicas} is keyed by group id. */
public record RecoveredStore(
    WriteAheadLog wal,
    StoreIdentity identity,
    long replayPosition,
    SortedMap<Integer, RecoveredReplica> replicas) {

  /** Blocks to read the checkpoint and the WAL. Throws {@link InvalidStoreException}. */
  public static RecoveredStore recover(
      Disk disk,
      StorageReader reader,
      ReplicationOptions options,
      RandomGenerator random,
      int clusterVersion) {
    int salt = StoreIdentity.readOrCreateSalt(disk, random);
    long replayPosition = CheckpointStore.readReplayPosition(disk, reader::get);
    var replicas = new TreeMap<Integer, RecoveredReplica>();
    WriteAheadLog wal = readReplicas(disk, reader, options, salt, replayPosition, replicas);
    try {
      StoreIdentity identity =
          StoreIdentity.recordBoot(disk, random, wal.getDurablePosition(), clusterVersion);
      wal.setSyncListener(identity::recordSync);
      return new RecoveredStore(wal, identity, replayPosition, replicas);
    } catch (RuntimeException exception) {
      wal.close();
      throw exception;
    }
  }

  /**
   * Blocks to read one replica of a used store, without recording a boot. Returns null if the store
   * has no replica of {@code groupId}. Throws {@link InvalidStoreException}.
   */
  public static @Nullable CommittedState readCommittedState(
      Disk disk,
      StorageReader reader,
      ReplicationOptions options,
      RandomGenerator random,
      int groupId) {
    int salt = StoreIdentity.readOrCreateSalt(disk, random);
    long replayPosition = CheckpointStore.readReplayPosition(disk, reader::get);
    var replicas = new TreeMap<Integer, RecoveredReplica>();
    try (WriteAheadLog wal = readReplicas(disk, reader, options, salt, replayPosition, replicas)) {
      RecoveredReplica replica = replicas.get(groupId);
      return replica == null ? null : replica.readCommittedState(wal);
    }
  }

  /** Returns the staged snapshots whose installation must be repeated. */
  public List<Long> listSnapshotFileIds() {
    return replicas.values().stream()
        .map(RecoveredReplica::getImage)
        .filter(image -> image.phase() == ReplicaImage.Phase.INSTALLING)
        .map(ReplicaImage::snapshotFileId)
        .toList();
  }

  /** Fills {@code replicas} from the checkpoint and the WAL, and returns the open WAL. */
  private static WriteAheadLog readReplicas(
      Disk disk,
      StorageReader reader,
      ReplicationOptions options,
      int salt,
      long replayPosition,
      Map<Integer, RecoveredReplica> replicas) {
    CheckpointStore.readImages(
        reader, (groupId, image) -> replicas.put(groupId, new RecoveredReplica(image, true)));
    return WriteAheadLog.open(
        disk,
        options,
        salt,
        replayPosition,
        StoreIdentity.isTruncationAccepted(disk),
        (position, content) -> replayRecord(replicas, position, content));
  }

  private static void replayRecord(
      Map<Integer, RecoveredReplica> replicas, long position, ByteReader content) {
    int type = content.readByte();
    int groupId = content.readVarInt();
    long sequence = content.readVarLong();
    RecoveredReplica replica = replicas.get(groupId);
    long expectedSequence = replica == null ? 1 : replica.getSequence() + 1;
    if (sequence < expectedSequence) {
      return;
    }
    if (sequence > expectedSequence) {
      throw new InvalidStoreException(
          "WAL record at position=%d of groupId=%d has sequence=%d, expected %d"
              .formatted(position, groupId, sequence, expectedSequence));
    }
    switch (type) {
      case GroupJournal.ENTRY -> requireNonNull(replica).replayEntry(position, content);
      case GroupJournal.VOTE -> requireNonNull(replica).replayVote(content);
      case GroupJournal.RECOVERY_STATE -> requireNonNull(replica).replayRecoveryState(content);
      case GroupJournal.IMAGE -> {
        ReplicaImage image = ReplicaImage.decode(content.readRaw(content.getRemaining()));
        replicas.put(groupId, new RecoveredReplica(image, false));
      }
      default -> throw new IllegalStateException("unknown WAL record type=" + type);
    }
  }
}
