package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for their turn. Reading stops once {@code MAX_QUEUED_BYTES} have arrived
 * since the consumer last ran out of messages, and resumes when it runs out again.
 */
final class InputQueue {
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** Replaces {@link #MAX_QUEUED_BYTES} while the node's reserve for small work is low. */
  private static final int MIN_QUEUED_BYTES = 2 << 10;

  private final ArrayDeque<FrontendMessage> messages = new ArrayDeque<>();
  private final Channel channel;
  private final FrontendDecoder decoder;
  private final MemoryBudget budget;
  private long consumedByteCount;

  InputQueue(Channel channel, FrontendDecoder decoder, MemoryBudget budget) {
    this.budget = budget;
    this.channel = channel;
    this.decoder = decoder;
  }

  void add(FrontendMessage message) {
    messages.add(message);
    int limitBytes = budget.isSmallReserveLow() ? MIN_QUEUED_BYTES : MAX_QUEUED_BYTES;
    if (decoder.getDecodedByteCount() - consumedByteCount > limitBytes) {
      channel.config().setAutoRead(false);
    }
  }

  /**
   * Removes the next message, or returns null to wait for more input. An Execute is withheld until
   * its successor arrives, which decides whether it runs in autocommit mode. No client can depend
   * on it earlier, because its response is due only after a Sync or Flush. A Terminate is never
   * removed, so that it still ends the connection after it has failed a COPY.
   */
  @Nullable FrontendMessage poll() {
    if (messages.peek() instanceof FrontendMessage.Terminate terminate) {
      return terminate;
    }
    if (messages.size() > (messages.peek() instanceof FrontendMessage.Execute ? 1 : 0)) {
      return messages.remove();
    }
    consumedByteCount = decoder.getDecodedByteCount();
    decoder.releaseMemory();
    if (!channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
    }
    return null;
  }

  /** Resumes reading too: closing a socket with unread input discards its unsent output. */
  void discardMessages() {
    messages.clear();
    decoder.releaseMemory();
    channel.config().setAutoRead(true);
  }

  /**
   * Returns {@code first}, which has just been removed, and the Binds that follow it, as far as
   * each binds the same statement to the unnamed portal and is executed at once.
   */
  List<FrontendMessage.Bind> listExecutedBinds(FrontendMessage.Bind first, int maxCount) {
    var binds = new ArrayList<FrontendMessage.Bind>();
    FrontendMessage.Bind unexecuted = first.portalName().isEmpty() ? first : null;
    for (FrontendMessage message : messages) {
      if (unexecuted != null
          && message instanceof FrontendMessage.Execute execute
          && execute.portalName().isEmpty()) {
        binds.add(unexecuted);
        unexecuted = null;
      } else if (unexecuted == null
          && !binds.isEmpty()
          && binds.size() < maxCount
          && message instanceof FrontendMessage.Bind bind
          && bind.portalName().isEmpty()
          && bind.statementName().equals(first.statementName())) {
        unexecuted = bind;
      } else if (!(message instanceof FrontendMessage.Describe describe
          && describe.isPortal()
          && describe.name().isEmpty())) {
        break;
      }
    }
    return binds;
  }

  /** Called after {@link #poll} has returned null. Returns whether the client owes more bytes. */
  boolean isInputIncomplete() {
    return decoder.isMessagePending();
  }

  /** Returns whether the next message is any other than Terminate. */
  boolean hasWork() {
    return !messages.isEmpty() && !(messages.peek() instanceof FrontendMessage.Terminate);
  }

  int getMessageCount() {
    return messages.size();
  }

  boolean isSyncNext() {
    return messages.peek() instanceof FrontendMessage.Sync;
  }
}
