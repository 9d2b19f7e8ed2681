package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryBudget;
import io.kindb.sql.type.SqlType;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Feeds mutated conversations to a connection. Each failure names its seed. */
class ProtocolFuzzTest {
  private static final int SEED_COUNT = 3000;
  private static final byte[] CONVERSATION =
      ProtocolClient.concatenate(
          ProtocolClient.STARTUP,
          encodeMessage(
              'P', "name", "select", (short) 2, SqlType.INTEGER.getOid(), SqlType.TEXT.getOid()),
          encodeMessage(
              'B', "", "name", (short) 1, (short) 1, (short) 2, 4, 7, -1, (short) 1, (short) 1),
          encodeMessage('D', "P"),
          ProtocolClient.EXECUTE,
          encodeMessage('C', "Sname"),
          ProtocolClient.SYNC,
          encodeMessage('Q', "copy"),
          encodeMessage('d', "data"),
          encodeMessage('c'),
          encodeMessage('Q', "select"));

  @Test
  void answersUnmodifiedConversation() {
    assertThat(new ProtocolClient().exchange(CONVERSATION)).isEqualTo("RSKZ12TDC3ZGCZCZ");
  }

  @Test
  void decodesSameMessagesForAnyPacketBoundaries() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      byte[] input = mutateConversation(random);
      assertThat(decodeMessageTypes(input, 1 + random.nextInt(9)))
          .as("seed=%d", seed)
          .isEqualTo(decodeMessageTypes(input, input.length));
    }
  }

  @Test
  void neverFailsInternallyOrClosesSilently() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      byte[] input = mutateConversation(new Random(seed));
      var client = new ProtocolClient();
      String responses = client.exchange(input);
      assertThat(responses).as("seed=%d", seed).doesNotContain("XX000");
      if (!client.channel.isOpen()
          && !decodeMessageTypes(input, input.length).contains(FrontendMessage.Terminate.class)) {
        assertThat(responses).as("seed=%d", seed).endsWith(")");
      }
      client.channel.finishAndReleaseAll();
    }
  }

  private static byte[] mutateConversation(Random random) {
    byte[] bytes = CONVERSATION.clone();
    for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
      int index = random.nextInt(bytes.length);
      bytes[index] =
          (byte) (random.nextBoolean() ? random.nextInt() : bytes[index] + random.nextInt(-2, 3));
    }
    return bytes;
  }

  private static List<Class<?>> decodeMessageTypes(byte[] input, int packetSize) {
    var channel = new EmbeddedChannel(new FrontendDecoder(new MemoryBudget(3 << 20)));
    for (int offset = 0; offset < input.length; offset += packetSize) {
      channel.writeInbound(
          Unpooled.copiedBuffer(input, offset, Math.min(packetSize, input.length - offset)));
    }
    List<Class<?>> types =
        channel.inboundMessages().stream().<Class<?>>map(Object::getClass).toList();
    channel.finishAndReleaseAll();
    return types;
  }
}
