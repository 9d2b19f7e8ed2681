package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBufferAllocatorTest {
  @Test
  void releasedBufferIsLentAgainEmpty() {
    ByteBuf first = allocateBuffer().writeZero(2 * LoopBufferAllocator.BUFFER_BYTES);
    first.release();
    ByteBuf second = allocateBuffer();
    assertThat(second).isSameAs(first);
    assertThat(second.readableBytes()).isZero();
    assertThat(second.capacity()).isEqualTo(LoopBufferAllocator.BUFFER_BYTES);
    second.release();
  }

  @Test
  void bufferIsNotLentWhileSliceIsRetained() {
    ByteBuf buffer = allocateBuffer().writeInt(-1);
    ByteBuf slice = buffer.retainedSlice();
    buffer.release();
    List<ByteBuf> others =
        IntStream.range(0, 4).mapToObj(index -> allocateBuffer().writeInt(index)).toList();
    assertThat(slice.readInt()).isEqualTo(-1);
    assertThat(others).extracting(ByteBuf::readInt).containsExactly(0, 1, 2, 3);
    slice.release();
    others.forEach(ByteBuf::release);
  }

  private static ByteBuf allocateBuffer() {
    return LoopBufferAllocator.INSTANCE.ioBuffer(16);
  }
}
