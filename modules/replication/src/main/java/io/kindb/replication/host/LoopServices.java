package io.kindb.replication.host;

import io.kindb.replication.peer.PeerLinks;
import io.kindb.replication.raft.EntryId;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.raft.StoreTrust;
import io.kindb.replication.snapshot.CatchUpThrottle;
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

  /** What the store's own files show, or PROVEN once every replica has caught up. */
  StoreTrust fileTrust;

  /** Whether the node is shutting down and must not gain leaderships. */
  boolean isDraining;

  /** Whether the store is invalid, so that no replica may start. */
  boolean isStopped;

  LoopServices(NodeServices node, EventLoop loop, PeerLinks links) {
    this.node = node;
    this.loop = loop;
    this.links = links;
    fileTrust = node.identity().getFileTrust();
    localNodeId = node.runtime().getNetwork().getLocalNodeId();
    session = node.storage().getSession(loop);
    walWriter = new WalWriter(node.wal(), node.storage(), loop);
    scheduler = new ReplicaScheduler(loop, node.options());
    CatchUpThrottle throttle = node.catchUpThrottle();
    entrySender = new EntrySender(node, loop, links, throttle);
    snapshotSender =
        new SnapshotSender(node.runtime(), loop, node.storage(), throttle, node.options());
    snapshotLoader =
        new SnapshotLoader(
            loop, throttle, node.runtime().getDisk(), node.diskReservations(), session);
  }

  /** Answers {@code request} for a group without a replica. */
  void reportAbsence(
      int nodeId, int groupId, RaftMessage request, long localTerm, EntryId removalId) {
    RaftMessage response =
        request.createAbsenceResponse(localTerm, removalId, node.identity().getBootId());
    if (response != null) {
      links.send(nodeId, groupId, response);
    }
  }
}
