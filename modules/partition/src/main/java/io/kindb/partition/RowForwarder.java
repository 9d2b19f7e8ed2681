package io.kindb.partition;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowerConfirmed;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's part in {@link ForwardedRead}s: as the leader of the index, as the leader of the
 * row, and as its confirming follower.
 */
final class RowForwarder {
  private static final ReadBatch.Answers NO_ANSWER =
      new ReadBatch.Answers(0, List.of(), Collections.singletonList(null));

  private final EventLoop loop;
  private final Network network;
  private final FollowedTerms followedTerms;
  private final Messenger.RequestHandler<ReadBatch, ReadBatch.Answers> batchReader;
  private IntUnaryOperator leaderLocator = _ -> Network.NO_NODE;

  RowForwarder(
      EventLoop loop,
      Network network,
      FollowedTerms followedTerms,
      Messenger.RequestHandler<ReadBatch, ReadBatch.Answers> batchReader) {
    this.loop = loop;
    this.network = network;
    this.followedTerms = followedTerms;
    this.batchReader = batchReader;
    loop.getMessenger().subscribe(ForwardedRead.TOPIC, (_, _, request) -> readRow(request));
    loop.getMessenger()
        .subscribe(ForwardedRead.Answer.FOLLOWER_TOPIC, (_, _, answer) -> verifyClaim(answer));
  }

  void setLeaderLocator(IntUnaryOperator locator) {
    leaderLocator = locator;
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
    for (byte[] key : keys) {
      var forwarded =
          new ForwardedRead(
              gatewayNodeId,
              scan.rowRecipient(),
              new ReadBatch.RowRead(
                  /* followedTerm= */ 0,
                  scan.tag().version(),
                  page.timestamp(),
                  key,
                  scan.maxBytes() / keys.size()));
      int partitionId = Keys.getPartitionId(key);
      int nodeId = leaderLocator.applyAsInt(partitionId);
      if (nodeId == Network.NO_NODE) {
        sendAnswer(forwarded, nodeId, NO_ANSWER);
      } else {
        loop.getMessenger().send(ForwardedRead.TOPIC, nodeId, partitionId, forwarded);
      }
    }
  }

  private void readRow(ForwardedRead request) {
    var batch =
        new ReadBatch(List.of(), List.of(request.read()), /* allowsFollowerConfirmation= */ true);
    batchReader
        .handleRequest(request.gatewayNodeId(), batch)
        .reportDefect(loop, "a forwarded read")
        .onComplete(
            (answers, _) ->
                sendAnswer(
                    request, network.getLocalNodeId(), answers == null ? NO_ANSWER : answers));
  }

  /** The message has raised this node's clock above the read's timestamp. */
  private void verifyClaim(ForwardedRead.Answer answer) {
    boolean isConfirmed =
        followedTerms.followsAll(requireNonNull(answer.answers().claim()).values());
    sendAnswer(
        answer.request(),
        answer.leaderNodeId(),
        isConfirmed ? answer.answers().withClaim(null) : NO_ANSWER);
  }

  private void sendAnswer(ForwardedRead request, int leaderNodeId, ReadBatch.Answers answers) {
    var answer = new ForwardedRead.Answer(request, leaderNodeId, answers);
    FollowerConfirmed.Claim claim = answers.claim();
    if (claim == null) {
      loop.getMessenger()
          .send(
              ForwardedRead.Answer.GATEWAY_TOPIC,
              request.gatewayNodeId(),
              request.recipient().loopIndex(),
              answer);
    } else {
      loop.getMessenger()
          .send(
              ForwardedRead.Answer.FOLLOWER_TOPIC,
              claim.confirmingNodeId(),
              loop.getIndex(),
              answer);
    }
  }
}
