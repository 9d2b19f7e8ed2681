package io.kindb.pgwire;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link PgServer}.
 *
 * @param password the password that every client must prove with SCRAM-SHA-256. Without one, all
 *     clients are trusted, and the server listens only on loopback addresses
 * @param tlsFiles if present, clients that are not on a loopback address must use TLS
 */
public record PgServerOptions(
    @Nullable String password, int maxConnections, @Nullable TlsFiles tlsFiles) {
  /** PEM files with the server's certificate chain and its unencrypted PKCS#8 private key. */
  public record TlsFiles(Path certificateChain, Path privateKey) {}

  @Override
  public String toString() {
    return "PgServerOptions[hasPassword="
        + (password != null)
        + ", maxConnections="
        + maxConnections
        + ", tlsFiles="
        + tlsFiles
        + "]";
  }
}
