package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimitsTest {
  private final SocketLimiter limiter = new SocketLimiter(1);
  private final EmbeddedChannel listener = new EmbeddedChannel(limiter);

  @ParameterizedTest
  @CsvSource({"1024, 448", "4096, 2560", "16384, 11776", "1048576, 16384"})
  void allPortsTogetherLeaveAReserve(long descriptorLimit, int expectedSessionCount) {
    var limits = new ConnectionLimits(descriptorLimit);
    int socketCount =
        limits.getMaxSessionCount()
            + 2 * limits.getMaxHandshakeCount()
            + limits.getMaxHttpConnectionCount();

    assertThat(limits.getMaxSessionCount()).isEqualTo(expectedSessionCount);
    assertThat(descriptorLimit - socketCount).isGreaterThanOrEqualTo(256 + descriptorLimit / 8);
  }

  @Test
  void closesSocketsBeyondTheLimitUntilOneCloses() {
    EmbeddedChannel first = acceptSocket();
    assertThat(acceptSocket().isOpen()).isFalse();
    assertThat(listener.inboundMessages()).containsExactly(first);

    first.finish();
    assertThat(acceptSocket().isOpen()).isTrue();
  }

  @Test
  void excludedSocketDoesNotCount() {
    limiter.excludeSocket(acceptSocket());

    assertThat(acceptSocket().isOpen()).isTrue();
  }

  private EmbeddedChannel acceptSocket() {
    var socket = new EmbeddedChannel();
    listener.writeInbound(socket);
    return socket;
  }
}
