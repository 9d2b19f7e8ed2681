package io.kindb.server.process;

import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The TLS mode of a node, and its certificate. Thread-safe. */
public final class NodeTls {
  /** The values of the option {@code --tls}. */
  public enum Mode {
    /** All three ports have TLS, and every peer must have it. */
    ON,
    /** As {@link #ON}, but peers may be {@link #OFF}. */
    MIXED,
    OFF
  }

  private final Mode mode;
  private final boolean hasOperatorCertificate;
  private @Nullable SslContext context;

  /** {@code files} is absent if the operator has given no certificate. */
  public NodeTls(Mode mode, @Nullable TlsFiles files) {
    if (mode == Mode.OFF && files != null) {
      throw new UsageException("--tls off cannot be combined with --tls-cert-file");
    }
    this.mode = mode;
    hasOperatorCertificate = files != null;
    context = files == null ? null : files.createContext();
  }

  boolean isRequiredOfPeers() {
    return mode == Mode.ON;
  }

  /** With a generated certificate, TLS is only offered to SQL clients. */
  boolean isRequiredOfClients() {
    return hasOperatorCertificate;
  }

  /** As {@link #loadContext}, for a gateway, whose generated certificate is only in memory. */
  synchronized @Nullable SslContext createContext(String advertisedHost) {
    if (context == null && mode != Mode.OFF) {
      context = SelfSignedCertificate.generate(advertisedHost).createContext();
    }
    return context;
  }

  /**
   * Returns null if TLS is off. Without the operator's certificate, the first call loads or
   * generates one in {@code dataDirectory}, whose lock the caller holds.
   */
  synchronized @Nullable SslContext loadContext(Path dataDirectory, String advertisedHost) {
    if (context == null && mode != Mode.OFF) {
      context = new GeneratedCertificate(dataDirectory, advertisedHost).loadContext();
    }
    return context;
  }
}
