package io.kindb.pgwire;

import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.netty.HandshakeExecutor;
import io.kindb.runtime.netty.OffloadingWriteHandler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The encryption of one connection. It starts after an SSLRequest, or directly if the client's
 * first bytes are a TLS handshake ({@code sslnegotiation=direct}).
 */
final class ClientTls {
  /** What the connections of a server share. */
  record Configuration(SslContext context, HandshakeExecutor executor, boolean isRequired) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClientTls.class);
  private static final String APPLICATION_PROTOCOL = "postgresql";

  private final Channel channel;
  private final @Nullable Configuration configuration;
  private final MemoryBudget budget;
  private @Nullable BoundedSslHandler handler;
  private boolean isDirect;

  ClientTls(Channel channel, @Nullable Configuration configuration, MemoryBudget budget) {
    this.channel = channel;
    this.configuration = configuration;
    this.budget = budget;
  }

  /** Makes the pipeline recognize a direct handshake. Called before the first read. */
  void acceptDirectHandshake() {
    if (configuration != null) {
      OffloadingWriteHandler.addFirstHandler(
          channel,
          new OptionalSslHandler(configuration.context()) {
            @Override
            protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tls) {
              isDirect = true;
              return createHandler(requireNonNull(configuration));
            }
          });
    }
  }

  /** Returns whether the server has a certificate that this connection does not use yet. */
  boolean canStart() {
    return configuration != null && handler == null;
  }

  /** Starts the handshake that follows an SSLRequest, if {@link #canStart}. */
  void start() {
    if (configuration != null) {
      OffloadingWriteHandler.addFirstHandler(channel, createHandler(configuration));
    }
  }

  /** Throws if the client should have started TLS. */
  void checkEncryption() {
    boolean isLoopback =
        channel.remoteAddress() instanceof InetSocketAddress address
            && address.getAddress().isLoopbackAddress();
    if (configuration != null && configuration.isRequired() && handler == null && !isLoopback) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS");
    }
  }

  /** Throws if a direct handshake may have been meant for another protocol. */
  void checkApplicationProtocol() {
    if (isDirect
        && handler != null
        && !APPLICATION_PROTOCOL.equals(handler.engine().getApplicationProtocol())) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "a direct TLS connection must negotiate the ALPN protocol \"postgresql\"");
    }
  }

  /**
   * Returns the channel binding {@code tls-server-end-point} (RFC 5929). It is null without TLS,
   * and for a certificate whose signature names no single hash function, such as Ed25519.
   */
  byte @Nullable [] computeChannelBinding() {
    if (handler == null) {
      return null;
    }
    try {
      return TlsServerEndpoint.getChannelBindingHash(
          (X509Certificate) handler.engine().getSession().getLocalCertificates()[0]);
    } catch (GeneralSecurityException exception) {
      LOG.debug("The certificate allows no channel binding", exception);
      return null;
    }
  }

  private SslHandler createHandler(Configuration tls) {
    handler =
        new BoundedSslHandler(
            tls.context().newEngine(channel.alloc()), channel, tls.executor(), budget);
    handler.setApplicationProtocol(APPLICATION_PROTOCOL);
    return handler;
  }
}
