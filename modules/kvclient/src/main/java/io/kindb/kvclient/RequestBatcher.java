package io.kindb.kvclient;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Sends requests of one turn to one node in one {@link RequestBatch}. It never retries. */
final class RequestBatcher {
  private static final int MAX_REQUEST_COUNT = 512;

  private final EventLoop loop;
  private final int nodeId;
  private final NodeActivity activity;
  private final IntFunction<PartitionRoute> routes;
  private List<PartitionRequest.Envelope> envelopes = new ArrayList<>();
  private List<Promise<Optional<PartitionResponse>>> results = new ArrayList<>();
  private long timeoutMillis;

  RequestBatcher(
      EventLoop loop, int nodeId, NodeActivity activity, IntFunction<PartitionRoute> routes) {
    this.routes = routes;
    this.loop = loop;
    this.nodeId = nodeId;
    this.activity = activity;
  }

  /**
   * Yields nothing unless the partition's leader has responded, and fails if its handler has. The
   * batch has the longest {@code requestTimeoutMillis} of its requests.
   */
  Promise<Optional<PartitionResponse>> addRequest(
      PartitionRequest.Envelope envelope, long requestTimeoutMillis) {
    if (envelopes.isEmpty()) {
      loop.executeAtEndOfIteration(this::sendBatch);
    }
    var result = new Promise<Optional<PartitionResponse>>();
    envelopes.add(envelope);
    results.add(result);
    timeoutMillis = Math.max(timeoutMillis, requestTimeoutMillis);
    if (envelopes.size() == MAX_REQUEST_COUNT) {
      sendBatch();
    }
    return result;
  }

  /** Sends the open batch, then an empty one, and yields the response to the empty one. */
  Promise<?> sendProbe() {
    sendBatch();
    return callNode(new RequestBatch(List.of(), BackgroundDispatcher.STALL_MILLIS * 2));
  }

  /** Sends the open batch, so that later requests do not delay its response. */
  void sendBatch() {
    if (envelopes.isEmpty()) {
      return;
    }
    var batch = new RequestBatch(envelopes, timeoutMillis);
    List<Promise<Optional<PartitionResponse>>> batchResults = results;
    envelopes = new ArrayList<>();
    results = new ArrayList<>();
    timeoutMillis = 0;
    callNode(batch)
        .onComplete(
            (answers, _) -> {
              for (int index = 0; index < batchResults.size(); index++) {
                if (answers == null) {
                  batchResults.get(index).complete(Optional.empty());
                } else {
                  finishRequest(batch, answers, index, batchResults.get(index));
                }
              }
            });
  }

  private void finishRequest(
      RequestBatch batch,
      RequestBatch.Answers answers,
      int index,
      Promise<Optional<PartitionResponse>> result) {
    int partitionId = batch.envelopes().get(index).partitionId();
    switch (answers.responses().get(index)) {
      case null ->
          result.fail(
              new HandlerException("a request to partitionId=%d failed".formatted(partitionId)));
      case PartitionResponse.NotLeader _ -> result.complete(Optional.empty());
      case PartitionResponse response -> {
        if (answers.nodeIds()[index] == nodeId) {
          activity.recordLeadership();
        }
        routes.apply(partitionId).recordBatchResponse(nodeId, answers.nodeIds()[index]);
        result.complete(Optional.of(response));
      }
    }
  }

  /** The sender's loop index spreads the batches over the loops of the recipient. */
  private Promise<RequestBatch.Answers> callNode(RequestBatch batch) {
    Promise<RequestBatch.Answers> answers =
        loop.getMessenger()
            .call(RequestBatch.SERVICE, nodeId, loop.getIndex(), batch, batch.timeoutMillis());
    return answers.map(
        value -> {
          activity.recordResponse(loop.getMonotonicMillis());
          return value;
        });
  }
}
