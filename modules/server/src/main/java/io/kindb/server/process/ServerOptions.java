package io.kindb.server.process;

import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The configuration of a node process.
 *
 * @param dataDirectory on a gateway, the directory of temporary files
 * @param warmUpTimeout the longest {@link WarmUp}; zero for none
 */
public record ServerOptions(
    Path dataDirectory,
    NodeAddress advertisedAddress,
    InetAddress listenAddress,
    ControlOptions control,
    ResourceBudget budget,
    ThreadPlacement threadPlacement,
    Credentials credentials,
    NodeTls tls,
    Duration warmUpTimeout) {
  /** Throws a {@link UsageException} if the node would be exposed without secrets. */
  void checkExposure() {
    if (!listenAddress.isLoopbackAddress() && !credentials.isComplete()) {
      throw new UsageException(
          "listening on %s needs a client password (KINDB_PASSWORD or --password-file) and a cluster secret (KINDB_CLUSTER_SECRET or --cluster-secret-file)"
              .formatted(listenAddress.getHostAddress()));
    }
  }

  ServerOptions addJoinAddresses(List<NodeAddress> addresses) {
    return new ServerOptions(
        dataDirectory,
        advertisedAddress,
        listenAddress,
        control.addJoinAddresses(addresses),
        budget,
        threadPlacement,
        credentials,
        tls,
        warmUpTimeout);
  }
}
