package io.kindb.testing;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures heap allocation, which unlike time does not depend on the machine's load. */
public final class Allocations {
  private Allocations() {}

  /** Returns the bytes that {@code action} allocates on the calling thread. */
  public static long measureAllocatedBytes(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
