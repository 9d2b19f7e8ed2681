package io.kindb.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kindb.runtime.ByteWriter;
import io.kindb.storage.StorageReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LogBlocksTest {
  private static final int COMMAND_BYTES = 8 << 20;

  private static final class BlockReader implements StorageReader {
    private final byte[] block;

    BlockReader(byte[] block) {
      this.block = block;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      visitor.visit(startKey, block);
    }
  }

  @Test
  void visitCopiesNoCommand() {
    ByteWriter block = LogBlocks.startBlock(0);
    LogBlocks.writeEntry(block, 1, 1, new byte[COMMAND_BYTES]);
    LogBlocks.writeEntry(block, 2, 1, new byte[] {7});
    var storage = new BlockReader(block.toByteArray());
    var entries = new ArrayList<LogBlocks.Entry>();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    LogBlocks.visitEntries(storage, 1, 0, entries::add);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(COMMAND_BYTES);
    assertThat(entries).extracting(LogBlocks.Entry::offset).containsExactly(0L, 8L << 20);
    assertThat(entries.getLast().openCommand().readByte()).isEqualTo(7);
  }
}
