package io.kindb.replication.host;

import io.kindb.replication.peer.PeerLinks;
import io.kindb.replication.snapshot.SnapshotSender;
import io.kindb.replication.wal.WalWriter;
import io.kindb.runtime.EventLoop;
import io.kindb.storage.StorageSession;

/** What the replicas of one event loop share. Not thread-safe. */
final class LoopServices {
  final NodeServices node;
  final int localNodeId;
  final EventLoop loop;
  final StorageSession session;
  final WalWriter walWriter;
  final PeerLinks links;
  final ReplicaScheduler scheduler;
  final EntrySender entrySender;
  final SnapshotSender snapshotSender;
  final SnapshotLoader snapshotLoader;

  /** Whether the store was restored from a copy and some replica may not have caught up. */
  boolean isRestored;

  /** Whether the node is shutting down and must not gain leaderships. */
  boolean isDraining;

  /** Whether the store is invalid, so that no replica may start. */
  boolean isStopped;

  LoopServices(NodeServices node, EventLoop loop, PeerLinks links) {
    this.node = node;
    this.loop = loop;
    this.links = links;
    localNodeId = node.runtime().getNetwork().getLocalNodeId();
    session = node.storage().getSession(loop);
    walWriter = new WalWriter(node.wal(), node.storage(), loop);
    scheduler = new ReplicaScheduler(loop, node.options());
    entrySender = new EntrySender(node, loop, links);
    snapshotSender = new SnapshotSender(loop, session, node.options());
    snapshotLoader = new SnapshotLoader(loop, node.runtime().getDisk(), session);
  }
}
