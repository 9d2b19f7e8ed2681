package io.kindb.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Linux's system calls for the CPUs on which a thread may run. */
public final class CpuAffinity {
  private static final int MASK_WORD_COUNT = 64;
  private static final Optional<MethodHandle> GET_AFFINITY = findFunction("sched_getaffinity");
  private static final Optional<MethodHandle> SET_AFFINITY = findFunction("sched_setaffinity");

  private CpuAffinity() {}

  /**
   * Returns the CPUs that the calling thread may use. The list is empty on other systems, and under
   * a CPU quota, where no CPU is the process's own.
   */
  public static List<Integer> listAvailableCpus() {
    long[] mask = new long[MASK_WORD_COUNT];
    boolean isKnown = GET_AFFINITY.isPresent() && callFunction(GET_AFFINITY.get(), 0, mask);
    BitSet cpus = BitSet.valueOf(mask);
    return isKnown && cpus.cardinality() == Runtime.getRuntime().availableProcessors()
        ? cpus.stream().boxed().toList()
        : List.of();
  }

  /** Returns false if the thread has ended, or the system allows it none of {@code cpus}. */
  static boolean restrictThread(int threadId, List<Integer> cpus) {
    var mask = new BitSet();
    cpus.forEach(mask::set);
    return SET_AFFINITY.isPresent()
        && callFunction(
            SET_AFFINITY.get(), threadId, Arrays.copyOf(mask.toLongArray(), MASK_WORD_COUNT));
  }

  private static boolean callFunction(MethodHandle function, int threadId, long[] mask) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment segment = arena.allocateFrom(JAVA_LONG, mask);
      int status = (int) function.invokeExact(threadId, segment.byteSize(), segment);
      MemorySegment.copy(segment, JAVA_LONG, 0, mask, 0, mask.length);
      return status == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException(
          "cannot access the affinity of threadId=" + threadId, failure);
    }
  }

  private static Optional<MethodHandle> findFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(
            address ->
                linker.downcallHandle(
                    address, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS)));
  }
}
