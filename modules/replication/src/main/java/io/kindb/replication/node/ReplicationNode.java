package io.kindb.replication.node;

import io.kindb.replication.CommittedState;
import io.kindb.replication.DiskReport;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.NodePhase;
import io.kindb.replication.RecoveryStatus;
import io.kindb.replication.Replica;
import io.kindb.replication.ReplicaHost;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.StateMachine;
import io.kindb.replication.host.Checkpointer;
import io.kindb.replication.host.DiskMonitor;
import io.kindb.replication.host.LoopHost;
import io.kindb.replication.host.NodeServices;
import io.kindb.replication.peer.PeerMonitor;
import io.kindb.replication.snapshot.CatchUpThrottle;
import io.kindb.replication.snapshot.DiskMeasurement;
import io.kindb.replication.snapshot.DiskReservations;
import io.kindb.replication.snapshot.OverdraftFile;
import io.kindb.replication.snapshot.SnapshotFile;
import io.kindb.replication.store.CheckpointStore;
import io.kindb.replication.store.DivergenceMarkers;
import io.kindb.replication.store.RecoveredStore;
import io.kindb.replication.store.StampRenewer;
import io.kindb.replication.store.StoreIdentity;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, on all its event loops. Thread-safe. */
public final class ReplicationNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationNode.class);

  /** The time in which the node that proved a rollback elects leaders with the other peers. */
  private static final long DIVERGENCE_DETECTION_MILLIS = 5_000;

  private final NodeServices services;
  private final StoreIdentity identity;
  private final PeerMonitor monitor;
  private final DiskMonitor diskMonitor;
  private final List<LoopHost> hosts;
  private final Consumer<InvalidStoreException> invalidStoreListener;
  private final AtomicBoolean isInvalid = new AtomicBoolean();

  private ReplicationNode(
      NodeRuntime runtime,
      Storage storage,
      ReplicationOptions options,
      StateMachine.Factory factory,
      Consumer<InvalidStoreException> invalidStoreListener,
      RecoveredStore store) {
    this.invalidStoreListener = invalidStoreListener;
    DiskMeasurement measurement = DiskMonitor.measureDisk(runtime.getDisk(), storage, options);
    var overdraftFile = new OverdraftFile(runtime.getDisk());
    services =
        new NodeServices(
            runtime,
            storage,
            options,
            store.wal(),
            store.identity(),
            new DivergenceMarkers(runtime.getDisk()),
            new CatchUpThrottle(runtime.getEventLoops().size()),
            new DiskReservations(measurement, overdraftFile.findBaselineBytes()),
            factory,
            this::invalidate);
    identity = store.identity();
    runtime.getFollowedTerms().setBootId(identity.getBootId());
    diskMonitor = new DiskMonitor(services, overdraftFile);
    monitor = new PeerMonitor(runtime, options, store, storage, this::handleRollback);
    hosts =
        runtime.getEventLoops().stream()
            .map(loop -> new LoopHost(services, loop, monitor))
            .toList();
  }

  /**
   * Recovers the node's replicas. Blocks on the disk, and may be called from any thread once the
   * node has its identity, while no loop uses {@code storage}. Each loop then creates its state
   * machines and replays their logs in a task that this method submits, so it precedes every task
   * that the caller submits afterwards.
   *
   * @param invalidStoreListener called at most once, on event loop 0, when a peer proves that the
   *     store was rolled back or a read fails its checksum. No replica votes or leads afterwards.
   *     It is not called for a rolled-back store that may hold one history of diverged groups.
   * @throws InvalidStoreException if the store is corrupt
   */
  public static ReplicationNode open(
      NodeRuntime runtime,
      Storage storage,
      ReplicationOptions options,
      StateMachine.Factory stateMachineFactory,
      Consumer<InvalidStoreException> invalidStoreListener) {
    // A loop's random source belongs to its thread, and boot ids only need to differ between boots.
    var random =
        new SplittableRandom(runtime.getWallClockMicros() ^ runtime.getClock().nextTimestamp());
    RecoveredStore store =
        RecoveredStore.recover(
            runtime.getDisk(),
            storage.getSession(runtime.getEventLoop(0)),
            options,
            random,
            runtime.getClusterVersion().getCommitted());
    try {
      SnapshotFile.deleteOtherFiles(runtime.getDisk(), store.listSnapshotFileIds());
      store.wal().deleteSurplusSpares();
      var node =
          new ReplicationNode(
              runtime, storage, options, stateMachineFactory, invalidStoreListener, store);
      node.start(store);
      return node;
    } catch (RuntimeException exception) {
      store.wal().close();
      throw exception;
    }
  }

  /**
   * Blocks loop 0 to read the replica of the metadata group from a used store, before {@link
   * #open}. Returns null if there is none.
   *
   * @throws InvalidStoreException if the store is corrupt
   */
  public static @Nullable CommittedState readMetadataReplica(
      NodeRuntime runtime, Storage storage, ReplicationOptions options) {
    EventLoop loop = runtime.getEventLoop(0);
    return RecoveredStore.readCommittedState(
        runtime.getDisk(),
        storage.getSession(loop),
        options,
        loop.getRandom(),
        Replica.METADATA_GROUP_ID);
  }

  /** Blocks to find out whether {@code disk} may hold replicas. */
  public static boolean isStoreUsed(Disk disk) {
    return StoreIdentity.isStoreUsed(disk);
  }

  /**
   * Blocks to check, before {@link #open}, a store that is known to have a replica. One of cluster
   * version 3 has no other evidence of its WAL until its first checkpoint or second boot.
   *
   * @throws InvalidStoreException if the WAL is absent
   */
  public static void checkWalOfVoter(Disk disk) {
    if (StoreIdentity.lacksWalAndEndMarker(disk)) {
      throw new InvalidStoreException("WAL ends at position=0, but the node has replicas");
    }
  }

  /**
   * Blocks to check storage before it is created or opened for writing.
   *
   * @param valueReader returns the stored value of a key, or null
   * @throws InvalidStoreException if storage lacks the last checkpoint
   */
  public static void checkStorage(Disk disk, Function<byte[], byte @Nullable []> valueReader) {
    CheckpointStore.readReplayPosition(disk, valueReader);
  }

  public boolean isFirstBoot() {
    return identity.isFirstBoot();
  }

  /** Returns whether the store has started as a copy since {@link #recordRestoreReport}. */
  public boolean hasUnreportedRestore() {
    return identity.hasUnreportedRestore();
  }

  /** Blocks to record that the cluster knows of the restore. */
  public Unit recordRestoreReport() {
    return identity.recordRestoreReport();
  }

  /** Sets the phase that the next heartbeats report. */
  public void setPhase(NodePhase phase) {
    monitor.setPhase(phase);
  }

  /** Called on loop 0. */
  public Promise<RecoveryStatus> collectRecoveryStatus() {
    return LoopCalls.callAll(
            services.runtime(), index -> Promise.of(hosts.get(index).getRecoveryStatus()))
        .map(RecoveryStatus::mergeAll);
  }

  /** Calls {@link ReplicaHost#declareLost} on every loop. Called on loop 0. */
  public Promise<?> declareLost(List<Integer> nodeIds) {
    LOGGER.warn(
        "the operator lets the groups without a leader recover without nodeIds={}", nodeIds);
    return LoopCalls.callAll(
        services.runtime(),
        index -> {
          hosts.get(index).declareLost(nodeIds);
          return Promise.done();
        });
  }

  /** Called on loop 0. */
  public DiskReport getDiskReport() {
    return diskMonitor.getReport();
  }

  /** Runs {@code listener} after each change of the disk's state. Called on loop 0. */
  public void setDiskStateListener(Runnable listener) {
    diskMonitor.setStateListener(listener);
  }

  /** Blocks to estimate the disk space of the local replica. */
  public long estimateGroupBytes(int groupId) {
    return services.storage().estimateGroupBytes(groupId);
  }

  /** Blocks to estimate the disk space of {@code [startKey, endKey)}. */
  public long estimateRangeBytes(byte[] startKey, byte[] endKey) {
    return services.storage().estimateRangeBytes(startKey, endKey);
  }

  public ReplicaHost getHost(EventLoop loop) {
    return hosts.get(loop.getIndex());
  }

  /** Closes the WAL's files and records the stop. Called after the event loops have stopped. */
  @Override
  public void close() {
    services.wal().close();
    if (!isInvalid.get()) {
      identity.recordStop();
    }
  }

  private void start(RecoveredStore store) {
    NodeRuntime runtime = services.runtime();
    var pendingLoopCount = new AtomicInteger(hosts.size());
    for (EventLoop loop : runtime.getEventLoops()) {
      loop.execute(
          () -> {
            hosts.get(loop.getIndex()).start(store);
            if (pendingLoopCount.decrementAndGet() == 0) {
              runtime.getEventLoop(0).execute(() -> startNodeTasks(store));
            }
          });
    }
  }

  /** Heartbeats start last, so peers do not count on a node that is still replaying. */
  private void startNodeTasks(RecoveredStore store) {
    if (isInvalid.get()) {
      return;
    }
    monitor.start();
    diskMonitor.start();
    new Checkpointer(services, hosts, diskMonitor, store.replayPosition()).start();
    NodeRuntime runtime = services.runtime();
    new StampRenewer(runtime.getEventLoop(0), store.identity())
        .start(() -> LoopCalls.callAll(runtime, index -> hosts.get(index).awaitRestoreComplete()));
  }

  private void invalidate(InvalidStoreException cause) {
    stopReplicas(_ -> invalidStoreListener.accept(cause));
  }

  /**
   * A store that has passed as current may since have formed majorities with peers that lack the
   * lost writes. Without it, that second history has no majority from which to take a dump.
   */
  private void handleRollback(InvalidStoreException cause) {
    stopReplicas(
        wasTrusted -> {
          if (!wasTrusted) {
            invalidStoreListener.accept(cause);
            return;
          }
          LOGGER.error(
              "{}. It has served as a current store, so acknowledged writes may be lost; run kindb check",
              cause.getMessage());
          services
              .runtime()
              .getEventLoop(0)
              .schedule(DIVERGENCE_DETECTION_MILLIS, () -> discardUnlessDiverged(cause));
        });
  }

  private void discardUnlessDiverged(InvalidStoreException cause) {
    if (monitor.hasSeenDivergence()) {
      LOGGER.error(
          "replicas have diverged, so this node keeps its rolled-back store, which may hold one of"
              + " the histories. Its replicas take no part until it restarts");
      monitor.publishDivergence();
    } else {
      invalidStoreListener.accept(cause);
    }
  }

  /** Acts only on its first call. {@code listener} learns whether any replica was trusted. */
  private void stopReplicas(Consumer<Boolean> listener) {
    if (isInvalid.getAndSet(true)) {
      return;
    }
    NodeRuntime runtime = services.runtime();
    runtime
        .getEventLoop(0)
        .execute(
            () -> {
              monitor.stop();
              LoopCalls.callAll(runtime, this::stopHost)
                  .onValue(results -> listener.accept(results.contains(true)));
            });
  }

  private Promise<Boolean> stopHost(int loopIndex) {
    LoopHost host = hosts.get(loopIndex);
    host.stop();
    return Promise.of(host.hasTrustedSlot());
  }
}
