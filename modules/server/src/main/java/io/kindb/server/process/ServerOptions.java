package io.kindb.server.process;

import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of a node process.
 *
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
}
