package io.kindb.replication.peer;

import io.kindb.replication.raft.RaftMessage;
import io.kindb.runtime.Messenger;
import org.jspecify.annotations.Nullable;

/** One event loop's outgoing messages to one process of a peer, by destination loop. */
final class PeerLink {
  final int nodeId;
  final PeerBoot boot;
  boolean isFlushRequested;

  /** When the peer was last slow to respond, or zero. */
  long slowAtMillis;

  private final @Nullable MessageBatch[] batches;

  PeerLink(int nodeId, PeerBoot boot) {
    this.nodeId = nodeId;
    this.boot = boot;
    batches = new MessageBatch[boot.loopCount];
  }

  /** Returns whether the batch of {@code groupId} is now full. */
  boolean addMessage(int groupId, RaftMessage message) {
    int shard = groupId % batches.length;
    MessageBatch batch = batches[shard];
    if (batch == null) {
      batch = new MessageBatch();
      batches[shard] = batch;
    }
    batch.addMessage(groupId, message);
    return batch.isFull();
  }

  void sendBatches(Messenger messenger, StoreMark localMark) {
    isFlushRequested = false;
    for (int shard = 0; shard < batches.length; shard++) {
      MessageBatch batch = batches[shard];
      if (batch != null) {
        batches[shard] = null;
        addressBatch(batch, localMark);
        messenger.send(MessageBatch.TOPIC, nodeId, shard, batch);
      }
    }
  }

  void addressBatch(MessageBatch batch, StoreMark localMark) {
    batch.senderMark = localMark;
    batch.recipientBootId = boot.bootId;
  }
}
