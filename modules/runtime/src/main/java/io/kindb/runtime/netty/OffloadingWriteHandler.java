package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import org.jspecify.annotations.Nullable;

/**
 * Gives a channel's small writes to the {@link SocketSender} of its loop. It must be the first
 * handler of the pipeline, so it follows encryption.
 *
 * <p>Invariant: the channel has either one {@link SocketWrite} or bytes in its outbound buffer, and
 * never both. So bytes reach the socket in order. What the socket does not accept returns to that
 * buffer, where it counts toward the channel's writability.
 */
public final class OffloadingWriteHandler extends ChannelOutboundHandlerAdapter {
  private final Channel channel;
  private final Socket socket;
  private final SocketSender sender;
  private final Runnable writeListener = this::scheduleResumption;
  private @Nullable ChannelHandlerContext context;
  private @Nullable SocketWrite lastWrite;

  /** The writes that wait while the I/O thread is in the system call of {@link #lastWrite}. */
  private @Nullable PendingWriteQueue waitingWrites;

  private boolean needsFlush;

  private OffloadingWriteHandler(UnixChannel channel, SocketSender sender) {
    this.channel = channel;
    this.socket = (Socket) channel.fd();
    this.sender = sender;
  }

  /** Has no effect unless {@code channel} has a native socket and a loop with an I/O thread. */
  public static void install(Channel channel) {
    SocketSender sender =
        channel.eventLoop() instanceof LoopGroup.Loop loop ? loop.findSender() : null;
    if (sender != null && channel instanceof UnixChannel unixChannel) {
      channel.pipeline().addFirst(new OffloadingWriteHandler(unixChannel, sender));
    }
  }

  /** Adds {@code handler} before all handlers of {@code channel} other than this one. */
  public static void addFirstHandler(Channel channel, ChannelHandler handler) {
    ChannelHandlerContext first = channel.pipeline().context(OffloadingWriteHandler.class);
    if (first == null) {
      channel.pipeline().addFirst(handler);
    } else {
      channel.pipeline().addAfter(first.name(), null, handler);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The result is the caller's promise.
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (waitingWrites == null && !tryFinishLastWrite(context)) {
      waitingWrites = new PendingWriteQueue(context);
    }
    if (waitingWrites != null) {
      waitingWrites.add(message, promise);
    } else if (message instanceof ByteBuf content && canOffload(content)) {
      lastWrite = new SocketWrite(socket, ByteBufUtil.getBytes(content), writeListener);
      sender.addWrite(lastWrite);
      content.release();
      promise.trySuccess();
    } else {
      needsFlush = true;
      context.write(message, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (needsFlush) {
      needsFlush = false;
      context.flush();
    }
  }

  /** As in any channel, the writes that the socket accepts precede the end of the stream. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The result is the caller's promise.
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    sender.finishWrites();
    resumeWrites();
    context.close(promise);
  }

  /** A channel drops its outbound buffer before it closes its descriptor. */
  private boolean canOffload(ByteBuf content) {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return content.isReadable()
        && content.readableBytes() <= SocketWrite.MAX_BYTES
        && !needsFlush
        && buffer != null
        && buffer.isEmpty();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failure to the pipeline.
  private boolean tryFinishLastWrite(ChannelHandlerContext context) {
    SocketWrite write = lastWrite;
    if (write == null) {
      return true;
    }
    write.trySend();
    if (write.tryAwait()) {
      return false;
    }
    lastWrite = null;
    if (write.getUnsentBytes().length > 0) {
      needsFlush = true;
      context.write(Unpooled.wrappedBuffer(write.getUnsentBytes()), context.voidPromise());
    }
    return true;
  }

  private void scheduleResumption() {
    channel.eventLoop().execute(this::resumeWrites);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each write has its own promise.
  private void resumeWrites() {
    ChannelHandlerContext ownContext = requireNonNull(context);
    if (!tryFinishLastWrite(ownContext)) {
      return;
    }
    if (waitingWrites != null) {
      waitingWrites.removeAndWriteAll();
      waitingWrites = null;
      needsFlush = true;
    }
    flush(ownContext);
  }
}
