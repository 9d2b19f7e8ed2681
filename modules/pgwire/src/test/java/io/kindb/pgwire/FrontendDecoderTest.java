package io.kindb.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrontendDecoderTest {
  private static final int BUDGET_BYTES = 3 << 20;
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int CONNECTION_COUNT = 500;

  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
  private final UnpooledByteBufAllocator allocator =
      new UnpooledByteBufAllocator(/* preferDirect= */ true);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    channels.clear();
    assertThat(getAllocatedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"Q, 31000", "B, 65000"})
  void limitsPartialMessagesOfAllConnectionsToTheBudget(char type, int length) {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      openSession()
          .writeInbound(allocator.buffer().writeByte(type).writeInt(length).writeZero(30_000));
    }

    assertThat(getAllocatedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
  }

  @Test
  void limitsPartialStartupPacketsToTheBudget() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      openChannel().writeInbound(allocator.buffer().writeInt(10_000).writeZero(9_000));
    }

    assertThat(getAllocatedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
    assertThat(channels.getLast().inboundMessages())
        .singleElement()
        .isInstanceOf(FrontendMessage.FramingError.class);
  }

  @Test
  void limitsQueuedMessagesOfAllConnectionsToTheBudget() {
    long queuedBytes = 0;
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      EmbeddedChannel channel = openSession();
      var queue = new InputQueue(channel, channel.pipeline().get(FrontendDecoder.class), budget);
      for (int count = 0; count < 20 && channel.config().isAutoRead(); count++) {
        channel.writeInbound(encodeUnterminatedQuery(31_000), encodeTerminator());
        FrontendMessage message = channel.readInbound();
        queue.add(message);
        queuedBytes += message instanceof FrontendMessage.Query(byte[] sql) ? sql.length : 0;
      }
    }

    long unreservedBytes = CONNECTION_COUNT * (4L << 10);
    assertThat(queuedBytes).isLessThanOrEqualTo(BUDGET_BYTES + unreservedBytes);
  }

  @Test
  void partialHeaderDoesNotRetainItsReadBuffer() {
    openSession().writeInbound(allocator.buffer(64 << 10).writeByte('Q'));

    assertThat(getAllocatedBytes()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 31_000})
  void splitQueryIsDecodedWhileLargeMessagesFillTheBudget(int textLength) {
    budget.createConnectionAccount(0).openAccount(MemoryUse.CLIENT_INPUT).forceResize(BUDGET_BYTES);

    assertSplitQueryIsDecoded(openSession(), textLength);
  }

  @Test
  void shortSplitQueryIsDecodedAtThePartialInputLimit() {
    fillPartialInput();

    assertSplitQueryIsDecoded(openSession(), 2_000);
  }

  @Test
  void queryInConsecutiveReadsIsDecodedAtThePartialInputLimit() {
    fillPartialInput();
    EmbeddedChannel channel = openSession();

    channel.writeInbound(encodeUnterminatedQuery(31_000), encodeTerminator());

    assertThat(channel.inboundMessages())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(createQuery(31_000));
  }

  @Test
  void refusedQuerySucceedsOnceOtherConnectionsHaveClosed() {
    EmbeddedChannel channel = openSession();
    fillPartialInput();
    channel.writeInbound(encodeUnterminatedQuery(31_000));
    channel.writeInbound(encodeTerminator());
    FrontendMessage.Rejected rejected = channel.readInbound();
    assertThat(rejected.error().getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);

    channels.stream().skip(1).forEach(EmbeddedChannel::finishAndReleaseAll);

    assertSplitQueryIsDecoded(channel, 31_000);
  }

  @Test
  void completedMessagesDoNotCountAsPartialInput() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      assertSplitQueryIsDecoded(openSession(), 31_000);
    }
  }

  private void assertSplitQueryIsDecoded(EmbeddedChannel channel, int textLength) {
    channel.writeInbound(encodeUnterminatedQuery(textLength));
    channel.writeInbound(encodeTerminator());
    assertThat(channel.inboundMessages())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(createQuery(textLength));
    channel.pipeline().get(FrontendDecoder.class).releaseMemory();
  }

  /** Each connection sends 4,096 bytes, which divide the limit without a remainder. */
  private void fillPartialInput() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      openSession().writeInbound(encodeUnterminatedQuery(4_091));
    }
  }

  private static FrontendMessage.Query createQuery(int textLength) {
    return new FrontendMessage.Query("x".repeat(textLength).getBytes(UTF_8));
  }

  private ByteBuf encodeUnterminatedQuery(int textLength) {
    return allocator
        .buffer()
        .writeByte('Q')
        .writeInt(Integer.BYTES + textLength + 1)
        .writeBytes(createQuery(textLength).sql());
  }

  private ByteBuf encodeTerminator() {
    return allocator.buffer().writeByte(0);
  }

  private EmbeddedChannel openSession() {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(allocator.buffer().writeInt(9).writeInt(PROTOCOL_VERSION).writeByte(0));
    channel.releaseInbound();
    channel.pipeline().get(FrontendDecoder.class).attachSession(budget.createConnectionAccount(0));
    return channel;
  }

  private EmbeddedChannel openChannel() {
    var channel = new EmbeddedChannel(new FrontendDecoder(budget));
    channel.config().setAllocator(allocator);
    channels.add(channel);
    return channel;
  }

  private long getAllocatedBytes() {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }
}
