package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.replication.CommittedState;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Since;
import io.kindb.runtime.Unit;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica of the metadata group. Its state is in memory, except {@link CatalogSegments}. It
 * passes each revision to the node's image store, and hands a {@link MetadataLeadership} to a
 * listener whenever it starts to lead.
 */
public final class MetadataStateMachine implements StateMachine {
  private static final Codec<MetadataCommand> COMMAND_CODEC =
      RecordCodec.create(MetadataCommand.class);
  private static final Codec<Checkpoint> CHECKPOINT_CODEC = RecordCodec.create(Checkpoint.class);

  /** As a partition's log, the catalog history may use this fraction of the free space. */
  private static final int FREE_SPACE_DIVISOR = 8;

  record Checkpoint(
      @Nullable MetadataState state,
      @Since(5) MetadataLog.@Nullable Image log,
      @Since(5) @Nullable UnloggedState unloggedState) {}

  private final Replica replica;
  private final ClusterVersion clusterVersion;
  private final HybridClock clock;
  private final Disk disk;
  private final MetadataLog log;
  private final ImageStore imageStore;
  private final Consumer<MetadataLeadership> leadershipListener;
  private @Nullable MetadataState state;
  private UnloggedState unloggedState;
  private @Nullable MetadataLeadership leadership;

  public MetadataStateMachine(
      Replica replica,
      NodeRuntime runtime,
      byte @Nullable [] serializedState,
      ImageStore imageStore,
      Consumer<MetadataLeadership> leadershipListener) {
    this.replica = replica;
    clusterVersion = runtime.getClusterVersion();
    clock = runtime.getClock();
    disk = runtime.getDisk();
    this.imageStore = imageStore;
    this.leadershipListener = leadershipListener;
    Checkpoint checkpoint = decodeCheckpoint(clusterVersion, serializedState);
    state = checkpoint.state;
    log =
        new MetadataLog(new CatalogSegments(replica.getStorage(), clusterVersion), checkpoint.log);
    unloggedState = Objects.requireNonNullElse(checkpoint.unloggedState, UnloggedState.EMPTY);
    if (state != null) {
      imageStore.applyUpdate(new ImageUpdate.Snapshot(state.image()));
    }
  }

  /** Returns the image of a stored replica, or null if that has no committed image. */
  public static @Nullable ClusterImage recoverImage(
      ClusterVersion clusterVersion, CommittedState replica) {
    MetadataState state = decodeCheckpoint(clusterVersion, replica.checkpoint()).state;
    for (byte[] entry : replica.commands()) {
      MetadataCommand command = decodeCommand(clusterVersion, entry);
      state = getStateBefore(command, state).applyCommand(command).state();
    }
    return state == null ? null : state.image();
  }

  /** Returns the serialized state of a group that starts with {@code state}. */
  public static byte[] encodeInitialState(ClusterVersion clusterVersion, MetadataState state) {
    return clusterVersion.encode(CHECKPOINT_CODEC, new Checkpoint(state, null, null));
  }

  private static Checkpoint decodeCheckpoint(
      ClusterVersion clusterVersion, byte @Nullable [] checkpoint) {
    return checkpoint == null
        ? new Checkpoint(null, null, null)
        : clusterVersion.decode(CHECKPOINT_CODEC, checkpoint, "a metadata checkpoint");
  }

  private static MetadataCommand decodeCommand(ClusterVersion clusterVersion, byte[] entry) {
    return clusterVersion.decode(COMMAND_CODEC, entry, "a metadata log entry");
  }

  /** Returns {@code state}, or the initial state if {@code command} is the first of the log. */
  private static MetadataState getStateBefore(
      MetadataCommand command, @Nullable MetadataState state) {
    return state == null && command instanceof MetadataCommand.Found(ClusterImage image)
        ? new MetadataState(image, null, List.of())
        : requireState(state);
  }

  private static MetadataState requireState(@Nullable MetadataState state) {
    return requireNonNull(state, "the metadata log does not start with Found");
  }

  private byte[] encodeCommand(MetadataCommand command) {
    return clusterVersion.encode(
        COMMAND_CODEC,
        state != null ? new MetadataCommand.Stamped(clock.nextTimestamp(), command) : command);
  }

  @Override
  public void apply(long index, byte[] entry) {
    MetadataCommand command = decodeCommand(clusterVersion, entry);
    state = getStateBefore(command, state);
    long revision = getState().image().revision();
    MetadataState.Transition transition = getState().applyCommand(command);
    state = transition.state();
    if (command instanceof MetadataCommand.Stamped stamped) {
      UnloggedState changed = unloggedState.tryApplyCommand(stamped.command());
      if (changed != null) {
        unloggedState = changed;
      } else {
        long storedBytes = log.sumStoredBytes();
        log.applyCommand(stamped, entry.length, state);
        if (leadership != null && log.sumStoredBytes() > storedBytes) {
          limitHistory(leadership);
        }
      }
    }
    ImageDelta delta = transition.delta();
    if (delta != null) {
      imageStore.applyUpdate(new ImageUpdate.Deltas(revision, List.of(delta)));
    } else if (state.image().revision() > revision) {
      imageStore.applyUpdate(new ImageUpdate.Snapshot(state.image()));
    }
    MetadataLeadership currentLeadership = leadership;
    if (currentLeadership != null) {
      replica.getEventLoop().execute(() -> currentLeadership.handleApplied(index));
    }
  }

  @Override
  public byte[] serializeState() {
    return clusterVersion.encode(
        CHECKPOINT_CODEC,
        new Checkpoint(
            state,
            log.createImage(),
            unloggedState.equals(UnloggedState.EMPTY) ? null : unloggedState));
  }

  @Override
  public void onLeadershipGained() {
    var newLeadership =
        new MetadataLeadership(
            replica, this::encodeCommand, this::getState, log, () -> unloggedState);
    leadership = newLeadership;
    replica.getEventLoop().execute(() -> startLeading(newLeadership));
  }

  @Override
  public void onLeadershipLost() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
  }

  @Override
  public void close() {
    onLeadershipLost();
  }

  /** Until {@code Found} is applied nothing can have changed, so the node's image is the first. */
  private void startLeading(MetadataLeadership newLeadership) {
    Promise<Unit> founded =
        state == null
            ? newLeadership.propose(new MetadataCommand.Found(imageStore.getImage()))
            : Promise.done();
    founded.onComplete(
        (_, _) -> {
          if (newLeadership.isActive()) {
            leadershipListener.accept(newLeadership);
          }
        });
  }

  /** If the history exceeds its share of the disk, its oldest reader gets an error (L4). */
  private void limitHistory(MetadataLeadership current) {
    current.superviseDuty(
        replica
            .getEventLoop()
            .executeBlocking(disk::getFreeBytes)
            .then(
                freeBytes ->
                    log.sumStoredBytes() <= Math.max(0, freeBytes) / FREE_SPACE_DIVISOR
                        ? Promise.done()
                        : current.propose(
                            new MetadataCommand.UpdateLogHold(
                                new LogHoldUpdate(
                                    log.findOldestHolderId(), LogHoldUpdate.Action.RELEASE, 0)))));
  }

  private MetadataState getState() {
    return requireState(state);
  }
}
