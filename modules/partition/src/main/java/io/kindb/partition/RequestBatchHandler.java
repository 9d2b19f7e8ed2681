package io.kindb.partition;

import io.kindb.partition.protocol.RequestBatch;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;

/** Starts a {@link RequestBatchRun} for each batch. */
record RequestBatchHandler(Messenger messenger, Network network)
    implements Messenger.RequestHandler<RequestBatch, RequestBatch.Answers> {
  @Override
  public Promise<RequestBatch.Answers> handleRequest(int sourceNodeId, RequestBatch batch) {
    return new RequestBatchRun(messenger, batch).sendRequests(network.getLocalNodeId());
  }
}
