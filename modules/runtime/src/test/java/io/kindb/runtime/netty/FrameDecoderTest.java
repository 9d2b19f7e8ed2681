package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final byte[] CONTENT = {1, 2, 3, 4, 5};

  private final ByteBuf encoded =
      FrameDecoder.encodeFrame(UnpooledByteBufAllocator.DEFAULT, CONTENT, CONTENT.length);

  @Test
  void assemblesAFrameFromSingleBytes() {
    var decoder = new FrameDecoder();
    while (encoded.readableBytes() > 1) {
      assertThat(decoder.decodeFrame(encoded.readSlice(1), 100)).isNull();
    }
    assertThat(decoder.decodeFrame(encoded, 100)).isEqualTo(CONTENT);
  }

  @Test
  void detectsEveryFlippedBit() {
    for (int bit = 0; bit < 8 * encoded.readableBytes(); bit++) {
      ByteBuf corrupt =
          encoded.copy().setByte(bit / 8, encoded.getByte(bit / 8) ^ (1 << (bit % 8)));
      assertThatThrownBy(() -> new FrameDecoder().decodeFrame(corrupt, 100))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
