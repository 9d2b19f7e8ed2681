package io.kindb.runtime.netty;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Hello;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;

/**
 * The end that accepted a connection. Once the peer has authenticated, the channel moves to the
 * loop that corresponds to the peer's loop. The peer sends nothing until the move is complete.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class IncomingLink extends TcpLink {
  private final NettyRuntime runtime;
  private final LoopGroup group;
  private boolean requestReceived;

  IncomingLink(TcpTransport transport, NettyRuntime runtime, LoopGroup group) {
    super(transport);
    this.runtime = runtime;
    this.group = group;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    SslContext tlsContext = transport.getSecurity().tlsContext();
    sendHandshakeFrame(handshake.createChallenge(tlsContext != null));
    if (tlsContext != null) {
      transport.getTls().startAsAcceptor(getChannel(), tlsContext);
    }
  }

  @Override
  protected void handleHandshakeFrame(byte[] frame) {
    if (requestReceived) {
      throw new IllegalArgumentException("the peer sent a frame before the handshake ended");
    }
    requestReceived = true;
    Hello hello;
    try {
      hello = handshake.verifyRequest(frame, PeerTls.exportChannelBinding(getChannel()));
      if (transport.isTlsRequired() && PeerTls.isFromPlaintextNode(getChannel())) {
        throw new Handshake.RefusedException(PeerTls.MODE_MISMATCH_MESSAGE);
      }
      hello = checkRelease(hello);
    } catch (Handshake.RefusedException exception) {
      sendHandshakeFrame(Handshake.createRefusal(String.valueOf(exception.getMessage())));
      throw exception;
    }
    if (runtime.getNetwork().admitPeer(hello)) {
      transport.recordAuthentication(getChannel());
      moveToLoop(hello);
    } else if (runtime.getNetwork().getLocalNodeId() == Network.NO_NODE) {
      // The node is still starting or joining, which is not worth a warning in the peer's log.
      getChannel().close();
    } else {
      sendHandshakeFrame(
          Handshake.createRefusal(
              "the node is not nodeId=%d of clusterId=%d"
                  .formatted(hello.destinationNodeId(), hello.clusterId())));
      getChannel().close();
    }
  }

  /** Returns {@code hello} with the true cluster id. */
  private Hello checkRelease(Hello hello) {
    if (transport.getFullStopUpgrade().appliesTo(hello)
        && runtime.getNetwork().isDestination(hello)) {
      throw new Handshake.RefusedException(FullStopUpgrade.REFUSAL);
    }
    Hello unmasked = FullStopUpgrade.maskClusterId(hello);
    return runtime.getNetwork().isDestination(unmasked) ? unmasked : hello;
  }

  private void moveToLoop(Hello hello) {
    EventLoop loop = runtime.getEventLoop(hello.sourceLoopIndex());
    Channel channel = getChannel();
    Runnable register =
        () ->
            group
                .getLoop(loop.getIndex())
                .register(channel)
                .addListener(
                    registration -> {
                      if (registration.isSuccess()) {
                        loop.execute(() -> completeHandshake(loop, hello));
                      }
                    });
    channel.deregister().addListener(_ -> register.run());
  }

  private void completeHandshake(EventLoop loop, Hello hello) {
    sendHandshakeFrame(handshake.createAcceptance());
    Connection connection = runtime.getMessenger(loop.getIndex()).acceptLink(hello, this);
    establish(connection);
    getChannel().closeFuture().addListener(_ -> loop.execute(connection::handleClose));
  }

  private void sendHandshakeFrame(byte[] frame) {
    sendFrame(frame, frame.length);
  }
}
