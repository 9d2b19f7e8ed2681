package io.kindb.runtime.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Lends each event loop's own two buffers to its sockets, and leaves the rest to Netty's pool.
 * Nearly every read and write releases its buffer before the next begins, so the pool's bookkeeping
 * is saved, and the memory stays in the cache.
 *
 * <p>The loop holds one reference to each buffer, which is therefore free at a reference count of
 * 1.
 */
public final class LoopBufferAllocator extends AbstractByteBufAllocator {
  public static final ByteBufAllocator INSTANCE = new LoopBufferAllocator();

  static final int BUFFER_BYTES = 32 << 10;

  private static final FastThreadLocal<ByteBuf[]> LOOP_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf[] initialValue() {
          return new ByteBuf[] {
            Unpooled.directBuffer(BUFFER_BYTES), Unpooled.directBuffer(BUFFER_BYTES)
          };
        }

        @Override
        protected void onRemoval(ByteBuf[] buffers) {
          for (ByteBuf buffer : buffers) {
            buffer.release();
          }
        }
      };

  private LoopBufferAllocator() {
    super(/* preferDirect= */ true);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    if (initialCapacity <= BUFFER_BYTES && maxCapacity == Integer.MAX_VALUE) {
      for (ByteBuf buffer : LOOP_BUFFERS.get()) {
        if (buffer.refCnt() == 1) {
          // Its last user may have enlarged it.
          return buffer.clear().capacity(BUFFER_BYTES).retain();
        }
      }
    }
    return DEFAULT.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return DEFAULT.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return DEFAULT.isDirectBufferPooled();
  }
}
