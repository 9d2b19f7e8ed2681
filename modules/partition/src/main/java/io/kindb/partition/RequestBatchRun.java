package io.kindb.partition;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Passes each request of one {@link RequestBatch} to the event loop that leads its partition. */
final class RequestBatchRun {
  private static final int MAX_REDIRECT_COUNT = 2;
  private static final PartitionResponse NO_LEADER =
      new PartitionResponse.NotLeader(Network.NO_NODE);

  private final Messenger messenger;
  private final RequestBatch batch;
  private final RequestBatch.Answers answers;
  private final Promise<RequestBatch.Answers> result = new Promise<>();
  private int unansweredCount;

  RequestBatchRun(Messenger messenger, RequestBatch batch) {
    this.messenger = messenger;
    this.batch = batch;
    unansweredCount = batch.envelopes().size();
    answers =
        new RequestBatch.Answers(
            new ArrayList<@Nullable PartitionResponse>(Collections.nCopies(unansweredCount, null)),
            new int[unansweredCount]);
  }

  Promise<RequestBatch.Answers> sendRequests(int localNodeId) {
    for (int index = 0; index < batch.envelopes().size(); index++) {
      sendRequest(index, localNodeId, 0);
    }
    return batch.envelopes().isEmpty() ? Promise.of(answers) : result;
  }

  private void sendRequest(int index, int nodeId, int redirectCount) {
    PartitionRequest.Envelope envelope = batch.envelopes().get(index);
    messenger
        .call(
            PartitionRequest.SERVICE,
            nodeId,
            envelope.partitionId(),
            envelope,
            batch.timeoutMillis())
        .onComplete(
            (response, failure) -> {
              if (response instanceof PartitionResponse.NotLeader(int leaderNodeId)
                  && leaderNodeId != Network.NO_NODE
                  && redirectCount < MAX_REDIRECT_COUNT) {
                sendRequest(index, leaderNodeId, redirectCount + 1);
                return;
              }
              answers
                  .responses()
                  .set(index, failure instanceof UnreachableException ? NO_LEADER : response);
              answers.nodeIds()[index] = nodeId;
              if (--unansweredCount == 0) {
                result.complete(answers);
              }
            });
  }
}
