package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection between nodes. A subclass performs its side of the handshake. */
abstract class TcpLink extends ChannelInboundHandlerAdapter implements Transport.Link {
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 1 << 10;
  private static final int MAX_FRAME_BYTES = 2 * Connection.MAX_MESSAGE_SIZE_BYTES;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 5;

  /** Frames of messages are longer than these two, since they start with a timestamp. */
  private static final byte[] PING = {0};

  private static final byte[] PONG = {};

  /** A ping waits behind the sender's queue, so a long one-way transfer is answered unasked. */
  private static final int MAX_UNANSWERED_BYTES = 256 << 10;

  /** A link with a shorter backlog accepts messages, however long the other links' backlogs are. */
  private static final int GUARANTEED_BACKLOG_BYTES = 2 << 20;

  private static final long BACKLOG_UPDATE_MILLIS = 10;

  protected final TcpTransport transport;
  protected final Handshake handshake;
  private final FrameDecoder decoder = new FrameDecoder();
  private final FrameWriter writer = new FrameWriter();
  private final MemoryReservation backlogMemory;
  private volatile long backlogBytes;
  private boolean isBacklogUpdateScheduled;
  private @Nullable Channel channel;
  private volatile @Nullable Connection establishedConnection;
  private @Nullable StallDetector stallDetector;
  private long unansweredBytes;

  TcpLink(TcpTransport transport) {
    this.transport = transport;
    backlogMemory = transport.getMemoryBudget().createReservation(MemoryClass.PEER_OUTPUT);
    this.handshake = new Handshake(transport.getSecurity().clusterSecrets().get());
  }

  protected abstract void handleHandshakeFrame(byte[] frame);

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    Runnable closeUnlessEstablished =
        () -> {
          if (!isEstablished()) {
            getChannel().close();
          }
        };
    context
        .executor()
        .schedule(closeUnlessEstablished, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      if (isEstablished()) {
        recordInput(input.readableBytes());
      }
      while (input.isReadable() && context.channel().isOpen()) {
        Connection connection = establishedConnection;
        byte[] frame =
            decoder.decodeFrame(
                input, connection == null ? MAX_HANDSHAKE_FRAME_BYTES : MAX_FRAME_BYTES);
        if (frame == null) {
          if (connection != null) {
            connection.recordFrameProgress(decoder.getIncompleteLength());
          }
          return;
        } else if (connection == null) {
          handleHandshakeFrame(frame);
        } else if (frame.length > PING.length) {
          transport.runGuarded(() -> connection.handleFrame(frame));
        } else if (frame.length == PING.length) {
          writeFrame(PONG, PONG.length);
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    transport.reportConnectionFailure(context.channel(), cause);
    context.close();
  }

  @Override
  public void sendFrame(byte[] frame, int length) {
    if (stallDetector != null) {
      stallDetector.recordOutput();
    }
    writeFrame(frame, length);
    updateBacklogMemory();
  }

  /** Counts what the socket has not accepted, and repeats that for as long as it is much. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void updateBacklogMemory() {
    ChannelOutboundBuffer buffer = getChannel().unsafe().outboundBuffer();
    backlogMemory.forceResize(
        buffer == null ? 0 : buffer.totalPendingWriteBytes() + writer.getQueuedBytes());
    backlogBytes = backlogMemory.getSizeBytes();
    if (backlogBytes > 0 && !isBacklogUpdateScheduled) {
      isBacklogUpdateScheduled = true;
      Runnable update =
          () -> {
            isBacklogUpdateScheduled = false;
            updateBacklogMemory();
          };
      getChannel().eventLoop().schedule(update, BACKLOG_UPDATE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void recordInput(int byteCount) {
    if (stallDetector != null) {
      stallDetector.recordInput();
    }
    unansweredBytes += byteCount;
    if (unansweredBytes >= MAX_UNANSWERED_BYTES) {
      writeFrame(PONG, PONG.length);
    }
  }

  private void writeFrame(byte[] frame, int length) {
    unansweredBytes = 0;
    writer.writeFrame(getChannel(), frame, length);
  }

  @Override
  public boolean hasCapacity(int byteCount) {
    MemoryBudget budget = transport.getMemoryBudget();
    return byteCount + writer.getQueuedBytes() < getChannel().bytesBeforeUnwritable()
        && (backlogBytes < GUARANTEED_BACKLOG_BYTES
            || budget.getUsage(MemoryClass.PEER_OUTPUT).reservedBytes() / 2
                < budget.getShareBytes(MemoryClass.PEER_OUTPUT));
  }

  @Override
  public void setInputPaused(boolean isPaused) {
    getChannel().config().setAutoRead(!isPaused);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() {
    if (channel != null) {
      channel.close();
    }
  }

  protected final Channel getChannel() {
    return requireNonNull(channel);
  }

  protected final boolean isEstablished() {
    return establishedConnection != null;
  }

  /** Ends the handshake: all further frames go to {@code connection}. */
  protected final void establish(Connection connection) {
    if (!(getChannel() instanceof EpollSocketChannel)) {
      stallDetector = new StallDetector(getChannel(), () -> writeFrame(PING, PING.length));
    }
    establishedConnection = connection;
  }
}
