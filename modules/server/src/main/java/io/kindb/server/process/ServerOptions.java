package io.kindb.server.process;

import io.kindb.pgwire.PgServerOptions;
import org.jspecify.annotations.Nullable;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import java.nio.file.Path;
import java.net.InetAddress;

/** The configuration of a node process. */
public record ServerOptions(
    Path dataDirectory,
    NodeAddress advertisedAddress,
    InetAddress listenAddress,
    ControlOptions control,
    ResourceBudget budget,
    Credentials credentials,
 PgServerOptions.@Nullable TlsFiles tlsFiles) {
  /** Throws an {@link IllegalArgumentException} if the node would be exposed without secrets. */
  public ServerOptions {
    if (!listenAddress.isLoopbackAddress() && (credentials.password().isEmpty() || credentials.clusterSecret().isEmpty())) {
      throw new IllegalArgumentException(
          "listening on %s needs a client password (KINDB_PASSWORD or --password-file) and a cluster secret (KINDB_CLUSTER_SECRET or --cluster-secret-file)"
              .formatted(listenAddress.getHostAddress()));
    }
  }
}
