package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.SessionFactory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Exchanges raw messages with a connection's pipeline, without a socket. */
final class ProtocolClient {
  static final byte[] STARTUP = encodeUntyped(3 << 16, "user", "kindb", "");
  static final byte[] BIND = encodeMessage('B', "", "", (short) 0, (short) 0, (short) 0);
  static final byte[] EXECUTE = encodeMessage('E', "", 0);
  static final byte[] SYNC = encodeMessage('S');
  private static final String FLUSH_BLOCKER_NAME = "flush-blocker";

  final EmbeddedChannel channel = new EmbeddedChannel();
  ScriptedSession session;
  boolean isNodeReady = true;
  Promise<Unit> loginPrepared = Promise.done();

  ProtocolClient() {
    this(new Admission(null, null, new SessionSlots(1), new MemoryBudget(3 << 20)));
  }

  ProtocolClient(Admission admission) {
    StartupHandler.install(
        channel, ChannelLoops.createLoop(channel), admission, () -> getFactory(admission));
  }

  private SessionFactory getFactory(Admission admission) {
    if (!isNodeReady) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the node is starting");
    }
    var factory = new ScriptedSessions(opened -> session = opened);
    factory.loginPrepared = loginPrepared;
    factory.budget = admission.memoryBudget();
    return factory;
  }

  /** Keeps written bytes in the channel, as when the socket's buffer is full. */
  void stopReading() {
    channel
        .pipeline()
        .addFirst(
            FLUSH_BLOCKER_NAME,
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
  }

  void resumeReading() {
    channel.pipeline().remove(FLUSH_BLOCKER_NAME);
    channel.flush();
  }

  void shutDownOutput() {
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
  }

  void advanceMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }

  static byte[] encodeParse(String sql) {
    return encodeMessage('P', "", sql, (short) 0);
  }

  static byte[] encodeMessage(char type, Object... fields) {
    return concatenate(new byte[] {(byte) type}, encodeUntyped(fields));
  }

  static byte[] encodeUntyped(Object... fields) {
    ByteBuf message = Unpooled.buffer().writeInt(0);
    for (Object field : fields) {
      switch (field) {
        case String text -> message.writeBytes(text.getBytes(StandardCharsets.UTF_8)).writeByte(0);
        case Integer number -> message.writeInt(number);
        case Short number -> message.writeShort(number);
        default -> message.writeBytes((byte[]) field);
      }
    }
    return ByteBufUtil.getBytes(message.setInt(0, message.readableBytes()));
  }

  static byte[] concatenate(byte[]... parts) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts));
  }

  /** Delivers the messages in one read, unless the connection has closed. */
  void send(byte[]... messages) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(concatenate(messages)));
    }
  }

  String exchange(byte[]... messages) {
    send(messages);
    return receive();
  }

  /** Returns the type codes of the flushed responses, with each error's SQLSTATE in parentheses. */
  String receive() {
    var types = new StringBuilder();
    channel.runPendingTasks();
    for (ByteBuf flushed = channel.readOutbound();
        flushed != null;
        flushed = channel.readOutbound()) {
      while (flushed.isReadable()) {
        char type = (char) flushed.readByte();
        String body =
            flushed.isReadable()
                ? flushed.readString(flushed.readInt() - Integer.BYTES, StandardCharsets.ISO_8859_1)
                : "";
        types
            .append(type)
            .append(type == 'E' ? "(" + body.split("\0C")[1].substring(0, 5) + ")" : "");
      }
      flushed.release();
    }
    return types.toString();
  }
}
