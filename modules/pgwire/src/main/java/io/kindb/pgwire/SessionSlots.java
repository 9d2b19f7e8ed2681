package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;

/** Limits the number of sessions. Thread-safe. */
final class SessionSlots {
  private final Semaphore freeSlots;
  private final int maxSessionCount;

  SessionSlots(int maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
    freeSlots = new Semaphore(maxSessionCount);
  }

  /** Holds a slot until {@code channel} closes. Throws 53300 at the limit. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  void acquireSlot(Channel channel) {
    if (!freeSlots.tryAcquire()) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
          .withField(
              SqlException.Field.DETAIL, "This node accepts " + maxSessionCount + " connections.");
    }
    channel.closeFuture().addListener(_ -> freeSlots.release());
  }
}
