package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Closes a link whose frames get no answer, where the socket option TCP_USER_TIMEOUT is not
 * available. TCP's retransmission backoff would keep such a link stalled for up to two minutes
 * after the network has healed.
 *
 * <p>It counts ticks instead of elapsed time, so a pause of this process closes no link.
 */
final class StallDetector {
  private static final long TICK_MILLIS = 1_000;

  private final Channel channel;
  private final Runnable pingSender;
  private boolean isTicking;
  private boolean awaitsInput;
  private int silentTickCount;

  StallDetector(Channel channel, Runnable pingSender) {
    this.channel = channel;
    this.pingSender = pingSender;
  }

  void recordOutput() {
    awaitsInput = true;
    if (!isTicking) {
      scheduleTick();
    }
  }

  void recordInput() {
    awaitsInput = false;
    silentTickCount = 0;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleTick() {
    isTicking = true;
    channel.eventLoop().schedule(this::handleTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleTick() {
    if (!awaitsInput || !channel.isOpen()) {
      isTicking = false;
    } else if (silentTickCount * TICK_MILLIS >= TcpTransport.UNACKNOWLEDGED_TIMEOUT_MILLIS) {
      channel.close();
    } else {
      if (silentTickCount++ == 0) {
        pingSender.run();
      }
      scheduleTick();
    }
  }
}
