package io.kindb.runtime.netty;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How the connections between nodes are authenticated and encrypted.
 *
 * @param clusterSecrets consulted for each connection. This node proves the first secret, and
 *     accepts any
 * @param tlsContext if present, every connection that this node accepts uses TLS
 * @param requiresTls whether nodes without TLS are refused
 */
public record PeerSecurity(
    Supplier<List<String>> clusterSecrets, @Nullable SslContext tlsContext, boolean requiresTls) {
  /** {@code clusterSecret} is empty if the cluster has none. */
  public static PeerSecurity createWithoutCertificate(String clusterSecret) {
    return new PeerSecurity(() -> List.of(clusterSecret), null, /* requiresTls= */ false);
  }
}
