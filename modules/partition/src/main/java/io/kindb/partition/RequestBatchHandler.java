package io.kindb.partition;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes each request of a {@link RequestBatch} to the event loop of its partition. */
record RequestBatchHandler(Messenger messenger, Network network)
    implements Messenger.RequestHandler<RequestBatch, RequestBatch.Answers> {
  @Override
  public Promise<RequestBatch.Answers> handleRequest(int sourceNodeId, RequestBatch batch) {
    int requestCount = batch.envelopes().size();
    List<@Nullable PartitionResponse> responses =
        new ArrayList<>(Collections.nCopies(requestCount, null));
    var answers = new RequestBatch.Answers(responses);
    Promise<RequestBatch.Answers> result =
        requestCount == 0 ? Promise.of(answers) : new Promise<>();
    int[] unansweredCount = {requestCount};
    for (int index = 0; index < requestCount; index++) {
      int responseIndex = index;
      PartitionRequest.Envelope envelope = batch.envelopes().get(index);
      messenger
          .call(
              PartitionRequest.SERVICE,
              network.getLocalNodeId(),
              envelope.partitionId(),
              envelope,
              batch.timeoutMillis())
          .onComplete(
              (response, _) -> {
                responses.set(responseIndex, response);
                if (--unansweredCount[0] == 0) {
                  result.complete(answers);
                }
              });
    }
    return result;
  }
}
