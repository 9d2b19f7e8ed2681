package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The two ends of a link without TCP_USER_TIMEOUT, on frozen clocks. */
class StallDetectorTest {
  /** A timestamp without messages. */
  private static final byte[] FRAME = new byte[Long.BYTES];

  private final RuntimeOptions options =
      new RuntimeOptions(
          new NodeAddress("", 0),
          1,
          PeerSecurity.createWithoutCertificate("secret"),
          1 << 20,
          failure -> {
            throw new AssertionError(failure);
          });
  private final NettyRuntime runtime = new NettyRuntime(options, null);
  private final End sender = new End();
  private final End receiver = new End();

  private final class End extends TcpLink {
    final EmbeddedChannel embedded = new EmbeddedChannel();

    End() {
      super(new TcpTransport(runtime, null, options));
      embedded.freezeTime();
      embedded.pipeline().addLast(this);
      Connection connection =
          runtime
              .getMessenger(0)
              .acceptLink(
                  new Hello(0, Network.NO_NODE, 0, new NodeAddress("", 0), Network.NO_NODE), this);
      establish(connection);
    }

    @Override
    protected void handleHandshakeFrame(byte[] frame) {
      throw new AssertionError("the link is established");
    }

    void deliverTo(End other) {
      for (ByteBuf bytes = embedded.readOutbound();
          bytes != null;
          bytes = embedded.readOutbound()) {
        other.embedded.writeInbound(bytes);
      }
    }

    void advanceSeconds(int seconds) {
      for (int count = 0; count < seconds; count++) {
        embedded.advanceTimeBy(1, TimeUnit.SECONDS);
        embedded.runPendingTasks();
      }
    }
  }

  @AfterEach
  void closeAll() {
    sender.embedded.finishAndReleaseAll();
    receiver.embedded.finishAndReleaseAll();
    runtime.close();
  }

  @Test
  void closesLinkThatLosesEverything() {
    sender.sendFrame(FRAME, FRAME.length);
    sender.advanceSeconds(3);
    assertThat(sender.embedded.isOpen()).isTrue();
    sender.advanceSeconds(1);
    assertThat(sender.embedded.isOpen()).isFalse();
  }

  @Test
  void keepsLinkWithOneWayTrafficAndThenFallsSilent() {
    for (int second = 0; second < 10; second++) {
      sender.sendFrame(FRAME, FRAME.length);
      sender.advanceSeconds(1);
      sender.deliverTo(receiver);
      receiver.deliverTo(sender);
    }
    sender.advanceSeconds(60);
    receiver.advanceSeconds(60);
    assertThat(sender.embedded.isOpen() && receiver.embedded.isOpen()).isTrue();
    assertThat(sender.embedded.outboundMessages()).isEmpty();
    assertThat(receiver.embedded.outboundMessages()).isEmpty();
  }

  @Test
  void keepsSlowLinkWhileOneLargeFrameArrives() {
    sender.sendFrame(new byte[8 << 20], 8 << 20);
    ByteBuf bytes = sender.embedded.readOutbound();
    for (int second = 0; second < 20; second++) {
      sender.advanceSeconds(1);
      receiver.embedded.writeInbound(bytes.readRetainedSlice(200_000));
      receiver.deliverTo(sender);
    }
    bytes.release();
    assertThat(sender.embedded.isOpen()).isTrue();
  }
}
