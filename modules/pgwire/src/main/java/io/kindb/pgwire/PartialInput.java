package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;

/** Counts the bytes that one decoder retains between reads toward the limit of the node. */
final class PartialInput {
  /** A longer message counts in the account of its connection as soon as its header arrives. */
  static final int MAX_MESSAGE_BYTES = 128 << 10;

  /** Up to this size, input is retained without being counted, so it is never refused. */
  private static final int UNCOUNTED_BYTES = 2 << 10;

  private final MemoryBudget budget;
  private int countedBytes;

  PartialInput(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Moves the rest of {@code input}, whose capacity may be far larger, to a buffer of its own size.
   * A decoder that reads the result releases its consumed {@code input}.
   */
  static ByteBuf extractRemainder(ChannelHandlerContext context, ByteBuf input) {
    int byteCount = input.readableBytes();
    return context.alloc().directBuffer(byteCount, byteCount).writeBytes(input);
  }

  /** Sets the size to {@code byteCount}, or returns false and sets it to 0. */
  boolean tryResize(int byteCount) {
    int newCountedBytes = byteCount <= UNCOUNTED_BYTES ? 0 : byteCount;
    if (newCountedBytes != countedBytes
        && !budget.tryAddPartialInput((long) newCountedBytes - countedBytes)) {
      releaseMemory();
      return false;
    }
    countedBytes = newCountedBytes;
    return true;
  }

  void releaseMemory() {
    tryResize(0);
  }
}
