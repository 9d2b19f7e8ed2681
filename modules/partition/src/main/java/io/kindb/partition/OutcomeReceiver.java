package io.kindb.partition;

import io.kindb.partition.protocol.OutcomeBatch;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;

/** Passes the outcomes of each {@link OutcomeBatch} to their partitions, and sends the receipts. */
final class OutcomeReceiver implements Messenger.MessageHandler<OutcomeBatch> {
  private static final long TIMEOUT_MILLIS = 3_000;

  private record Sender(int nodeId, int loopIndex) {}

  private final EventLoop loop;
  private final Network network;
  private final Map<Sender, LongList> durableNumbersBySender = new HashMap<>();

  OutcomeReceiver(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  @Override
  public void handleMessage(int sourceNodeId, int sourceShard, OutcomeBatch batch) {
    new RequestBatchRun(loop.getMessenger(), new RequestBatch(batch.envelopes(), TIMEOUT_MILLIS))
        .sendRequests(network.getLocalNodeId())
        .onValue(
            answers -> {
              if (answers.responses().stream().allMatch(PartitionResponse.Done.class::isInstance)) {
                addToReceipt(new Sender(sourceNodeId, sourceShard), batch.number());
              }
            });
  }

  private void addToReceipt(Sender sender, long batchNumber) {
    LongList numbers = durableNumbersBySender.computeIfAbsent(sender, _ -> new LongArrayList());
    if (numbers.isEmpty()) {
      loop.schedule(
          OutcomeBatch.RECEIPT_DELAY_MILLIS,
          () -> {
            durableNumbersBySender.remove(sender);
            loop.getMessenger()
                .send(
                    OutcomeBatch.Receipt.TOPIC,
                    sender.nodeId,
                    sender.loopIndex,
                    new OutcomeBatch.Receipt(numbers.toLongArray()));
          });
    }
    numbers.add(batchNumber);
  }
}
