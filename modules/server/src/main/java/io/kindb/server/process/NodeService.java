package io.kindb.server.process;

import io.kindb.runtime.EventLoop;
import io.kindb.server.Node;

/** Work that runs on its own threads in a node's process, while the node accepts SQL. */
public interface NodeService {
  /** {@code loop} is the first event loop of {@code node}. */
  record Context(ServerOptions options, Node node, int nodeId, EventLoop loop) {}

  /** Ends the work, without waiting for it. */
  void stop();
}
