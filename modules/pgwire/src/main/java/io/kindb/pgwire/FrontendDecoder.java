package io.kindb.pgwire;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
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

  /** A message with its decoded copies then fits the admission limit of the budget. */
  private static final int BUDGET_BYTES_PER_MESSAGE_BYTE = 7;

  private static final int MAX_HANDSHAKE_MESSAGE_BYTES = 10_000;
  private static final String MESSAGE_TYPES = "QPBDECSHdcfXpF";

  /** The copies of a message that exist while it is decoded. Text can have two bytes for each. */
  private static final int QUERY_EXPANSION = 4;

  private static final int DATA_EXPANSION = 2;
  private static final int MESSAGE_OVERHEAD_BYTES = 48;

  /** An Execute, Sync or other message without values is never refused up to this length. */
  private static final int MAX_CONTROL_MESSAGE_BYTES = 128;

  private final PartialInput partialInput;

  /** Counts the messages since the connection was last idle. It is null until the session opens. */
  private @Nullable MemoryAccount memory;

  /** The part of {@link #memory} for the messages that have been emitted. */
  private long emittedBytes;

  /** Shared by the refused messages since the connection was last idle, to bound their heap. */
  private @Nullable SqlException memoryRefusal;

  private boolean hasStarted;
  private int maxMessageBytes = MAX_HANDSHAKE_MESSAGE_BYTES;
  private long bytesToSkip;
  private long decodedByteCount;

  private boolean receivingLargeMessage;

  /** Is set only while an incomplete message that cannot be retained is decoded again. */
  private @Nullable SqlException partialInputRefusal;

  FrontendDecoder(MemoryBudget budget) {
    partialInput = new PartialInput(budget);
  }

  /** Called when all emitted messages have been processed, except for a last Execute. */
  void releaseMemory() {
    if (memory != null) {
      memory.forceResize(memory.getSizeBytes() - emittedBytes);
    }
    emittedBytes = 0;
    memoryRefusal = null;
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (memory != null) {
      memory.close();
    }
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
  void attachSession(ConnectionAccount account) {
    memory = account.openAccount(MemoryUse.CLIENT_INPUT);
    maxMessageBytes =
        (int)
            Math.min(
                MAX_MESSAGE_BYTES,
                account.getBudget().getCapacityBytes() / BUDGET_BYTES_PER_MESSAGE_BYTE);
  }

  /** Returns whether a message has arrived in part. */
  boolean isMessagePending() {
    return bytesToSkip > 0 || actualReadableBytes() > 0;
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
    SqlException refusal = admitMessage(type, length, input.readableBytes() > length);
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
    if (memory != null) {
      emittedBytes += length + MESSAGE_OVERHEAD_BYTES;
      memory.forceResize(emittedBytes);
    }
    try {
      return new MessageParser(input.skipBytes(1 + Integer.BYTES), length - Integer.BYTES)
          .parseTypedMessage(type);
    } catch (SqlException error) {
      return new FrontendMessage.Rejected(type, error);
    }
  }

  /** Reserves the message's memory, or returns the reason for refusing it. */
  private @Nullable SqlException admitMessage(char type, int length, boolean isComplete) {
    if (partialInputRefusal != null) {
      return partialInputRefusal;
    }
    // COPY converts its data line by line.
    int maxLength = type == 'd' && memory != null ? MAX_MESSAGE_BYTES : maxMessageBytes;
    if (length > maxLength) {
      return new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of " + length + " bytes exceeds the maximum of " + maxLength);
    }
    boolean isQuery = type == 'Q' || type == 'P';
    boolean isControl =
        !isQuery && type != 'B' && type != 'd' && length <= MAX_CONTROL_MESSAGE_BYTES;
    if (memory == null || isControl || (!isComplete && length <= PartialInput.MAX_MESSAGE_BYTES)) {
      return null;
    }
    try {
      MemoryRefusals.resizeOrRefuse(
          memory, emittedBytes + (long) length * (isQuery ? QUERY_EXPANSION : DATA_EXPANSION));
    } catch (SqlException refusal) {
      if (memoryRefusal == null || memoryRefusal.getSqlState() != refusal.getSqlState()) {
        memoryRefusal = refusal;
      }
      return memoryRefusal;
    }
    receivingLargeMessage = !isComplete;
    return null;
  }
}
