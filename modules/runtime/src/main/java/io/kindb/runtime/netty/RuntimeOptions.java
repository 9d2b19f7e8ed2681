package io.kindb.runtime.netty;

import io.kindb.runtime.NodeAddress;
import java.util.function.Consumer;

/**
 * The configuration of a {@link NettyRuntime}.
 *
 * @param advertisedAddress the address at which peers reach this node
 * @param sendBufferLimitBytes the backlog of a connection at which further messages are dropped
 * @param maxFramesPerSecond the limit on the frames of all loops together, or 0 for none. A limit
 *     raises throughput where packets are costly, and adds latency elsewhere: see journal/scale.md
 * @param fatalErrorHandler receives whatever escapes a task, and must stop the node
 */
public record RuntimeOptions(
    NodeAddress advertisedAddress,
    int loopCount,
    PeerSecurity security,
    int sendBufferLimitBytes,
    int maxFramesPerSecond,
    Consumer<Throwable> fatalErrorHandler) {
  /** Creates options without a limit on frames. */
  public RuntimeOptions(
      NodeAddress advertisedAddress,
      int loopCount,
      PeerSecurity security,
      int sendBufferLimitBytes,
      Consumer<Throwable> fatalErrorHandler) {
    this(advertisedAddress, loopCount, security, sendBufferLimitBytes, 0, fatalErrorHandler);
  }
}
