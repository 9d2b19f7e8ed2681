package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Limits the number of sessions, and finds the target of a cancel request. Thread-safe. */
final class SessionRegistry {
  /** The BackendKeyData that a client must repeat in order to cancel a statement. */
  record CancelKey(int processId, int secret) {}

  private final Map<CancelKey, Channel> channelsByKey = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final AtomicInteger lastProcessId = new AtomicInteger();
  private final Semaphore freeSlots;
  private final int maxSessionCount;

  SessionRegistry(int maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
    freeSlots = new Semaphore(maxSessionCount);
  }

  /** Registers {@code channel} until it closes. Throws 53300 at the limit. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  CancelKey register(Channel channel) {
    if (!freeSlots.tryAcquire()) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
          .withField(
              SqlException.Field.DETAIL, "This node accepts " + maxSessionCount + " connections.");
    }
    var key = new CancelKey(lastProcessId.incrementAndGet() & Integer.MAX_VALUE, random.nextInt());
    channelsByKey.put(key, channel);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              channelsByKey.remove(key);
              freeSlots.release();
            });
    return key;
  }

  /** Cancels the statement of the session with {@code key}, if there is one. */
  void cancelStatement(CancelKey key) {
    Channel channel = channelsByKey.get(key);
    if (channel != null) {
      channel.pipeline().fireUserEventTriggered(ConnectionEvent.CANCEL);
    }
  }
}
