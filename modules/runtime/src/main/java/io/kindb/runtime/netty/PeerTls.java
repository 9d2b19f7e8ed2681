package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.UncheckedIOException;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLException;

/**
 * TLS between nodes. The certificate is not verified: the {@link Handshake} authenticates the TLS
 * session instead, by proving the cluster secret over its channel binding (RFC 9266). A relay has a
 * different session with each end, so neither proof passes through it.
 */
final class PeerTls implements AutoCloseable {
  static final String MODE_MISMATCH_MESSAGE =
      "one node has --tls on and the other --tls off; give all nodes the same mode, or use mixed while changing it";

  /** The ALPN protocol of a node whose own peer port has no TLS. Release 0.3.0 ignores it. */
  private static final String PLAINTEXT_NODE_PROTOCOL = "kindb-tls-off";

  private static final String BINDING_LABEL = "EXPORTER-Channel-Binding";
  private static final int BINDING_BYTES = 32;

  /** Initialized on first use, so that a cluster without TLS does not load it. */
  private static final class Connector {
    static final SslContext CONTEXT = createContext();

    private static SslContext createContext() {
      try {
        return SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .protocols("TLSv1.3")
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
      } catch (SSLException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Separate from that of the clients, so that their handshakes delay no peer. */
  private final HandshakeExecutor executor;

  PeerTls(int loopCount) {
    executor = new HandshakeExecutor("peer-tls", loopCount);
  }

  @Override
  public void close() {
    executor.close();
  }

  void startAsAcceptor(Channel channel, SslContext context) {
    OffloadingSslHandler handler = createHandler(channel, context);
    handler.setApplicationProtocol(PLAINTEXT_NODE_PROTOCOL);
    channel.pipeline().addFirst(handler);
  }

  /** Returns whether the node that opened {@code channel} accepts connections without TLS. */
  static boolean isFromPlaintextNode(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return handler == null
        || PLAINTEXT_NODE_PROTOCOL.equals(handler.engine().getApplicationProtocol());
  }

  /** Runs {@code onSuccess} when the session is ready. A failure closes the channel. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void startAsConnector(Channel channel, boolean acceptsPlaintext, Runnable onSuccess) {
    OffloadingSslHandler handler = createHandler(channel, Connector.CONTEXT);
    if (acceptsPlaintext) {
      handler.setApplicationProtocol(PLAINTEXT_NODE_PROTOCOL);
    }
    handler
        .handshakeFuture()
        .addListener(
            result -> {
              if (result.isSuccess()) {
                onSuccess.run();
              }
            });
    channel.pipeline().addFirst(handler);
  }

  private OffloadingSslHandler createHandler(Channel channel, SslContext context) {
    return new OffloadingSslHandler(context.newEngine(channel.alloc()), channel, executor);
  }

  /** Returns bytes that only the two ends of the TLS session share, or none without TLS. */
  static byte[] exportChannelBinding(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return new byte[0];
    }
    try {
      return ((ExtendedSSLSession) handler.engine().getSession())
          .exportKeyingMaterialData(BINDING_LABEL, new byte[0], BINDING_BYTES);
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
