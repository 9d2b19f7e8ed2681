package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Keeps TCP's acknowledgement of a request in the packet of its response. Linux stops delaying
 * acknowledgements after a response that misses its timeout of 40 ms, so under overload each slow
 * request would cost the next one a packet. See journal/design/hop-latency.md.
 */
public final class DelayedAcknowledgementHandler extends ChannelDuplexHandler {
  /** The kernel's timer may expire one tick early. */
  private static final long SLOW_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(36);

  private boolean hasUnansweredInput;
  private long inputNanos;

  private DelayedAcknowledgementHandler() {}

  /** Has no effect unless {@code channel} has a native TCP socket. */
  public static void install(Channel channel) {
    if (channel instanceof EpollSocketChannel) {
      channel.pipeline().addLast(new DelayedAcknowledgementHandler());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    hasUnansweredInput = true;
    inputNanos = System.nanoTime();
    context.fireChannelRead(message);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (hasUnansweredInput
        && System.nanoTime() - inputNanos >= SLOW_RESPONSE_NANOS
        && channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }
    hasUnansweredInput = false;
    context.flush();
  }
}
