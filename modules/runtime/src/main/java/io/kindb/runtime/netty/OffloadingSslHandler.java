package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Computes its handshake on a {@link HandshakeExecutor}. It has no timeout, so the channel's owner
 * must limit the time until authentication.
 */
public class OffloadingSslHandler extends SslHandler {
  /** Input accumulates while a task is queued, although the other end should be waiting. */
  private static final int MAX_HANDSHAKE_INPUT_BYTES = 32 << 10;

  @SuppressWarnings("this-escape") // The setter assigns a field of the superclass.
  public OffloadingSslHandler(SSLEngine engine, Channel channel, HandshakeExecutor executor) {
    super(engine, executor.createChannelExecutor(channel));
    setHandshakeTimeoutMillis(0);
  }

  /** Offers or accepts the ALPN protocol {@code name}. Called before the handshake. */
  public final void setApplicationProtocol(String name) {
    SSLParameters parameters = engine().getSSLParameters();
    parameters.setApplicationProtocols(new String[] {name});
    engine().setSSLParameters(parameters);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (!handshakeFuture().isDone() && actualReadableBytes() > MAX_HANDSHAKE_INPUT_BYTES) {
      context.close();
    }
  }

  /** Sends no close_notify during the handshake, since that would wait for the queued task. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The result is the given promise.
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
    if (handshakeFuture().isDone()) {
      super.close(context, promise);
    } else {
      context.close(promise);
    }
  }
}
