package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The handler of a listening channel that closes accepted sockets beyond a limit. It runs on the
 * accepting thread, so sockets cannot accumulate in the task queue of a busy event loop.
 */
@ChannelHandler.Sharable
public final class SocketLimiter extends ChannelInboundHandlerAdapter {
  private final int maxSocketCount;
  private final Set<Channel> countedSockets = ConcurrentHashMap.newKeySet();

  public SocketLimiter(int maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  public void channelRead(ChannelHandlerContext context, Object message) {
    var socket = (Channel) message;
    if (countedSockets.size() >= maxSocketCount) {
      // close() requires a channel that is registered with an event loop.
      socket.unsafe().closeForcibly();
      return;
    }
    countedSockets.add(socket);
    socket.closeFuture().addListener(_ -> excludeSocket(socket));
    context.fireChannelRead(socket);
  }

  /** Stops counting {@code socket}. Thread-safe. */
  void excludeSocket(Channel socket) {
    countedSockets.remove(socket);
  }
}
