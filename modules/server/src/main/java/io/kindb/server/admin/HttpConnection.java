package io.kindb.server.admin;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one request on a virtual thread, and then closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure to write or close leaves nothing to do.
final class HttpConnection extends SimpleChannelInboundHandler<HttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final long REQUEST_TIMEOUT_SECONDS = 10;
  private static final long RESPONSE_TIMEOUT_SECONDS = 30;

  private final AdminHandler handler;
  private @Nullable Future<?> timeout;
  private boolean hasRequest;

  HttpConnection(AdminHandler handler) {
    this.handler = handler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setTimeout(context.channel(), REQUEST_TIMEOUT_SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    cancelTimeout();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    if (!hasRequest) {
      hasRequest = true;
      setTimeout(context.channel(), RESPONSE_TIMEOUT_SECONDS);
      boolean isEncrypted = context.pipeline().get(SslHandler.class) != null;
      Thread.ofVirtual()
          .name("admin-request")
          .start(() -> answerRequest(context.channel(), request, isEncrypted));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.debug("the HTTP connection with {} failed", context.channel().remoteAddress(), failure);
    context.close();
  }

  private void answerRequest(Channel channel, HttpRequest request, boolean isEncrypted) {
    try {
      channel
          .writeAndFlush(encodeResponse(handler.handleRequest(request, isEncrypted)))
          .addListener(ChannelFutureListener.CLOSE);
    } catch (IOException | RuntimeException exception) {
      LOGGER.error("a request of the HTTP port failed", exception);
      channel.close();
    }
  }

  private static FullHttpResponse encodeResponse(Response response) {
    var status = HttpResponseStatus.valueOf(response.status());
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set("Allow", "GET, HEAD")
        .set("Cache-Control", "no-store")
        .set("Connection", "close")
        .setInt("Content-Length", response.body().length)
        .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
        .set("Content-Type", response.contentType())
        .set("X-Content-Type-Options", "nosniff");
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      message.headers().set("WWW-Authenticate", "Basic realm=\"KinDB\", charset=\"UTF-8\"");
    }
    return message;
  }

  private void setTimeout(Channel channel, long timeoutSeconds) {
    cancelTimeout();
    Runnable closeChannel = channel::close;
    timeout = channel.eventLoop().schedule(closeChannel, timeoutSeconds, TimeUnit.SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
