package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the partitions that one node is presumed to lead. The node runs them concurrently, as
 * its own, and responds when all have ended. So it follows redirects itself, of which the sender
 * would learn late. An empty batch is answered at once, which measures the delay of the link.
 *
 * @param timeoutMillis the time for which the node awaits each response
 */
public record RequestBatch(List<PartitionRequest.Envelope> envelopes, long timeoutMillis) {
  /** The service that carries batches, from cluster version 6. Any shard serves it. */
  public static final Service<RequestBatch, Answers> SERVICE =
      new Service<>(27, RecordCodec.create(RequestBatch.class), RecordCodec.create(Answers.class));

  /**
   * The results in the order of the requests.
   *
   * @param responses null if the handler has failed, and {@code NotLeader} if no leader responded
   * @param nodeIds the node that each request was last sent to
   */
  public record Answers(List<@Nullable PartitionResponse> responses, int[] nodeIds) {}
}
