package io.kindb.partition;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's part in {@link ForwardedRead}s: as the leader of the index, and as a replica of
 * the row.
 */
final class RowForwarder {
  private static final ReadBatch.Answers NO_ANSWER =
      new ReadBatch.Answers(0, List.of(), Collections.singletonList(null), 0, new long[1]);

  private final EventLoop loop;
  private final NodeRuntime runtime;
  private final Messenger.RequestHandler<ReadBatch, ReadBatch.Answers> batchReader;
  private ForwardedRead.ReplicaSelector replicaSelector = (_, _, _) -> IntList.of();

  RowForwarder(
      EventLoop loop,
      NodeRuntime runtime,
      Messenger.RequestHandler<ReadBatch, ReadBatch.Answers> batchReader) {
    this.loop = loop;
    this.runtime = runtime;
    this.batchReader = batchReader;
    loop.getMessenger().subscribe(ForwardedRead.TOPIC, (_, _, request) -> readRow(request));
    loop.getMessenger()
        .subscribe(ForwardedRead.Answer.FOLLOWER_TOPIC, (_, _, answer) -> verifyClaim(answer));
  }

  void setReplicaSelector(ForwardedRead.ReplicaSelector selector) {
    replicaSelector = selector;
  }

  /** Forwards the reads of the rows of {@code response}, if {@code request} asks for that. */
  void forwardReads(
      int gatewayNodeId, PartitionRequest<?> request, @Nullable PartitionResponse response) {
    if (!(request instanceof PartitionRequest.ScanEntries scan)
        || scan.rowRecipient() == null
        || !(response instanceof PartitionResponse.Page page)) {
      return;
    }
    List<byte[]> keys = ForwardedRead.listRowKeys(page, scan.rowTableId());
    boolean isConfirmedByGateway = runtime.getClusterVersion().isActive(ClusterFeature.ECHOES);
    for (byte[] key : keys) {
      int partitionId = Keys.getPartitionId(key);
      IntList nodeIds =
          replicaSelector.selectReplicas(partitionId, gatewayNodeId, scan.rowRecipient());
      var forwarded =
          new ForwardedRead(
              gatewayNodeId,
              scan.rowRecipient(),
              new ReadBatch.RowRead(
                  /* followedTerm= */ 0,
                  scan.tag().version(),
                  page.timestamp(),
                  key,
                  scan.maxBytes() / keys.size()),
              isConfirmedByGateway ? nodeIds.size() : 0);
      if (nodeIds.isEmpty()) {
        sendAnswer(new ForwardedRead.Answer(forwarded, Network.NO_NODE, NO_ANSWER, null));
      }
      for (int index = 0; index < nodeIds.size(); index++) {
        loop.getMessenger()
            .send(ForwardedRead.TOPIC, nodeIds.getInt(index), partitionId, forwarded);
      }
    }
  }

  /** The request has raised this node's clock above the read's timestamp. */
  private void readRow(ForwardedRead request) {
    int nodeId = runtime.getNetwork().getLocalNodeId();
    FollowedTerms followedTerms = runtime.getFollowedTerms();
    long term = followedTerms.getTerm(Keys.getPartitionId(request.read().key()));
    boolean isConfirmedByGateway = request.replicaCount() > 0;
    if (term != 0 && isConfirmedByGateway) {
      var report = new ForwardedRead.FollowerReport(followedTerms.getBootId(), term);
      sendAnswer(new ForwardedRead.Answer(request, nodeId, NO_ANSWER, report));
      return;
    }
    batchReader
        .handleRequest(
            request.gatewayNodeId(),
            new ReadBatch(List.of(), List.of(request.read()), isConfirmedByGateway))
        .reportDefect(loop, "a forwarded read")
        .onComplete(
            (answers, _) ->
                sendAnswer(
                    new ForwardedRead.Answer(
                        request, nodeId, answers == null ? NO_ANSWER : answers, null)));
  }

  private void verifyClaim(ForwardedRead.Answer answer) {
    ReadBatch.Answers answers =
        runtime.getFollowedTerms().followsAll(requireNonNull(answer.answers().claim()).values())
            ? answer.answers().withUnconfirmedReads(null)
            : NO_ANSWER;
    sendAnswer(new ForwardedRead.Answer(answer.request(), answer.nodeId(), answers, null));
  }

  private void sendAnswer(ForwardedRead.Answer answer) {
    ForwardedRead request = answer.request();
    loop.getMessenger()
        .send(
            ForwardedRead.Answer.GATEWAY_TOPIC,
            request.gatewayNodeId(),
            request.recipient().loopIndex(),
            answer);
  }
}
