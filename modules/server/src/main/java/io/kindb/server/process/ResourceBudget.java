package io.kindb.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.kindb.storage.rocksdb.StorageMemory;
import java.lang.management.ManagementFactory;

/**
 * Divides a node's memory and processors among its components.
 *
 * @param memoryBytes the limit on the whole process, of which the launcher gives 45% to the heap
 */
public record ResourceBudget(long memoryBytes, int loopCount) {
  public static final long MIN_MEMORY_BYTES = 512L << 20;
  public static final int MAX_LOOP_COUNT = 256;

  /** Class metadata, compiled code, thread stacks, collector tables and network buffers. */
  private static final long FIXED_OVERHEAD_BYTES = 224L << 20;

  /** The replicas' own state, the parser, and the writes that other gateways have prepared here. */
  private static final long RESERVED_HEAP_BYTES = 128L << 20;

  /** For the nodes of a {@link ScratchCluster}, which share the fixed overhead. */
  private static final long MIN_STORAGE_BYTES = 11L << 20;

  private static final int MAX_DEFAULT_LOOP_COUNT = 16;

  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Leaves a quarter of the processors to compaction, the log's syncs and garbage collection. */
  public static int computeDefaultLoopCount(int processorCount) {
    return Math.clamp(processorCount * 3L / 4, 1, MAX_DEFAULT_LOOP_COUNT);
  }

  StorageMemory getStorageMemory() {
    return new StorageMemory(getNativeStorageBytes(), getStorageHeapBytes());
  }

  /** The page cache can use the memory of the tier too, as long as that is empty. */
  long getPrefetchBytes() {
    return memoryBytes - getHeapBytes() - FIXED_OVERHEAD_BYTES - getNativeStorageBytes() / 2;
  }

  /** Returns the capacity of the node's {@link io.kindb.runtime.MemoryBudget}. */
  long getBufferHeapBytes() {
    return getHeapBytes() - getStorageHeapBytes() - RESERVED_HEAP_BYTES;
  }

  /** A checkpoint flushes the memtable, so a node with a large one needs fewer checkpoints. */
  long getCheckpointWalBytes() {
    return Math.clamp(memoryBytes / 32, 64L << 20, 256L << 20);
  }

  /** The heap holds eight bytes for each retained entry, about a twentieth of its size. */
  long getRetainedWalBytes() {
    return Math.min(memoryBytes / 2, 8L << 30);
  }

  /** One link must hold the responses that a gateway has reserved. The budget bounds all links. */
  int getSendBufferLimitBytes() {
    return Math.clamp(getBufferHeapBytes() / 4, 8 << 20, 64 << 20);
  }

  private long getHeapBytes() {
    return memoryBytes * 2 / 5 + getStorageHeapBytes();
  }

  private long getStorageHeapBytes() {
    return memoryBytes / 20;
  }

  /** The remaining third is left to the page cache. */
  private long getNativeStorageBytes() {
    return Math.max(
        MIN_STORAGE_BYTES, (memoryBytes - getHeapBytes() - FIXED_OVERHEAD_BYTES) * 2 / 3);
  }
}
