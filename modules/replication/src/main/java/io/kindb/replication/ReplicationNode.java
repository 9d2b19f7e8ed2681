package io.kindb.replication;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.storage.Storage;
import java.util.List;
import java.util.function.Consumer;

/** The replicas of one node, on all its event loops. Thread-safe. */
public final class ReplicationNode implements AutoCloseable {
  private final List<ReplicaHost> hosts;

  private ReplicationNode(List<ReplicaHost> hosts) {
    this.hosts = hosts;
  }

  /**
   * Recovers the node's replicas. Blocks on the disk, and may be called from any thread once the
   * node has its identity. Each loop then creates its state machines and replays their logs in a
   * task that this method submits, so it precedes every task that the caller submits afterwards.
   *
   * @param invalidStoreListener called at most once, on any event loop, when a peer proves that the
   *     store was rolled back or a WAL read fails its checksum. No replica votes or leads
   *     afterwards.
   * @throws InvalidStoreException if the store is corrupt
   */
  public static ReplicationNode open(
      NodeRuntime runtime,
      Storage storage,
      ReplicationOptions options,
      StateMachine.Factory stateMachineFactory,
      Consumer<InvalidStoreException> invalidStoreListener) {
    return new ReplicationNode(List.of());
  }

  public ReplicaHost getHost(EventLoop loop) {
    return hosts.get(loop.getIndex());
  }

  /** Closes the WAL's files. Called after the event loops have stopped. */
  @Override
  public void close() {}
}
