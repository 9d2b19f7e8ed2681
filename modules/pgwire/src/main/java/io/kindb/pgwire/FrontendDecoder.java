package io.kindb.pgwire;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits the client's bytes into {@link FrontendMessage}s. No input makes it throw, and it never
 * buffers more than one message of the permitted size.
 */
final class FrontendDecoder extends ByteToMessageDecoder {
  static final int MAX_MESSAGE_BYTES = 32 << 20;
  private static final int MAX_HANDSHAKE_MESSAGE_BYTES = 10_000;
  private static final String MESSAGE_TYPES = "QPBDECSHdcfXpF";

  /** A parsed and planned query is many times larger than its text. */
  private static final int QUERY_EXPANSION = 16;

  private static final int DATA_EXPANSION = 2;

  /** A shorter message needs no reservation. */
  private static final int MIN_LARGE_MESSAGE_BYTES = 32 << 10;

  private final PartialInput partialInput;

  /** That of the largest message since the connection was last idle. */
  private final MemoryReservation memory;

  private boolean hasStarted;
  private int maxMessageBytes = MAX_HANDSHAKE_MESSAGE_BYTES;
  private long bytesToSkip;
  private long decodedByteCount;

  private boolean receivingLargeMessage;

  /** Is set only while an incomplete message that cannot be retained is decoded again. */
  private @Nullable SqlException partialInputRefusal;

  FrontendDecoder(MemoryBudget budget) {
    partialInput = new PartialInput(budget);
    memory = budget.createReservation(MemoryClass.CLIENT_INPUT);
  }

  /** Called when all emitted messages have been processed. */
  void releaseMemory() {
    if (!receivingLargeMessage) {
      memory.forceResize(0);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    memory.close();
    partialInput.releaseMemory();
  }

  /** Counts an incomplete message without a reservation, or refuses it at the node's limit. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    int byteCount = receivingLargeMessage ? 0 : actualReadableBytes();
    if (!partialInput.tryResize(byteCount)) {
      partialInputRefusal = MemoryRefusals.createPartialInputRefusal();
    }
    if (byteCount > 0) {
      channelRead(context, PartialInput.extractRemainder(context, internalBuffer()));
      partialInputRefusal = null;
    }
    super.channelReadComplete(context);
  }

  /** Raises the size limit, which is low until the client has authenticated. */
  void allowLargeMessages() {
    maxMessageBytes = MAX_MESSAGE_BYTES;
  }

  /** Returns whether a message has arrived in part, or a large one has not been processed. */
  boolean isMessagePending() {
    return bytesToSkip > 0 || memory.getSizeBytes() > 0 || actualReadableBytes() > 0;
  }

  /**
   * Returns how much of the decoded parameters of {@code bind} the reservation covers. If that is
   * below the message's expansion, as at the class's limit, the shortfall is deducted.
   */
  long computeCoveredBytes(FrontendMessage.Bind bind) {
    if (memory.getSizeBytes() == 0) {
      return 0;
    }
    long expandedBytes = 0;
    for (byte[] parameter : bind.parameters()) {
      expandedBytes += parameter == null ? 0 : (long) DATA_EXPANSION * parameter.length;
    }
    long shortfallBytes = expandedBytes - memory.getSizeBytes();
    return Math.clamp(memory.getSizeBytes() - shortfallBytes, 0, expandedBytes);
  }

  /** Returns the total size of the messages emitted so far. */
  long getDecodedByteCount() {
    return decodedByteCount;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (bytesToSkip > 0) {
      int byteCount = (int) Math.min(bytesToSkip, input.readableBytes());
      input.skipBytes(byteCount);
      bytesToSkip -= byteCount;
      return;
    }
    FrontendMessage message;
    try {
      message = hasStarted ? decodeTypedMessage(input) : decodeInitialMessage(input);
    } catch (SqlException error) {
      message = new FrontendMessage.FramingError(error);
      input.skipBytes(input.readableBytes());
      bytesToSkip = Long.MAX_VALUE;
    }
    if (message != null) {
      output.add(message);
    }
  }

  private @Nullable FrontendMessage decodeInitialMessage(ByteBuf input) {
    if (input.readableBytes() < Integer.BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 2 * Integer.BYTES || length > MAX_HANDSHAKE_MESSAGE_BYTES) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid length of startup packet");
    }
    if (partialInputRefusal != null) {
      throw partialInputRefusal;
    }
    if (input.readableBytes() < length) {
      return null;
    }
    FrontendMessage message =
        new MessageParser(input.skipBytes(Integer.BYTES), length - Integer.BYTES)
            .parseInitialMessage();
    hasStarted = message instanceof FrontendMessage.Startup;
    if (message instanceof FrontendMessage.SslRequest && input.isReadable()) {
      // These bytes would otherwise be taken for part of the encrypted conversation.
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
    }
    return message;
  }

  private @Nullable FrontendMessage decodeTypedMessage(ByteBuf input) {
    if (input.readableBytes() < 1 + Integer.BYTES) {
      return null;
    }
    char type = (char) input.getUnsignedByte(input.readerIndex());
    int length = input.getInt(input.readerIndex() + 1);
    if (MESSAGE_TYPES.indexOf(type) < 0 || length < Integer.BYTES) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "invalid frontend message of type " + (int) type + " and length " + length);
    }
    SqlException refusal = admitMessage(type, length);
    if (refusal != null) {
      input.skipBytes(1);
      bytesToSkip = length;
      decodedByteCount += length;
      return new FrontendMessage.Rejected(type, refusal);
    }
    if (input.readableBytes() <= length) {
      return null;
    }
    receivingLargeMessage = false;
    decodedByteCount += length;
    try {
      return new MessageParser(input.skipBytes(1 + Integer.BYTES), length - Integer.BYTES)
          .parseTypedMessage(type);
    } catch (SqlException error) {
      return new FrontendMessage.Rejected(type, error);
    }
  }

  /** Reserves the message's memory, or returns the reason for refusing it. */
  private @Nullable SqlException admitMessage(char type, int length) {
    if (partialInputRefusal != null) {
      return partialInputRefusal;
    }
    if (length > maxMessageBytes) {
      return new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of " + length + " bytes exceeds the maximum of " + maxMessageBytes);
    }
    // A message of any permitted size is admitted if few others hold memory.
    int expansion = type == 'Q' || type == 'P' ? QUERY_EXPANSION : DATA_EXPANSION;
    long byteCount =
        length < MIN_LARGE_MESSAGE_BYTES
            ? 0
            : Math.min((long) length * expansion, memory.getLimitBytes());
    if (byteCount > memory.getSizeBytes() && !memory.tryResize(byteCount)) {
      return MemoryRefusals.createRefusal(MemoryClass.CLIENT_INPUT);
    }
    receivingLargeMessage = byteCount > MemoryReservation.UNRESERVED_BYTES;
    return null;
  }
}
