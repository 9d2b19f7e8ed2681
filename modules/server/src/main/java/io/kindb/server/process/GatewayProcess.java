package io.kindb.server.process;

import io.kindb.runtime.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a gateway in this process until it receives SIGTERM. After its removal from the cluster, it
 * discards all its state and joins again under a new id.
 */
public final class GatewayProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayProcess.class);

  private final ServerOptions options;
  private final ProcessLifecycle lifecycle = new ProcessLifecycle();

  /** Addresses from the last image, since the nodes of {@code --join} may have left. */
  private List<NodeAddress> peerAddresses = List.of();

  private GatewayProcess(ServerOptions options) {
    this.options = options;
  }

  /** Blocks until the gateway has stopped. */
  public static void run(ServerOptions options) {
    options.checkExposure();
    var process = new GatewayProcess(options);
    process.lifecycle.run(options.credentials(), _ -> process.runUntilStopped());
  }

  private void runUntilStopped() {
    while (!lifecycle.getShutdownRequest().isDone()) {
      try (var server =
          new Server(
              options.addJoinAddresses(peerAddresses),
              /* directory= */ null,
              error -> lifecycle.halt(error, () -> {}))) {
        runServer(server);
      }
    }
  }

  private void runServer(Server server) {
    server.start();
    CompletableFuture<?> end =
        CompletableFuture.anyOf(server.getExit(), lifecycle.getShutdownRequest());
    CompletableFuture.anyOf(end, server.getStart()).join();
    if (!end.isDone()) {
      server.acceptSessions();
      end.join();
    }
    if (server.getExit().isDone()) {
      LOGGER.warn(
          "this gateway was removed from the cluster; it ends its sessions and joins again");
      server.terminateSessions();
      peerAddresses = server.selectPeerAddresses();
    } else {
      server.drain();
    }
  }
}
