package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.netty.HandshakeExecutor;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class BoundedSslHandlerTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int RECEIVED_BYTES = 15_000;
  private static final int HANDSHAKE_RECORD_TYPE = 22;
  private static final int RECORD_VERSION = 0x0303;

  @Test
  void limitsPartialRecordsOfAllConnections() throws NoSuchAlgorithmException {
    var budget = new MemoryBudget(4L * LIMIT_BYTES);
    var allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    var channels = new ArrayList<EmbeddedChannel>();
    try (var executor = new HandshakeExecutor("handshake", 1)) {
      for (int index = 0; index < 200; index++) {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new BoundedSslHandler(engine, channel, executor, budget));
        channels.add(channel);
        channel.config().setAllocator(allocator);
        channel.writeInbound(
            allocator
                .buffer(64 << 10)
                .writeByte(HANDSHAKE_RECORD_TYPE)
                .writeShort(RECORD_VERSION)
                .writeShort(16_000)
                .writeZero(RECEIVED_BYTES - 5));
      }

      assertThat(allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory())
          .isLessThanOrEqualTo(LIMIT_BYTES);
      assertThat(channels)
          .filteredOn(EmbeddedChannel::isOpen)
          .hasSize(LIMIT_BYTES / RECEIVED_BYTES);
    } finally {
      channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }
    assertThat(budget.tryAddPartialInput(LIMIT_BYTES)).as("all input is released").isTrue();
  }
}
