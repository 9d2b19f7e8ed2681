package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes an epoll channel whose peer has vanished while output is pending, which suspends the
 * keepalive probes. TCP_USER_TIMEOUT would also reset a live peer whose receive window is closed.
 */
public final class AcknowledgementTimer {
  private static final long MIN_DELAY_MILLIS = 1_000;

  private final Channel channel;
  private long timeoutMillis;
  private @Nullable Future<?> nextCheck;

  public AcknowledgementTimer(Channel channel) {
    this.channel = channel;
  }

  /** Sets the time without a packet from the peer after which a failed transmission is fatal. */
  public void setTimeout(long newTimeoutMillis) {
    if (newTimeoutMillis != timeoutMillis && channel instanceof EpollSocketChannel socket) {
      timeoutMillis = newTimeoutMillis;
      cancelCheck();
      scheduleCheck(socket, timeoutMillis);
    }
  }

  public void cancelCheck() {
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
  }

  private void scheduleCheck(EpollSocketChannel socket, long delayMillis) {
    nextCheck =
        socket.eventLoop().schedule(() -> checkSocket(socket), delayMillis, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void checkSocket(EpollSocketChannel socket) {
    if (!socket.isOpen()) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    long idleMillis = Math.min(info.lastAckRecv(), info.lastDataRecv());
    if (hasExpired(idleMillis, timeoutMillis, info.retransmits(), info.probes())) {
      socket.close();
    } else {
      scheduleCheck(socket, Math.max(MIN_DELAY_MILLIS, timeoutMillis - idleMillis));
    }
  }

  /** Zero-window probes are up to 120 s apart, and the answer to the last may be in flight. */
  static boolean hasExpired(
      long idleMillis, long timeoutMillis, int retransmissionCount, int unansweredProbeCount) {
    return idleMillis >= timeoutMillis && (retransmissionCount > 0 || unansweredProbeCount > 1);
  }
}
