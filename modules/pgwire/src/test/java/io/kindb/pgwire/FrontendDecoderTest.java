package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryBudget;
import io.kindb.testing.ExpectedFailure;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FrontendDecoderTest {
  private static final int BUDGET_BYTES = 3 << 20;
  private static final int PROTOCOL_VERSION = 3 << 16;

  @Test
  @ExpectedFailure("a message below 32 kB reserves no memory while it arrives")
  void limitsPartialMessagesOfAllConnectionsToTheBudget() {
    var budget = new MemoryBudget(BUDGET_BYTES);
    var allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    var channels = new ArrayList<EmbeddedChannel>();
    try {
      for (int index = 0; index < 500; index++) {
        var decoder = new FrontendDecoder(budget);
        var channel = new EmbeddedChannel(decoder);
        channels.add(channel);
        channel.config().setAllocator(allocator);
        channel.writeInbound(
            allocator.buffer().writeInt(9).writeInt(PROTOCOL_VERSION).writeByte(0));
        decoder.allowLargeMessages();
        channel.writeInbound(allocator.buffer().writeByte('Q').writeInt(31_000).writeZero(30_000));
      }
      assertThat(allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory())
          .isLessThanOrEqualTo(BUDGET_BYTES);
    } finally {
      channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }
  }
}
