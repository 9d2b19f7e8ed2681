package io.kindb.replication.host;

import io.kindb.replication.peer.PeerLinks;
import io.kindb.replication.peer.PeerMonitor;
import io.kindb.replication.raft.EntryId;
import io.kindb.replication.raft.RaftGroup;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.snapshot.DiskPriority;
import io.kindb.replication.snapshot.SnapshotHeader;
import io.kindb.replication.snapshot.SnapshotReceiver;
import io.kindb.replication.snapshot.SnapshotRequest.Offer;
import io.kindb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link GroupSlot}s of one event loop, and the routing of peers' events to them. */
final class SlotTable implements PeerLinks.Listener, SnapshotReceiver.Target {
  final LoopServices services;
  private final Int2ObjectOpenHashMap<GroupSlot> slots = new Int2ObjectOpenHashMap<>();

  SlotTable(NodeServices node, EventLoop loop, PeerMonitor monitor) {
    services = new LoopServices(node, loop, monitor.createLinks(loop, this));
  }

  boolean hasSlot(int groupId) {
    return slots.containsKey(groupId);
  }

  GroupSlot createSlot(int groupId, long sequence) {
    var slot = new GroupSlot(services, groupId, sequence);
    slots.put(groupId, slot);
    return slot;
  }

  @Nullable GroupReplica findReplica(int groupId) {
    GroupSlot slot = slots.get(groupId);
    return slot == null ? null : slot.getReplica();
  }

  List<GroupSlot> listSlots() {
    return List.copyOf(slots.values());
  }

  List<GroupReplica> listReplicas() {
    return slots.values().stream().map(GroupSlot::getReplica).filter(Objects::nonNull).toList();
  }

  @Override
  public void handleMessage(int sourceNodeId, int groupId, RaftMessage message) {
    GroupSlot slot = slots.get(groupId);
    if (slot != null) {
      slot.handleMessage(sourceNodeId, message);
    } else if (!(message instanceof RaftMessage.RecoveryRequest
        && services.node.identity().isFirstBoot())) {
      // A first boot may still bootstrap a trusted replica, which would not know of its grant.
      services.reportAbsence(sourceNodeId, groupId, message, /* localTerm= */ 0, EntryId.NONE);
    }
  }

  @Override
  public void handlePeerUp(int nodeId) {
    updateGroupsWith(nodeId, raft -> raft.handlePeerUp(nodeId));
  }

  @Override
  public void handlePeerDown(int nodeId) {
    // A replica may follow a leader that its own configuration does not list yet.
    listReplicas().forEach(replica -> replica.updateRaft(raft -> raft.handlePeerDown(nodeId)));
  }

  @Override
  public boolean needsSnapshot(Offer offer) {
    GroupSlot slot = slots.get(offer.groupId());
    return !services.isStopped
        && services.snapshotLoader.getPendingCount()
            < services.node.options().maxConcurrentSnapshots()
        && (slot == null || slot.acceptOffer(offer));
  }

  @Override
  public DiskPriority getDiskPriority(int groupId) {
    GroupReplica replica = findReplica(groupId);
    return DiskPriority.select(
        groupId,
        /* hasReplica= */ replica != null,
        /* isNeededForQuorum= */ replica != null && replica.getRaft().isNeededForQuorum());
  }

  @Override
  public boolean installSnapshot(int groupId, SnapshotHeader header, long fileId) {
    GroupSlot slot = slots.get(groupId);
    if (services.isStopped
        || !header.configuration().isMember(services.localNodeId)
        || (slot != null && !slot.canInstall(header.appliedId()))) {
      return false;
    }
    (slot != null ? slot : createSlot(groupId, 0)).installSnapshot(header, fileId);
    return true;
  }

  private void updateGroupsWith(int nodeId, Consumer<RaftGroup> event) {
    for (GroupReplica replica : listReplicas()) {
      if (replica.hasMember(nodeId)) {
        replica.updateRaft(event);
      }
    }
  }
}
