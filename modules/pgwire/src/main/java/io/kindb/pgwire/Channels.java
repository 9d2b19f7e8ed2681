package io.kindb.pgwire;

import io.kindb.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends connections. */
final class Channels {
  private static final Logger LOG = LoggerFactory.getLogger(Channels.class);

  private Channels() {}

  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  static void close(Channel channel) {
    channel.close();
  }

  /** Returns whether {@code event} reports the client's FIN or its TLS close_notify. */
  static boolean isEndOfInput(Object event) {
    return event instanceof ChannelInputShutdownEvent
        || (event instanceof SslCloseCompletionEvent completion && completion.isSuccess());
  }

  /** Closes {@code channel} after a pipeline failure. An {@link Error} also stops the node. */
  static void closeAfterFailure(Channel channel, EventLoop loop, Throwable failure) {
    close(channel);
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (failure instanceof Error error) {
      loop.execute(
          () -> {
            throw error;
          });
    } else if (cause instanceof IOException) {
      LOG.debug("Lost the client at {}", channel.remoteAddress(), failure);
    } else {
      LOG.warn("Closed the connection of the client at {}", channel.remoteAddress(), failure);
    }
  }
}
