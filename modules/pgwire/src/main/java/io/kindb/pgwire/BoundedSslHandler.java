package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.netty.HandshakeExecutor;
import io.kindb.runtime.netty.OffloadingSslHandler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import javax.net.ssl.SSLEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts an incomplete TLS record as {@link PartialInput}. A record cannot be skipped, so one that
 * exceeds the node's limit ends its connection.
 */
final class BoundedSslHandler extends OffloadingSslHandler {
  private static final Logger LOG = LoggerFactory.getLogger(BoundedSslHandler.class);

  private final PartialInput partialInput;

  BoundedSslHandler(
      SSLEngine engine, Channel channel, HandshakeExecutor executor, MemoryBudget budget) {
    super(engine, channel, executor);
    partialInput = new PartialInput(budget);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    int byteCount = actualReadableBytes();
    if (!partialInput.tryResize(byteCount)) {
      LOG.warn(
          "Closed the connection of the client at {}: no memory for a partial TLS record of byteCount={}",
          context.channel().remoteAddress(),
          byteCount);
      Channels.close(context.channel());
    } else if (byteCount > 0) {
      channelRead(context, PartialInput.extractRemainder(context, internalBuffer()));
    }
    super.channelReadComplete(context);
  }

  @Override
  public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    partialInput.releaseMemory();
    super.handlerRemoved0(context);
  }
}
