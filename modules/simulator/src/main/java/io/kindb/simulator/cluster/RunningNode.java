package io.kindb.simulator.cluster;

import io.kindb.server.Node;
import io.kindb.simulator.runtime.SimulatedProcess;
import java.util.LinkedHashSet;
import java.util.Set;

/** One process on a simulated machine. */
final class RunningNode {
  /** A query that has no answer yet. {@code disconnect} fails it when the process stops. */
  record OpenQuery(String sql, long startMillis, Runnable disconnect) {}

  final SimulatedProcess process;
  final Node node;
  final Set<OpenQuery> openQueries = new LinkedHashSet<>();
  boolean ready;

  RunningNode(SimulatedProcess process, Node node) {
    this.process = process;
    this.node = node;
  }

  void start() {
    process
        .getEventLoop(0)
        .execute(
            () ->
                node.start()
                    .onValue(
                        _ -> {
                          ready = true;
                          process.finishStartUp();
                        }));
  }

  void disconnectClients() {
    openQueries.forEach(query -> query.disconnect().run());
  }
}
