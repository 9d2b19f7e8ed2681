package io.kindb.runtime.netty;

import io.kindb.runtime.NodeAddress;
import java.util.function.Consumer;

/**
 * The configuration of a {@link NettyRuntime}.
 *
 * @param advertisedAddress the address at which peers reach this node
 * @param memoryBudgetBytes the capacity of the node's {@link io.kindb.runtime.MemoryBudget}
 * @param sendBufferLimitBytes the backlog of a connection at which further messages are dropped
 * @param fatalErrorHandler receives whatever escapes a task, and must stop the node
 */
public record RuntimeOptions(
    NodeAddress advertisedAddress,
    int loopCount,
    PeerSecurity security,
    long memoryBudgetBytes,
    int sendBufferLimitBytes,
    Consumer<Throwable> fatalErrorHandler) {
  /** Creates options that limit each connection, but not the total memory. */
  public RuntimeOptions(
      NodeAddress advertisedAddress,
      int loopCount,
      PeerSecurity security,
      int sendBufferLimitBytes,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        advertisedAddress,
        loopCount,
        security,
        Long.MAX_VALUE,
        sendBufferLimitBytes,
        fatalErrorHandler);
  }
}
